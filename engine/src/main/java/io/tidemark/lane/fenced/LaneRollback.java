package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * The finding that a lane lacks entries which it had committed, because most of its disks went back
 * together. It is part of the membership, and stops the lane until an operator accepts the loss.
 *
 * @param generation that of the configuration which it stops
 * @param keptEntries up to this number, the lane has the entries that it always had. It is 0 until
 *     a witness has shown any
 * @param fromMicros no lost event has an {@code earliest} before this
 * @param isOnlyByHeir whether nothing shows it but that an heir has gone further. That says nothing
 *     of an earlier rollback, so it gives way to any other finding
 */
public record LaneRollback(
    int generation, long keptEntries, long fromMicros, boolean isOnlyByHeir) {
  private static final int BY_WITNESS = 1;
  private static final int BY_HEIR = 2;

  static final LaneRollback NONE = new LaneRollback(-1, 0, Micros.NEVER);

  public LaneRollback(int generation, long keptEntries, long fromMicros) {
    this(generation, keptEntries, fromMicros, false);
  }

  /** For a lane that lacks an entry, before anybody knows where it went another way. */
  public static LaneRollback undated(int generation) {
    return new LaneRollback(generation, 0, Micros.BEGINNING);
  }

  /**
   * For a lane that has its usual entries up to one with that frontier. The loss is taken to begin
   * a little earlier, since the entries before a {@link ForgottenEnding} may be those of a leader
   * that was cut off, and gave up within seconds.
   */
  public static LaneRollback after(
      int generation, long kept, long frontierMicros, LaneDoubt doubt) {
    if (kept == 0) {
      return undated(generation);
    }
    long soundMicros = Math.min(frontierMicros, doubt.frontierMicros());
    long fromMicros = Math.max(Micros.BEGINNING, soundMicros - Timing.GIVE_UP_MICROS);
    return new LaneRollback(
        generation, Math.min(kept, Math.max(1, doubt.soundEntries())), fromMicros);
  }

  LaneRollback byHeir() {
    return new LaneRollback(generation, keptEntries, fromMicros, true);
  }

  public boolean isDated() {
    return keptEntries > 0;
  }

  static LaneRollback read(WireReader in) {
    int kind = in.natural();
    if (kind > BY_HEIR) {
      throw new MalformedException("A rollback is of the unknown kind " + kind + ".");
    }
    return kind == 0
        ? NONE
        : new LaneRollback(in.natural(), LogPosition.natural(in), Micros.read(in), kind == BY_HEIR);
  }

  WireWriter writeTo(WireWriter out) {
    return equals(NONE)
        ? out.varint(0)
        : out.varint(isOnlyByHeir ? BY_HEIR : BY_WITNESS)
            .varint(generation)
            .varint(keptEntries)
            .int64(fromMicros);
  }

  /** The later generation's; or of two in one generation, whatever either has found lost. */
  LaneRollback merge(LaneRollback other) {
    if (generation != other.generation) {
      return generation > other.generation ? this : other;
    }
    if (isOnlyByHeir != other.isOnlyByHeir) {
      return isOnlyByHeir ? other : this;
    }
    if (!isDated() || !other.isDated()) {
      return isDated() ? this : other;
    }
    return new LaneRollback(
        generation,
        Math.min(keptEntries, other.keptEntries),
        Math.min(fromMicros, other.fromMicros),
        isOnlyByHeir);
  }
}
