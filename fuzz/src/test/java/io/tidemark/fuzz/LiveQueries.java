package io.tidemark.fuzz;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Follow;
import io.tidemark.query.FreshKey;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.query.QuerySender;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Queries against running owners that have an archive and a view. None may halt a node.
 *
 * <p>An input is queries end to end, each without its partition. Each goes to every partition, so
 * that a key finds its own, and twice to one owner, so that asks share their work.
 */
final class LiveQueries implements FuzzTarget {
  /**
   * This byte and the next stand for a name of 64 times so many letters, since inputs are short.
   */
  static final byte LONG_NAME = (byte) 0xFD;

  private static final int INPUTS_PER_CLUSTER = 2_000;
  private static final int MOST_QUERIES = 4;

  private LiveCluster cluster;
  private int inputsLeft;

  @Override
  public void read(byte[] input) {
    ask(input, answer -> {});
  }

  void ask(byte[] input, Consumer<Answer> answers) {
    int left = inputsLeft > 0 ? inputsLeft : renew();
    // If this input breaks a node, the next gets new ones.
    inputsLeft = 0;
    List<Cancellable> open = new ArrayList<>();
    List<Query> queries = decode(withLongNames(input));
    cluster
        .world()
        .machine(0)
        .host()
        .loop()
        .execute(() -> queries.forEach(query -> open.addAll(send(query, answers))));
    cluster.world().runFor(20 * Micros.MILLI);
    cluster.world().machine(0).host().loop().execute(() -> open.forEach(Cancellable::cancel));
    inputsLeft = left - 1;
  }

  private List<Cancellable> send(Query query, Consumer<Answer> answers) {
    QuerySender sender = cluster.node(0).querySender();
    return List.of(
        sender.ask(1, query, 0, answers),
        query instanceof Query.Chained chained
            ? sender.follow(0, new Follow(1, chained, true), push -> answers.accept(push.answer()))
            : sender.ask(1, query, 0, answers),
        sender.ask(0, query, 5 * Micros.MILLI, answers));
  }

  private static byte[] withLongNames(byte[] input) {
    WireWriter out = new WireWriter();
    for (int at = 0; at < input.length; at++) {
      if (input[at] == LONG_NAME && at + 1 < input.length && out.size() < 32 << 10) {
        out.string("k".repeat(64 * Byte.toUnsignedInt(input[++at])));
      } else {
        out.int8(input[at]);
      }
    }
    return out.toBytes();
  }

  private List<Query> decode(byte[] bytes) {
    List<Query> queries = new ArrayList<>();
    try {
      for (int at = 0, read = 0; at < bytes.length && read < MOST_QUERIES; read++) {
        int restBytes = bytes.length - at;
        int unreadBytes = 0;
        for (int partition = 0; partition < cluster.world().layout().partitions(); partition++) {
          WireReader in =
              new WireReader(
                  new WireWriter().varint(partition).raw(bytes, at, restBytes).toBytes());
          queries.add(QueryCodec.read(in));
          unreadBytes = in.remaining();
        }
        at = bytes.length - unreadBytes;
      }
    } catch (MalformedException expected) {
      // Those before it are asked.
    }
    return queries;
  }

  /** Runs until the first windows are only in the archive. */
  private int renew() {
    cluster =
        new LiveCluster(3, Map.of("horizon", "3s", "partitions", "3")).boot(message -> message);
    cluster.world().runFor(1_600 * Micros.MILLI);
    cluster.propose(SeedSamples.view());
    cluster.world().runFor(12 * Micros.SECOND);
    return INPUTS_PER_CLUSTER;
  }

  @Override
  public List<byte[]> seeds() {
    inputsLeft = renew();
    ViewOutline view = ViewOutline.find(cluster.world().layout().schema(), "v").orElseThrow();
    ViewKey key = ViewKey.of(List.of("signal"));
    List<Query> queries = new ArrayList<>(SeedSamples.queries(cluster.world().layout()));
    queries.addAll(
        List.of(
            new Query.FindEvent(0, SeedSamples.KEY, Kind.SIGNAL, "absent", SeedSamples.WINDOW),
            new Query.FindEvent(0, SeedSamples.KEY, Kind.AUTHORIZATION, "a1", null),
            new Query.Page(0, SeedSamples.WINDOW, KeyFilter.ALL, "m"),
            new Query.Busiest(0, 2, SeedSamples.WINDOW + Micros.SECOND),
            new Query.RecentTotals(0, List.of(SeedSamples.KEY), Query.RecentTotals.OPEN, 2),
            new Query.KeyOfView(0, view.id(), key, Query.KeyOfView.NEWEST),
            new Query.KeyOfView(0, view.id(), key, view.firstEndMicros()),
            new Query.Alerts(0, view.id(), new AlertPosition(view.firstEndMicros(), key)),
            new Query.Raised(0, view.id(), new AlertPosition(view.firstEndMicros(), key), 10),
            new Query.FreshKeys(
                0, List.of(new FreshKey(view.id(), key, Event.signal("in-hand", SeedSamples.KEY)))),
            new Query.Locate(0)));
    return queries.stream().map(LiveQueries::encode).toList();
  }

  static byte[] encode(Query query) {
    byte[] whole = QueryCodec.write(new WireWriter(), query).toBytes();
    return Arrays.copyOfRange(whole, 1, whole.length);
  }

  @Override
  public long allowanceBytes() {
    return 64 << 20;
  }
}
