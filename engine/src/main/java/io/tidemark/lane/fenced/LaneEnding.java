package io.tidemark.lane.fenced;

import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LogCut;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.lane.store.Standing;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * How an accepted loss ends one generation of a lane, and begins the next.
 *
 * @param generation the one that begins
 * @param sinceMicros its terms follow from this time, and so lie above all earlier ones
 * @param kept the last entry that both generations have. Later numbers are used again
 * @param holders the first holders of the new generation
 * @param start the entry that they all begin with. Those after {@code kept} hold what was salvaged
 */
public record LaneEnding(
    int lane, int generation, long sinceMicros, long kept, List<Integer> holders, SkipPoint start) {
  public LaneEnding {
    if (generation < 1 || kept < 0 || (!holders.isEmpty() && start.number() <= kept)) {
      throw new MalformedException("A lane's new generation does not follow its old one.");
    }
    holders = List.copyOf(holders);
  }

  /** An ending of format 8, of which only the cut is still known. */
  public static LaneEnding inherited(int lane, int generation, long kept) {
    return new LaneEnding(lane, generation, Micros.BEGINNING, kept, List.of(), SkipPoint.ORIGIN);
  }

  /** The term of the entries that begin a generation. */
  public static long firstTerm(int lane, long sinceMicros, int firstHolder) {
    return Terms.next(Terms.baseAt(sinceMicros), firstHolder, lane);
  }

  public static LaneEnding read(WireReader in) {
    return new LaneEnding(
        in.natural(),
        in.natural(),
        Micros.read(in),
        LogPosition.natural(in),
        in.list(WireReader::natural),
        SkipPoint.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    out.varint(lane).varint(generation).int64(sinceMicros).varint(kept);
    return start.writeTo(out.list(holders, (to, node) -> to.varint(node)));
  }

  /**
   * What a copy does to its log.
   *
   * @param keptHere {@link #kept}, or less if the copy has missed an earlier ending too
   * @param isSeated whether its disk is one of the first holders'
   */
  public LogCut cut(
      long keptHere, boolean isSeated, String stagedPath, String givenUpFolder, boolean tookPart) {
    Optional<SkipPoint> skipTo = isSeated ? Optional.of(start) : Optional.empty();
    return new LogCut(
        lane,
        keptHere,
        start.terms(),
        Terms.baseAt(sinceMicros),
        skipTo,
        stagedPath,
        givenUpFolder,
        tookPart);
  }

  /**
   * Moves a log that has been {@link #cut} to the new generation. Any but a seated one becomes
   * blank, since its node may have acknowledged entries of that generation from another disk.
   */
  public void begin(LaneLog log, boolean isSeated) {
    LaneMembership membership = LaneMembership.savedIn(log).with(configuration());
    log.saveState(membership.writeTo(new WireWriter()).toBytes());
    log.vote(Math.max(log.term(), membership.configuration().term()), log.votedFor());
    log.setStanding(isSeated ? Standing.CURRENT : Standing.EMPTY);
  }

  /** Whether a log's saved state is of an earlier generation. One that has none shows nothing. */
  public boolean isAheadOf(LaneLog log) {
    LaneConfiguration saved = LaneMembership.savedIn(log).configuration();
    return !holders.isEmpty() && saved.exists() && saved.generation() < generation;
  }

  /** Whether a log's last committed entry is of this generation, or of a later one. */
  public boolean isPassedBy(LaneLog log) {
    return log.termAt(log.committed()) >= configuration().term();
  }

  public LaneConfiguration configuration() {
    if (holders.isEmpty()) {
      return LaneConfiguration.NONE;
    }
    long term = firstTerm(lane, sinceMicros, holders.get(0));
    return new LaneConfiguration(
        generation, term, 1, holders, List.of(), sinceMicros, LaneDoubt.NONE);
  }
}
