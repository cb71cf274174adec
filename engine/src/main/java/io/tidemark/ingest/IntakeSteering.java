package io.tidemark.ingest;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Receipt;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.ingest.IngestThrottle.Onset;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whose events a node refuses as overloaded, so that only the cause of a lag is slowed. If
 * nearly all partitions lag, the whole lane is limited. Otherwise those {@linkplain PartitionGate
 * partitions} are. A hot one is limited first in any case. See journal/steering-by-age.md.
 */
final class IntakeSteering {
  private static final Logger LOG = LoggerFactory.getLogger(IntakeSteering.class);
  private static final long LOG_PERIOD_MICROS = Timing.GIVE_UP_MICROS;

  /** What it counts as when the lane's own disks or links are behind. */
  private static final long BACKED_UP_MICROS = 2 * Timing.QUEUE_MICROS;

  /** A takeover or a collection makes commits late for less than this. */
  private static final long LATE_COMMITS_MICROS = Timing.REFRESH_MICROS;

  /** While no partition is limited, only about one event in so many bytes is looked at. */
  private static final int SAMPLE_BYTES = 1024;

  private static final int MAX_STRIDE = 32;

  /** A hot partition has so many times the others' mean, and this share of all that lag. */
  private static final double HOT_FACTOR = 3;

  private static final double HOT_SHARE = 0.125;

  /** It has nothing more to yield once it has been cut to so many times the others' mean. */
  private static final double YIELDED_FACTOR = 1.25;

  /**
   * If the others have just risen by this share of all events, the hot one is not alone to blame.
   */
  private static final double RISE = 1.0 / 3;

  private final Loop loop;
  private final double floor;
  private final Supplier<PartitionLags> downstream;
  private final BooleanSupplier isLaneBackedUp;
  private final IngestThrottle lane;
  private final @Nullable PartitionGate[] gates;

  /** Those that have had events, or a lag. */
  private final List<PartitionGate> used = new ArrayList<>();

  private final List<PartitionGate> limiting = new ArrayList<>();
  private @Nullable PartitionGate hot;

  /** The hot partition, while refusing its events alone may be enough. */
  private @Nullable PartitionGate blamed;

  private boolean isGeneral;
  private boolean isBackedUp;
  private long refusedForCommitsAtMicros = Micros.BEGINNING;
  private long backedUpSinceMicros = Micros.NEVER;
  private long steeredAtMicros;
  private long loggedAtMicros = Micros.BEGINNING;
  private int stride = 1;
  private int untilSample;
  private int draw;
  private int batchBytes;
  private long judgedBytes;
  private long refusedBytes;

  IntakeSteering(
      Loop loop,
      int nodes,
      int partitions,
      Tuning tuning,
      Supplier<PartitionLags> downstream,
      BooleanSupplier isLaneBackedUp) {
    this.loop = loop;
    this.downstream = downstream;
    this.isLaneBackedUp = isLaneBackedUp;
    floor = IngestThrottle.floor(nodes, tuning);
    lane = new IngestThrottle(loop, floor);
    gates = new PartitionGate[partitions];
    steeredAtMicros = loop.nowMicros();
  }

  /** Whether the lane takes a batch. If so, {@link #judge} each event, and {@link #endBatch}. */
  boolean beginBatch(int bytes) {
    steer();
    boolean isFull = isBackedUp || !lane.isOpen();
    if (isFull && !(blamed != null && blamed.throttle().isLimiting() && othersFit(blamed))) {
      if (!isBackedUp) {
        lane.noteRefusal();
      }
      return false;
    }
    for (PartitionGate gate : limiting) {
      gate.beginBatch(isFull && gate == hot, isGeneral, loop.nowMicros());
    }
    batchBytes = bytes;
    judgedBytes = refusedBytes = 0;
    stride = Math.max(1, Math.min(MAX_STRIDE, bytes / SAMPLE_BYTES));
    untilSample = nextSample();
    return true;
  }

