package io.tidemark.bench.record;

import io.tidemark.bench.workload.Workload;
import io.tidemark.event.Refusal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** What the producers counted and timed in the measured period. Times are in microseconds. */
public final class ProducerStatistics {
  public final Histogram[] ackByRegion = new Histogram[Workload.REGIONS];
  public final Histogram lateness = newHistogram();
  public final long[] refused = new long[Refusal.values().length];
  public long offered;
  public long saved;

  /** The part of the receipts and refusals that the workload's {@code hot} entries got. */
  public final Histogram hotAck = newHistogram();

  public final long[] hotRefused = new long[Refusal.values().length];

  /** How long scorers' reads took, those that succeeded and those that failed. */
  public final Histogram freshRead = newHistogram();

  public final Histogram failedFreshRead = newHistogram();

  /** From a payment's sending until a read without it in hand had it. */
  public final Histogram inFreshRead = newHistogram();

  /** Events of the whole run that were given up, because the cluster pushed back. */
  public long shed;

  public ProducerStatistics() {
    Arrays.setAll(ackByRegion, region -> newHistogram());
  }

  public static Histogram newHistogram() {
    return new Histogram(3);
  }

  public List<Histogram> histograms() {
    return Stream.concat(
            Arrays.stream(ackByRegion),
            Stream.of(lateness, hotAck, freshRead, failedFreshRead, inFreshRead))
        .toList();
  }

  public Histogram ack() {
    Histogram all = newHistogram();
    Arrays.stream(ackByRegion).forEach(all::add);
    return all;
  }

  public void add(ProducerStatistics other) {
    List<Histogram> own = histograms();
    for (int i = 0; i < own.size(); i++) {
      own.get(i).add(other.histograms().get(i));
    }
    Arrays.setAll(refused, code -> refused[code] + other.refused[code]);

    Arrays.setAll(hotRefused, code -> hotRefused[code] + other.hotRefused[code]);
    offered += other.offered;
    saved += other.saved;
    shed += other.shed;
  }
}
