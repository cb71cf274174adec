package io.tidemark.liveview;

import io.tidemark.host.Timing;
import io.tidemark.result.ViewKey;
import java.io.IOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a node's {@link LargeInstant}s for as long as feeds ask for their parts. */
final class LargeInstants {
  /**
   * They share a file, since a view need not be computed on the node that is asked for its events.
   */
  private static final long NO_VIEW = -1;

  record Place(long view, long variant, @Nullable ViewKey onlyKey, int partition, long atMicros) {}

  interface Content {
    void writeTo(LargeInstant.Writer entries) throws IOException;
  }

  private static final class Kept {
    final LargeInstant instant;
    long usedAtMicros;
    int readers;

    Kept(LargeInstant instant, long nowMicros) {
      this.instant = instant;
      usedAtMicros = nowMicros;
    }
  }

  private final ViewContext context;
  private final ViewScratch.Share scratch;

  private final Map<Place, Kept> kept = new LinkedHashMap<>();

  LargeInstants(ViewContext context) {
    this.context = context;
    scratch = context.scratch.open(NO_VIEW);
  }

  synchronized boolean has(Place place) {
    return kept.containsKey(place);
  }

  synchronized boolean isEmpty() {
    return kept.isEmpty();
  }

  /** Runs in a job. */
  void write(Place place, long step, int shares, Content content) throws IOException {
    LargeInstant instant = new LargeInstant(scratch, place.atMicros(), step, shares);
    boolean isKept = false;
    try (ViewMemory.Loan buffer = context.memory.new Loan()) {
      buffer.set(2 * context.memory.jobBytes());
      LargeInstant.Writer writer = instant.new Writer(context.memory.jobBytes());
      content.writeTo(writer);
      writer.flush();
      isKept = keep(place, instant);
    } finally {
      if (!isKept) {
        instant.discard();
      }
    }
  }

  private synchronized boolean keep(Place place, LargeInstant instant) {
    return kept.putIfAbsent(place, new Kept(instant, context.host.loop().nowMicros())) == null;
  }

  /**
   * As {@link LargeInstant#read}, in a job. Returns false if it has no such instant. Call it on the
   * loop.
   */
  synchronized boolean read(
      Place place,
      ViewPlan plan,
      BitSet wanted,
      int fromHash,
      long mostBytes,
      Consumer<Partials> done,
      Consumer<Exception> failed) {
    Kept one = kept.get(place);
    if (one == null) {
      return false;
    }
    one.readers++;
    context.jobs.<Partials>run(
        plan.isCurrent(place.atMicros(), context.frontierMicros())
            ? ViewJobs.Line.CURRENT
            : ViewJobs.Line.COPY,
        plan.outline.name(),
        () -> {
          try (ViewMemory.Loan buffers = context.memory.new Loan()) {
            buffers.set(2 * mostBytes);
            EntrySorter sorter = context.memory.borrowSorter();
            Partials partials = one.instant.read(plan.view, wanted, fromHash, mostBytes, sorter);
            context.memory.giveBack(sorter);
            return partials;
          }
        },
        partials -> {
          endRead(one, context.host.loop().nowMicros());
          done.accept(partials);
        },
        error -> {
          // It may be damaged, so it is made again.
          endRead(one, Long.MIN_VALUE);
          tidy();
          failed.accept(error);
        });
    return true;
  }

  private synchronized void endRead(Kept one, long usedAtMicros) {
    one.readers--;
    one.usedAtMicros = usedAtMicros;
  }

  /** Frees those that nobody has lately read. Call it on the loop. */
  synchronized void tidy() {
    long unusedBefore = context.host.loop().nowMicros() - Timing.GIVE_UP_MICROS;
    for (Map.Entry<Place, Kept> one : List.copyOf(kept.entrySet())) {
      LargeInstant instant = one.getValue().instant;
      if (one.getValue().readers == 0 && one.getValue().usedAtMicros < unusedBefore) {
        kept.remove(one.getKey());
        context.jobs.run(
            ViewJobs.Line.COPY,
            "",
            () -> {
              instant.discard();
              return true;
            },
            done -> {},
            error -> {});
      }
    }
  }

  /** What it takes to list their runs. */
  long heapBytes() {
    return scratch.heapBytes();
  }
}
