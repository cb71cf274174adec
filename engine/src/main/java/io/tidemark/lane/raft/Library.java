package io.tidemark.lane.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.transport.Transport;
import io.tidemark.host.Host;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * One run of MicroRaft, on the node's loop, time and randomness. Its timeouts are whole seconds, so
 * its clock runs ten times too fast.
 */
final class Library implements RaftNodeExecutor {
  static final int MAX_UNCOMMITTED = 2048;

  private static final int SPEED = 10;
  private static final long SILENCE = 400 * Micros.MILLI;
  private static final long PRE_VOTE_RETRY = 100 * Micros.MILLI;
  private static final long ELECTION = 400 * Micros.MILLI;
  private static final int SNAPSHOT_ENTRIES = 2048;

  private final Host host;
  private final long origin;
  private final Runnable afterTimer;
  private final RaftNodeImpl node;
  private int lostElections;
  private boolean stopped;

  Library(
      Host host, int lane, LaneLog log, long committed, Transport transport, Runnable afterTimer) {
    this.host = host;
    this.afterTimer = afterTimer;
    // The library takes time 0 for "never heard from a leader".
    origin = host.loop().now() - 2 * SILENCE;
    Storage storage = new Storage(log);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(lane)
                .setRestoredState(
                    storage.restore(host.self(), host.layout().holders(lane), committed))
                .setConfig(config(log.last() - committed))
                .setExecutor(this)
                .setTransport(transport)
                .setStore(storage)
                .setStateMachine(storage)
                .setClock(new FastClock())
                .setRandom(new Random(host.random().nextLong()))
                .build();
  }

  RaftNodeImpl node() {
    return node;
  }

  /** A time of the node's loop, by the library's clock. */
  long millis(long loopTime) {
    return (loopTime - origin) * SPEED / Micros.MILLI;
  }

  void stop() {
    stopped = true;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /** Only blocking flushes come this way. {@link Leadership} syncs in their place. */
  @Override
  public void submit(Runnable task) {}

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (node.state().leader() != null) {
      lostElections = 0;
    }
    if (task instanceof LeaderElectionTimeoutTask) {
      int term = node.state().term();
      long patience = ELECTION << Math.min(lostElections, 3);
      after(patience + host.random().nextLong(patience / 2), () -> giveUpElection(term));
    } else if (task instanceof PreVoteTimeoutTask) {
      after(PRE_VOTE_RETRY + host.random().nextLong(PRE_VOTE_RETRY / 2), task);
    } else if (task instanceof HeartbeatTask) {
      after(unit.toMicros(delay) / SPEED, task);
    }
    // The rest are reports, and retries of the sender that Pipeline replaces.
  }

  /** The library would raise its term for ever, and depose a good leader when it got through. */
  private void giveUpElection(int term) {
    if (node.state().role() == RaftRole.CANDIDATE && node.state().term() == term) {
      lostElections++;
      node.toFollower(term);
    }
  }

  private void after(long delay, Runnable task) {
    host.loop()
        .schedule(
            delay,
            () -> {
              if (!stopped) {
                task.run();
                afterTimer.run();
              }
            });
  }

  private static RaftConfig config(long restoredEntries) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(SILENCE * SPEED / Micros.SECOND)
        .setCommitCountToTakeSnapshot(SNAPSHOT_ENTRIES)
        .setMaxPendingLogEntryCount(Math.toIntExact(2 * MAX_UNCOMMITTED + restoredEntries))
        .build();
  }

  private final class FastClock extends java.time.Clock {
    @Override
    public long millis() {
      return Library.this.millis(host.loop().now());
    }

    @Override
    public Instant instant() {
      return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public java.time.Clock withZone(ZoneId zone) {
      return this;
    }
  }
}