  /** Whether it is enough for the lane's limit that this partition yields. */
  private boolean othersFit(PartitionGate yielding) {
    return lane.recent() - yielding.throttle().recent() < lane.limit();
  }

  /** Uneven steps, with a mean of the stride, so that no pattern in the batches is missed. */
  private int nextSample() {
    draw = draw * 1_664_525 + 1_013_904_223;
    return 1 + (draw >>> 16) % (2 * stride - 1);
  }

  /** Why a well-formed event is refused, or null if it is taken. */
  Receipt.@Nullable Refused judge(EventCursor event) {
    return --untilSample > 0 && limiting.isEmpty() ? null : lookAt(event);
  }

  private Receipt.@Nullable Refused lookAt(EventCursor event) {
    boolean isSample = untilSample == 0;
    untilSample = isSample ? nextSample() : untilSample;
    long hash = KeyHash.hash(event.array(), event.keyOffset(), event.keyLength());
    PartitionGate gate = gate(KeyHash.partition(hash, gates.length));
    if (isSample) {
      gate.sample(hash, event, (long) stride * event.bodyLength());
    }
    long bytes = (limiting.isEmpty() ? stride : 1L) * event.bodyLength();
    Receipt.Refused refused = gate.judge(hash, bytes);
    judgedBytes += bytes;
    refusedBytes += refused == null ? 0 : bytes;
    return refused;
  }

  /** Only what was taken counts against the lane's limit. */
  void endBatch() {
    lane.charge(batchBytes - (refusedBytes == 0 ? 0 : batchBytes * refusedBytes / judgedBytes));
  }

  private PartitionGate gate(int partition) {
    PartitionGate gate = gates[partition];
    if (gate == null) {
      gate = gates[partition] = new PartitionGate(partition, new IngestThrottle(loop, floor));
      used.add(gate);
    }
    return gate;
  }

  /** Sets the limits anew. Call it also for a batch that is refused without asking here. */
  void steer() {
    long now = loop.nowMicros();
    long elapsed = now - steeredAtMicros;
    boolean wasBackedUp = isBackedUp;
    isBackedUp = staysBackedUp(now);
    refusedForCommitsAtMicros = isBackedUp ? now : refusedForCommitsAtMicros;
    if (elapsed < Timing.BATCH_MICROS && isBackedUp == wasBackedUp) {
      return;
    }
    steeredAtMicros = now;
    PartitionLags lags = downstream.get();
    long leastMicros = isBackedUp ? BACKED_UP_MICROS : 0;
    IntToLongFunction lagOf = partition -> Math.max(leastMicros, lags.of(partition));
    long longestMicros = Math.max(leastMicros, lags.longestMicros());
    isGeneral = isGeneral(lagOf, longestMicros, elapsed);
    // What a general lag calls for is asked of the hot partition first, whatever its own lag is.
    IntToLongFunction chargeOf = isGeneral ? partition -> longestMicros : lagOf;
    findHot(chargeOf);
    // A hot partition's events also queue in links and loops that the others share.
    long blamedMicros =
        blamed == null
            ? 0
            : 2 * Math.max(Timing.QUEUE_MICROS, chargeOf.applyAsLong(blamed.partition()));
    // A lane that refuses already keeps its limit while the hot partition yields.
    long keptMicros = lane.isRefusing() ? Math.min(longestMicros, Timing.QUEUE_MICROS) : 0;
    lane.steer(
        isGeneral ? Math.max(keptMicros, longestMicros - blamedMicros) : 0, Onset.IN_A_SURGE);
    limiting.clear();
    for (PartitionGate gate : used) {
      long lagMicros = chargeOf.applyAsLong(gate.partition());
      if (gate == hot) {
        gate.steer(
            lagMicros,
            isBackedUp || lane.isRefusing() ? Onset.AT_ONCE : Onset.IN_A_SURGE,
            now,
            elapsed);
      } else if (isGeneral) {
        gate.throttle().lift();
        gate.steer(0, Onset.IF_IT_LASTS, now, elapsed);
      } else {
        gate.steer(Math.max(0, lagMicros - blamedMicros), Onset.IF_IT_LASTS, now, elapsed);
      }
      if (gate.throttle().isLimiting()) {
        limiting.add(gate);
      }
    }
    if (now - loggedAtMicros > LOG_PERIOD_MICROS) {
      overload().ifPresent(this::log);
    }
  }

