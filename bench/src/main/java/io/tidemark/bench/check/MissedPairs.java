package io.tidemark.bench.check;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ReceiptLog;
import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges each authorization and its own signal by when they arose at their producers. A node stamps
 * an event as it arrives, so one that is refused or delayed can lose its pair while every final is
 * right, and quick.
 *
 * @param arose the couples of the measured period that arose no more than {@code within} apart
 * @param missed those whose stamps are not even a possible pair, or of which one was never saved
 */
public record MissedPairs(long arose, long missed) {
  private static final MissedPairs NONE = new MissedPairs(0, 0);

  static MissedPairs count(Observations seen) {
    Long2ObjectMap<CopyStamp> singles = seen.receiptLog().countingSingles();
    int firstSlot = (int) (seen.plan().workload().warmupMicros() / TrafficModel.SLOT_MICROS);
    return IntStream.range(firstSlot, seen.traffic().slots())
        .parallel()
        .mapToObj(slot -> new Slot(seen, singles).count(slot))
        .reduce(NONE, (a, b) -> new MissedPairs(a.arose + b.arose, a.missed + b.missed));
  }

  private static final class Slot {
    private final TrafficModel traffic;
    private final ReceiptLog receipts;
    private final Long2ObjectMap<CopyStamp> singles;
    private final GeneratedEvent authorization;
    private final long withinMicros;
    private long arose;
    private long missed;

    Slot(Observations seen, Long2ObjectMap<CopyStamp> singles) {
      RunPlan plan = seen.plan();
      this.singles = singles;
      traffic = seen.traffic();
      receipts = seen.receiptLog();
      authorization = new GeneratedEvent(traffic);
      withinMicros = plan.settings().withinMicros();
    }

    MissedPairs count(int slot) {
      GeneratedEvent draw = new GeneratedEvent(traffic);
      for (int region = 0; region < Workload.REGIONS; region++) {
        traffic.walk(region, slot, draw, this::judge);
      }
      return new MissedPairs(arose, missed);
    }

    private void judge(GeneratedEvent signal) {
      if (signal.isCompanion()
          && signal.role() == EventCase.PLAIN
          && authorization.atCauseOf(signal).role() == EventCase.PLAIN
          && Math.abs(signal.elapsedMicros() - authorization.elapsedMicros()) <= withinMicros) {
        arose++;
        missed += mayPair(stampOf(authorization), stampOf(signal)) ? 0 : 1;
      }
    }

    private boolean mayPair(@Nullable CopyStamp one, @Nullable CopyStamp other) {
      return one != null
          && other != null
          && Math.max(one.earliest() - other.latest(), other.earliest() - one.latest())
              <= withinMicros;
    }

    private @Nullable CopyStamp stampOf(GeneratedEvent event) {
      CopyStamp single = singles.get(event.serial());
      return single != null ? single : receipts.sharedCopy(event);
    }
  }
}
