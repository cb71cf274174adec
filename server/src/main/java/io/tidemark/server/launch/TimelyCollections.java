package io.tidemark.server.launch;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the collector's pauses away from the windows' ends. A final waits for every node, so one
 * pause anywhere delays it. Some time before each end this looks whether the young generation will
 * last until the finals have left. If not, it fills it with garbage, since Java has no call for a
 * young collection alone. See journal/timely-collections.md.
 */
final class TimelyCollections {
  /** A pause, and the shorter one that ends a marking, are over in this time. */
  static final long BEFORE_END_MICROS = 350 * Micros.MILLI;

  /** Pairs have reached their subscribers by then. */
  static final long AFTER_END_MICROS = 300 * Micros.MILLI;

  /** Finals allocate more than the rest of a window, and room is reported in whole regions. */
  private static final double MARGIN = 1.4;

  /** The part of the heap that new objects go to. */
  interface Eden {
    /** How it stands. {@code collections} is how often it has been emptied. */
    record Reading(long usedBytes, long capacityBytes, long collections) {
      long roomBytes() {
        return capacityBytes - usedBytes;
      }
    }

    Reading read();

    /** Allocates about so much garbage. */
    void waste(long bytes);
  }

  private final Eden eden;
  private Eden.Reading last;
  private long lastMicros;

  TimelyCollections(Eden eden, long nowMicros) {
    this.eden = eden;
    last = eden.read();
    lastMicros = nowMicros;
  }

  /** It does nothing for windows that have no quiet part, or with another collector than G1. */
  static void start(Settings settings, ScheduledExecutorService timer) {
    if (settings.windowMicros() >= Micros.SECOND) {
      G1Eden.find()
          .ifPresent(eden -> new TimelyCollections(eden, monotonicMicros()).plan(settings, timer));
    }
  }

  /** The machine's own clock will do. If it is far off, pauses fall as they would by chance. */
  private void plan(Settings settings, ScheduledExecutorService timer) {
    long now = System.currentTimeMillis() * Micros.MILLI;
    long end = settings.windowOf(now + 2 * BEFORE_END_MICROS) + settings.windowMicros();
    timer.schedule(
        () -> {
          beforeAnEnd(monotonicMicros());
          plan(settings, timer);
        },
        end - BEFORE_END_MICROS - now,
        TimeUnit.MICROSECONDS);
  }

  void beforeAnEnd(long nowMicros) {
    Eden.Reading now = eden.read();
    long allocatedBytes =
        now.usedBytes()
            - last.usedBytes()
            + (now.collections() - last.collections()) * last.capacityBytes();
    double neededBytes =
        MARGIN
            * allocatedBytes
            * (BEFORE_END_MICROS + AFTER_END_MICROS)
            / Math.max(1, nowMicros - lastMicros);
    // If even an empty one would not last, a further collection gains nothing.
    if (now.roomBytes() < neededBytes && neededBytes <= MARGIN * now.capacityBytes()) {
      collect(now);
    }
    last = eden.read();
    lastMicros = nowMicros;
  }

  private void collect(Eden.Reading before) {
    long pieceBytes = 1 + before.capacityBytes() / 64;
    for (long wasted = 0;
        wasted <= before.capacityBytes() && eden.read().collections() == before.collections();
        wasted += pieceBytes) {
      eden.waste(pieceBytes);
    }
  }

  private static long monotonicMicros() {
    return System.nanoTime() / 1_000;
  }
}
