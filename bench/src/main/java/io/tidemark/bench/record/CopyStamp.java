package io.tidemark.bench.record;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * A saved copy's stamp.
 *
 * @param node whose clock it is from, or {@link #NO_NODE} if the event's own or not known
 * @param reading the middle of that clock's own interval, which the stamp may be only a part of
 */
public record CopyStamp(long earliest, long latest, int node, long reading) {
  public static final int NO_NODE = -1;

  /** For a stamp that was not narrowed. */
  public CopyStamp(long earliest, long latest, int node) {
    this(earliest, latest, node, Stamp.midpoint(earliest, latest));
  }

  public CopyStamp(Stamp stamp, int node) {
    this(stamp.earliest(), stamp.latest(), node);
  }

  /**
   * The one that counts; either may be null. Our copies never differ in content, and {@code sent}
   * keeps them within two horizons of each other, so the stamps decide.
   */
  public static CopyStamp first(@Nullable CopyStamp a, CopyStamp b) {
    if (a == null || b == null) {
      return a == null ? b : a;
    }
    return b.precedes(a) ? b : a;
  }

  public boolean touches(long fromMicros, long toMicros) {
    return earliest <= toMicros && latest >= fromMicros;
  }

  boolean precedes(CopyStamp other) {
    return earliest < other.earliest || (earliest == other.earliest && latest < other.latest);
  }
}
