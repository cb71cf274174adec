package io.tidemark.cli.formats;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.cli.audit.CheckpointSample;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.join.EventListPosition;
import io.tidemark.join.PairCursor;
import io.tidemark.join.PairList;
import io.tidemark.join.PairListPosition;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.ResultWriter;
import io.tidemark.server.http.read.StreamIdSample;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.wire.Format;
import io.tidemark.wire.Format.Scope;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What each format makes of fixed values. Never change the values: released samples rest on them.
 */
final class FormatSamples {
  private static final String KEY = "m42";
  private static final long WINDOW = World.EPOCH_MICROS + 8 * Micros.SECOND;

  private FormatSamples() {}

  static List<String> of(Format format) {
    return switch (format) {
      case FOLDER -> versionsOf(Scope.STORED, Scope.REPLICATED, Scope.EVERYWHERE);
      case PEER_MESSAGES -> versionsOf(Scope.REPLICATED, Scope.EVERYWHERE);
      case CLIENT_PROTOCOL -> versionsOf(Scope.EVERYWHERE);
      case EVENTS -> hex(events().toBytes());
      case BATCH -> hex(SavedBatch.of(columns()).writeTo(new WireWriter()).toBytes());
      case VIEW_PLAN -> hex(viewPlan());
      case RESULTS -> hex(result());
      case LANE_ENTRY -> hex(entry());
      case KEY_HASH ->
          Stream.of("m", KEY, "a key of 21 letters ~", "k".repeat(64))
              .map(KeyHash::hash)
              .map(hash -> "%016x in partition %d".formatted(hash, KeyHash.partition(hash, 400)))
              .toList();
      case PLACEMENT ->
          List.of(
              placement(3, 3),
              placement(7, 3),
              placement(12, 5),
              placement(48, 3),
              placement(400, 3),
              placement(12, 0, Map.of()),
              placement(50, 3, Map.of()),
              placement(400, 0, Map.of()),
              placement(48, 0, Map.of("survive", "one")),
              placement(48, 0, Map.of("survive", "two-regions")),
              placement(48, 2, Map.of("owner_regions", "all")));
      case SETTINGS -> List.copyOf(Settings.DEFAULTS.toMap().keySet());
      case DIGEST -> digests();
      case PAIR_CURSOR ->
          List.of(
              PairCursor.encode(
                  KEY,
                  WINDOW,
                  new PairList.Entry(
                      new PairListPosition(WINDOW + 1, WINDOW + 20, "a1"),
                      new PairListPosition(WINDOW - 300, WINDOW + 4_000, "s1"),
                      Grade.LIKELY)));
      case EVENT_CURSOR ->
          List.of(
              new EventListPosition(
                      new PairListPosition(WINDOW - 300, WINDOW + 4_000, "s1"), Kind.SIGNAL)
                  .toCursor(KEY, WINDOW));
      case SERVED_HISTORY ->
          Stream.of(
                  Format.COLD_STORE,
                  Format.COVERAGE_FILE,
                  Format.HISTORY_FILE,
                  Format.LANE_ENTRY,
                  Format.BATCH,
                  Format.ARCHIVE_RECORD)
              .map(part -> "has " + part + " " + part.version())
              .toList();
      case SUPERSEDING_MANIFEST, DESCRIPTION_COPY ->
          List.of("has COLD_STORE " + Format.COLD_STORE.version());
      case CHECKPOINT -> CheckpointSample.lines();
      case STREAM_ID -> List.of(StreamIdSample.of(WINDOW, KEY));
      default -> List.of();
    };
  }

  private static List<String> versionsOf(Scope... scopes) {
    return Stream.of(Format.values())
        .filter(part -> List.of(scopes).contains(part.scope()))
        .map(part -> "has " + part + " " + part.version())
        .toList();
  }

  private static List<String> hex(byte[] bytes) {
    return List.of(HexFormat.of().formatHex(bytes));
  }

  private static EventWriter events() {
    var events = new EventWriter(64);
    long earliest = WINDOW;
    for (String id :
        List.of("order-17", "00ff17c0ffee4242", "123e4567-e89b-12d3-a456-426614174000")) {
      earliest += 7_000;
      var stamp = new Stamp(earliest, earliest + 5_000);
      events.add(Event.authorization(id, KEY, -4_200).withDevice("till").withStamp(stamp));
      events.add(Event.signal(id, KEY).withStamp(stamp).withSent(WINDOW + 1));
    }
    return events;
  }

  private static EventColumns columns() {
    var columns = new EventColumns();
    columns.addRows(events().batch());
    Event wide = Event.signal("a:b", "\u00e9".repeat(70)).withStamp(new Stamp(WINDOW, WINDOW));
    columns.add(wide.withFields(Arrays.asList("EUR", null, -7L)));
    return columns;
  }

