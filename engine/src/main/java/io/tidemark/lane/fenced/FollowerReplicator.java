package io.tidemark.lane.fenced;

import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.time.Alarm;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Streams the leader's log to one follower, without waiting for answers, up to a window of bytes. A
 * follower that no receipt waits for is sent its entries in batches, which saves it messages and
 * syncs. So is one that is much nearer than another that they wait for, while no final is near.
 */
final class FollowerReplicator {
  /** Counted for each message, so that small ones fill the window too. */
  private static final int MESSAGE_BYTES = 4 << 10;

  private static final long PROBE_AFTER_MICROS = Timing.HEARTBEAT_MICROS + Timing.TICK_MICROS / 2;

  /** A batch is sent in time to serve as a heartbeat. */
  private static final long BATCH_MICROS = Timing.HEARTBEAT_MICROS - Timing.BATCH_MICROS;

  /** Beyond this, a message costs little beside its bytes. */
  private static final int BATCH_BYTES = 32 << 10;

  private record Sent(long upTo, int bytes, long atMicros, long syncWithinMicros) {}

  final LanePeer peer;
  private final LaneReplica replica;

  private final LaneLog log;
  private final AwakeClock clock;
  private final Tuning tuning;
  private final Loop loop;
  private final Alarm alarm;
  private final BooleanSupplier isSpare;

  /** A gap in such a lane could outlive all who can fill it, and stop a {@link LaneReseating}. */
  private final BooleanSupplier homeIsJoining;

  private final long term;
  private final long openedAtMicros;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long sent;
  private long sentAtMicros;
  private long answerMicros;
  private long spareMicros;
  private long syncWithinMicros;

  /** The entries after this one wait for their batch to end. */
  private long released;

  private int batchBytes;
  private long batchBeganAtMicros = Micros.NEVER;
  private boolean quiet;

  /** The committed entry that the follower was last told to skip to. */
  private Optional<SkipPoint> skipTo = Optional.empty();

  private long rewoundAtMicros;
  private boolean reading;

  /** Since when the leader's disk has not given the entry that the follower needs next. */
  private long unreadSinceMicros = Micros.NEVER;

  /** Whether entries were kept from it, since it is out of room and no commit needs it. */
  private boolean isSpared;

  private boolean pumping;
  private long awaited;
  private long awaitedSinceMicros;

  FollowerReplicator(
      LanePeer peer, LaneReplica replica, AwakeClock clock, Host host, BooleanSupplier isSpare) {
    this.isSpare = isSpare;
    homeIsJoining = () -> host.layout().state(replica.lane) == MemberState.JOINING;
    tuning = host.tuning();
    loop = host.loop();
    alarm = new Alarm(loop, this::release);
    this.peer = peer;
    this.replica = replica;
    this.log = replica.log;
    this.clock = clock;
    term = log.term();
    openedAtMicros = clock.stamp();
    sent = firstGuess();
    released = log.last();
    sentAtMicros = clock.nowMicros();
    awaited = log.last();
    awaitedSinceMicros = clock.nowMicros();
  }

  /**
   * A follower's vote says where its log ends. If it lacks only a few entries they are sent at
   * once, which saves a new leader the round trip in which the follower would report the gap.
   */
  private long firstGuess() {
    LogPosition end = peer.current().end();
    boolean nearlyAll =
        end.number() > log.base()
            && end.number() < log.last()
            && log.committed() - end.number() <= catchUpEntries(peer.current());
    return nearlyAll && log.termAt(end.number()) == end.term() ? end.number() : log.last();
  }

  /** A follower that lacks more committed entries than this skips them. */
  private int catchUpEntries(HolderReport report) {
    return report.is(HolderReport.OUT_OF_ROOM) ? 0 : tuning.get(SizeLimit.CATCH_UP_ENTRIES);
  }

  /**
   * How much the follower has on its disk. It is 0 again when the follower restarts. A report from
   * before this replicator does not count: a former holder's is old, and its disk may since have
   * gone.
   */
  long synced() {
    HolderReport report = peer.current();
    return report.term() == term && peer.echoedMicros() > openedAtMicros ? report.synced() : 0;
  }

  /** How long the follower has been taking over entries that the leader has. */
  long lagMicros() {
    return clock.nowMicros() - awaitedSinceMicros;
  }

  boolean hasSentAll() {
    return sent == log.last();
  }

  /** Whether it acknowledges entries about as soon as its distance allows. */
  boolean isPunctual() {
    long limitMicros = peer.roundTripMicros() + 2 * replica.syncTimeMicros() + Timing.BATCH_MICROS;
    return peer.current().isCaughtUp()
        && (inFlight.isEmpty() || clock.nowMicros() - inFlight.peek().atMicros() < limitMicros);
  }

  /** How long it usually takes to acknowledge entries, or 0 if it has not yet done so. */
  long answerMicros() {
    return answerMicros;
  }

  /**
   * Says how soon receipts need this follower.
   *
   * @param spareMicros how much sooner it answers than they need, or {@code NEVER} if they do
   *     without it
   */
  void setSpareTime(long spareMicros) {
    this.spareMicros = spareMicros;
    if (spareLeftMicros() <= 0 || clock.nowMicros() - sentAtMicros >= Timing.HEARTBEAT_MICROS) {
      release();
    } else if (spareMicros < Micros.NEVER && released < log.last()) {
      alarm.ringBy(loop.nowMicros() + spareLeftMicros());
    }
  }

