package io.tidemark.recovery.loss;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * The part of a record with which a cluster takes a new identity, since the cluster that it was may
 * still run. From then on it writes only under that identity, and only reads its parent's.
 *
 * @param atMicros the record's fence. The two have no later history in common
 * @param isRestore whether no folder that took part was current
 * @param laneEnds for each lane that there was, the position from which the parent's objects are of
 *     another chain, or {@code NEVER}
 */
public record Fork(
    int parent, int identity, long atMicros, boolean isRestore, List<Long> laneEnds) {
  static Fork read(WireReader in) {
    return new Fork(in.int32(), in.int32(), Micros.read(in), in.bool(), in.list(Micros::read));
  }

  WireWriter writeTo(WireWriter out) {
    out.int32(parent).int32(identity).int64(atMicros).bool(isRestore);
    return out.list(laneEnds, WireWriter::int64);
  }

  /**
   * A current folder of the parent may join the new identity only if it has committed nothing from
   * this time on. None may join a restore, which may be a rehearsal.
   */
  public long joinsBeforeMicros() {
    return isRestore ? Micros.BEGINNING : atMicros;
  }
}
