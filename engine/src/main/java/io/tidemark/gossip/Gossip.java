package io.tidemark.gossip;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.Readings;
import io.tidemark.clock.Seats;
import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Activity;
import io.tidemark.membership.ChangeLog;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Swaps {@link Progress}, {@link Liveness}, {@link Activity} and clock samples with a few random
 * peers, at a rate that does not grow with the cluster. Windows are closed by the frontiers that
 * ride on feeds; this is how a node learns that its own feed or its own clock is off.
 */
public final class Gossip {
  private static final long PERIOD = 200 * Micros.MILLI;

  /** News of a node must reach all others in well under the time after which it counts as away. */
  private static final int ROUNDS_BEFORE_AWAY = 25;

  private static final int ROUNDS_TO_REDRAW = 15;
  private static final long OFFER_PERIOD_MICROS = Micros.SECOND;
  private static final int PING = 0;
  private static final int PONG = 1;

  private final Host host;
  private final Seats seats;
  private final CheckedClock clock;
  private final Progress progress;

  private final Liveness liveness;
  private final Activity activity;
  private final GoneNodes gone;
  private final ChangeLog changes;
  private View view;
  private int uncheckedRounds;
  private long nextOfferMicros = Micros.BEGINNING;
  private final ClusterStart start;

  /** Tells answers to this run from answers to an earlier one, whose monotonic time was another. */
  private final long run;

  public Gossip(Host host, Seats seats, CheckedClock clock, Progress progress, ChangeLog changes) {
    this.changes = changes;
    this.host = host;
    this.seats = seats;
    this.clock = clock;
    this.progress = progress;
    this.view = new View(host, seats);
    this.liveness = new Liveness(host);
    this.activity = new Activity(host);
    this.gone = new GoneNodes(host, liveness);
    this.start = new ClusterStart(host, clock);
    this.run = host.random().nextLong();
    host.loop().execute(this::round);
    long awayAfter = host.layout().settings().awayAfter();
    host.loop().every(Math.min(PERIOD, awayAfter / ROUNDS_BEFORE_AWAY), this::round);
  }

  public Liveness liveness() {
    return liveness;
  }

  public Activity activity() {
    return activity;
  }

  /**
   * Spreads the word that this node is about to stop, starting with a peer in every seat, and with
   * the nodes that will compute its partitions, since its readers are about to look for those.
   */
  public void announceShutdown() {
    liveness.announceShutdown();
    for (int pings = seats.count(); pings > 0; pings--) {
      host.network().send(view.next(), message(PING, run, host.loop().now()));
    }
    Layout layout = host.layout();
    Availability others =
        Availability.of(
            node -> node != host.self() && liveness.isAvailable(node), liveness::hasRoomToStandIn);
    IntStream.of(layout.partitionsOf(host.self()))
        .flatMap(partition -> IntStream.of(layout.owners(partition, others)))
        .distinct()
        .forEach(node -> host.network().send(node, message(PING, run, host.loop().now())));
  }

  /** Takes an operator's word that these nodes are gone: see {@link GoneNodes}. */
  public void declareGone(Set<Integer> nodes) {
    gone.declare(nodes);
  }

  public ClusterStart clusterStart() {
    return start;
  }

  public void receive(int from, Reader in) {
    int type = in.below(PONG + 1);
    long askersRun = in.int64();
    long askedAt = in.int64();
    progress.merge(in);
    changes.mergeSummary(from, in);
    liveness.merge(from, in);
    start.merge(in);
    activity.merge(in);
    if (type == PING) {
      // Answered even by a node that doubts its clock, or a cold start would deadlock.
      host.network()
          .send(from, Readings.writeReport(message(PONG, askersRun, askedAt), clock.report()));
    } else if (askersRun == run && askedAt <= host.loop().now()) {
      view.answered(from);
      liveness.answered(from, askedAt);
      clock.sample(from, Readings.readReport(in), askedAt);
    }
  }

  private void round() {
    Set<Integer> goneNow = gone.review();
    seats.leaveOut(goneNow);
    liveness.leaveOut(goneNow);
    liveness.review();
    if (view.seatsVersion() != seats.version()) {
      view = new View(host, seats);
    }
    start.review();
    uncheckedRounds = clock.isChecked() ? 0 : uncheckedRounds + 1;
    if (uncheckedRounds % ROUNDS_TO_REDRAW == ROUNDS_TO_REDRAW - 1) {
      // A few wrong clocks, one in each seat, may be all that keeps these peers from agreeing.
      // The old peers' samples last a while, so the new ones can break the ties.
      view.redraw();
    }
    for (int pings = clock.isChecked() ? 1 : seats.count(); pings > 0; pings--) {
      int peer = view.next();
      offerChangesIfSilent(peer);
      host.network().send(peer, message(PING, run, host.loop().now()));
    }
  }

  /**
   * A peer that lacks the change that added this node ignores its pings. It may be unable to find
   * that change in the lanes, because a lane waits while its holders include an unknown node.
   */
  private void offerChangesIfSilent(int peer) {
    long now = host.loop().now();
    if (host.self() >= host.layout().founding().size()
        && now >= nextOfferMicros
        && liveness.silenceMicros(peer) > host.layout().settings().awayAfter()) {
      nextOfferMicros = now + OFFER_PERIOD_MICROS;
      changes.sendHistory(peer);
    }
  }

  private Writer message(int type, long askersRun, long askedAt) {
    Writer out = Topic.GOSSIP.message().varint(type).int64(askersRun).int64(askedAt);
    progress.writeTo(out);
    changes.writeSummary(out);
    liveness.writeTo(out);
    start.writeTo(out);
    activity.writeTo(out);
    return out;
  }
}
