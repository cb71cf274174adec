package io.tidemark.owner;

import io.tidemark.clock.Clock;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardMemoryUsage;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.Feeds;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Partitions of one column that a node computes from one set of feeds, with their preview in a
 * stall. In calm a node has one group for each column. A partition that it takes on later gets a
 * group of its own, so that its catch-up does not touch the feeds of the others.
 */
final class PartitionGroup extends ShardGroup {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionGroup.class);
  private static final long SPARE_LEAD_MICROS = 5 * Timing.FAILOVER_MICROS;

  /** Feeds from the start of history get this long to show that it is short. */
  private static final long FIRST_FRONTIER_MICROS = Timing.FAILOVER_MICROS + Timing.REFRESH_MICROS;

  /** A relay that is silent for a moment looks like a stalled lane too, but not for this long. */
  private static final int STALL_SECONDS = 5;

  static final Answer LEFT_IN_LANES =
      new Answer.Unavailable(
          "This owner has left newer events in the lanes, so it can't tell which copies in this window are resends. Ask another, or wait until the window is final.");

  /** What all of a node's groups share. */
  record Context(
      Host host,
      Clock clock,
      Feeds.Opener opener,
      ClusterProgress progress,
      OtherOwners others,
      AcceptedLosses losses,
      Supplier<ShardMemoryUsage> nodeUsage,
      Supplier<ShardMemoryUsage> previewUsage,
      BooleanSupplier exactShardsSpill) {}

  private final Context context;
  private final InfluenceBounds influence;
  private final Clock clock;
  private boolean neededForReady;
  private @Nullable ProvisionalPreview preview;

  /** When the shards were made, or if they had a catch-up, when that ended. */
  private long startedAtMicros;

  /** After a snapshot has failed, the next is put off, for twice as long each time. */
  private long snapshotDueAtMicros = Micros.BEGINNING;

  private long snapshotBackoffMicros;

  private Frontier frontierLastSecond = Frontier.UNKNOWN;
  private boolean stoodStill;

  /**
   * How far the shards must have counted before the node is ready: the cluster's frontier when the
   * group caught up. It is {@code NEVER} until then, and {@code BEGINNING} once they have.
   */
  private long owedBeforeMicros;

  /** For how long a lane has kept the frontier where it is, while finals are owed. */
  private int heldBackSeconds;

  /** {@code neededForReady} is for the partitions that the node owns when it starts. */
  PartitionGroup(Context context, List<ShardContext> contexts, boolean neededForReady) {
    super(context.host(), context.opener());
    this.context = context;
    this.influence = new InfluenceBounds(settings);
    this.clock = context.clock();
    this.neededForReady = neededForReady;
    this.stoodStill = neededForReady;
    start(contexts);
  }

  private void start(List<ShardContext> contexts) {
    owedBeforeMicros = neededForReady ? Micros.NEVER : Micros.BEGINNING;
    long idBudget =
        host.memoryBudget()
            / 2
            / Math.max(
                contexts.size(), Math.max(1, host.layout().partitionsOf(host.self()).length));

    Consumer<ShardHandle> openShard =
        handle -> {
          long neededFrom = neededFrom(List.of(handle.partition()));
          handle.tell(shard -> shard.openExact(neededFrom, idBudget));
        };
    startedAtMicros = host.loop().nowMicros();
    if (!mayTakeSnapshot()) {
      open(contexts, openShard);
    } else {
      makeShards(contexts);
      enter(new CatchUp(context.others(), this, openShard));
    }
  }

  private boolean mayTakeSnapshot() {
    return host.loop().nowMicros() >= snapshotDueAtMicros;
  }

  @Override
  void beforeFeeding() {
    AcceptedLosses losses = context.losses();
    if (!losses.missingFromLanes().isEmpty()) {
      tellAll(shard -> shard.allowFor(losses));
    }
  }

  void catchUpEnded(CatchUp.Outcome outcome, FeedPosition position) {
    startedAtMicros = host.loop().nowMicros();
    snapshotBackoffMicros =
        switch (outcome) {
          case INSTALLED, ALONE -> 0;
          case REFUSED, MISMATCH -> Math.max(Feeds.BACKLOG_MICROS, 2 * snapshotBackoffMicros);
        };
    snapshotDueAtMicros = host.loop().nowMicros() + snapshotBackoffMicros;
    if (outcome == CatchUp.Outcome.MISMATCH) {
      restart();
      return;
    }
    if (outcome == CatchUp.Outcome.INSTALLED) {
      // If the frontier is old, then it is stuck, and the shards have the other lanes' events.
      stoodStill = true;
      frontierLastSecond = position.frontier();
    }
    openFeeds(position);
  }

  private void restart() {
    close();
    start(contexts());
  }

  /**
   * The first window that the shards of some partitions must compute. Some owner has stored each
   * earlier one, so it can be copied. It follows what is stored and no clock, so a stall leaves no
   * window out.
   */
  private long neededFrom(List<Integer> partitions) {
    long stored =
        Math.max(
            context.progress().storedBeforeMicros(partitions.stream().mapToInt(p -> p)),
            partitions.stream()
                .mapToLong(context.others()::storedBefore)
                .min()
                .orElse(Micros.BEGINNING));
    return influence.firstComputedWindow(stored);
  }

  /** Starts again near the present, if that saves more than it costs. */
  void skipAheadIfFarBehind() {
    long start = neededFrom(partitions()) - influence.warmUpMicros();
    if (start - influence.storePeriodMicros() > knownFrontierMicros()) {
      LOG.info(
          "Partitions {} are far behind, and skip to {}. Older windows will be copied.",
          partitions(),
          start);
      restart();
    } else if (mayTakeSnapshot() && isFarBehindOtherOwners()) {
      LOG.info("Partitions {} are far behind their other owners, and start again.", partitions());
      restart();
    }
  }

  /** How far the shards have come, or {@code NEVER} while it is too early to tell. */
  private long knownFrontierMicros() {
    if (state() instanceof CatchUp catchUp) {
      // Its own delays are not held against a catch-up, or it might never get to a replay. It is
      // far behind only if it began before this node knew how much is stored.
      return catchUp.frontierMicros()
          + host.loop().nowMicros()
          - startedAtMicros
          + Feeds.BACKLOG_MICROS;
    }
    boolean known =
        frontier().isKnown()
            || host.loop().nowMicros() - startedAtMicros > settings.paced(FIRST_FRONTIER_MICROS);
    return feeds().isPresent() && known ? frontier().micros() : Micros.NEVER;
  }

  private boolean isFarBehindOtherOwners() {
    return partitions().stream().map(context.others()::frontier).allMatch(this::isFarBehind);
  }

  /** Whether feeds are open, and further behind a frontier than the relays' backlogs reach. */
  boolean isFarBehind(long frontierMicros) {
    return feeds().isPresent() && !frontier().hasReached(frontierMicros - Feeds.BACKLOG_MICROS);
  }

  /** The partition's fetch, while it is copying a snapshot. */
  Optional<SnapshotFetch> snapshotFetch(int partition) {
    return state() instanceof CatchUp catchUp ? catchUp.fetch(partition) : Optional.empty();
  }

  @Override
  public void frontier(Frontier fed) {
    super.frontier(fed);
    noteWhatIsOwed();
  }

  /** A preview's feeds start at the present, so they say nothing of the shards' own backlog. */
  private void noteWhatIsOwed() {
    if (!owesFinals()) {
      owedBeforeMicros = Micros.BEGINNING;
    } else if (feedsCaughtUp()) {
      owedBeforeMicros = Math.min(owedBeforeMicros, frontier().micros());
    } else if (owedBeforeMicros == Micros.NEVER && caughtUp()) {
      owedBeforeMicros = Math.max(frontier().micros(), context.progress().frontier());
    }
  }

  /** Whether windows that had closed before it caught up have still to be counted. */
  boolean owesFinals() {
    return owedBeforeMicros > Micros.BEGINNING && workedBeforeMicros() < owedBeforeMicros;
  }

  void everySecond() {

    noteWhatIsOwed();
    Frontier frontier = frontier();
    long dueMicros = clock.passedMicros() - settings.graceMicros();
    boolean heldBack = isBeyondLead();
    stoodStill = frontier.equals(frontierLastSecond);
    boolean stuck = stoodStill && frontier.isKnown();
    frontierLastSecond = frontier;
    heldBackSeconds = stuck && owesFinals() && isHeldBackByALane() ? heldBackSeconds + 1 : 0;
    if (heldBackSeconds >= STALL_SECONDS && caughtUp()) {
      // Other owners may have got further, from holders that have failed since.
      owedBeforeMicros = Math.min(owedBeforeMicros, frontier.micros());
    }
    if (preview == null && heldBack && (stuck || isHeldBackByALane()) && isShortOfRoom()) {
      LOG.warn(
          "Finals are stuck at {} and memory is short. Newer events wait in the lanes, and give provisional results only.",
          frontier.micros());
      preview = new ProvisionalPreview(context, this, this::closePreview);
    } else if (frontier.hasReached(dueMicros - Timing.FAILOVER_MICROS)) {
      closePreview();
    }
  }

  /** Whether the present is further from the frontier than the feeds may run. */
  private boolean isBeyondLead() {
    long leadMicros = Math.max(settings.paced(Timing.FAILOVER_MICROS), leadMicros());
    return !frontier().hasReached(clock.passedMicros() - settings.graceMicros() - leadMicros);
  }

  private boolean isHeldBackByALane() {
    return feeds().filter(feeds -> feeds.heldBackBy().length > 0).isPresent();
  }

  Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (query instanceof Query.Changes && preview != null && preview.feedsCaughtUp()) {
      return preview.ask(query, token, waitMicros, true, reply);
    }
    // Whoever asks may rely on the barrier that is passed now.
    ProvisionalPreview ahead = passedBarrier() > super.passedBarrier() ? preview : null;
    Cancellable[] asked = new Cancellable[1];
    asked[0] =
        ask(
            query,
            token,
            waitMicros,
            caughtUp(),
            answer -> {
              if (ahead != null && answer instanceof Answer.NotFound absent && !absent.isFinal()) {
                asked[0] = ahead.confirm(query, token, absent, reply);
              } else if (preview != null
                  && preview.feedsCaughtUp()
                  && preview.has(query.partition())
                  && preview.improvesOn(query, answer)) {
                // A preview can show an event, but knows less about the absence of one.
                boolean absent =
                    query instanceof Query.FindEvent && !(answer instanceof Answer.Found);
                Consumer<Answer> choose =
                    other ->
                        reply.accept(absent && !(other instanceof Answer.Found) ? answer : other);
                asked[0] = preview.ask(query, token, 0, true, choose);
              } else {
                reply.accept(mayCountResend(query, answer) ? LEFT_IN_LANES : answer);
              }
            });
    return () -> asked[0].cancel();
  }

  /**
   * Feeds that are kept from the present stop at another time in each lane. So beyond the frontier
   * the exact shards may have a resend, and not get its first copy for as long as that lasts.
   */
  private boolean mayCountResend(Query query, Answer answer) {
    return ProvisionalPreview.isProvisional(query, answer) && (preview != null || isBeyondLead());
  }

  /** Under a hold only the preview's feeds may reach the present. */
  @Override
  long passedBarrier() {
    return Math.max(super.passedBarrier(), preview == null ? 0 : preview.passedBarrier());
  }

  @Override
  boolean caughtUp() {
    return feedsCaughtUp() || (preview != null && preview.feedsCaughtUp());
  }

  /** Whether it keeps the node from being ready. */
  boolean isAwaited() {
    return neededForReady && !caughtUp();
  }

  boolean isNeededForReady() {
    return neededForReady;
  }

  @Override
  void release(Collection<Integer> partitions) {
    closePreview();
    super.release(partitions);
  }

  private int column() {
    return host.layout().columnOfPartition(partitions().get(0));
  }

  /** Whether the two could share feeds without either waiting for the other. */
  boolean isLevelWith(PartitionGroup other) {
    return column() == other.column()
        && feedsCaughtUp()
        && other.feedsCaughtUp()
        && Math.abs(frontier().micros() - other.frontier().micros()) < Timing.REFRESH_MICROS / 2;
  }

  void absorb(PartitionGroup other) {
    closePreview();
    other.closePreview();
    neededForReady |= other.neededForReady;
    owedBeforeMicros = Math.max(owedBeforeMicros, other.owedBeforeMicros);
    super.absorb(other);
  }

  @Override
  void close() {
    closePreview();
    super.close();
  }

  @Override
  void freeze() {
    closePreview();
    super.freeze();
  }

  ShardMemoryUsage previewUsage() {
    return preview == null ? ShardMemoryUsage.NONE : preview.usage();
  }

  private void closePreview() {
    if (preview != null) {
      preview.close();
      preview = null;
    }
  }

  private boolean isShortOfRoom() {
    return budgetedUsage().unfinishedBytes() > host.memoryBudget() / 4
        || shards().stream().anyMatch(shard -> shard.report().postpones());
  }

  /** The exact shards spill to make room for the previews, whose windows are never stored. */
  @Override
  ShardMemoryUsage budgetedUsage() {
    ShardMemoryUsage previews = context.previewUsage().get();
    return context
        .nodeUsage()
        .get()
        .plus(new ShardMemoryUsage(previews.idBytes(), previews.windowBytes(), 0));
  }

  /**
   * While one lane is stuck and there is room, the others may run up to the present. Then their
   * backlog waits on disk. A catch-up keeps them in step: what a long lead has let out can't be
   * called back, and arrives whether there is room or not.
   */
  @Override
  public long leadMicros() {
    if (isShortOfRoom()) {
      return Timing.FAILOVER_MICROS;
    } else if (preview != null) {
      return SPARE_LEAD_MICROS;
    }
    long toPresent = stoodStill ? clock.passedMicros() - frontier().micros() : 0;
    return Math.max(settings.horizonMicros(), toPresent) + SPARE_LEAD_MICROS;
  }

  /** A catch-up is no reason to refuse events while others give the finals. */
  @Override
  public boolean maySlowIngest() {
    return feedsCaughtUp() || !partitions().stream().allMatch(context.others()::anyCaughtUp);
  }

  @Override
  void damaged(int partition, DamagedException damage) {
    LOG.error("{} The partition starts again.", damage.getMessage());
    if (!damage.mayPass()) {
      host.counters().add(Counter.ARCHIVE_REBUILDS, 1);
    }
    if (isFrozen()) {
      close();
    } else {
      restart();
    }
  }
}