  private static byte[] viewPlan() {
    String script =
"""
ALTER TABLE events ADD COLUMN card STRING;
CREATE VIEW v AS SELECT card, COUNT(*) AS n, COUNT(DISTINCT key) FILTER (WHERE device IS NULL) AS shops
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' MINUTE))
WHERE card NOT IN ('b', 'a', NULL) OR amount BETWEEN -5 AND 7 AND id = key AND id <> 'x'
GROUP BY card, window_start, window_end HAVING n > 3 AND SUM(amount) < -9 OR shops >= 2""";
    return SqlChange.compile(script, Schema.EMPTY, Settings.DEFAULTS, WINDOW)
        .orElseThrow()
        .writeTo(new WireWriter())
        .toBytes();
  }

  private static byte[] result() {
    var out = new ResultWriter(64);
    out.totals(WireWriter.utf8(KEY), 0, KEY.length(), 3, 4_200, -1_200, 4_900, 5);
    out.pairs(1, 3, 9, 0x0123456789ABCDEFL);
    return out.toBytes();
  }

  private static byte[] entry() {
    var content = new EntryContent(400);
    changes(6).forEach(content::add);
    EventColumns events = columns();
    for (int row = 0; row < events.count(); row++) {
      content.events().add(300 + row / 3, events, row);
    }
    return content.writeTo(LaneEntry.header(WINDOW, WINDOW + 1, WINDOW + 2, 0)).toBytes();
  }

  /** A node joins, and a founder leaves. */
  private static List<Proposal> changes(int founders) {
    var joiner = new MemberChange.Joiner("added", 1, Map.of("peer", "host:1"));
    return List.of(
        new Proposal(WINDOW, 1, new MemberChange.Join(List.of(joiner))),
        new Proposal(WINDOW + 10 * Micros.SECOND, 2, new MemberChange.Activate(List.of(founders))),
        new Proposal(WINDOW + 20 * Micros.SECOND, 3, new MemberChange.Leave(List.of(1))),
        new Proposal(
            WINDOW + 30 * Micros.SECOND,
            4,
            new MemberChange.Retire(List.of(new MemberChange.ClosedLane(1, WINDOW)))));
  }

  private static String placement(int nodes, int replicas) {
    return placement(nodes, 0, Map.of("replicas", "" + replicas));
  }

  private static String placement(int nodes, int zones, Map<String, String> settings) {
    var layout = new Layout(Cluster.standard(nodes, zones, Settings.of(settings)));
    List<String> hashes = new ArrayList<>(List.of(hash(layout)));
    for (Proposal change : changes(nodes)) {
      layout = layout.after(change);
      hashes.add(hash(layout));
    }
    return "%d nodes in %d zones with %s, and after each change: %s"
        .formatted(nodes, zones, settings, hashes);
  }

  private static String hash(Layout layout) {
    List<int[]> tables = new ArrayList<>();
    for (int lane = 0; lane < layout.cluster().size(); lane++) {
      tables.add(layout.holders(lane));
      tables.add(layout.holders(lane, node -> node != 2));
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      tables.add(layout.owners(partition));
      tables.add(layout.owners(partition, node -> node != 2));
      tables.add(new int[] {layout.columnOfPartition(partition)});
    }
    for (int row = 0; row < layout.rows(); row++) {
      tables.add(layout.row(row));
      for (int column = 0; column < layout.columns(); column++) {
        tables.add(layout.relays(0, row, PartitionSet.of(layout.column(column))));
      }
    }
    return "%08x".formatted(Arrays.deepToString(tables.toArray()).hashCode());
  }

  /** From a whole node, so that no change to how it keeps events can alter them unseen. */
  private static List<String> digests() {
    var world = new World(1, Cluster.standard(1, Settings.of(Map.of("grace", "5s"))));
    List<Node> nodes = new ArrayList<>();
    world.boot(
        host -> {
          Node node = Node.open(host);
          nodes.add(node);
          return node::receive;
        });
    world.runFor(10 * Micros.SECOND);
    world.machine(0).host().loop().execute(() -> nodes.get(0).submit(events().batch(), all -> {}));
    world.runFor(10 * Micros.SECOND);

    int partition = world.layout().partitionOf(KEY);
    List<Answer> answers = new ArrayList<>();
    for (Query query :
        List.of(
            new Query.KeyResult(partition, KEY, WINDOW),
            new Query.Digest(partition, WINDOW, WINDOW + Micros.SECOND))) {
      world
          .machine(0)
          .host()
          .loop()
          .execute(() -> nodes.get(0).querySender().ask(0, query, Micros.SECOND, answers::add));
      world.runFor(2 * Micros.SECOND);
    }
    return List.of(
        "of a key's pairs %016x"
            .formatted(((Answer.OneResult) answers.get(0)).result().pairs().digest()),
        "of a partition's finals %016x".formatted(((Answer.Digest) answers.get(1)).checksum()));
  }
}
