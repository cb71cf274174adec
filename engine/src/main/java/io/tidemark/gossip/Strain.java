package io.tidemark.gossip;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * How long work waits on a node, and how much of it there is. Loads are in megabytes a second,
 * rounded down.
 *
 * @param waitMillis the {@link UsualWait} of its feeds' messages, plus that of its journal's writes
 * @param ownerLoad of the events that it computes
 * @param laneLoad of its journal's writes
 */
record Strain(int waitMillis, int ownerLoad, int laneLoad) {
  static final Strain NONE = new Strain(0, 0, 0);

  static Strain read(WireReader in) {
    return new Strain(in.below(2 * UsualWait.LIMIT_MILLIS), in.natural(), in.natural());
  }

  void writeTo(WireWriter out) {
    out.varint(waitMillis).varint(ownerLoad).varint(laneLoad);
  }
}
