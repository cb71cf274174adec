package io.tidemark.lane;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Coverage;
import io.tidemark.history.Span;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Where one disk's copy of a lane begins. Both times are the reach of an entry, which is the
 * highest {@code earliest} of the events up to it.
 *
 * @param lacksUpToMicros that of the entries before the first that the copy has; {@code NEVER} if
 *     it has none
 * @param removedUpToMicros that of the entries which {@code keep} has ever removed from the copy
 */
public record LaneStart(int lane, long lacksUpToMicros, long removedUpToMicros) {
  public static LaneStart of(Catalog catalog) {
    Coverage coverage = catalog.coverage();
    Boundary first =
        coverage.gapAt(coverage.removed().position()).map(Span::end).orElse(coverage.removed());
    return new LaneStart(
        catalog.id().number(),
        coverage.present().isEmpty() ? Micros.NEVER : first.reachMicros(),
        coverage.furthestRemoval().reachMicros());
  }

  public static LaneStart read(WireReader in) {
    var start = new LaneStart(in.natural(), in.int64(), in.int64());
    if (!Micros.isTime(start.lacksUpToMicros) || !Micros.isTime(start.removedUpToMicros)) {
      throw new MalformedException("The start of a lane's copy is out of range.");
    }
    return start;
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(lane).int64(lacksUpToMicros).int64(removedUpToMicros);
  }

  /** The start of this copy and another of the same lane, taken together. */
  public LaneStart and(LaneStart other) {
    return new LaneStart(
        lane,
        Math.min(lacksUpToMicros, other.lacksUpToMicros),
        Math.max(removedUpToMicros, other.removedUpToMicros));
  }
}