  /** The leader has appended that entry. */
  void onAppend(LaneEntry entry, EntryUrgency urgency) {
    batchBytes += entry.sizeBytes();
    batchBeganAtMicros = Math.min(batchBeganAtMicros, clock.nowMicros());
    quiet = urgency.quiet();
    if (urgency.finalsWait() || batchBytes >= BATCH_BYTES) {
      release();
    } else if (spareMicros == Micros.NEVER) {
      // At a step, the batch goes with the leader's notice.
      long mostMicros = urgency.feedsWait() ? Timing.HEARTBEAT_MICROS : BATCH_MICROS;
      if (clock.nowMicros() - sentAtMicros >= mostMicros) {
        release();
      }
    } else if (quiet && !urgency.feedsWait() && spareLeftMicros() > FrontierSteps.SLOT_MICROS) {
      alarm.ringBy(loop.nowMicros() + spareLeftMicros());
    } else {
      release();
    }
  }

  private long spareLeftMicros() {
    return spareMicros - Math.max(0, clock.nowMicros() - batchBeganAtMicros);
  }

  private void release() {
    alarm.cancel();
    syncWithinMicros =
        quiet ? Math.max(0, Math.min(AppendEntries.MAX_SYNC_WAIT_MICROS, spareLeftMicros())) : 0;
    released = log.last();
    batchBytes = 0;
    batchBeganAtMicros = Micros.NEVER;
    pump();
    syncWithinMicros = 0;
  }

  /** No batch is sent from now on. */
  void close() {
    alarm.cancel();
  }

  void onReport(HolderReport report) {
    while (!inFlight.isEmpty() && inFlight.peek().upTo() <= synced()) {
      Sent answered = inFlight.remove();
      inFlightBytes -= answered.bytes();
      long tookMicros =
          LaneReplica.withoutWait(
              clock.nowMicros() - answered.atMicros(), answered.syncWithinMicros(), answerMicros);
      // It rises slowly, so that one late answer makes no other follower wait.
      answerMicros = Math.min(tookMicros, answerMicros + (tookMicros - answerMicros) / 8);
    }
    if (synced() >= awaited) {
      awaited = log.last();
      awaitedSinceMicros = clock.nowMicros();
    }
    // Gaps that it found before the last rewind reached it have been seen to.
    if (report.term() == term
        && report.is(HolderReport.GAP)
        && peer.echoedMicros() > rewoundAtMicros) {
      rewoundAtMicros = clock.stamp();
      sent = Math.min(report.received(), log.last());
      inFlight.clear();
      inFlightBytes = 0;
      if (log.committed() - sent > (sent == 0 ? 0 : catchUpEntries(report))
          && !homeIsJoining.getAsBoolean()) {
        skip();
        send(List.of());
      }
    }
    pump();
  }

  /** An empty message shows that the leader lives, and lets the follower notice what was lost. */
  void tick() {
    if (clock.nowMicros() - unreadSinceMicros > Timing.ROUND_TRIP_MICROS
        && sent < log.committed()) {
      // Commits may need this follower, and other holders have those entries too.
      skip();
      reading = false;
      send(List.of());
    }
    pump();
    if (clock.nowMicros() - sentAtMicros > PROBE_AFTER_MICROS) {
      send(List.of());
    }
  }

  /**
   * Lets the follower commit without waiting for its acknowledgement to go there and back. The
   * notice goes with the batch, if one waits.
   */
  void announceSync() {
    long before = sent;
    release();
    if (sent == before) {
      send(List.of());
    }
  }

  private void pump() {
    if (pumping) {
      return;
    }
    if (peer.current().is(HolderReport.OUT_OF_ROOM) && isSpare.getAsBoolean()) {
      // Behind a slow link it would not know that it may decline them.
      isSpared = true;
      return;
    }
    if (isSpared) {
      isSpared = false;
      inFlight.clear();
      inFlightBytes = 0;
      if (sent < log.committed()) {
        skip();
        send(List.of());
      }
    }
    pumping = true;
    for (long before = -1;
        sent != before
            && !reading
            && sent < released
            && inFlightBytes < tuning.get(SizeLimit.REPLICATION_WINDOW_BYTES); ) {
      before = sent;
      read();
    }
    pumping = false;
  }

  private void read() {
    if (sent < log.base()) {
      skip();
    }
    long after = sent;
    reading = true;
    unreadSinceMicros = Math.min(unreadSinceMicros, clock.nowMicros());
    log.reader()
        .read(
            after,
            log.last(),
            tuning.get(SizeLimit.REPLICATION_BATCH_BYTES),
            entries -> {
              reading = false;
              // If there are none the first is damaged, and is being repaired.
              if (log.term() == term
                  && sent == after
                  && after >= log.base()
                  && !entries.isEmpty()) {
                unreadSinceMicros = Micros.NEVER;
                send(entries);
                pump();
              }
            });
  }

  /** The follower starts from the present, and its store fetches the older entries by itself. */
  private void skip() {
    skipTo = Optional.of(log.skipPoint());
    sent = log.committed();
    unreadSinceMicros = Micros.NEVER;
  }

  private void send(List<LaneEntry> entries) {
    if (sent < log.base()) {
      skip();
    }
    long after = sent;
    long[] terms = new long[entries.size()];
    Arrays.setAll(terms, i -> log.termAt(after + 1 + i));

    AppendEntries append =
        new AppendEntries(
            term,
            log.committed(),
            replica.saved().matched(),
            replica.saved().installed(),
            replica.state().installed(),
            syncWithinMicros,
            new LogPosition(log.termAt(after), after),
            skipTo.filter(point -> point.number() == after),
            terms,
            entries);
    sent = after + entries.size();
    sentAtMicros = clock.nowMicros();
    if (!entries.isEmpty()) {
      inFlight.add(
          new Sent(sent, append.entryBytes() + MESSAGE_BYTES, sentAtMicros, syncWithinMicros));
      inFlightBytes += inFlight.getLast().bytes();
    }
    peer.send(append);
  }
}
