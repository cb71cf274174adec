package io.tidemark.ingest;

import io.tidemark.event.BusyKeys;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.Timing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One partition's limit in one lane. Its heavy keys get what the others leave of that limit, and
 * the others are refused only if they exceed it by themselves.
 */
final class PartitionGate {
  /** Refusing all of the heavy keys' events gets this long to show that it is enough. */
  private static final long HEAVY_FIRST_MICROS = Timing.FAILOVER_MICROS;

  private final int partition;
  private final IngestThrottle throttle;
  private final HeavyKeys heavyKeys = new HeavyKeys();
  private final Allowance ofLightKeys = new Allowance();
  private final Receipt.Refused allRefused;
  private long[] heavy = {};
  private Receipt.Refused[] heavyRefused = {};

  /** These hold for a whole batch, so that one key's events in it fare alike. */
  private boolean takesHeavy = true;

  private boolean takesLight = true;
  private long openAtMicros;
  private long peakMicros;

  PartitionGate(int partition, IngestThrottle throttle) {
    this.partition = partition;
    this.throttle = throttle;
    allRefused =
        new Receipt.Refused(
            Refusal.OVERLOADED,
            "This key's partition gets too many events. Slow it down, and send it again.",
            new BusyKeys(partition, null));
  }

  int partition() {
    return partition;
  }

  /** Takes the partition's lag, and returns the longest that it has had lately. */
  long peakMicros(long lagMicros, long elapsedMicros) {
    long fadedMicros =
        peakMicros * Timing.FAILOVER_MICROS / (Timing.FAILOVER_MICROS + elapsedMicros);
    peakMicros = Math.max(lagMicros, fadedMicros);
    return peakMicros;
  }

  IngestThrottle throttle() {
    return throttle;
  }

  void steer(long waitMicros, IngestThrottle.Onset onset, long nowMicros, long elapsedMicros) {
    openAtMicros = throttle.isLimiting() ? openAtMicros : nowMicros;
    throttle.steer(waitMicros, onset);
    // Clients hold a refused key back, which must not make the next one look heavy.
    long memoryMicros = heavy.length > 0 ? Timing.EXPIRY_MICROS : Timing.RETRY_MICROS;
    heavyKeys.fade((double) memoryMicros / (memoryMicros + elapsedMicros));
    long[] found = throttle.isLimiting() ? heavyKeys.heavy() : new long[0];
    if (!Arrays.equals(found, heavy)) {
      heavy = found;
      heavyRefused = Arrays.stream(found).mapToObj(this::refusalOf).toArray(Receipt.Refused[]::new);
    }
    takesHeavy |= !throttle.isLimiting();
    takesLight |= !throttle.isLimiting();
  }

  private Receipt.Refused refusalOf(long hash) {
    return new Receipt.Refused(
        Refusal.OVERLOADED,
        "This key gets too many events. Slow it down, and send it again.",
        new BusyKeys(partition, heavyKeys.key(hash)));
  }

  /** Whether its heavy keys have been refused for so long that their events have drained. */
  boolean hasYielded(long nowMicros) {
    return hasHeavyKeys() && nowMicros - openAtMicros > Timing.REFRESH_MICROS;
  }

  boolean hasHeavyKeys() {
    return heavy.length > 0;
  }

  /**
   * Called before each batch while the partition is limited.
   *
   * @param mustYield its heavy keys make room in a lane that is full
   * @param isLagGeneral its light keys are then no more to blame than those of other partitions
   */
  void beginBatch(boolean mustYield, boolean isLagGeneral, long nowMicros) {
    takesHeavy = throttle.isOpen() && !mustYield;
    openAtMicros = takesHeavy ? nowMicros : openAtMicros;
    boolean lightOnesFit = ofLightKeys.isOpen(throttle.limit(), nowMicros);
    takesLight =
        takesHeavy
            || (heavy.length > 0
                && (isLagGeneral || lightOnesFit || nowMicros - openAtMicros < HEAVY_FIRST_MICROS));
  }

  /** Takes note of an offered event that stands for so many bytes. */
  void sample(long hash, EventCursor event, long bytes) {
    heavyKeys.add(hash, event, bytes);
  }

  /** Why so many bytes of a key are refused, or null if they are taken. */
  Receipt.@Nullable Refused judge(long hash, long bytes) {
    int place = 0;
    while (place < heavy.length && heavy[place] != hash) {
      place++;
    }
    boolean isHeavy = place < heavy.length;
    if (isHeavy ? !takesHeavy : !takesLight) {
      throttle.noteRefusal();
      return isHeavy ? heavyRefused[place] : allRefused;
    }
    throttle.charge(bytes);
    if (!isHeavy && heavy.length > 0 && !takesHeavy) {
      ofLightKeys.spend(bytes);
    }
    return null;
  }

  /** What is refused here, for the log. A key is a user's text, so it is not named there. */
  String describe() {
    return "Partition %d's owners can't keep up%s"
        .formatted(partition, heavy.length > 0 ? " with its busiest keys" : "");
  }
}
