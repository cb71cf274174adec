package io.tidemark.fuzz;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.join.PairCursor;
import io.tidemark.join.PairList;
import io.tidemark.join.PairListPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One of everything that is sent, for seeds. */
public final class SeedSamples {
  public static final String KEY = "m0";

  /** A window that a {@link LiveCluster} fills. */
  static final long WINDOW = World.EPOCH_MICROS + Micros.SECOND;

  static final String CURSOR =
      PairCursor.encode(
          KEY,
          WINDOW,
          new PairList.Entry(
              new PairListPosition(WINDOW, WINDOW + 9, "a1"),
              new PairListPosition(WINDOW, WINDOW + 9, "s1"),
              Grade.LIKELY));

  private static final Event STAMPED =
      Event.authorization("a1", KEY, -4200)
          .withDevice("d1")
          .withStamp(new Stamp(WINDOW, WINDOW + 9));
  private static final PairCounts COUNTS = new PairCounts(1, 2, 3, 4);

  private static final String VIEW =
      "CREATE VIEW v AS SELECT COUNT(DISTINCT id) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY kind, window_start, window_end HAVING n > 0";

  private SeedSamples() {}

  static MemberChange view() {
    return SqlChange.compile(VIEW, Schema.EMPTY, Settings.DEFAULTS, 0).orElseThrow();
  }

  static MemberChange join() {
    return new MemberChange.Join(List.of(new MemberChange.Joiner("n3", 0, Map.of("peer", "h:1"))));
  }

  static byte[] events(long now) {
    EventWriter run = new EventWriter(64);
    run.add(Event.authorization("a1", KEY, 1200).withSent(now));
    run.add(Event.authorization("a" + now % 997, KEY, -300).withDevice("d1").withSent(now));
    run.add(Event.signal("s" + now % 997, KEY).withStamp(new Stamp(now, now + 50_000)));
    run.add(Event.signal("s" + now % 997, "m1").withSent(now));
    run.add(Event.signal("timeless", KEY));
    return run.toBytes();
  }

  static List<Query> queries(Layout layout) {
    int partition = layout.partitionOf(KEY);
    return List.of(
        new Query.Finals(partition, WINDOW, Stage.FINAL, KeyFilter.ALL),
        new Query.Changes(partition, 0, new KeyFilter(1, 2, List.of(KEY)), true),
        new Query.Window(partition, WINDOW),
        new Query.KeyResult(partition, KEY, WINDOW),
        new Query.Pairs(partition, KEY, WINDOW, Grade.POSSIBLE, null, CURSOR, 3),
        new Query.Pairs(partition, KEY, WINDOW, Grade.LIKELY, "a1", null, 3),
        new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "a1", WINDOW),
        new Query.Events(partition, KEY, WINDOW, 5),
        new Query.Busiest(partition, 5),
        new Query.RecentTotals(partition, List.of(KEY), WINDOW, 3),
        new Query.Digest(partition, WINDOW, Micros.NEVER));
  }

  public static List<Answer> answers() {
    WireWriter result =
        new WireWriter().string(KEY).varint(1).zigzag(5).zigzag(0).zigzag(0).varint(1);
    List<ResultBlock> blocks =
        List.of(
            new ResultBlock(
                0,
                WINDOW,
                Stage.FINAL,
                true,
                result.varint(3).varint(2).varint(1).int64(4).toBytes()));
    return List.of(
        new Answer.Blocks(1, blocks, WINDOW + Micros.SECOND),
        new Answer.Changes(1, blocks, 77),
        new Answer.OneResult(1, blocks.get(0).toList().get(0)),
        new Answer.PairPage(true, List.of(new Pair("a1", "s1", Grade.CERTAIN)), CURSOR),
        new Answer.Found(STAMPED, true, COUNTS),
        new Answer.NotFound(1, 2, true),
        new Answer.Events(true, List.of(STAMPED)),
        new Answer.Unavailable("Later."),
        new Answer.Removed(WINDOW),
        new Answer.Lost(WINDOW, 2 * WINDOW),
        new Answer.Missing("Not yet.", WINDOW, WINDOW + Micros.SECOND, List.of(1, 2)),
        new Answer.Owners(List.of(1, 2)),
        new Answer.Invalid("No."),
        new Answer.Digest(WINDOW, 7),
        new Answer.BeforeStart(WINDOW));
  }

  public static Receipts receipts() {
    return new Receipts(
        new Receipt.Saved(STAMPED.stamp()),
        new TreeMap<>(
            Map.of(
                1,
                new Receipt.Refused(Refusal.OVERLOADED, "Later."),
                2,
                new Receipt.Unknown("Again."))));
  }

  public static ClusterDirectory directory() {
    return new ClusterDirectory(
        Cluster.standard(3, Settings.DEFAULTS), List.of(), List.of("a:1", "b:2", "c:3"));
  }

  /** Appends a frame of the binary protocol. */
  public static WireWriter frame(WireWriter stream, Frame type, long call, WireWriter body) {
    return stream.raw(type.header(call, body.size())).raw(body.toBytes());
  }
}
