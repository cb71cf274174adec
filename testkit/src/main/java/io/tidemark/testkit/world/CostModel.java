package io.tidemark.testkit.world;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.time.Micros;

/**
 * What work costs on a machine with two cores and one network card. journal/charging-for-work.md
 * says which measurements the prices come from.
 *
 * <p>Millions of events a second cannot be simulated one by one, so one event may stand for many.
 * Such an event has {@link #FILLER} in its id. Wherever the filler turns up, in a message or in a
 * file, it is charged as the bytes of all those events. All other bytes are charged as they are.
 *
 * @param eventWeight how many real events an event with the filler stands for
 */
public record CostModel(int eventWeight) {
  public static final String FILLER = "~".repeat(56);

  public static final int CORES = 2;

  /** Each task pays for itself, and one that finds its thread asleep also pays for waking it. */
  static final double TASK_NANOS = 5_000;

  static final double WAKE_UP_NANOS = 20_000;

  /** Paid by the sender, and again by the receiver. */
  static final double MESSAGE_NANOS = 40_000;

  static final double MESSAGE_BYTE_NANOS = 1.7;
  static final double CONNECTION_NANOS = 500_000;
  static final double DISK_CALL_NANOS = 15_000;
  static final double SYNC_NANOS = 60_000;
  static final double DISK_BYTE_NANOS = 3;

  /** For looking through a lane's entries for the partitions that one relay wants. */
  static final double LANE_BYTE_NANOS = 0.5;

  /** For an owner's work on events: their ids, totals and pages. */
  static final double OWNER_BYTE_NANOS = 10;

  /** Paid at both ends, in the {@link NetworkCard}. */
  static final double CARD_MESSAGE_NANOS = 60_000;

  static final double CARD_WAKE_UP_NANOS = 140_000;
  static final double CARD_BYTE_NANOS = 10;

  /** TCP's handshake, and then the greeting. */
  static final int CONNECTION_ROUND_TRIPS = 2;

  /** The server closes a connection that has been idle for this long. */
  static final long IDLE_CONNECTION_MICROS = 5 * Micros.SECOND;

  /** A new process is this many times slower, and gains speed evenly as its code is compiled. */
  private static final double COLD_SLOWDOWN = 5;

  /** The work, at full speed, after which a process is warm. */
  static final double WARM_AFTER_NANOS = 3e9;

  /** Even in a warm process, each kind of worker has code that only its own work warms. */
  static final double WORKER_WARM_AFTER_NANOS = 0.4e9;

  /** An event of everyday.json, with its text id. */
  private static final double REAL_EVENT_BYTES = 35;

  /** An event with the filler. */
  private static final double FILLED_EVENT_BYTES = 85;

  /** A run of the filler's character that is at least this long is taken for filler. */
  private static final int SHORTEST_RUN = 16;

  /** How many real bytes one byte of events stands for. */
  double byteWeight() {
    return eventWeight * REAL_EVENT_BYTES / FILLED_EVENT_BYTES;
  }

  /** A limit in real bytes, as it must be for the same events to reach it in the simulation. */
  public long scaled(long realBytes) {
    return Math.max(1, (long) (realBytes / byteWeight()));
  }

  /** The usual sizes, with those in bytes {@link #scaled}. */
  public Tuning tuning() {
    int[] sizes = new int[SizeLimit.values().length];
    for (SizeLimit size : SizeLimit.values()) {
      boolean inBytes = size.name().contains("BYTES");
      sizes[size.ordinal()] = inBytes ? (int) scaled(size.usual()) : size.usual();
    }
    return size -> sizes[size.ordinal()];
  }

  /** How many real bytes these stand for. */
  long realBytes(byte[] bytes, int offset, int length) {
    int end = offset + length;
    long filler = 0;
    for (int at = offset; at < end; at += SHORTEST_RUN) {
      if (bytes[at] == '~') {
        int first = at;
        while (first > offset && bytes[first - 1] == '~') {
          first--;
        }
        while (at < end && bytes[at] == '~') {
          at++;
        }
        filler += at - first >= SHORTEST_RUN ? at - first : 0;
      }
    }
    return length - filler + (long) (filler * eventWeight * REAL_EVENT_BYTES / FILLER.length());
  }

  static double slowdown(double workedNanos, double warmAfterNanos) {
    return 1 + (COLD_SLOWDOWN - 1) * Math.max(0, 1 - workedNanos / warmAfterNanos);
  }
}
