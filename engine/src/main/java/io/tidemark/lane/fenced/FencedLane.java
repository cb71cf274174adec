package io.tidemark.lane.fenced;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One holder's part in one lane: it follows, drifts when the leader is silent, votes, or leads. */
final class FencedLane implements Lane {
  private static final Logger LOG = LoggerFactory.getLogger(FencedLane.class);
  private static final long REPORT_PERIOD = 150 * Micros.MILLI;
  private static final long WARN_PERIOD = 10 * Micros.SECOND;

  private final Host host;
  private final LaneStore store;
  private final AwakeClock clock;
  private final BooleanSupplier knowsTime;
  private final int id;
  private final Patience patience;
  private final Holders holders;
  private final Replica replica;
  private final Pledge pledge;
  private final Admission admission;
  private final LaneLog log;
  private final List<Runnable> leadListeners = new ArrayList<>();
  private Leader leader;

  /** This node may have led in any term up to this one, and never leads twice in a term. */
  private long spentTerm = Micros.NEVER;

  /** Until then only the home is told, or the news could reach it through another, too soon. */
  private long handingOverUntil;

  private long adriftAt;
  private long abstainUntil;
  private Report announced;
  private boolean settleDue;
  private boolean prompt;
  private boolean timeless = true;
  private long warnAt;

  FencedLane(
      Host host,
      LaneStore store,
      AwakeClock clock,
      BooleanSupplier knowsTime,
      int id,
      long salvageAt,
      long longAbsence) {
    this.host = host;
    this.store = store;
    this.clock = clock;
    this.knowsTime = knowsTime;
    this.id = id;
    patience = new Patience(clock);
    holders = new Holders(host, clock, id, host.random().nextLong() | 1);
    replica = new Replica(store, id, clock, this::settleSoon);
    pledge = new Pledge(holders, replica, clock, longAbsence);
    admission = new Admission(holders, replica, pledge, salvageAt);
    log = replica.log;
    log.heldBy(host.layout().holders(id));
    settleSoon();
  }

  @Override
  public int id() {
    return id;
  }

  @Override
  public boolean leads() {
    return leader != null;
  }

  @Override
  public void onLead(Runnable listener) {
    leadListeners.add(listener);
  }

  @Override
  public boolean caughtUp() {
    return admission.caughtUp();
  }

  @Override
  public boolean stranded() {
    return admission.stranded();
  }

  @Override
  public long promised() {
    long resumeAt = admission.resumeAt();
    return Math.max(log.frontierAt(log.last()), resumeAt > 0 ? resumeAt : Micros.BEGINNING);
  }

  @Override
  public long reach() {
    return log.reachAt(log.last());
  }

  @Override
  public void append(Entry entry, Consumer<Boolean> committed) {
    leader.append(entry, committed);
  }

  @Override
  public long committed() {
    return log.committed();
  }

  @Override
  public boolean has(long number) {
    return log.has(number);
  }

  @Override
  public boolean lags() {
    return !ownsTerm()
        && (replica.isBehind()
            || !holders.peer(holders.ownerOf(log.term())).inTouch(patience.contact()));
  }

  @Override
  public void onCommit(Runnable listener) {
    replica.onCommit(listener);
  }

  @Override
  public void read(long after, int maxBytes, Consumer<List<Entry>> done) {
    log.read(after, log.committed(), maxBytes, done);
  }

  @Override
  public Start seek(long time) {
    return log.seek(time);
  }

  /** Whether a holder that this node is sending entries to is short of room. */
  boolean peerDiskFull() {
    return holders.peers.stream()
        .anyMatch(
            peer ->
                peer.current() != null
                    && peer.current().is(Report.DISK_FULL)
                    && peer.inTouch(patience.contact()));
  }

  void receive(Address address, int hop, Reader in) {
    Peer peer = holders.peer(address.sender());
    if (peer == null) {
      throw new MalformedException("Node " + address.sender() + " does not hold lane " + id + ".");
    }
    Peer.Arrival arrival = peer.open(hop, in);
    if (arrival == Peer.Arrival.RESTARTED) {
      send(peer, report());
    } else if (arrival == Peer.Arrival.CURRENT && !address.append()) {
      onReport(peer, Report.read(in));
    } else if (arrival == Peer.Arrival.CURRENT) {
      onAppend(peer, Append.read(in));
    }
  }

  void tick() {
    long delay = holders.delay();
    patience.tick(delay);
    prompt = delay < patience.contact() / 2;
    timeless = timeless && !knowsTime.getAsBoolean();
    if (admission.admitted()) {
      pledge.review(patience.contact());
    }
    if (leader != null && (leader.isFailing() || timeless && leader.couldBeRelieved())) {
      LOG.warn("Lane {} can't go on from here. This node stops leading it.", name());
      // Its log is the longest, so it would be chosen again.
      abstainUntil = clock.now() + patience.contact();
      // It may well be, and under overload it must then be more patient than this time.
      patience.noteElection();
      stopLeading();
    } else if (leader != null && host.self() != id && leader.homeIsReady()) {
      // The vote follows the last entries down the same way, so the home can lead on arrival.
      handingOverUntil = clock.now() + holders.peer(id).roundTrip() / 2;
      fence(holders.nextTermOf(id, log.term()));
    } else if (leader != null) {
      leader.tick();
    }
    settle();
    for (Peer peer : holders.peers) {
      if (peer.sinceOwnReport() >= REPORT_PERIOD) {
        send(peer, announced);
      }
    }
    warnIfStranded();
  }

