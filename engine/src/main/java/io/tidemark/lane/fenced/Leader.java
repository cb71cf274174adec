package io.tidemark.lane.fenced;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.lane.Entry;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One term of leading: appends, counts acknowledgements, and knows when to stop. */
final class Leader {
  private record Pending(long number, long since, Consumer<Boolean> done) {}

  /** An entry that came this long after the last is likely to be left alone for as long. */
  private static final long LULL = 50 * Micros.MILLI;

  private final Host host;
  private final Replica replica;
  private final Holders holders;
  private final AwakeClock clock;
  private final Patience patience;
  private final List<Pipe> pipes = new ArrayList<>();
  private final Deque<Pending> pending = new ArrayDeque<>();
  private final long inherited;
  private final long since;
  private long homeWellSince;
  private long appendedAt;

  /** An entry whose sync the followers should hear of at once, and not with the next. Or 0. */
  private long urgent;

  private long urgentWindowEnd;

  Leader(Host host, Replica replica, Holders holders, AwakeClock clock, Patience patience) {
    this.host = host;
    this.replica = replica;
    this.holders = holders;
    this.clock = clock;
    this.patience = patience;
    holders.peers.forEach(peer -> pipes.add(new Pipe(peer, replica, clock, host.tuning())));
    inherited = replica.log.last();
    since = clock.now();
    homeWellSince = since;
  }

  void append(Entry entry, Consumer<Boolean> done) {
    Settings settings = host.layout().settings();
    boolean endsWindow =
        settings.endsWindow(replica.log.frontierAt(replica.log.last()), entry.frontier());
    replica.append(entry);
    pending.add(new Pending(replica.log.last(), clock.now(), done));
    pipes.forEach(Pipe::pump);
    if (endsWindow) {
      urgentWindowEnd = settings.windowOf(entry.frontier());
      host.reached(Milestone.PROMISED, urgentWindowEnd);
    }
    if (endsWindow || clock.now() - appendedAt > LULL) {
      urgent = replica.log.last();
    }
    appendedAt = clock.now();
  }

  private void announceSync() {
    urgent = 0;
    if (urgentWindowEnd != 0) {
      host.reached(Milestone.SYNCED, urgentWindowEnd);
      urgentWindowEnd = 0;
    }
    pipes.stream().filter(pipe -> pipe.peer.node == holders.speaker).forEach(Pipe::probe);
  }

  void onReport(Peer from, Report report) {
    pipes.get(holders.peers.indexOf(from)).onReport(report);
  }

  void tick() {
    pipes.forEach(Pipe::tick);
  }

  /** Commits what a majority has synced. The leader's own disk is just one of them. */
  void commit() {
    if (urgent > 0 && replica.saved().matched() >= urgent) {
      announceSync();
    }
    long[] synced = new long[pipes.size() + 1];
    Arrays.setAll(
        synced, i -> i < pipes.size() ? pipes.get(i).synced() : replica.saved().matched());
    Arrays.sort(synced);
    long number = synced[synced.length - holders.majority];
    // An inherited entry could still lose to a later term's, until one of this term seals it.
    if (number > inherited) {
      replica.commit(number);
      while (!pending.isEmpty() && pending.peek().number() <= number) {
        pending.poll().done().accept(true);
      }
    }
  }

  /**
   * Whether it hears no majority, has long been unable to commit, or lags while others don't. If
   * all lag, the cause is load, and an election would only add to it.
   */
  boolean isFailing() {
    long limit = patience.contact();
    boolean deaf = !withMajority(peer -> peer.silence() < peer.roundTrip() + limit);
    boolean lags =
        !withMajority(peer -> peer.inTouch(limit))
            && holders.count(report -> report.is(Report.PROMPT)) >= holders.majority;
    boolean stuck = !pending.isEmpty() && clock.now() - pending.peek().since() > patience.commit();
    return clock.now() - since > limit && (deaf || lags || stuck);
  }

  /** Whether it has led for long, and most holders would know the time. */
  boolean couldBeRelieved() {
    return clock.now() - since > patience.commit()
        && holders.peers.stream()
                .filter(peer -> peer.inTouch(patience.contact()) && peer.current() != null)
                .filter(
                    peer -> peer.current().is(Report.VOTES) && !peer.current().is(Report.TIMELESS))
                .count()
            >= holders.majority;
  }

  /** For a stand-in, at every tick: whether the home has kept up long enough to lead again. */
  boolean homeIsReady() {
    Pipe home = pipes.get(0);
    Report report = home.peer.current();
    // When every disk is slow, the home's is no worse than this one.
    long allowed = home.peer.roundTrip() + patience.homeLag() + 2 * replica.syncTime();
    if (report == null
        || !report.is(Report.VOTES)
        || report.is(Report.TIMELESS)
        || home.synced() <= inherited
        || home.lag() > allowed) {
      homeWellSince = clock.now();
    }
    return clock.now() - homeWellSince > patience.probation()
        && home.hasSentAll()
        && home.peer.inTouch(patience.homeLag());
  }

  void stop() {
    while (!pending.isEmpty()) {
      pending.poll().done().accept(false);
    }
  }

  private boolean withMajority(Predicate<Peer> test) {
    return holders.peers.stream().filter(test).count() + 1 >= holders.majority;
  }
}
