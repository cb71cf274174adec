package io.tidemark.owner;

import io.tidemark.batch.SavedBatch;
import io.tidemark.history.Range;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.QueuedDelivery.Progress;
import io.tidemark.owner.answers.FinalEvents;
import io.tidemark.owner.answers.OpenEvents;
import io.tidemark.owner.answers.PendingQuery;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link Shard} as the node's loop sees it: the way to the shard's loop, and its last report. */
final class ShardHandle {
  /** Forks gain little on one slice, so what finals wait for is taken up to so many at a time. */
  private static final int MOST_JOINED_SLICES = 4;

  /** So far into its queue does a shard look for those. */
  private static final int MOST_SEARCHED_TASKS = 256;

  final ShardContext context;

  /** A random number that tells this shard from any other. */
  final long incarnation;

  private final Host host;
  private final Shard shard;

  /** The shard counts this down itself: a message would wake the node's loop. */
  private final AtomicLong untakenBytes = new AtomicLong();

  /** Tasks that take turns with other shards' tasks. Used only on the shard's loop. */
  private final Deque<Runnable> queued = new ArrayDeque<>();

  /** Where among those tasks each query waits. Used only on the shard's loop. */
  private final Map<PendingQuery, QueuedAsks> queuedAsks = new HashMap<>();

  /** Whether those tasks wait for the shard. Used only on the shard's loop. */
  private boolean paused;

  /** Set if the last task is a delivery. */
  private @Nullable QueuedDelivery lastDelivery;

  /** Work that the shard must get through before it is given more. It sets this itself too. */
  private volatile long checkBytes;

  private volatile long spillBytes;
  private volatile long workedBeforeMicros = Micros.BEGINNING;

  private ShardGroup shardGroup;
  private List<SavedBatch> gathered = new ArrayList<>();
  private Shard.ShardStatus report = Shard.ShardStatus.NONE;
  private OptionalLong openedFrom = OptionalLong.empty();
  private long recentBytes;
  private long heldAtMicros = Micros.NEVER;
  private long sentBarrier;
  private long takenBarrier;

  private Optional<Range> unstoredTimes = Optional.empty();
  private boolean closed;

  ShardHandle(ShardContext context, ShardGroup shardGroup) {
    this.context = context;
    this.host = context.host;
    this.shardGroup = shardGroup;
    this.incarnation = host.random().nextLong();
    this.shard = new Shard(context, this, incarnation);
  }

  int partition() {
    return context.partition;
  }

  Shard.ShardStatus report() {
    return report;
  }

  /** From when on the shard needs events. Empty while it reads its archive. */
  OptionalLong openedFrom() {
    return openedFrom;
  }

  long workedBeforeMicros() {
    return workedBeforeMicros;
  }

  long backlogBytes() {
    return untakenBytes.get() + checkBytes + spillBytes;
  }

  /** Whether the node is over its budget, and this shard waits for the disk to take a spill. */
  boolean isBehindWithSpills() {
    return spillBytes > 0;
  }

  /** Later deliveries bring no frontier beyond this, whatever the feeds have passed. */
  void holdFrontierAt(long timeMicros) {
    heldAtMicros = timeMicros;
  }

  long heldAtMicros() {
    return heldAtMicros;
  }

  /** What it has been given, of which older events count less. */
  long recentBytes() {
    return recentBytes;
  }

  /** Called once in a second. At an even rate, {@link #recentBytes} is then that of this time. */
  void ageRecentBytes(long overMicros) {
    recentBytes -= recentBytes / Math.max(1, overMicros / Micros.SECOND);
  }

  void moveTo(ShardGroup other) {
    shardGroup = other;
  }

  void gather(SavedBatch run) {
    gathered.add(run);
    recentBytes += run.sizeBytes();
    untakenBytes.addAndGet(run.sizeBytes());
  }

  boolean hasGathered() {
    return !gathered.isEmpty();
  }

  /**
   * A backlog is passed on in slices, so that it holds up neither other shards on its thread nor
   * what its own jobs report.
   */
  void deliver(long frontier, boolean current) {
    List<SavedBatch> runs = gathered;
    Progress progress = new Progress(Math.min(frontier, heldAtMicros), current);
    if (runs.isEmpty() && amendLastDelivery(progress)) {
      return;
    }
    gathered = new ArrayList<>();
    int sliceBytes = host.tuning().get(SizeLimit.CATCH_UP_SLICE_BYTES);
    boolean yields =
        !current
            || untakenBytes.get() - runs.stream().mapToLong(SavedBatch::sizeBytes).sum()
                >= sliceBytes;
    int first = 0;
    long bytes = 0;
    for (int i = 0; yields && i < runs.size() - 1; i++) {
      bytes += runs.get(i).sizeBytes();
      if (bytes >= sliceBytes) {
        List<SavedBatch> slice = runs.subList(first, i + 1);
        post(new QueuedDelivery(slice, new Progress(Micros.BEGINNING, current), this::hand), true);
        first = i + 1;
        bytes = 0;
      }
    }
    QueuedDelivery rest =
        new QueuedDelivery(runs.subList(first, runs.size()), progress, this::hand);
    post(rest, yields);
    lastDelivery = rest;
  }