  private void onReport(Peer from, Report report) {
    boolean greeting = from.current() == null;
    boolean first = from.lastKnown() == null;
    if (!from.take(report)) {
      return;
    }
    pledge.onReport(from, report, first);
    if (report.term() > log.term()) {
      fence(report.term());
    } else if (leader != null) {
      leader.onReport(from, report);
    }
    settle();
    if (greeting) {
      send(from, announced);
    }
  }

  private void onAppend(Peer from, Append append) {
    if (!admission.admitted() || from.isMuted() || append.term() < log.term()) {
      return;
    }
    if (append.term() > log.term()) {
      fence(append.term());
    }
    adriftAt = clock.now() + patience.silence();
    replica.accept(append);
    commitWithLeader();
    admission.review();
    if (replica.hasGap()) {
      send(from, report());
    }
  }

  private void fence(long term) {
    if (announced != null && announced.is(Report.ADRIFT)) {
      patience.noteElection();
    }
    replica.fence(term);
    awaitLeader();
    stopLeading();
  }

  private void awaitLeader() {
    adriftAt = clock.now() + patience.silence() + holders.longestRoundTrip() + replica.syncTime();
  }

  private void stopLeading() {
    Leader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop();
    }
  }

  /** One sync ends many waits, and is acknowledged once. */
  private void settleSoon() {
    if (!settleDue) {
      settleDue = true;
      host.loop()
          .execute(
              () -> {
                settleDue = false;
                settle();
              });
    }
  }

  /** Does whatever the present state calls for, and tells those who need to know. */
  private void settle() {
    admission.review();
    if (admission.admitted() && spentTerm == Micros.NEVER) {
      spentTerm = log.term();
      awaitLeader();
    }
    if (leader != null) {
      leader.commit();
    } else if (replica.saved().term() < log.term()) {
      awaitLeader();
    } else {
      commitWithLeader();
      seekLeader(report());
    }
    announce(report());
  }

  private void commitWithLeader() {
    if (holders.majority == 2) {
      replica.commitWithLeader();
    }
  }

  private void seekLeader(Report own) {
    if (ownsTerm() && log.term() > spentTerm && holders.elect(own)) {
      spentTerm = log.term();
      leader = new Leader(host, replica, holders, clock, patience);
      host.counters().add(Counter.LANE_TAKEOVERS, 1);
      LOG.debug("This node leads lane {} in term {}.", name(), spentTerm);
      leadListeners.forEach(Runnable::run);
    } else if (own.is(Report.ADRIFT)) {
      int successor = holders.successor(own, patience.contact() + holders.delay());
      if (successor >= 0) {
        announce(own);
        fence(holders.nextTermOf(successor, log.term()));
      }
    }
  }

  private void announce(Report own) {
    if (own.isNewsAfter(announced)) {
      holders.peers.forEach(peer -> send(peer, own));
    } else if (own.synced() > announced.synced() && !ownsTerm()) {
      send(holders.peer(holders.ownerOf(log.term())), own);
    }
    announced = own;
  }

  private void send(Peer peer, Report own) {
    if (peer.node == id || clock.now() >= handingOverUntil) {
      peer.send(own.with(pledge.flagsFor(peer)));
    }
  }

  private Report report() {
    Replica.State saved = replica.saved();
    boolean fenced = saved.term() == log.term();
    int flags =
        (admission.votes() && clock.now() >= abstainUntil ? Report.VOTES : 0)
            | (fenced && isAdrift() ? Report.ADRIFT : 0)
            | (fenced && replica.hasGap() ? Report.GAP : 0)
            | (prompt ? Report.PROMPT : 0)
            | (timeless ? Report.TIMELESS : 0)
            | (saved.blank() ? Report.BLANK : 0)
            | (store.diskFull() ? Report.DISK_FULL : 0)
            | (admission.salvaged() ? Report.SALVAGED : 0);
    return new Report(
        saved.term(),
        flags,
        replica.end(),
        admission.floor(),
        saved.matched(),
        replica.state().matched(),
        admission.resumeAt());
  }

  private boolean isAdrift() {
    boolean hopeless = ownsTerm() ? log.term() <= spentTerm : holders.ownerGaveUp(log.term());
    return leader == null && admission.votes() && (hopeless || clock.now() >= adriftAt);
  }

  private boolean ownsTerm() {
    return holders.ownerOf(log.term()) == host.self();
  }

  private void warnIfStranded() {
    if (!admission.stranded()) {
      warnAt = clock.now() + 2 * Micros.SECOND;
    } else if (clock.now() >= warnAt) {
      warnAt = clock.now() + WARN_PERIOD;
      LOG.error(
          "Lane {} has lost most of its disks and stays stopped, so finals wait. Bring one of those disks back, or see 'tidemark salvage --help'.",
          name());
    }
  }

  private String name() {
    return host.layout().cluster().name(id);
  }
}
