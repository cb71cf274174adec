package io.tidemark.ingest;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * A node with holds keeps telling the earliest to the other holders of its lanes, and to those that
 * are next in line, since a stand-in may lead before this node hears of it. One that leads
 * another's lane keeps the frontier there, until that node has been silent for long, or its
 * connection ends. So a lane stays back while any of its holders has the hold, whoever leads it. A
 * notice is one {@code from:int64}, which is never for no hold.
 *
 * <p>Followed by {@code token:string names:[string]}, it is a client's move of those holds instead,
 * which a node passes on to one that the client can't reach.
 */
public final class HoldNotices {
  private record Notice(long fromMicros, long expiresAtMicros) {}

  /** Moves one of this node's own holds. */
  interface Mover {
    void advance(String name, long fromMicros, String token);
  }

  private final Host host;
  private final FencedLanes lanes;
  private final LongSupplier earliestHold;
  private final Mover mover;
  private final Alarm alarm;
  private final Map<Integer, Notice> bySender = new HashMap<>();
  private long sentAtMicros = Micros.BEGINNING;

  HoldNotices(Host host, FencedLanes lanes, LongSupplier earliestHold, Mover mover) {
    this.host = host;
    this.lanes = lanes;
    this.earliestHold = earliestHold;
    this.mover = mover;
    alarm = new Alarm(host.loop(), this::send);
  }

  public void receive(int from, WireReader in) {
    long fromMicros = in.int64();
    if (in.remaining() > 0) {
      String token = in.string();
      in.list(WireReader::string).forEach(name -> mover.advance(name, fromMicros, token));
      return;
    }
    long lastsMicros = host.layout().settings().paced(Timing.EXPIRY_MICROS);
    bySender.put(from, new Notice(fromMicros, host.loop().nowMicros() + lastsMicros));
  }

  public void passOn(int to, List<String> names, long fromMicros, String token) {
    host.network()
        .send(
            to,
            MessageTopic.HOLDS
                .message()
                .int64(fromMicros)
                .string(token)
                .list(names, WireWriter::string));
  }

  /** That node's process has probably ended, so finals should not wait for it. */
  public void connectionLost(int peer) {
    bySender.remove(peer);
  }

  void changed() {
    alarm.ringBy(sentAtMicros + Timing.BATCH_MICROS);
  }

  /** The furthest that a lane may go, by its home's notice and its other holders'. */
  long limitMicros(Lane lane, long passedMicros) {
    return Math.max(fromMicros(lane), passedMicros - host.layout().settings().horizonMicros());
  }

  /**
   * Whether this node knows of a hold that counts in the lane. A new holder may not, if the hold's
   * node had expected another.
   */
  boolean hasAnyFor(Lane lane) {
    return Math.min(fromMicros(lane), earliestHold.getAsLong()) < Micros.NEVER;
  }

  private long fromMicros(Lane lane) {
    long from = fromMicros(lane.id());
    for (int holder : lane.holders()) {
      from = Math.min(from, fromMicros(holder));
    }
    return from;
  }

  private long fromMicros(int sender) {
    Notice notice = bySender.get(sender);
    return notice == null || notice.expiresAtMicros() <= host.loop().nowMicros()
        ? Micros.NEVER
        : notice.fromMicros();
  }

  private void send() {
    sentAtMicros = host.loop().nowMicros();
    long from = earliestHold.getAsLong();
    Set<Integer> holders = new TreeSet<>();
    for (Lane lane : lanes.all()) {
      for (int holder : lane.likelyHolders()) {
        holders.add(holder);
      }
    }
    holders.remove(host.self());
    for (int holder : holders) {
      host.network().send(holder, MessageTopic.HOLDS.message().int64(from));
    }
    if (from < Micros.NEVER) {
      alarm.ringBy(sentAtMicros + Timing.RETRY_MICROS);
    }
  }
}
