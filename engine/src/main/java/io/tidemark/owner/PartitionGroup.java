package io.tidemark.owner;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Partitions of one column that a node computes from one set of feeds, with their preview in a
 * stall. In calm a node has one group for each column. A partition that it takes on later gets a
 * group of its own, so that its catch-up does not touch the feeds of the others.
 */
final class PartitionGroup implements ShardGroup.Policy {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionGroup.class);
  private static final long SPARE_LEAD_MICROS = 5 * Timing.FAILOVER_MICROS;

  /** Feeds from the start of history get this long to show that it is short. */
  private static final long FIRST_FRONTIER_MICROS = Timing.FAILOVER_MICROS + Timing.REFRESH_MICROS;

  /** What all of a node's groups share. */
  record Context(
      Host host,
      Clock clock,
      Feeds.Opener opener,
      ClusterProgress progress,
      OtherOwners others,
      Supplier<ShardMemoryUsage> nodeUsage) {}

  final int column;

  private final Context context;
  private final Host host;
  private final Settings settings;
  private final InfluenceBounds influence;
  private final Clock clock;
  private boolean neededForReady;
  private ShardGroup exact;
  private ProvisionalPreview preview;

  /** Null unless the shard group's shards are on their way to having feeds. */
  private CatchUp catchUp;

  /** When the shard group was made, or if it had a catch-up, when that ended. */
  private long startedAtMicros;

  /** After a snapshot has failed, the next is put off, for twice as long each time. */
  private long snapshotDueAtMicros = Micros.BEGINNING;

  private long snapshotBackoffMicros;
  private long frontierLastSecond = Micros.BEGINNING;
  private boolean stoodStill;

  /** {@code neededForReady} is for the partitions that the node owns when it starts. */
  PartitionGroup(Context context, int column, List<ShardContext> contexts, boolean neededForReady) {
    this.context = context;
    this.host = context.host();
    this.settings = host.layout().settings();
    this.influence = new InfluenceBounds(settings);
    this.clock = context.clock();
    this.column = column;
    this.neededForReady = neededForReady;
    this.stoodStill = neededForReady;
    start(contexts, -1, Micros.NEVER);
  }

  private void start(List<ShardContext> contexts, int damagedPartition, long damagedFromMicros) {
    long idBudget =
        host.memoryBudget()
            / 2
            / Math.max(
                contexts.size(), Math.max(1, host.layout().partitionsOf(host.self()).length));
    Consumer<ShardHandle> openShard =
        handle -> {
          long cut = handle.partition() == damagedPartition ? damagedFromMicros : Micros.NEVER;
          long neededFrom = neededFrom(List.of(handle.partition()));
          handle.tell(shard -> shard.openExact(cut, neededFrom, idBudget));
        };
    startedAtMicros = host.loop().nowMicros();
    exact = new ShardGroup(host, context.opener(), this);
    if (contexts.isEmpty()) {
      followPresentOnceKnown();
    } else if (host.loop().nowMicros() < snapshotDueAtMicros) {
      exact.open(contexts, openShard);
    } else {
      exact.addShards(contexts);
      catchUp = new CatchUp(host, context.others(), exact, this::usage, openShard, this::started);
    }
  }

  /**
   * Without shards only the frontier is wanted, and no past event. Feeds that were opened before
   * gossip has told where that is would have all lanes read from their start. The messages that
   * check this node's clock also bring that news.
   */
  private void followPresentOnceKnown() {
    if (clock.passedMicros() > Micros.BEGINNING) {
      exact.openWithoutShards(Math.max(neededFrom(List.of()), context.progress().frontier()));
    }
  }

  private void started(CatchUp.Outcome outcome, FeedPosition position) {
    catchUp = null;
    startedAtMicros = host.loop().nowMicros();
    snapshotBackoffMicros =
        switch (outcome) {
          case INSTALLED, ALONE -> 0;
          case REFUSED, MISMATCH -> Math.max(Feeds.BACKLOG_MICROS, 2 * snapshotBackoffMicros);
        };
    snapshotDueAtMicros = host.loop().nowMicros() + snapshotBackoffMicros;
    if (outcome == CatchUp.Outcome.MISMATCH) {
      restart(-1, Micros.NEVER);
      return;
    }
    if (outcome == CatchUp.Outcome.INSTALLED) {
      // If the frontier is old, then it is stuck, and the shards have the other lanes' events.
      stoodStill = true;
      frontierLastSecond = position.frontierMicros();
    }
    exact.openFeeds(position);
  }

  private void restart(int damagedPartition, long damagedFromMicros) {
    closeExact();
    start(exact.contexts(), damagedPartition, damagedFromMicros);
  }

  private void closeExact() {
    if (catchUp != null) {
      catchUp.close();
      catchUp = null;
    }
    exact.close();
  }

  /**
   * The first window that the shards of some partitions must compute. Some owner has stored each
   * earlier one, so it can be copied. It follows what is stored and no clock, so a stall leaves no
   * window out.
   */
  private long neededFrom(List<Integer> partitions) {
    long stored =
        Math.max(
            context.progress().storedBeforeMicros(column),
            partitions.stream()
                .mapToLong(context.others()::storedBefore)
                .min()
                .orElse(Micros.BEGINNING));
    return influence.firstComputedWindow(stored);
  }

  /** Starts again near the present, if that saves more than it costs. */
  void skipAheadIfFarBehind() {
    if (exact.shards().isEmpty()
        && (exact.feeds() == null || isFarBehind(context.progress().frontier()))) {
      restart(-1, Micros.NEVER);
      return;
    }
    long start = neededFrom(partitions()) - influence.warmUpMicros();
    if (start - influence.storePeriodMicros() > knownFrontierMicros()) {
      LOG.info(
          "Partitions {} are far behind, and skip to {}. Older windows will be copied.",
          partitions(),
          start);
      restart(-1, Micros.NEVER);
    } else if (host.loop().nowMicros() >= snapshotDueAtMicros && isFarBehindOtherOwners()) {
      LOG.info("Partitions {} are far behind their other owners, and start again.", partitions());
      restart(-1, Micros.NEVER);
    }
  }

  /** How far the shards have come, or {@code NEVER} while it is too early to tell. */
  private long knownFrontierMicros() {
    if (catchUp != null) {
      // Its own delays are not held against a catch-up, or it might never get to a replay. It is
      // far behind only if it began before this node knew how much is stored.
      return catchUp.frontierMicros()
          + host.loop().nowMicros()
          - startedAtMicros
          + Feeds.BACKLOG_MICROS;
    }
    boolean known =
        exact.frontier() > Micros.BEGINNING
            || host.loop().nowMicros() - startedAtMicros > settings.paced(FIRST_FRONTIER_MICROS);
    return exact.feeds() != null && known ? exact.frontier() : Micros.NEVER;
  }

  private boolean isFarBehindOtherOwners() {
    return !exact.shards().isEmpty()
        && partitions().stream().map(context.others()::frontier).allMatch(this::isFarBehind);
  }

  /** Whether feeds are open, and further behind a frontier than the relays' backlogs reach. */
  boolean isFarBehind(long frontierMicros) {
    return exact.feeds() != null && frontierMicros - Feeds.BACKLOG_MICROS > exact.frontier();
  }

  /** The partition's fetch, while it is copying a snapshot. */
  Optional<SnapshotFetch> snapshotFetch(int partition) {
    return catchUp == null ? Optional.empty() : catchUp.fetch(partition);
  }

  void everySecond() {
    long frontier = exact.frontier();
    boolean heldBack =
        frontier + exact.leadMicros() < clock.passedMicros() - settings.graceMicros();
    stoodStill = frontier == frontierLastSecond;
    boolean stuck = stoodStill && frontier > Micros.BEGINNING;
    frontierLastSecond = frontier;
    if (preview == null && heldBack && stuck && !exact.shards().isEmpty() && isShortOfRoom()) {
      LOG.warn(
          "Finals are stuck at {} and memory is short. Newer events wait in the lanes, and give provisional results only.",
          frontier);
      preview = new ProvisionalPreview(host, clock, exact.contexts(), context.opener());
    } else if (frontier + Timing.FAILOVER_MICROS >= clock.passedMicros() - settings.graceMicros()) {
      closePreview();
    }
  }

  Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (query instanceof Query.Changes && isPreviewing()) {
      return preview.shardGroup().ask(query, token, waitMicros, true, reply);
    }
    Cancellable[] asked = new Cancellable[1];
    asked[0] =
        exact.ask(
            query,
            token,
            waitMicros,
            caughtUp(),
            answer -> {
              if (isPreviewing()
                  && preview.shardGroup().shard(query.partition()) != null
                  && preview.improvesOn(query, answer)) {
                asked[0] = preview.shardGroup().ask(query, token, 0, true, reply);
              } else {
                reply.accept(answer);
              }
            });
    return () -> asked[0].cancel();
  }

  ShardGroup shardGroup() {
    return exact;
  }

  List<Integer> partitions() {
    return exact.shards().stream().map(ShardHandle::partition).toList();
  }

  Feeds feeds() {
    return exact.feeds() == null ? UnopenedFeeds.FEEDS : exact.feeds();
  }

  boolean caughtUp() {
    return exact.caughtUp() || isPreviewing();
  }

  boolean isNeededForReady() {
    return neededForReady;
  }

  void release(List<Integer> partitions) {
    closePreview();
    exact.release(partitions);
    if (exact.shards().isEmpty() && exact.feeds() == null) {
      restart(-1, Micros.NEVER);
    }
  }

  /** Whether the two could share feeds without either waiting for the other. */
  boolean isLevelWith(PartitionGroup other) {
    return column == other.column
        && exact.caughtUp()
        && other.exact.caughtUp()
        && Math.abs(exact.frontier() - other.exact.frontier()) < Timing.REFRESH_MICROS / 2;
  }

  void absorb(PartitionGroup other) {
    closePreview();
    other.closePreview();
    neededForReady |= other.neededForReady;
    exact.absorb(other.exact);
  }

  void close() {
    closePreview();
    closeExact();
  }

  private void closePreview() {
    if (preview != null) {
      preview.shardGroup().close();
      preview = null;
    }
  }

  private boolean isPreviewing() {
    return preview != null && preview.shardGroup().caughtUp();
  }

  private boolean isShortOfRoom() {
    return usage().unfinishedBytes() > host.memoryBudget() / 4;
  }

  @Override
  public ShardMemoryUsage usage() {
    return context.nodeUsage().get();
  }

  /**
   * While one lane is stuck and there is room, the others may run up to the present. Then their
   * backlog waits on disk. A catch-up keeps them in step: what a long lead has let out can't be
   * called back, and arrives whether there is room or not.
   */
  @Override
  public long leadMicros(ShardGroup shardGroup) {
    if (isShortOfRoom()) {
      return Timing.FAILOVER_MICROS;
    } else if (preview != null) {
      return SPARE_LEAD_MICROS;
    }
    long toPresent = stoodStill ? clock.passedMicros() - shardGroup.frontier() : 0;
    return Math.max(settings.horizonMicros(), toPresent) + SPARE_LEAD_MICROS;
  }

  /** A catch-up is no reason to refuse events while others give the finals. */
  @Override
  public boolean maySlowIngest() {
    return exact.caughtUp() || !othersGiveFinals();
  }

  private boolean othersGiveFinals() {
    return partitions().stream().allMatch(context.others()::anyCaughtUp);
  }

  @Override
  public void damaged(int partition, DamagedException damage) {
    LOG.error("{} It will be computed again from the lanes.", damage.getMessage());
    host.counters().add(Counter.ARCHIVE_REBUILDS, 1);
    restart(partition, damage.window());
  }
}