  /** Commits that are late under the usual load are a hiccup, unless that lasts. */
  private boolean staysBackedUp(long nowMicros) {
    if (!isLaneBackedUp.getAsBoolean()) {
      backedUpSinceMicros = Micros.NEVER;
      return false;
    }
    backedUpSinceMicros = Math.min(backedUpSinceMicros, nowMicros);
    return nowMicros - refusedForCommitsAtMicros < Timing.FAILOVER_MICROS
        || lane.isSurge()
        || lane.isLimiting()
        || !limiting.isEmpty()
        || nowMicros - backedUpSinceMicros > LATE_COMMITS_MICROS;
  }

  /**
   * Whether nearly all partitions have lately had a good part of the longest lag. Their lags come
   * and go in turn, and to sort events by them would only cost nodes and clients more work.
   */
  private boolean isGeneral(IntToLongFunction lagOf, long longestMicros, long elapsedMicros) {
    int lagging = 0;
    for (int partition = 0; partition < gates.length; partition++) {
      long lagMicros = lagOf.applyAsLong(partition);
      if (lagMicros > 0 || gates[partition] != null) {
        long peakMicros = gate(partition).peakMicros(lagMicros, elapsedMicros);
        lagging += peakMicros > Math.max(longestMicros, Timing.QUEUE_MICROS) / 4 ? 1 : 0;
      }
    }
    return lagging > gates.length * 3 / 4;
  }

  private void log(String cause) {
    loggedAtMicros = loop.nowMicros();
    LOG.warn("{}. Some events are refused as overloaded.", cause);
  }

  /**
   * The hot partition lags, and has far more of the lane's events than the others. It stays hot for
   * as long as its heavy keys are refused, however little is then left of them.
   */
  private void findHot(IntToLongFunction lagOf) {
    PartitionGate heaviest = null;
    double recent = 0;
    double usual = 0;
    double lagging = 0;
    for (PartitionGate gate : used) {
      IngestThrottle rates = gate.throttle();
      recent += rates.recent();
      usual += rates.usual();
      if (lagOf.applyAsLong(gate.partition()) > 0 || rates.isLimiting()) {
        lagging += rates.usual();
        heaviest =
            heaviest == null || rates.usual() > heaviest.throttle().usual() ? gate : heaviest;
      }
    }
    if (heaviest != null
        && heaviest.throttle().usual() > HOT_SHARE * lagging
        && standsOut(heaviest, HOT_FACTOR, usual, recent)) {
      hot = heaviest;
    } else if (hot != null && !(hot.hasHeavyKeys() && hot.throttle().isRefusing())) {
      hot = null;
    }
    blamed =
        hot != null
                && standsOut(hot, YIELDED_FACTOR, usual, recent)
                && !(isGeneral && hot.hasYielded(steeredAtMicros))
            ? hot
            : null;
  }

  /** Whether it has so many times the others' mean, and they have not just risen. */
  private boolean standsOut(PartitionGate gate, double factor, double usual, double recent) {
    IngestThrottle its = gate.throttle();
    double others = usual - its.usual();
    return gates.length > 1
        && its.usual() > Math.max(floor, factor * others / (gates.length - 1))
        && recent - its.recent() - others < RISE * Math.max(recent, usual);
  }

  /** What is short, while this node refuses events because of it. */
  Optional<String> overload() {
    if (lane.isRefusing()) {
      return Optional.of(
          isLaneBackedUp.getAsBoolean()
              ? "The lane's disks or links can't keep up"
              : "The links, relays or owners of all keys can't keep up");
    }
    return limiting.stream()
        .filter(gate -> gate.throttle().isRefusing())
        .findFirst()
        .map(PartitionGate::describe);
  }
}
