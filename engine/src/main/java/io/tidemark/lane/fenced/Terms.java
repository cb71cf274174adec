package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Each term belongs to one node, which alone may lead in it, so votes can't be split. A term is a
 * round, and below it the owner's number, counted from the lane's home. Term 0 is the home's.
 */
public final class Terms {
  private static final int OWNER_BITS = 20;
  private static final int OWNERS = 1 << OWNER_BITS;

  /** With room to count on, a term of the highest round is still below {@code Micros.NEVER}. */
  private static final long ROUNDS = 1L << 39;

  private Terms() {}

  /**
   * The terms of a generation that began at that time are above this. The lost disks may have been
   * the only ones to know how far the terms had come. So the round follows from the time, at a
   * faster rate than elections can keep up.
   */
  static long baseAt(long sinceMicros) {
    long round = Math.max(0, sinceMicros / Timing.HEARTBEAT_MICROS);
    return Math.min(round, ROUNDS / 2) * OWNERS;
  }

  /** A time whose {@link #baseAt} is above that term. */
  public static long timeAbove(long term) {
    return (term / OWNERS + 1) * Timing.HEARTBEAT_MICROS;
  }

  static int ownerOf(long term, int lane) {
    return (int) ((term + lane) % OWNERS);
  }

  /** The node's term in the round after that of {@code term}. */
  static long next(long term, int node, int lane) {
    return (term / OWNERS + 1) * OWNERS + Math.floorMod(node - lane, OWNERS);
  }

  /** For logs: the round, and after the dot the owner. */
  static String text(long term) {
    return term / OWNERS + "." + term % OWNERS;
  }

  static WireWriter write(WireWriter out, long term) {
    return out.varint(term / OWNERS).varint(term % OWNERS);
  }

  static long read(WireReader in) {
    long round = in.varint();
    if (round < 0 || round >= ROUNDS) {
      throw new MalformedException("The round " + round + " is out of range.");
    }
    return round * OWNERS + in.below(OWNERS);
  }
}
