package io.tidemark.lane.raft;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.tidemark.host.Host;
import io.tidemark.lane.Entry;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** One term as a lane's leader: its pipelines, its own syncs, and handing the lane back home. */
final class Leadership {
  private static final long FIRST_REPLY_SLACK = 600 * Micros.MILLI;
  private static final long HOME_LAG = 200 * Micros.MILLI;
  private static final long HOME_PROBATION = Micros.SECOND;
  private static final long HAND_BACK_LIMIT = 200 * Micros.MILLI;

  private record Waiting(long number, Consumer<Boolean> committed) {}

  private final Host host;
  private final LaneStore store;
  private final LaneLog log;
  private final Peers peers;
  private final int home;
  private final RaftNodeImpl raft;
  private final LeaderState state;
  private final int term;
  private final Runnable afterSync;
  private final Map<Integer, Pipeline> pipelines = new LinkedHashMap<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long synced;
  private long homeWellSince;
  private long handingBackUntil = Micros.BEGINNING;

  Leadership(
      Host host, LaneStore store, int lane, Peers peers, Library library, Runnable afterSync) {
    this.host = host;
    this.store = store;
    this.peers = peers;
    this.afterSync = afterSync;
    log = store.log(lane);
    home = lane;
    raft = library.node();
    state = raft.state().leaderState();
    term = raft.state().term();
    homeWellSince = host.loop().now();
    for (int node : peers.nodes()) {
      pipelines.put(node, new Pipeline(host, peers, log, node, term, raft.state()::commitIndex));
      state
          .getFollowerState(new Holder(node))
          .responseReceived(-1, library.millis(host.loop().now() + FIRST_REPLY_SLACK));
    }
  }

  boolean isOver() {
    return raft.state().leaderState() != state;
  }

  boolean takesEntries() {
    return host.loop().now() >= handingBackUntil
        && log.last() - raft.state().commitIndex() < Library.MAX_UNCOMMITTED;
  }

  /** A lone holder's library commits its first entry unsynced, which nobody may see yet. */
  long committed() {
    return pipelines.isEmpty()
        ? Math.min(synced, raft.state().commitIndex())
        : raft.state().commitIndex();
  }

  void append(Entry entry, Consumer<Boolean> committed) {
    long number = log.last() + 1;
    raft.replicate(new Storage.Handle(entry));
    if (log.last() != number) {
      throw new IllegalStateException(
          "MicroRaft refused entry " + number + " of lane " + home + ".");
    }
    waiting.add(new Waiting(number, committed));
    replicate();
  }

  /** Sends and syncs side by side. The leader's own copy counts only once it is synced. */
  void replicate() {
    pipelines.values().forEach(Pipeline::pump);
    long last = log.last();
    store.sync(
        () -> {
          if (!isOver()) {
            synced = last;
            state.flushedLogIndex(Math.max(last, state.flushedLogIndex()));
            raft.tryAdvanceCommitIndex();
            afterSync.run();
          }
        });
  }

  void confirmUpTo(long committed) {
    while (!waiting.isEmpty() && waiting.peek().number() <= committed) {
      waiting.poll().committed().accept(true);
    }
  }

  void onAppended(int from, int replyTerm, long last) {
    if (replyTerm == term) {
      pipelines.get(from).onAppended(Math.min(last, log.last()));
    }
  }

  void onRejected(int from, int replyTerm, long round, long hint) {
    if (replyTerm == term) {
      pipelines.get(from).onRejected(round, hint);
    }
  }

  void onRestart(int node) {
    state.getFollowerState(new Holder(node)).matchIndex(0);
    pipelines.get(node).onRestart();
  }

  void tick() {
    pipelines.values().forEach(Pipeline::tick);
    if (host.self() != home) {
      considerHandingBack();
    }
  }

  void end() {
    pipelines.values().forEach(Pipeline::stop);
    while (!waiting.isEmpty()) {
      waiting.poll().committed().accept(false);
    }
  }

  /** The call to take over follows the last entry down the wire, which saves a round trip. */
  private void considerHandingBack() {
    long now = host.loop().now();
    long roundTrip = host.layout().cluster().roundTrip(host.self(), home);
    if (!pipelines.get(home).keepsUp(roundTrip + HOME_LAG)) {
      homeWellSince = Math.max(homeWellSince, now);
    } else if (now - homeWellSince >= HOME_PROBATION) {
      handingBackUntil = now + roundTrip + HAND_BACK_LIMIT;
      homeWellSince = handingBackUntil;
      host.network()
          .send(
              home,
              Messages.write(
                  peers.message(home, Type.TAKE_OVER, 32).varint(term),
                  Position.of(log, log.last())));
    }
  }
}