  /**
   * A frontier alone counts in no backlog. So if each were a task, thousands of shards on a busy
   * thread would fall ever further behind, and their tasks would fill the heap.
   */
  private boolean amendLastDelivery(Progress newer) {
    return lastDelivery != null && lastDelivery.amend(newer);
  }

  /** What the shard can't take yet waits, with all later tasks, until it calls {@link #resume}. */
  private void hand(List<SavedBatch> runs, Progress progress) {
    List<SavedBatch> left = shard.deliver(runs, progress.frontier(), progress.current());
    if (!left.isEmpty()) {
      paused = true;
      queued.addFirst(() -> hand(left, progress));
      letQueriesOvertake();
    }
  }

  /** A query may have been queued a moment before the events began to wait for the disk. */
  private void letQueriesOvertake() {
    for (Runnable task : queued) {
      if (task instanceof QueuedAsks asks) {
        for (Map.Entry<PendingQuery, Query> one : List.copyOf(asks.queries.entrySet())) {
          PendingQuery pending = one.getKey();
          if (shard.answersAheadOfEvents(one.getValue())) {
            queuedAsks.remove(pending);
            asks.queries.remove(pending);
            shard.ask(pending);
          }
        }
      }
    }
  }

  Cancellable ask(
      Query query, String token, long waitMicros, boolean current, Consumer<Answer> reply) {
    PendingQuery pending =
        new PendingQuery(
            query,
            token,
            waitMicros,
            current,
            answer -> host.loop().execute(() -> reply.accept(answer)));
    context.loop.execute(() -> askInOrder(query, pending));
    return () -> context.loop.execute(() -> withdraw(pending));
  }

  private void askInOrder(Query query, PendingQuery pending) {
    if (queued.isEmpty() || shard.answersAheadOfEvents(query)) {
      shard.ask(pending);
      return;
    }
    QueuedAsks asks = queued.getLast() instanceof QueuedAsks last ? last : new QueuedAsks();
    if (asks != queued.getLast()) {
      queued.add(asks);
    }
    asks.queries.put(pending, query);
    queuedAsks.put(pending, asks);
  }

  /**
   * It does not wait behind other tasks: a shard may pause for long, and nobody pays for it now.
   */
  private void withdraw(PendingQuery pending) {
    QueuedAsks asks = queuedAsks.remove(pending);
    if (asks != null) {
      asks.queries.remove(pending);
    }
    pending.end();
  }

  /** Queries that came in a row, behind other tasks. */
  private final class QueuedAsks implements Runnable {
    final Map<PendingQuery, Query> queries = new LinkedHashMap<>();

    @Override
    public void run() {
      queries.keySet().forEach(queuedAsks::remove);
      queries.keySet().forEach(shard::ask);
    }
  }

  /**
   * As {@link Shard#readSnapshot}. It must be open. {@code done} is not called if it closes first.
   */
  <T> void readSnapshot(
      ShardJobs.Line line,
      Snapshot.Extent extent,
      long bytes,
      Snapshot.Reading<T> reading,
      Consumer<Optional<T>> done) {
    tell(
        shard ->
            shard.readSnapshot(
                line, extent, bytes, reading, value -> onNodeLoop(() -> done.accept(value))));
  }

  /** The same for a digest. */
  void readDigest(
      long fromMicros,
      long untilMicros,
      Snapshot.Reading<Snapshot.Digest> reading,
      Consumer<Optional<Snapshot.Digest>> done) {
    readSnapshot(
        ShardJobs.Line.SNAPSHOT,
        new Snapshot.Extent(fromMicros, untilMicros, Long.MAX_VALUE),
        context.memory.digestBytes(),
        reading,
        done);
  }

  /** As {@link Shard#reach}, once it has taken all that was delivered. */
  void askReach(LongConsumer done) {
    tell(shard -> shard.reach(untilMicros -> onNodeLoop(() -> done.accept(untilMicros))));
  }

  /** Queues a barrier of the feeds behind all that has been delivered. */
  void sendBarrier(long barrier) {
    sentBarrier = barrier;
    tell(shard -> onNodeLoop(() -> takenBarrier = barrier));
  }

  long sentBarrier() {
    return sentBarrier;
  }

  /** The shard has taken all events before this barrier. */
  long takenBarrier() {
    return takenBarrier;
  }

