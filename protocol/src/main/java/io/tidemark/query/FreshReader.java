package io.tidemark.query;

import io.tidemark.result.FreshResult;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets {@link FreshRead}s answered. Reads that come while others are under way share one query for
 * each partition, and none fails for another's fault. A read that comes while too many keys are
 * under way is refused whole, before any owner has worked on a part of it. Use it only on its loop.
 */
public final class FreshReader {
  /** The longest that a read waits for company. It does not wait if no query is open. */
  private static final long GATHER_MICROS = Micros.MILLI;

  /** Keeps a query within the limit of an ask, however large its events are. */
  private static final long GATHERED_BYTES = 512 << 10;

  /** For so long it asks again if all owners decline, as they do while a statement reaches them. */
  private static final long PATIENCE_MICROS = 500 * Micros.MILLI;

  /** Enough for 100,000 keys a second over the longest round trip. */
  private static final int MOST_KEYS = 32_768;

  /** Once owners have refused a query, no read begins until fewer keys than this are under way. */
  private static final int FEW_KEYS = 1_024;

  /** While all reads fail and many are under way, one fails at least this often. */
  private static final long FAILING_MICROS = 4 * PATIENCE_MICROS;

  private static final long ANY_VIEW = Long.MIN_VALUE;

  private static final Answer FULL =
      new Answer.Unavailable(
          "Fresh reads of %d keys are under way, which is the limit. Read fewer at a time."
              .formatted(MOST_KEYS));

  private static final Answer MISFIT =
      new Answer.Unavailable("An owner's answer does not fit the keys that it was asked for.");

  private record Part(FreshRead read, int place) {
    FreshKey key() {
      return read.keys.get(place);
    }
  }

  private record Target(int partition, long view, boolean allowsStale) {}

  private static final class Batch {
    final List<Part> parts = new ArrayList<>();
    long bytes;
    long sentAtMicros;
    Cancellable asking = Cancellable.NOTHING;
  }

  private final HedgedReads reads;
  private final Map<Target, Batch> gathered = new LinkedHashMap<>();
  private @Nullable Cancellable nextSend;
  private final int mostLateKeys;
  private final Answer fullAndLate;
  private final Set<Batch> open = new LinkedHashSet<>();

  /** Those that are gathered or asked for. */
  private int openKeys;

  private boolean isDraining;

  /** While all reads fail, each costs many asks. A few are enough to show when that has passed. */
  private long allFailUntilMicros = Micros.BEGINNING;

  private long succeededAtMicros = Micros.BEGINNING;

  /** For a client. */
  public FreshReader(HedgedReads reads) {
    this(reads, MOST_KEYS);
  }

  /** It takes more than {@code mostLateKeys} only while no query is late. */
  public FreshReader(HedgedReads reads, int mostLateKeys) {
    this.reads = reads;
    this.mostLateKeys = mostLateKeys;
    fullAndLate =
        new Answer.Unavailable(
            "Fresh reads of at least %d keys are under way, and some are late. Read fewer at a time."
                .formatted(mostLateKeys));
  }

  /** Calls back once, in a later turn, when the read has all its results or a failure. */
  public void start(FreshRead read, Runnable done) {
    read.begin(done);
    isDraining &= openKeys >= FEW_KEYS;
    Answer why = whyRefused();
    if (why != null) {
      // A caller that tries again at once must not keep the loop from the answers.
      reads.loop().schedule(GATHER_MICROS, () -> read.end(why));
      return;
    }
    for (int place = 0; place < read.keys.size(); place++) {
      gather(new Part(read, place), ANY_VIEW);
    }
  }

  private @Nullable Answer whyRefused() {
    long now = reads.loop().nowMicros();
    if (isDraining || (now < allFailUntilMicros && openKeys >= FEW_KEYS)) {
      return Query.FreshKeys.BUSY;
    } else if (openKeys >= MOST_KEYS) {
      return FULL;
    }
    boolean isLate =
        !open.isEmpty() && open.iterator().next().sentAtMicros < now - HedgedReads.HEDGE_MICROS;
    return isLate && openKeys >= mostLateKeys ? fullAndLate : null;
  }

  private void gather(Part part, long view) {
    Target target = new Target(part.read().partitions[part.place()], view, part.read().allowsStale);
    Batch batch = gathered.computeIfAbsent(target, unused -> new Batch());
    batch.parts.add(part);
    openKeys++;
    batch.bytes += part.key().memoryBytes();
    if (batch.bytes >= GATHERED_BYTES) {
      gathered.remove(target);
      send(target, batch.parts);
    } else if (nextSend == null) {
      nextSend = reads.loop().schedule(open.isEmpty() ? 0 : GATHER_MICROS, this::sendGathered);
    }
  }

  private void sendGathered() {
    if (nextSend != null) {
      nextSend.cancel();
      nextSend = null;
      gathered.forEach((target, batch) -> send(target, batch.parts));
      gathered.clear();
    }
  }

  private void send(Target target, List<Part> parts) {
    Batch batch = new Batch();
    batch.parts.addAll(parts);
    batch.sentAtMicros = reads.loop().nowMicros();
    open.add(batch);
    batch.asking =
        reads.ask(
            new Query.FreshKeys(
                target.partition(), parts.stream().map(Part::key).toList(), target.allowsStale()),
            PATIENCE_MICROS,
            answer -> {
              take(target, parts, answer);
              open.remove(batch);
              if (!(answer instanceof Answer.FreshResults)) {
                withdrawUnwanted();
              }
              if (open.isEmpty()) {
                sendGathered();
              }
            });
  }

  /** A read that has failed in one partition needs nothing from the others. */
  private void withdrawUnwanted() {
    for (Batch batch : List.copyOf(open)) {
      if (batch.parts.stream().allMatch(part -> part.read().isOver())) {
        open.remove(batch);
        openKeys -= batch.parts.size();
        batch.asking.cancel();
      }
    }
  }

  private void take(Target target, List<Part> parts, Answer answer) {
    if (answer instanceof Answer.Invalid && parts.size() > 1) {
      // It may be about any one of them.
      parts.forEach(part -> send(target, List.of(part)));
      return;
    }
    openKeys -= parts.size();
    isDraining |= answer.equals(Query.FreshKeys.BUSY);
    long now = reads.loop().nowMicros();
    if (answer instanceof Answer.Unavailable && succeededAtMicros < now - PATIENCE_MICROS) {
      allFailUntilMicros = now + FAILING_MICROS;
    }
    if (answer instanceof Answer.FreshResults fresh) {
      takeResults(parts, fresh.results());
    } else {
      parts.forEach(part -> part.read().end(answer));
    }
  }

  private void takeResults(List<Part> parts, List<Optional<FreshResult>> results) {
    if (results.size() != parts.size() || results.stream().allMatch(Optional::isEmpty)) {
      parts.forEach(part -> part.read().end(MISFIT));
      return;
    }
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (results.get(i).isPresent()) {
        part.read().take(part.place(), results.get(i).get());
        if (part.read().isOver() && part.read().failure() == null) {
          allFailUntilMicros = Micros.BEGINNING;
          succeededAtMicros = reads.loop().nowMicros();
        }
      } else if (!part.read().isOver()) {
        gather(part, part.key().view());
      }
    }
  }
}
