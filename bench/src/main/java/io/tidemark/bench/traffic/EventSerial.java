package io.tidemark.bench.traffic;

/**
 * An event's number, from which all the rest of it is drawn.
 *
 * <pre>
 * slot:27  region:3  source:7  index:20  companion:1
 * </pre>
 *
 * A slot is a millisecond of the run. Source 0 is the ordinary traffic, and the others are the
 * entries of {@code hot}. A companion is the signal that an authorization brings with it.
 */
final class EventSerial {
  private EventSerial() {}

  static long of(int slot, int region, int source, int index) {
    return (long) slot << 31 | (long) region << 28 | (long) source << 21 | (long) index << 1;
  }

  static long companionOf(long serial) {
    return serial | 1;
  }

  /** The event itself, or the authorization that brought it. */
  static long cause(long serial) {
    return serial & ~1L;
  }

  static int slot(long serial) {
    return (int) (serial >>> 31);
  }

  static int region(long serial) {
    return (int) (serial >>> 28) & 7;
  }

  static int source(long serial) {
    return (int) (serial >>> 21) & 127;
  }
}
