package io.tidemark.lane.fenced;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * One process's right to speak for a node in one lane. Each start takes a higher number than any
 * that the lane's holders know, which silences all earlier processes of that node.
 *
 * @param nonce tells apart two processes that took the same number
 */
public record Incarnation(int number, int nonce) {
  static final Incarnation NONE = new Incarnation(0, 0);

  /** The nonce that stands for an operator's word that the node's disk is lost. */
  private static final int GONE = -1;

  /** The nonce by which a newer process silences this incarnation without taking part itself. */
  private static final int FENCED = -2;

  private static final int NUMBERS_PER_GENERATION = 1 << 20;
  private static final int LAST_NUMBERED_GENERATION = 2_000;

  static Incarnation read(WireReader in) {
    return new Incarnation(in.below(Integer.MAX_VALUE - 1), in.int32());
  }

  WireWriter writeTo(WireWriter out) {
    return out.varint(number).int32(nonce);
  }

  /**
   * An accepted loss may have taken every voter that knew a node's highest number, while a former
   * holder still knows it. So each generation of the lane has higher numbers than the one before.
   */
  Incarnation next(int generation, RandomGenerator random) {
    int first = Math.min(generation, LAST_NUMBERED_GENERATION) * NUMBERS_PER_GENERATION;
    return new Incarnation(Math.max(number, first) + 1, random.nextInt(Integer.MAX_VALUE));
  }

  /** Silences this incarnation, until the node's next start takes a higher number. */
  Incarnation gone() {
    return new Incarnation(number, GONE);
  }

  public boolean isGone() {
    return nonce == GONE;
  }

  /** Silences this incarnation. Unlike one that is gone, the node is still waited for. */
  Incarnation fenced() {
    return isGone() ? this : new Incarnation(number, FENCED);
  }

  boolean isFenced() {
    return nonce == FENCED;
  }

  /** The newer of the two. If two processes took one number, both are fenced, and claim again. */
  Incarnation merge(Incarnation other) {
    if (other.supersedes(this)) {
      return other;
    }
    return equals(other) || supersedes(other) ? this : fenced();
  }

  boolean supersedes(Incarnation other) {
    return number > other.number || (number == other.number && rank() > other.rank());
  }

  private int rank() {
    return isGone() ? 2 : isFenced() ? 1 : 0;
  }
}
