package io.tidemark.lane.raft;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * A lane's other holders, and the rule for an old or empty disk. No start trusts its disk: it may
 * have forgotten votes and entries that others count on. So each start has a fresh boot id, and
 * first learns every peer's term and last entry. The best of those is the floor, and no log below
 * it gets a vote.
 *
 * <pre>
 * lane:varint  type:varint  sender's boot:int64  receiver's boot, as the sender knows it:int64
 * </pre>
 */
final class Peers {
  private static final long ASK_PERIOD = 100 * Micros.MILLI;
  private static final long UNKNOWN = 0;

  private static final class Peer {
    long boot = UNKNOWN;
    long askedAt = Micros.BEGINNING;

    /** Whether {@link #term} and {@link #last} come from its current run. */
    boolean told;

    long term;
    Position last = Position.START;
  }

  private final Host host;
  private final int lane;
  private final LaneLog log;
  private final IntConsumer restarted;
  private final long boot;
  private final Map<Integer, Peer> peers = new LinkedHashMap<>();

  Peers(Host host, int lane, LaneLog log, IntConsumer restarted) {
    this.host = host;
    this.lane = lane;
    this.log = log;
    this.restarted = restarted;
    boot = host.random().nextLong() | 1;
    for (int node : host.layout().holders(lane)) {
      if (node != host.self()) {
        peers.put(node, new Peer());
      }
    }
  }

  Set<Integer> nodes() {
    return peers.keySet();
  }

  boolean allTold() {
    return peers.values().stream().allMatch(peer -> peer.told);
  }

  long highestTerm() {
    return peers.values().stream().mapToLong(peer -> peer.term).max().orElse(0);
  }

  boolean reachesFloor(Position position) {
    return peers.values().stream().allMatch(peer -> position.reaches(peer.last));
  }

  void askThoseUntold() {
    peers.forEach(
        (node, peer) -> {
          if (!peer.told) {
            ask(node, peer);
          }
        });
  }

  Writer message(int to, Type type, int bodyBytes) {
    return Topic.LANE
        .message(32 + bodyBytes)
        .varint(lane)
        .varint(type.ordinal())
        .int64(boot)
        .int64(peers.get(to).boot);
  }

  /** Reads the boot ids. True if the rest is for Raft, and is between both ends' current runs. */
  boolean admit(int from, Type type, Reader in) {
    Peer peer = peers.get(from);
    if (peer == null) {
      throw new MalformedException("Node " + from + " is no other holder of lane " + lane + ".");
    }
    long theirs = in.int64();
    long ours = in.int64();
    if (type == Type.ASK) {
      tell(from, theirs, ours);
    } else if (type == Type.TELL) {
      onTell(from, peer, theirs, ours, in);
    }
    if (theirs != peer.boot) {
      ask(from, peer);
    } else if (ours != boot && type != Type.ASK && type != Type.TELL) {
      // It talks to an earlier run of ours; hearing from this one makes it ask.
      ask(from, peer);
    }
    return theirs == peer.boot && ours == boot && type != Type.ASK && type != Type.TELL;
  }

  private void ask(int node, Peer peer) {
    long now = host.loop().now();
    if (now - peer.askedAt >= ASK_PERIOD) {
      peer.askedAt = now;
      host.network().send(node, message(node, Type.ASK, 0));
    }
  }

  private void tell(int node, long askerBoot, long askerBelief) {
    host.network()
        .send(
            node,
            message(node, Type.TELL, 48)
                .int64(askerBoot)
                .int64(askerBelief)
                .varint(log.term())
                .varint(log.termAt(log.last()))
                .varint(log.last()));
  }

  /**
   * Boot ids have no order, so a late message could pass for a new run. An answer that repeats what
   * we now believe was written after we came to believe it, and so can't be from an older run.
   */
  private void onTell(int from, Peer peer, long theirs, long ours, Reader in) {
    long askerBoot = in.int64();
    long askerBelief = in.int64();
    long term = Messages.term(in);
    Position last = new Position(Messages.term(in), Messages.number(in));
    if (theirs != peer.boot && askerBoot == boot && askerBelief == peer.boot) {
      peer.boot = theirs;
      peer.told = false;
      restarted.accept(from);
      tell(from, UNKNOWN, UNKNOWN);
    }
    // Only a peer that knows this run has stopped counting on what earlier ones said.
    if (theirs == peer.boot && ours == boot && !peer.told) {
      peer.told = true;
      peer.term = term;
      peer.last = last;
    }
  }
}
