package io.tidemark.gossip;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * What a node tells all others of its own health, so that each can compare itself with the rest.
 *
 * @param loopLevel how late its loop is, as a level of {@link RecentDelays}
 * @param diskLevel the same for the time of its journal's writes
 * @param linkLevel the same for its {@link OwnDelay#linkMicros}
 * @param impairment the trouble for which it has asked to be replaced, if any
 * @param keepsLane whether it is impaired, but keeps its own lane
 */
record Condition(
    int loopLevel,
    int diskLevel,
    int linkLevel,
    boolean diskFull,
    Strain strain,
    Trouble impairment,
    boolean keepsLane) {
  /** Gossip leaves out the nodes of which this is true. */
  static final Condition WELL = new Condition(0, 0, 0, false, Strain.NONE, Trouble.NONE, false);

  static Condition read(WireReader in) {
    return new Condition(
        in.below(RecentDelays.LEVELS),
        in.below(RecentDelays.LEVELS),
        in.below(RecentDelays.LEVELS),
        in.bool(),
        Strain.read(in),
        in.oneOf(Trouble.values()),
        in.bool());
  }

  void writeTo(WireWriter out) {
    strain.writeTo(out.varint(loopLevel).varint(diskLevel).varint(linkLevel).bool(diskFull));
    out.int8(impairment.ordinal()).bool(keepsLane);
  }

  boolean isImpaired() {
    return impairment != Trouble.NONE;
  }

  /** A mildly impaired node goes on leading if it is prompt again without its other work. */
  boolean shouldHandOverTo(Condition other) {
    return !other.isImpaired()
        && (impairment.isMild()
            ? strain.waitMillis()
                > Math.max(StrainCheck.SLUGGISH_MILLIS / 2, other.strain.waitMillis())
            : isWorseThan(other, impairment));
  }

  /** Whether it has that trouble over twice as badly. */
  boolean isWorseThan(Condition other, Trouble trouble) {
    return level(trouble) >= other.level(trouble) + 2;
  }

  /** How badly it has that trouble. A full disk has the highest level, and any other the lowest. */
  int level(Trouble trouble) {
    return switch (trouble) {
      case NONE, SLUGGISH, BUSY -> 0;
      case DISK_FULL -> diskFull ? RecentDelays.LEVELS - 1 : 0;
      case STARVED -> loopLevel;
      case SLOW_DISK -> diskLevel;
      case SLOW_LINK -> linkLevel;
    };
  }
}
