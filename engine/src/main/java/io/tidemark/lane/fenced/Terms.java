package io.tidemark.lane.fenced;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Each term belongs to one node, which alone may lead in it, so votes can't be split. A term is a
 * round, and below it the owner's number, counted from the lane's home. Term 0 is the home's.
 */
final class Terms {
  private static final int OWNER_BITS = 20;
  private static final int OWNERS = 1 << OWNER_BITS;

  private Terms() {}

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
    return (long) in.natural() * OWNERS + in.below(OWNERS);
  }
}
