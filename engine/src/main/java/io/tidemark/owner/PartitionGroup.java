package io.tidemark.owner;

import io.tidemark.clock.Clock;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.owner.answers.PendingQueries;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.Feeds;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Partitions of one column that a node computes from one set of feeds. In calm a node has one group
 * for each column. A partition that it takes on later gets a group of its own, so that its catch-up
 * does not touch the feeds of the others.
 */
final class PartitionGroup extends ShardGroup {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionGroup.class);
  private static final long SPARE_LEAD_MICROS = 5 * Timing.FAILOVER_MICROS;
  private static final long LEVEL_MICROS = 2 * Timing.REFRESH_MICROS;
  private static final int OVERLOAD_SECONDS = 5;

  /** Feeds from the start of history get this long to show that it is short. */
  private static final long FIRST_FRONTIER_MICROS = Timing.FAILOVER_MICROS + Timing.REFRESH_MICROS;

  /** What all of a node's groups share. */
  record Context(
      Host host,
      Clock clock,
      Feeds.Opener opener,
      ClusterProgress progress,
      OtherOwners others,
      AcceptedLosses losses) {}

  private final Context context;
  private final InfluenceBounds influence;
  private final Clock clock;
  private final List<ShardHandle> storingFinals = new ArrayList<>();
  private boolean neededForReady;
  private Optional<CatchUp> catchUp = Optional.empty();

  /**
   * Whether it came to give all finals that there were, while it still copied a stall's backlog.
   */
  private boolean hadAllFinals;

  private long madeAtMicros;

  /** When the shards were made, or if they had a catch-up, when that opened the feeds. */
  private long startedAtMicros;

  /** After a snapshot has failed, the next is put off, for twice as long each time. */
  private long snapshotDueAtMicros = Micros.BEGINNING;

  private long snapshotBackoffMicros;

  private Frontier frontierLastSecond = Frontier.UNKNOWN;
  private boolean stoodStill;
  private long toldRemovedBeforeMicros = Micros.BEGINNING;

  /** In how many seconds it has worked, or been full, since it was last level with the cluster. */
  private int trailingSeconds;

  /**
   * How far the shards must have counted before the node is ready: the group's frontier when it
   * caught up. It is {@code NEVER} until then, and {@code BEGINNING} once they have.
   */
  private long owedBeforeMicros;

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
    hadAllFinals = false;
    madeAtMicros = host.loop().nowMicros();
    startedAtMicros = madeAtMicros;
    if (!mayTakeSnapshot()) {
      open(contexts, this::openFromArchive);
    } else {
      makeShards(contexts);
      catchUp = Optional.of(new CatchUp(context.others(), this));
    }
  }

  void openFromArchive(ShardHandle handle) {
    long neededFrom = neededFrom(handle);
    handle.tell(shard -> shard.openFromArchive(neededFrom));
  }

  /** From about here on, the relays still have every event, in a stall too. */
  long presentMicros() {
    return Math.max(
        clock.passedMicros() - settings.graceMicros(),
        partitions().stream().mapToLong(context.others()::frontier).max().orElseThrow());
  }

  /** A lane that no holder gives has saved nothing within reach since the group began. */
  long lacksALaneBeforeMicros() {
    if (hasHadEveryLane()) {
      return Micros.BEGINNING;
    }
    long passedMicros = clock.passedMicros();
    long agoMicros = host.loop().nowMicros() - madeAtMicros;
    return passedMicros == Micros.BEGINNING
        ? Micros.NEVER
        : passedMicros - agoMicros + settings.maxUncertaintyMicros() / 2;
  }

  /** Comes before a query, so that shards which have just opened know of {@code removed_before}. */
  void heedRemoval() {
    long removedBeforeMicros = context.progress().removedBeforeMicros();
    if (removedBeforeMicros > toldRemovedBeforeMicros && caughtUp()) {
      toldRemovedBeforeMicros = removedBeforeMicros;
      tellAll(shard -> shard.removeBefore(removedBeforeMicros));
    }
  }

  private boolean mayTakeSnapshot() {
    return host.loop().nowMicros() >= snapshotDueAtMicros
        && catchUp.filter(CatchUp::replays).isEmpty();
  }

  @Override
  void beforeFeeding(long fromMicros) {
    AcceptedLosses losses = context.losses();
    if (!losses.missingFromLanes().isEmpty() || !losses.incomplete().isEmpty()) {
      tellAll(shard -> shard.allowFor(losses, fromMicros));
    }
  }

  @Override
  boolean hasGap() {
    return catchUp.isPresent();
  }

  /** Whether it is a stand-in that has no window in full yet. */
  boolean onlyListens() {
    return catchUp.filter(CatchUp::onlyListens).isPresent();
  }

  /** Opens the feeds for a catch-up. {@code atSeam} is for a position of other owners' feeds. */
  void feedFrom(FeedPosition position, boolean atSeam) {
    startedAtMicros = host.loop().nowMicros();
    if (atSeam) {
      // If the frontier is old, then it is stuck, and the other lanes' events are copied.
      stoodStill = true;
      frontierLastSecond = position.frontier();
    }
    openFeeds(position);
  }

  void catchUpEnded(CatchUp.Outcome outcome) {
    endCatchUp();
    snapshotBackoffMicros =
        switch (outcome) {
          case LEVEL, ALONE, NEEDED_SOONER -> 0;
          case REFUSED, MISMATCH -> Math.max(Feeds.BACKLOG_MICROS, 2 * snapshotBackoffMicros);
        };
    snapshotDueAtMicros = host.loop().nowMicros() + snapshotBackoffMicros;
    if (outcome == CatchUp.Outcome.MISMATCH || outcome == CatchUp.Outcome.NEEDED_SOONER) {
      restart();
    } else {
      partitions().forEach(this::flush);
    }
  }

  private void endCatchUp() {
    catchUp.ifPresent(CatchUp::close);
    catchUp = Optional.empty();
  }

  @Override
  void freeze() {
    // The gap stays open, so the shards must not be taken for current.
    catchUp.ifPresent(CatchUp::close);
    super.freeze();
  }

  @Override
  void close() {
    super.close();
    endCatchUp();
  }

  @Override
  Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    return onlyListens()
        ? host.loop().schedule(0, () -> reply.accept(PendingQueries.CATCHING_UP))
        : super.ask(query, token, waitMicros, reply);
  }

  /** A shard that only listens steps over windows that no node may have stored yet. */
  @Override
  public long storedBeforeMicros() {
    return onlyListens() ? Micros.BEGINNING : super.storedBeforeMicros();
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
    return influence.firstComputedWindow(storedByOthersBeforeMicros(partitions));
  }

  long neededFrom(ShardHandle shard) {
    return neededFrom(List.of(shard.partition()));
  }

  long storedByOthersBeforeMicros() {
    return storedByOthersBeforeMicros(partitions());
  }

  private long storedByOthersBeforeMicros(List<Integer> partitions) {
    return Math.max(
        context.progress().storedBeforeMicros(partitions.stream().mapToInt(p -> p)),
        partitions.stream()
            .mapToLong(context.others()::storedBefore)
            .min()
            .orElse(Micros.BEGINNING));
  }

  /** Starts again near the present, if that saves more than it costs. */
  void skipAheadIfFarBehind() {
    if (isStoringFinals()) {
      return;
    }
    long start = neededFrom(partitions()) - influence.warmUpMicros();
    if (start - influence.storePeriodMicros() > knownFrontierMicros()) {
      LOG.info(
          "Partitions {} are far behind, and skip to {}. Older windows will be copied.",
          partitions(),
          start);
      restartOnceFinalsAreStored();
    } else if (mayTakeSnapshot() && !isOverloaded() && isFarBehindOtherOwners()) {
      LOG.info("Partitions {} are far behind their other owners, and start again.", partitions());
      restartOnceFinalsAreStored();
    }
  }

  /** The other owners' disks may yet be lost, and only archives then keep these windows final. */
  private void restartOnceFinalsAreStored() {
    if (feeds().isEmpty()) {
      restart();
      return;
    }
    storingFinals.addAll(shards());
    for (ShardHandle shard : shards()) {
      shard.storeFinals(
          () -> {
            storingFinals.remove(shard);
            if (!isStoringFinals() && has(shard.partition()) && feeds().isPresent()) {
              restart();
            }
          });
    }
  }

  /** A stall may end with a restart and a loss, after which only archives keep windows final. */
  private void storeFinals() {
    if (feeds().isPresent()) {
      shards().forEach(shard -> shard.storeFinals(() -> {}));
    }
  }

  /** Shards that have left the group meanwhile don't count. */
  private boolean isStoringFinals() {
    storingFinals.retainAll(shards());
    return !storingFinals.isEmpty();
  }

  /**
   * Whether it has fallen behind little by little, since it can't take what its feeds have. A
   * snapshot would bring the same events, after two horizons of its archive, and burden owners that
   * are about as busy.
   */
  private boolean isOverloaded() {
    return trailingSeconds >= OVERLOAD_SECONDS;
  }

  /** How far the shards have come, or {@code NEVER} while it is too early to tell. */
  private long knownFrontierMicros() {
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
    return catchUp.filter(running -> !isFrozen()).flatMap(running -> running.fetch(partition));
  }

  @Override
  public void frontier(Frontier fed) {
    super.frontier(fed);
    noteWhatIsOwed();
  }

  private void noteWhatIsOwed() {
    hadAllFinals = hadAllFinals || catchUp.filter(CatchUp::lacksOnlyBacklog).isPresent();
    if (!owesFinals()) {
      owedBeforeMicros = Micros.BEGINNING;
    } else if (caughtUp() || hadAllFinals) {
      owedBeforeMicros = Math.min(owedBeforeMicros, frontier().micros());
    }
  }

  /** Whether windows that had closed before it caught up have still to be counted. */
  boolean owesFinals() {
    return owedBeforeMicros > Micros.BEGINNING && workedBeforeMicros() < owedBeforeMicros;
  }

  void everySecond() {
    shards()
        .forEach(
            shard ->
                shard.ageRecentBytes(influence.warmUpMicros() + influence.storePeriodMicros()));
    noteWhatIsOwed();
    stoodStill = frontier().equals(frontierLastSecond);
    frontierLastSecond = frontier();
    if (stoodStill) {
      storeFinals();
    }
    if (feeds().isPresent() && backlogBytes() >= Feeds.queueLimitBytes(host)) {
      trailingSeconds++;
    } else if (!caughtUp()
        || frontier().hasReached(context.progress().frontier() - settings.paced(LEVEL_MICROS))) {
      trailingSeconds = 0;
    } else if (!stoodStill) {
      trailingSeconds++;
    }
  }

  /** Whether it keeps the node from being ready. Other owners answer for a stall's backlog. */
  boolean isAwaited() {
    return neededForReady && !caughtUp() && !hadAllFinals;
  }

  boolean isNeededForReady() {
    return neededForReady;
  }

  private int column() {
    return host.layout().columnOfPartition(partitions().get(0));
  }

  /** Whether the two could share feeds without either waiting for the other. */
  boolean isLevelWith(PartitionGroup other) {
    return column() == other.column()
        && caughtUp()
        && other.caughtUp()
        && Math.abs(frontier().micros() - other.frontier().micros()) < Timing.REFRESH_MICROS / 2;
  }

  void absorb(PartitionGroup other) {

    neededForReady |= other.neededForReady;
    owedBeforeMicros = Math.max(owedBeforeMicros, other.owedBeforeMicros);
    super.absorb(other);
  }

  /**
   * Lanes run on to the present, whichever holds the frontier back, so that new events show at once
   * and what does not fit is spilled. Only a replay keeps them in step, while its frontier moves:
   * nobody reads from it yet, and it then needs less memory.
   */
  @Override
  public long leadMicros() {
    long toPresent =
        stoodStill || caughtUp() || isHeldBackByALane()
            ? clock.passedMicros() - frontier().micros()
            : 0;
    return Math.max(settings.horizonMicros(), toPresent) + SPARE_LEAD_MICROS;
  }

  private boolean isHeldBackByALane() {
    return feeds().filter(feeds -> feeds.heldBackBy().length > 0).isPresent();
  }

  /** A catch-up is no reason to refuse events while others give the finals. */
  @Override
  public boolean maySlowIngest() {
    return (caughtUp() && !owesFinals())
        || !partitions().stream().allMatch(context.others()::anyCaughtUp);
  }

  @Override
  public boolean isLastOwnerOf(int partition) {
    return caughtUp() && context.others().areAllCatchingUp(partition);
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
