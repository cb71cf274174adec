package io.tidemark.lane.store;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.host.Topic;
import io.tidemark.host.Worker;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches damaged entries from a lane's other holders, and writes them back in their place. The
 * header is known here, so whatever comes is checked against its term and checksum.
 */
final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final int ASK = 0;
  private static final int GIVE = 1;
  private static final int MAX_WANTED = 1 << 15;

  private static final int MOST_VAIN_ASKS = 10;
  private static final long RETRY = 500 * Micros.MILLI;

  private final Host host;
  private final Worker upkeep;
  private final IntFunction<LaneLog> logs;
  private final Map<Integer, LaneIndex> indexes;
  private final Map<Integer, Wanted> wanted = new TreeMap<>();

  Repair(Host host, Worker upkeep, IntFunction<LaneLog> logs, Map<Integer, LaneIndex> indexes) {
    this.host = host;
    this.upkeep = upkeep;
    this.logs = logs;
    this.indexes = indexes;
  }

  /** Whether the record is an entry that still counts. */
  boolean needsBody(Header record) {
    return indexes.containsKey(record.lane()) && indexes.get(record.lane()).holds(record);
  }

  void want(Header entry) {
    if (needsBody(entry)) {
      wanted.computeIfAbsent(entry.lane(), Wanted::new).add(entry);
    }
  }

  void receive(int from, Reader in) {
    int type = in.below(2);
    int lane = in.below(Integer.MAX_VALUE);
    long after = in.varint();
    if (type == ASK && indexes.containsKey(lane)) {
      give(from, lane, after, in.varint());
    } else if (type == GIVE && wanted.containsKey(lane)) {
      wanted.get(lane).take(after, in);
    }
  }

  private void give(int to, int lane, long after, long upTo) {
    logs.apply(lane)
        .read(
            after,
            upTo,
            host.tuning().get(Size.REPAIR_REPLY_BYTES),
            entries -> {
              LaneLog log = logs.apply(lane);
              if (entries.isEmpty()
                  || after < log.removed()
                  || after + entries.size() > log.last()) {
                return;
              }
              Writer out = message(GIVE, lane, after).varint(entries.size());
              for (int i = 0; i < entries.size(); i++) {
                out.varint(log.termAt(after + 1 + i)).bytes(entries.get(i).bytes());
              }
              host.network().send(to, out.toBytes(), out.size());
            });
  }

  private static Writer message(int type, int lane, long after) {
    return Topic.LANE_REPAIR.message().int8(type).varint(lane).varint(after);
  }

  /** One lane's damaged entries. Holders are asked in turn, until one has them. */
  private final class Wanted {
    private final int lane;
    private final int[] peers;
    private final TreeMap<Long, Header> entries = new TreeMap<>();
    private Cancellable retry = Cancellable.NOTHING;
    private long askedFrom;
    private int turn;
    private int vainAsks;

    Wanted(int lane) {
      this.lane = lane;
      peers = Arrays.stream(host.layout().holders(lane)).filter(n -> n != host.self()).toArray();
    }

    void add(Header entry) {
      if (entries.isEmpty()) {
        LOG.warn(
            "Entry {} of lane {} is damaged in {}.",
            entry.number(),
            lane,
            Folder.segment(entry.segment()));
        askIn(0);
      }
      // What does not fit is found again by the next scrub.
      if (entries.size() < MAX_WANTED) {
        entries.put(entry.number(), entry);
      }
    }

    void take(long after, Reader in) {
      Map<Header, byte[]> bodies = new LinkedHashMap<>();
      for (int i = 1, count = in.count(); i <= count; i++) {
        long term = in.varint();
        byte[] body = in.bytes();
        Header header = entries.get(after + i);
        if (header != null
            && header.term() == term
            && header.describes(body)
            && needsBody(header)) {
          bodies.put(header, body);
        }
      }
      if (!bodies.isEmpty()) {
        bodies.keySet().forEach(header -> entries.remove(header.number()));
        upkeep.attempt(
            () -> rewrite(bodies),
            count -> {
              host.counters().add(Counter.ENTRIES_REPAIRED, count);
              askIn(0);
            },
            error -> {
              bodies.keySet().forEach(header -> entries.put(header.number(), header));
              askIn(RETRY);
            });
      }
    }

    private void askIn(long delay) {
      retry.cancel();
      retry = host.loop().schedule(delay, () -> ask(delay > 0));
    }

    private void ask(boolean unanswered) {
      entries.values().removeIf(entry -> !needsBody(entry));
      if (entries.isEmpty() || peers.length == 0) {
        return;
      }
      vainAsks = unanswered ? vainAsks + 1 : 0;
      if (vainAsks > MOST_VAIN_ASKS && entries.lastKey() > indexes.get(lane).committed()) {
        giveUp(entries.lastKey());
        return;
      }
      turn = (turn + (unanswered ? 1 : 0)) % peers.length;
      // An entry that nobody has must not keep the others waiting.
      Long next =
          unanswered && turn == 0 ? entries.higherKey(askedFrom) : entries.ceilingKey(askedFrom);
      askedFrom = next == null ? entries.firstKey() : next;
      long upTo = askedFrom;
      while (entries.containsKey(upTo + 1)) {
        upTo++;
      }
      host.network().send(peers[turn], message(ASK, lane, askedFrom - 1).varint(upTo));
      askIn(RETRY);
    }

    /** It may exist nowhere else, and it blocks the lane. Only a start can safely drop it. */
    private void giveUp(long number) {
      String reason =
          "Entry %d of lane %d is damaged, is not yet committed, and no replica gave it. Start this node again, and it goes on without it."
              .formatted(number, lane);
      host.halt(reason, new BeyondRepairException(reason));
    }

    private int rewrite(Map<Header, byte[]> bodies) throws IOException {
      for (long number : bodies.keySet().stream().mapToLong(Header::segment).distinct().toArray()) {
        try (Segment segment = new Segment(host.disk(), number)) {
          for (Map.Entry<Header, byte[]> body : bodies.entrySet()) {
            if (body.getKey().segment() == number) {
              segment.rewrite(body.getKey(), body.getValue());
            }
          }
          segment.file().sync();
        }
      }
      return bodies.size();
    }
  }
}
