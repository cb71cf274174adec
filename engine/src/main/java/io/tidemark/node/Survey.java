package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.gossip.Readings;
import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Asks every node how it is, for the web page. It goes by way of two nodes in each row, over
 * connections that feeds keep open anyway.
 */
final class Survey {
  private static final int ASK_ROW = 0;
  private static final int ASK_NODE = 1;
  private static final int ANSWER = 2;
  private static final long ROW_WAIT = 300 * Micros.MILLI;
  private static final long CLUSTER_WAIT = 900 * Micros.MILLI;

  /** Answers so far. Until they are sent on, their clocks are relative to this node's loop time. */
  private record Poll(
      long askedAt,
      int expected,
      Map<Integer, Sighting> seen,
      Consumer<Collection<Sighting>> done) {}

  private final Host host;
  private final Supplier<Sighting> self;
  private final Map<Long, Poll> polls = new HashMap<>();

  /** {@code self} gives this node's clock as it reads, not relative to anything. */
  Survey(Host host, Supplier<Sighting> self) {
    this.host = host;
    this.self = self;
  }

  void all(Consumer<List<Sighting>> done) {
    Layout layout = host.layout();
    int column = layout.columnOf(host.self());
    int[] contacts =
        IntStream.range(0, layout.rows())
            .mapToObj(layout::row)
            .flatMapToInt(
                row -> IntStream.of(row[column % row.length], row[(column + 1) % row.length]))
            .distinct()
            .toArray();
    poll(
        ASK_ROW,
        contacts,
        layout.cluster().size(),
        CLUSTER_WAIT,
        seen -> {
          long[] midpoints =
              seen.stream()
                  .map(Sighting::clock)
                  .filter(Objects::nonNull)
                  .mapToLong(Stamp::midpoint)
                  .sorted()
                  .toArray();
          long median = midpoints.length == 0 ? 0 : midpoints[midpoints.length / 2];
          done.accept(seen.stream().map(one -> shifted(one, -median)).toList());
        });
  }

  void receive(int from, Reader in) {
    int type = in.below(ANSWER + 1);
    long id = in.int64();
    long now = host.loop().now();
    if (type == ASK_NODE) {
      answer(from, id, now, List.of(shifted(self.get(), -now)));
    } else if (type == ASK_ROW) {
      int[] row = host.layout().row(host.layout().rowOf(host.self()));
      poll(ASK_NODE, row, row.length, ROW_WAIT, seen -> answer(from, id, now, seen));
    } else if (polls.containsKey(id)) {
      Poll poll = polls.get(id);
      long answeredAt = now - (now - poll.askedAt() - in.varint()) / 2;
      for (int left = in.count(); left > 0; left--) {
        Sighting one =
            new Sighting(
                in.below(host.layout().cluster().size()),
                Readings.read(in),
                in.bool(),
                in.bool(),
                in.varint(),
                in.varint());
        poll.seen().putIfAbsent(one.node(), shifted(one, -answeredAt));
      }
      if (poll.seen().size() >= poll.expected()) {
        finish(id);
      }
    }
  }

  private void poll(
      int type, int[] nodes, int expected, long wait, Consumer<Collection<Sighting>> done) {
    long id = host.random().nextLong();
    polls.put(id, new Poll(host.loop().now(), expected, new TreeMap<>(), done));
    for (int node : nodes) {
      host.network().send(node, Topic.SURVEY.message().varint(type).int64(id));
    }
    host.loop().schedule(wait, () -> finish(id));
  }

  private void finish(long id) {
    Poll poll = polls.remove(id);
    if (poll != null) {
      poll.done().accept(poll.seen().values());
    }
  }

  /** Sends the clocks as they read now, and how long the question was held, to time the journey. */
  private void answer(int to, long id, long askedAt, Collection<Sighting> seen) {
    long now = host.loop().now();
    Writer out =
        Topic.SURVEY.message().varint(ANSWER).int64(id).varint(now - askedAt).varint(seen.size());
    for (Sighting one : seen) {
      Readings.write(out.varint(one.node()), shifted(one, now).clock())
          .bool(one.clockTrusted())
          .bool(one.ready())
          .varint(one.saved())
          .varint(one.refused());
    }
    host.network().send(to, out);
  }

  private static Sighting shifted(Sighting one, long by) {
    Stamp clock =
        one.clock() == null
            ? null
            : new Stamp(one.clock().earliest() + by, one.clock().latest() + by);
    return new Sighting(
        one.node(), clock, one.clockTrusted(), one.ready(), one.saved(), one.refused());
  }
}
