package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.Progress;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.lane.Sections;
import io.tidemark.route.stream.Credit;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Follower;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Streams;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An owner's feeds: one from each row, of which the slowest sets the frontier. */
final class RowFeeds implements Feeds {

  /** Credit takes a round trip, so less of a lead than this could not keep up with the clock. */
  private static final long LEAST_LEAD = 2 * Micros.SECOND;

  /** A feed this far behind what gossip says of its row has a bad relay. */
  private static final long BEHIND_GOSSIP = Micros.SECOND;

  private final Host host;
  private final Progress progress;
  private final PartitionSet partitions;
  private final long from;
  private final FeedSink sink;
  private final Strain strain;
  private final List<Row> rows = new ArrayList<>();
  private long frontier = Micros.BEGINNING;
  private long removedBefore = Micros.BEGINNING;
  private boolean caughtUp;

  RowFeeds(
      Host host,
      Streams streams,
      Progress progress,
      PartitionSet partitions,
      int column,
      long from,
      FeedSink sink) {
    this.host = host;
    this.progress = progress;
    this.partitions = partitions;
    this.from = from;
    this.sink = sink;
    this.strain = new Strain(host, sink::workedBefore, sink::backlogBytes);
    Layout layout = host.layout();
    for (int number = 0; number < layout.rows(); number++) {
      Row row = new Row(number);
      row.follower =
          streams.follow(
              row,
              () -> host.layout().relays(row.number, column),
              Pace.windowBytes(host, layout.rows()));
      rows.add(row);
    }
  }

  @Override
  public long frontier() {
    return frontier;
  }

  @Override
  public long newest() {
    return rows.stream().mapToLong(row -> row.frontier).max().orElseThrow();
  }

  /** Most rows must have been sound, or a cut-off node would take its own few lanes for all. */
  @Override
  public boolean caughtUp() {
    caughtUp =
        caughtUp
            || rows.stream().allMatch(row -> row.wasCurrent)
                && 2 * rows.stream().filter(row -> row.wasSound).count() >= rows.size();
    return caughtUp;
  }

  @Override
  public int[] heldBackBy() {
    return rows.stream()
        .flatMapToInt(
            row -> {
              Mark best = row.follower.best();
              return Arrays.stream(best == null ? host.layout().row(row.number) : best.laggards());
            })
        .sorted()
        .toArray();
  }

  @Override
  public void close() {
    rows.forEach(row -> row.follower.close());
  }

  private final class Row implements Follower.Listener {
    private final int number;
    private Follower follower;
    private long frontier = Micros.BEGINNING;
    private boolean wasCurrent;
    private boolean wasSound;

    Row(int number) {
      this.number = number;
    }

    @Override
    public Follow request() {
      return new Follow(
          Follow.Source.ROW, number, partitions, Math.max(from, frontier), Follow.NOWHERE);
    }

    /** A relay always starts at or before the time that it was asked for. */
    @Override
    public boolean starts(Mark first) {
      return true;
    }

    @Override
    public void take(Mark mark, Sections events) {
      if (mark.removedBefore() > removedBefore) {
        removedBefore = mark.removedBefore();
        sink.removedBefore(removedBefore);
      }

      while (events.next()) {
        if (partitions.contains(events.partition())) {
          sink.events(events.partition(), events.array(), events.offset(), events.length());
        }
      }
      wasCurrent |= mark.current();
      wasSound |= mark.current() && !mark.stale();
      if (mark.frontier() > frontier) {
        boolean wasSlowest = frontier == RowFeeds.this.frontier;
        frontier = mark.frontier();
        progress.rowReached(number, frontier);
        if (wasSlowest) {
          RowFeeds.this.frontier = slowest();
        }
      }
      sink.frontier(RowFeeds.this.frontier);
    }

    @Override
    public boolean hasRoom() {
      return sink.backlogBytes() < host.tuning().get(Size.OWNER_BACKLOG_BYTES);
    }

    @Override
    public Credit credit(long bytes) {
      long all = RowFeeds.this.frontier;
      return new Credit(
          bytes,
          Math.max(from, all) + Math.max(host.layout().settings().paced(LEAST_LEAD), sink.lead()),
          sink.storedBefore(),
          strain.isStrained(all) && sink.maySlowIngest());
    }

    @Override
    public long expectedFrontier() {
      return progress.rowFrontier(number) - host.layout().settings().paced(BEHIND_GOSSIP);
    }
  }

  private long slowest() {
    long slowest = Micros.NEVER;
    for (Row row : rows) {
      slowest = Math.min(slowest, row.frontier);
    }
    return slowest;
  }
}