  /** It overtakes the events that wait, since it is about none of those. */
  void read(FinalEvents.Request<?> request) {
    context.loop.execute(() -> shard.read(request));
  }

  /** It overtakes them too, and the frontier that it is given tells what it lacks. */
  void read(OpenEvents.Request<?> request) {
    context.loop.execute(() -> shard.read(request));
  }

  /**
   * As {@link Shard#storeFinals}. It must be open. It overtakes the events that wait, and {@code
   * done} is not called if it closes first.
   */
  void storeFinals(Runnable done) {
    context.loop.execute(() -> shard.storeFinals(() -> onNodeLoop(done)));
  }

  /** Has the shard say what it has. It must be open, and be given no more events. */
  void survey() {
    tell(shard -> shard.survey(found -> onNodeLoop(() -> unstoredTimes = Optional.of(found))));
  }

  /** What the shard has answered to a {@link #survey}. Empty until it has. */
  Optional<Range> unstoredTimes() {
    return unstoredTimes;
  }

  void tell(Consumer<Shard> message) {
    post(() -> message.accept(shard), false);
  }

  /**
   * Whatever the shard had not begun is dropped, so that a successor's jobs come after its last.
   */
  void close() {
    closed = true;
    context.loop.execute(shard::close);
  }

  /** Tasks run in order. One that yields waits behind what other shards have to do by then. */
  private void post(Runnable task, boolean yields) {
    lastDelivery = null;
    context.loop.execute(
        () -> {
          if (queued.isEmpty() && !yields) {
            task.run();
          } else if (queued.add(task) && queued.size() == 1) {
            context.loop.execute(this::runQueued);
          }
        });
  }

  private void runQueued() {
    if (!handAwaited()) {
      queued.remove().run();
    }
    if (!queued.isEmpty() && !paused) {
      context.loop.execute(this::runQueued);
    }
  }

  /**
   * Hands over some of the queued batches that the next final waits for, and says whether there
   * were any. Near lanes are up to 100 ms ahead of the frontier, so at a window's end much of a
   * backlog can wait. See journal/the-owners-last-steps.md.
   */
  private boolean handAwaited() {
    if (queued.size() < 2 || !(queued.getFirst() instanceof QueuedDelivery)) {
      return false;
    }
    long awaitedMicros = shard.awaitedMicros();
    if (awaitedMicros >= Micros.NEVER) {
      return false;
    }
    long roomBytes =
        (long) host.tuning().get(SizeLimit.CATCH_UP_SLICE_BYTES)
            * Math.min(MOST_JOINED_SLICES, host.forkJoin().threads());
    List<SavedBatch> runs = new ArrayList<>();
    long frontier = Micros.BEGINNING;
    Iterator<Runnable> tasks = queued.iterator();
    for (int left = MOST_SEARCHED_TASKS; left > 0 && tasks.hasNext(); left--) {
      Runnable task = tasks.next();
      if (task instanceof QueuedAsks) {
        continue;
      }
      // Any other task may change what later events or frontiers mean. And a frontier that leaps
      // must not be followed window by window.
      if (!(task instanceof QueuedDelivery delivery)
          || !delivery.progress().current()
          || delivery.progress().frontier() > awaitedMicros + context.settings.windowMicros()) {
        break;
      }
      roomBytes -= delivery.moveBefore(awaitedMicros, runs);
      frontier = Math.max(frontier, Math.min(awaitedMicros, delivery.progress().frontier()));
      if (roomBytes <= 0 || frontier == awaitedMicros) {
        break;
      }
    }
    if (runs.isEmpty() && frontier < awaitedMicros) {
      return false;
    }
    hand(runs, new Progress(frontier, true));
    return true;
  }

  private void onNodeLoop(Runnable task) {
    host.loop()
        .execute(
            () -> {
              if (!closed) {
                task.run();
              }
            });
  }

  // The shard calls the remaining methods, on its own loop.

  void opened(long fromMicros) {
    onNodeLoop(
        () -> {
          openedFrom = OptionalLong.of(fromMicros);
          shardGroup.shardOpened();
        });
  }

  void resume() {
    if (paused) {
      paused = false;
      context.loop.execute(this::runQueued);
    }
  }

  void owes(long forChecks, long forSpills) {
    checkBytes = forChecks;
    spillBytes = forSpills;
  }

  void worked(long beforeMicros) {
    workedBeforeMicros = beforeMicros;
  }

  long untakenBytes() {
    return untakenBytes.get();
  }

  void took(long bytes) {
    untakenBytes.addAndGet(-bytes);
  }

  void reported(Shard.ShardStatus newer) {
    onNodeLoop(() -> report = newer);
  }

  /** The shard can't go on, and must be made again without the archive from there on. */
  void damaged(DamagedException damage) {
    onNodeLoop(() -> shardGroup.damaged(partition(), damage));
  }
}
