package io.tidemark.route;

import io.tidemark.lane.Frontier;
import io.tidemark.membership.ChangeLog;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * How far an owner's feeds have come, like a consumer's offsets. Whoever has the same events, on
 * this node or another, can open feeds that go on from here.
 *
 * <p>The frontier alone would do. But while one lane holds it back, by a hold or in a stall, the
 * others run on, and all that they have saved since would have to be read again.
 *
 * <p>How far one row's lanes have come.
 *
 * @param frontier all earlier events have come
 * @param rows by their numbers. Any that are missing start at the frontier
 * @param changes the proposals that came with the events beyond the frontier
 */
public record FeedPosition(Frontier frontier, List<Row> rows, ChangeLog.Pending changes) {
  /**
   * How far one row's lanes have come.
   *
   * @param frontier all earlier events of these lanes have come
   * @param nextBatch the first batch of some relay's {@link RelayBacklog} that has not come, or
   *     {@link StreamRequest#NOWHERE}
   */
  public record Row(List<Integer> lanes, Frontier frontier, long nextBatch) {
    static final Row UNKNOWN = new Row(List.of(), Frontier.UNKNOWN, StreamRequest.NOWHERE);

    private Row earlier(Row other) {
      boolean sameRelay = RelayBacklog.areOfOneRelay(nextBatch, other.nextBatch);
      long batch = sameRelay ? Math.min(nextBatch, other.nextBatch) : StreamRequest.NOWHERE;
      return lanes.equals(other.lanes)
          ? new Row(lanes, frontier.min(other.frontier), batch)
          : UNKNOWN;
    }

    private void writeTo(WireWriter out) {
      out.list(lanes, (to, lane) -> to.varint(lane)).int64(frontier.micros()).int64(nextBatch);
    }

    private static Row read(WireReader in) {
      return new Row(in.list(WireReader::natural), new Frontier(Micros.read(in)), in.int64());
    }
  }

  public static FeedPosition at(long timeMicros) {
    return new FeedPosition(new Frontier(timeMicros), List.of(), ChangeLog.Pending.NONE);
  }

  public FeedPosition withFrontier(Frontier other) {
    return new FeedPosition(other, rows, changes);
  }

  /** A position that is nowhere ahead of this one or the other. Both must be of one column. */
  public FeedPosition earlier(FeedPosition other) {
    List<Row> both = new ArrayList<>();
    for (int row = 0; row < Math.min(rows.size(), other.rows.size()); row++) {
      both.add(rows.get(row).earlier(other.rows.get(row)));
    }
    return new FeedPosition(frontier.min(other.frontier), both, changes);
  }

  /** Where a row with these lanes stands. */
  Row row(int number, List<Integer> lanes) {
    return number < rows.size() && rows.get(number).lanes.equals(lanes)
        ? rows.get(number)
        : Row.UNKNOWN;
  }

  public WireWriter writeTo(WireWriter out) {
    return changes.writeTo(out.int64(frontier.micros()).list(rows, (to, row) -> row.writeTo(to)));
  }

  public static FeedPosition read(WireReader in) {
    return new FeedPosition(
        new Frontier(Micros.read(in)), in.list(Row::read), ChangeLog.Pending.read(in));
  }
}
