package io.tidemark.query;

import io.tidemark.cluster.Settings;
import io.tidemark.query.TotalsRead.Part;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets {@link TotalsRead}s answered. A query costs as much as some dozens of keys, so reads that
 * come while others are under way are gathered, and share one query for each partition. Use it only
 * on its loop.
 */
public final class TotalsReader {
  /** The longest that a read waits for company. It does not wait if no query is open. */
  private static final long GATHER_MICROS = Micros.MILLI;

  /** Reads are not gathered beyond so many results, which an owner finds in about 0.2 ms. */
  private static final int GATHERED_RESULTS = 4_096;

  private record Target(int partition, long window, int last, boolean allowsStale) {}

  private static final class Batch {
    final Set<String> keys = new LinkedHashSet<>();
    final List<Part> parts = new ArrayList<>();
  }

  private final HedgedReads reads;
  private final Loop loop;
  private final Map<Target, Batch> gathered = new LinkedHashMap<>();
  private @Nullable Cancellable nextSend;
  private int openQueries;

  /** A window that has just begun by some nodes' clocks, and until when it is asked for by name. */
  private long newWindow;

  private long newWindowUntilMicros = Long.MIN_VALUE;

  public TotalsReader(HedgedReads reads) {
    this.reads = reads;
    this.loop = reads.loop();
  }

  /** Calls back once, in a later turn, when the read has all its results or a failure. */
  public void start(TotalsRead read, Runnable done) {
    read.done = done;
    read.startedAtMicros = loop.nowMicros();
    long window = loop.nowMicros() < newWindowUntilMicros ? newWindow : Query.RecentTotals.OPEN;
    read.parts.forEach(part -> gather(part, window));
  }

  private void gather(Part part, long window) {
    part.read.unansweredParts++;
    Target target = new Target(part.partition, window, part.read.last, part.read.allowsStale);
    Batch batch = gathered.get(target);
    int mostKeys = Math.min(Query.RecentTotals.MAX_KEYS, GATHERED_RESULTS / target.last());
    if (batch == null || batch.keys.size() + part.keys.size() > mostKeys) {
      if (batch != null) {
        send(target, batch);
      }
      batch = new Batch();
      gathered.put(target, batch);
    }
    batch.keys.addAll(part.keys);
    batch.parts.add(part);
    if (nextSend == null) {
      nextSend = loop.schedule(openQueries == 0 ? 0 : GATHER_MICROS, this::sendGathered);
    }
  }

  private void sendGathered() {
    if (nextSend != null) {
      nextSend.cancel();
      nextSend = null;
      gathered.forEach(this::send);
      gathered.clear();
    }
  }

  private void send(Target target, Batch batch) {
    openQueries++;
    reads.ask(
        new Query.RecentTotals(
            target.partition(),
            List.copyOf(batch.keys),
            target.window(),
            target.last(),
            target.allowsStale()),
        0,
        answer -> {
          if (answer instanceof Answer.Blocks blocks) {
            TotalsRead.Reply reply = new TotalsRead.Reply(blocks);
            batch.parts.forEach(part -> take(part, reply));
          } else {
            batch.parts.forEach(part -> end(part.read, answer));
          }
          if (--openQueries == 0) {
            sendGathered();
          }
        });
  }

  private void take(Part part, TotalsRead.Reply reply) {
    TotalsRead read = part.read;
    part.reply = reply;
    if (--read.unansweredParts == 0 && read.done != null) {
      askAgainWhereBehind(read);
      if (read.unansweredParts == 0) {
        end(read, null);
      }
    }
  }

  /** Near a window's edge, the nodes' clocks differ on which is open. All keys get the newest. */
  private void askAgainWhereBehind(TotalsRead read) {
    long newest = Long.MIN_VALUE;
    for (Part part : read.parts) {
      newest = Math.max(newest, part.reply().newestWindow());
    }
    for (Part part : read.parts) {
      if (part.reply().newestWindow() < newest) {
        gather(part, newest);
        if (newest > newWindow) {
          Settings settings = reads.layout().settings();
          newWindow = newest;
          // Slow answers may name a window long after its end, but it was open after the read
          // began.
          newWindowUntilMicros =
              read.startedAtMicros
                  + Math.min(settings.windowMicros(), settings.maxUncertaintyMicros()) / 2;
        }
      }
    }
  }

  private static void end(TotalsRead read, @Nullable Answer failure) {
    Runnable done = read.done;
    if (done != null) {
      read.done = null;
      read.failure = failure;
      done.run();
    }
  }
}
