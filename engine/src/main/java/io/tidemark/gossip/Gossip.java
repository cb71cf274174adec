package io.tidemark.gossip;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.ClockReadingCodec;
import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.EventActivity;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.Lease;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Swaps {@link ClusterProgress}, {@link FailureDetector}, {@link EventActivity}, the {@link Lease}
 * and clock samples with a few random peers, at a rate that does not grow with the cluster. Windows
 * are closed by the frontiers that ride on feeds; this is how a node learns that its own feed or
 * its own clock is off.
 */
public final class Gossip {
  private static final long PERIOD_MICROS = 2 * Timing.HEARTBEAT_MICROS;

  /** News of a node must reach all others in well under the time after which it counts as away. */
  private static final int ROUNDS_BEFORE_AWAY = 25;

  private static final int ROUNDS_TO_REDRAW = 15;
  private static final int PING = 0;
  private static final int PONG = 1;

  private final Host host;

  private final CheckedClock clock;
  private final ClusterProgress progress;

  private final FailureDetector failureDetector;
  private final EventActivity activity;
  private final GoneNodes gone;
  private final ChangeLog changes;
  private final Lease lease;
  private GossipPeers peers;
  private int uncheckedRounds;
  private long nextOfferMicros = Micros.BEGINNING;
  private final ClusterStart start;
  private Runnable onRound = () -> {};

  /** Tells answers to this run from answers to an earlier one, whose monotonic time was another. */
  private final long run;

  /** Blocks while it reads the disk. */
  public Gossip(
      Host host, CheckedClock clock, ClusterProgress progress, ChangeLog changes, Lease lease)
      throws IOException {
    this.changes = changes;
    this.lease = lease;
    this.host = host;

    this.clock = clock;
    this.progress = progress;
    this.peers = new GossipPeers(host, clock.voters());
    this.failureDetector = new FailureDetector(host);
    this.activity = new EventActivity(host);
    this.gone = new GoneNodes(host, failureDetector);
    this.start = new ClusterStart(host, clock);
    this.run = host.random().nextLong();
    host.loop().execute(this::round);
    long awayAfter = host.layout().settings().awayAfterMicros();
    host.loop().every(Math.min(PERIOD_MICROS, awayAfter / ROUNDS_BEFORE_AWAY), this::round);
  }

  public FailureDetector failureDetector() {
    return failureDetector;
  }

  /** Runs the listener several times a second, once the verdicts on peers are up to date. */
  public void onRound(Runnable listener) {
    onRound = listener;
  }

  public EventActivity activity() {
    return activity;
  }

  /**
   * Spreads the word that this node is about to stop, starting with a peer in every voting group,
   * and with the nodes that will compute its partitions, since its readers are about to look for
   * those.
   */
  public void announceShutdown() {
    failureDetector.announceShutdown();
    for (int pings = clock.voters().count(); pings > 0; pings--) {
      host.network().send(peers.next(), message(PING, run, host.loop().nowMicros()));
    }
    Layout layout = host.layout();
    Availability others =
        Availability.of(
            node -> node != host.self() && failureDetector.isAvailable(node),
            failureDetector::hasRoomToStandIn);
    IntStream.of(layout.partitionsOf(host.self()))
        .flatMap(partition -> IntStream.of(layout.owners(partition, others)))
        .distinct()
        .forEach(node -> host.network().send(node, message(PING, run, host.loop().nowMicros())));
  }

  /** Takes an operator's word that these nodes are gone: see {@link GoneNodes}. */
  public void declareGone(Set<Integer> nodes) {
    gone.declare(nodes);
  }

  public ClusterStart clusterStart() {
    return start;
  }

  public void receive(int from, WireReader in) {
    int type = in.below(PONG + 1);
    long askersRun = in.int64();
    long askedAt = in.int64();
    boolean isAnswer = type == PONG && askersRun == run && askedAt <= host.loop().nowMicros();
    if (isAnswer) {
      failureDetector.answered(from, askedAt);
    }
    progress.merge(in, isAnswer ? askedAt : Micros.BEGINNING);
    changes.mergeSummary(from, in);
    failureDetector.merge(from, isAnswer, in);
    start.merge(in);
    activity.merge(in);
    lease.merge(in);
    if (type == PING) {
      // Answered even by a node that doubts its clock, or a cold start would deadlock.
      host.network()
          .send(
              from,
              ClockReadingCodec.writeReport(message(PONG, askersRun, askedAt), clock.report()));
    } else if (isAnswer) {
      peers.answered(from);
      clock.sample(from, ClockReadingCodec.readReport(in), askedAt);
    }
  }

  private void round() {
    clock.noteAwake();
    Set<Integer> goneNow = gone.review();
    clock.leaveOut(goneNow);
    failureDetector.leaveOut(goneNow);
    failureDetector.noteFrontier(progress.frontier(), clock.estimateMicros());
    progress.noteQuorums();
    long allHadQuorumAtMicros = progress.allHadQuorumAtMicros();
    failureDetector.noteQuorums(allHadQuorumAtMicros, clock.estimateMicros());
    lease.noteAllLanes(Math.max(allHadQuorumAtMicros, changes.knownBeforeMicros()));
    lease.review();
    failureDetector.review();
    if (!peers.areFrom(clock.voters())) {
      peers = new GossipPeers(host, clock.voters());
    }
    start.review();
    onRound.run();
    uncheckedRounds = clock.isChecked() ? 0 : uncheckedRounds + 1;
    if (uncheckedRounds % ROUNDS_TO_REDRAW == ROUNDS_TO_REDRAW - 1) {
      // A few wrong clocks, one in each voting group, may be all that keeps these peers from
      // agreeing.
      // The old peers' samples last a while, so the new ones can break the ties.
      peers.redraw();
    }
    boolean isUrgent = !clock.isChecked() || lease.isEnding();
    for (int pings = isUrgent ? clock.voters().count() : 1; pings > 0; pings--) {
      int peer = peers.next();
      offerChangesIfSilent(peer);
      host.network().send(peer, message(PING, run, host.loop().nowMicros()));
    }
  }

  /**
   * A peer that lacks the change that added this node ignores its pings. It may be unable to find
   * that change in the lanes, because a lane waits while its holders include an unknown node.
   */
  private void offerChangesIfSilent(int peer) {
    long now = host.loop().nowMicros();
    if (host.self() >= host.layout().founding().size()
        && now >= nextOfferMicros
        && failureDetector.silenceMicros(peer) > host.layout().settings().returnMicros()) {
      // An offer has all changes, so a long history is offered less often.
      nextOfferMicros =
          now + Timing.REFRESH_MICROS * (1 + (host.layout().schema().savedBytes() >> 20));
      changes.sendHistory(peer);
    }
  }

  private WireWriter message(int type, long askersRun, long askedAtMicros) {
    WireWriter out =
        MessageTopic.GOSSIP.message().varint(type).int64(askersRun).int64(askedAtMicros);
    progress.writeTo(out, type == PONG);
    changes.writeSummary(out);
    failureDetector.writeTo(out);
    start.writeTo(out);
    activity.writeTo(out);
    lease.writeTo(out);
    return out;
  }
}
