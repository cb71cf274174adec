package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A time that stands before another, and takes no bytes if it is {@code BEGINNING}. So a value from
 * before it was added is read and written unchanged, as the checksum of an epoch needs.
 */
public final class OptionalTime {
  /** It is no time. */
  private static final long PRESENT = Long.MIN_VALUE;

  private OptionalTime() {}

  public static WireWriter write(WireWriter out, long micros) {
    return micros == Micros.BEGINNING ? out : out.int64(PRESENT).int64(micros);
  }

  public static long read(WireReader in) {
    int bytes = Math.min(in.remaining(), Long.BYTES);
    if (new WireReader(in.array(), in.position(), bytes).int64() != PRESENT) {
      return Micros.BEGINNING;
    }
    in.skip(Long.BYTES);
    return Micros.read(in);
  }
}
