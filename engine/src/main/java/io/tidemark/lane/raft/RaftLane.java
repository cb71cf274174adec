package io.tidemark.lane.raft;

import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One lane copy on MicroRaft, which decides elections, what a follower keeps, and what is
 * committed. Callers' code runs only after the library has returned, because it swallows
 * exceptions.
 */
final class RaftLane implements Lane {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLane.class);
  private static final long TICK = 50 * Micros.MILLI;

  private final Host host;
  private final LaneStore store;
  private final int id;
  private final LaneLog log;
  private final Peers peers;
  private final List<Runnable> listeners = new ArrayList<>();
  private long committed;
  private boolean caughtUp;

  // Both are null until every peer has told where it stands.
  private Library library;
  private Outbox outbox;

  /** Null unless this node leads. */
  private Leadership leadership;

  RaftLane(Host host, LaneStore store, int id) {
    this.host = host;
    this.store = store;
    this.id = id;
    log = store.log(id);
    committed = Math.max(log.removed(), Math.min(log.committed(), log.last()));
    peers = new Peers(host, id, log, this::onRestart);
    host.loop().execute(this::tick);
    host.loop().every(TICK, this::tick);
  }

  @Override
  public int id() {
    return id;
  }

  @Override
  public boolean leads() {
    return leadership != null && leadership.takesEntries();
  }

  @Override
  public boolean caughtUp() {
    return caughtUp;
  }

  @Override
  public long promised() {
    return log.frontierAt(log.last());
  }

  @Override
  public long reach() {
    return log.reachAt(log.last());
  }

  @Override
  public void append(Entry entry, Consumer<Boolean> done) {
    if (leads()) {
      leadership.append(entry, done);
    } else {
      host.loop().execute(() -> done.accept(false));
    }
  }

  @Override
  public long committed() {
    return committed;
  }

  @Override
  public void onCommit(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public void read(long after, int maxBytes, Consumer<List<Entry>> done) {
    if (after >= committed) {
      done.accept(List.of());
    } else {
      log.read(after, committed, maxBytes, done);
    }
  }

  @Override
  public Start seek(long time) {
    return log.seek(time);
  }

  void receive(int from, Reader in) {
    Type type = Type.read(in);
    if (peers.admit(from, type, in) && library != null) {
      dispatch(from, type, Messages.term(in), in);
      settle();
    }
    startOnceTold();
  }

  private void dispatch(int from, Type type, int term, Reader in) {
    RaftNodeImpl raft = library.node();
    switch (type) {
      case APPEND -> onAppend(from, term, Append.read(in));
      case APPENDED -> onAppended(from, term, Messages.number(in));
      case REJECTED -> onRejected(from, term, Messages.number(in), Messages.number(in));
      case PRE_VOTE -> {
        Position last = Messages.position(in);
        if (electable(last)) {
          raft.handle(Messages.preVote(id, from, term, last));
        }
      }
      case PRE_VOTED -> onPreVoted(from, term, in.bool(), Messages.term(in));
      case VOTE -> {
        Position last = Messages.position(in);
        if (electable(last)) {
          raft.handle(Messages.vote(id, from, term, last, in.bool()));
        }
      }
      case VOTED -> raft.handle(Messages.voted(id, from, term, in.bool()));
      case TAKE_OVER -> raft.handle(Messages.takeOver(id, from, term, Messages.position(in)));
      default -> throw new IllegalStateException(type + " is for Peers.");
    }
  }

  private void onAppend(int from, int term, Append append) {
    Position previous = append.previous();
    if (append.base() != null && term >= log.term() && !holds(previous)) {
      log.restartAfter(
          previous.number(), previous.term(), append.base().frontier(), append.base().reach());
      startLibrary(previous.number());
    }
    library.node().handle(append.toRequest(id, from, term, library.node().state().commitIndex()));
  }

  private boolean holds(Position position) {
    return position.number() <= committed
        || position.number() <= log.last() && log.termAt(position.number()) == position.term();
  }

  private void onAppended(int from, int term, long last) {
    if (leadership != null) {
      library.node().handle(Messages.appended(id, from, term, Math.min(last, log.last())));
      leadership.onAppended(from, term, last);
    }
  }

  private void onRejected(int from, int term, long round, long hint) {
    if (leadership != null) {
      leadership.onRejected(from, term, round, hint);
      library.node().handle(Messages.rejected(id, from, term));
    }
  }

  /**
   * The library ignores a higher term here, and two holders can then refuse each other for ever.
   */
  private void onPreVoted(int from, int term, boolean granted, int voterTerm) {
    if (!granted && voterTerm > log.term()) {
      library.node().toFollower(voterTerm);
    } else if (term == log.term() + 1) {
      // It would also count a late grant from an earlier term, and depose the leader just elected.
      library.node().handle(Messages.preVoted(id, from, term, granted));
    }
  }

  private void onRestart(int node) {
    if (leadership != null) {
      leadership.onRestart(node);
    }
  }

  private boolean electable(Position last) {
    return caughtUp || peers.reachesFloor(last);
  }

  private void tick() {
    if (!caughtUp) {
      peers.askThoseUntold();
      startOnceTold();
    }
    if (leadership != null) {
      leadership.tick();
    }
  }

  private void startOnceTold() {
    if (library != null || !peers.allTold()) {
      return;
    }
    if (peers.highestTerm() >= log.term()) {
      // A vote in that term may have been cast and forgotten.
      log.vote(peers.highestTerm(), host.self());
    }
    outbox = new Outbox(host, store, id, peers, this::electable);
    startLibrary(committed);
    settle();
  }

  private void startLibrary(long knownCommitted) {
    if (library != null) {
      library.stop();
    }
    library = new Library(host, id, log, knownCommitted, outbox, this::settle);
    library.node().start();
    endLeadership();
  }

  /** Acts on whatever the library has just decided. */
  private void settle() {
    RaftNodeImpl raft = library.node();
    if (raft.getStatus() != RaftNodeStatus.ACTIVE) {
      host.halt(
          "The replication of lane " + id + " has failed; see the log above.",
          new IllegalStateException("MicroRaft is " + raft.getStatus()));
      return;
    }
    if (leadership != null && leadership.isOver()) {
      endLeadership();
    }
    if (leadership == null && raft.state().leaderState() != null) {
      LOG.debug("Leading lane {} in term {}.", id, log.term());
      host.counters().add(Counter.LANE_TAKEOVERS, 1);
      leadership = new Leadership(host, store, id, peers, library, this::settle);
      leadership.replicate();
    }
    if (raft.state().leader() != null) {
      outbox.onLeaderKnown();
    }
    advance(leadership != null ? leadership.committed() : raft.state().commitIndex());
  }

  private void endLeadership() {
    Leadership ended = leadership;
    leadership = null;
    if (ended != null) {
      ended.end();
    }
  }

  private void advance(long number) {
    boolean grown = number > committed;
    committed = Math.max(committed, number);
    caughtUp = caughtUp || peers.reachesFloor(Position.of(log, committed));
    if (grown) {
      log.committed(committed);
      if (leadership != null) {
        leadership.confirmUpTo(committed);
      }
      listeners.forEach(Runnable::run);
    }
  }
}
