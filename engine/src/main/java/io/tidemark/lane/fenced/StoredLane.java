package io.tidemark.lane.fenced;

import io.tidemark.history.Boundary;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What one node has or knows of a lane, whether or not it holds it.
 *
 * @param blank whether the disk may lack entries that its node has acknowledged
 * @param distrusted whether it is blank because its folder is a copy
 * @param term the highest that it has seen
 * @param removed the last entry that {@code keep} has removed
 * @param frontierMicros the frontier of the entry {@code committed}
 * @param last its last entry, committed or not
 * @param setAside the last entry that it waits for since it has set a log aside, or entry 0
 * @param missing the entries up to {@code committed} that it has not copied, or knows to be damaged
 */
public record StoredLane(
    int lane,
    LaneMembership membership,
    boolean blank,
    boolean distrusted,
    long term,
    long removed,
    long committed,
    long frontierMicros,
    LogPosition last,
    LogPosition setAside,
    List<MissingEntries> missing) {

  /** For a lane of which the node has no entry. */
  public static StoredLane empty(int lane, LaneMembership membership) {
    return new StoredLane(
        lane,
        membership,
        true,
        false,
        0,
        0,
        0,
        Micros.BEGINNING,
        LogPosition.START,
        LogPosition.START,
        List.of());
  }

  /** The cold store's copy. It has no vote, so its terms don't matter. */
  public static StoredLane inColdStore(
      int lane, long removed, Boundary committed, long last, List<MissingEntries> holes) {
    return new StoredLane(
        lane,
        LaneMembership.NONE,
        false,
        false,
        0,
        removed,
        committed.position(),
        committed.frontierMicros(),
        new LogPosition(0, last),
        LogPosition.START,
        holes);
  }

  public static StoredLane read(WireReader in) {
    return new StoredLane(
        in.natural(),
        LaneMembership.read(in),
        in.bool(),
        in.bool(),
        Terms.read(in),
        LogPosition.natural(in),
        LogPosition.natural(in),
        Micros.read(in),
        LogPosition.read(in),
        LogPosition.read(in),
        in.list(MissingEntries::read));
  }

  public WireWriter writeTo(WireWriter out) {
    Terms.write(membership.writeTo(out.varint(lane)).bool(blank).bool(distrusted), term);
    last.writeTo(out.varint(removed).varint(committed).int64(frontierMicros));
    setAside.writeTo(out);
    return out.list(missing, (to, entries) -> entries.writeTo(to));
  }

  /** The same entries, in a folder that is known to be old. */
  public StoredLane asBackup() {
    return asBackup(membership);
  }

  /** For a backup. */
  StoredLane with(LaneRollback rollback) {
    return asBackup(membership.with(rollback));
  }

  private StoredLane asBackup(LaneMembership known) {
    return new StoredLane(
        lane, known, true, true, term, removed, committed, frontierMicros, last, setAside, missing);
  }

  /** Whether it has entries, and all that its node has acknowledged. A backup's copy is not. */
  public boolean isCurrent() {
    return !blank && committed > 0;
  }

  /** How many accepted losses have ended the lane, as far as this node knows. */
  public int generation() {
    return membership.configuration().generation();
  }

  /** The positions of the committed entries that it has, or that {@code keep} has removed. */
  public Ranges present() {
    return Ranges.of(0, committed).without(MissingEntries.ranges(missing));
  }
}
