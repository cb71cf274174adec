package io.tidemark.owner;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardMemoryUsage;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.FeedSink;
import io.tidemark.route.Feeds;
import io.tidemark.time.Alarm;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * The shards of some partitions of one column, and the feeds that they share. Used on the node's
 * loop.
 */
final class ShardGroup implements FeedSink {
  /** Deliveries are passed on together, since waking a thread costs as much as dozens of events. */
  private static final long GATHER_MICROS = 3 * Timing.BATCH_MICROS / 2;

  /** What differs between the shards that give finals, a preview and a recomputation. */
  interface Policy {
    /** What the shards are told when the feeds' frontier is {@code fedMicros}. */
    default long frontier(long fedMicros) {
      return fedMicros;
    }

    long leadMicros(ShardGroup shardGroup);

    /** The memory that the shards must keep within the node's budget. */
    ShardMemoryUsage usage();

    /** Whether readers depend on the shards, so that their progress is the cluster's business. */
    default boolean servesReaders() {
      return true;
    }

    default boolean maySlowIngest() {
      return servesReaders();
    }

    default void fed(int bytes) {}

    /** Whether the feeds should get no credit for now. */
    default boolean isThrottled() {
      return false;
    }

    void damaged(int partition, DamagedException damage);
  }

  private final Host host;
  private final Feeds.Opener opener;
  private final Policy policy;
  private final Int2ObjectMap<ShardHandle> byPartition = new Int2ObjectOpenHashMap<>();
  private final List<ShardHandle> shards = new ArrayList<>();
  private Feeds feeds;
  private long frontier = Micros.BEGINNING;
  private long passedOnAtMicros;
  private final Alarm alarm;
  private boolean replaysFromArchives;
  private boolean caughtUp;
  private boolean closed;

  ShardGroup(Host host, Feeds.Opener opener, Policy policy) {
    this.host = host;
    this.opener = opener;
    this.alarm = new Alarm(host.loop(), this::passOn);
    this.policy = policy;
    this.passedOnAtMicros = host.loop().nowMicros() - GATHER_MICROS;
  }

  /** Opens the shards, and once they all know where they stand, the feeds from there. */
  void open(List<ShardContext> contexts, Consumer<ShardHandle> openShard) {
    replaysFromArchives = true;
    addShards(contexts);
    shards.forEach(openShard);
  }

  /** The caller opens these shards, and then the feeds. */
  void addShards(List<ShardContext> contexts) {
    contexts.forEach(context -> add(new ShardHandle(context, this)));
  }

  /** All shards must be open, and have every event up to that position. */
  void openFeeds(FeedPosition from) {
    Feeds old = feeds;
    caughtUp = caughtUp();
    frontier = from.frontierMicros();
    feeds =
        opener.resume(
            PartitionSet.of(shards.stream().mapToInt(ShardHandle::partition)), from, this);
    // The new feeds are opened first, so that a relay that has no other owner to feed stays.
    if (old != null) {
      old.close();
    }
  }

  /** How far the open feeds have come. */
  FeedPosition position() {
    return feeds.position().withFrontier(frontier);
  }

  /** Opens feeds that carry only the frontier, in a later turn. */
  void openWithoutShards(long fromMicros) {
    replaysFromArchives = true;
    frontier = fromMicros;
    host.loop().execute(this::shardOpened);
  }

  private void add(ShardHandle shard) {
    shards.add(shard);
    byPartition.put(shard.partition(), shard);
  }

  void shardOpened() {
    if (replaysFromArchives
        && !closed
        && feeds == null
        && shards.stream().allMatch(shard -> shard.openedFrom().isPresent())) {
      openFeeds(
          FeedPosition.at(
              shards.stream()
                  .mapToLong(shard -> shard.openedFrom().getAsLong())
                  .min()
                  .orElse(frontier)));
    }
  }

  /** Stops computing some partitions. The others go on. */
  void release(Collection<Integer> partitions) {
    for (int partition : partitions) {
      ShardHandle shard = byPartition.remove(partition);
      shards.remove(shard);
      shard.close();
    }
    if (feeds == null) {
      shardOpened();
    } else {
      openFeeds(position());
    }
  }

  /** Takes over the shards of another shard group of the column. Both must have open feeds. */
  void absorb(ShardGroup other) {
    for (ShardHandle shard : other.shards) {
      shard.moveTo(this);
      add(shard);
    }
    other.shards.clear();
    other.byPartition.clear();
    openFeeds(position().earlier(other.position()));
    other.close();
  }

  @Override
  public void events(int partition, byte[] bytes, int offset, int length) {
    ShardHandle shard = byPartition.get(partition);
    if (shard != null) {
      shard.gather(new Shard.Run(bytes, offset, length));
      policy.fed(length);
    }
  }

  @Override
  public void frontier(long fedMicros) {
    Settings settings = host.layout().settings();
    boolean endsWindow = settings.endsWindow(frontier, fedMicros);
    if (endsWindow && caughtUp()) {
      host.reached(Milestone.FED, settings.windowOf(fedMicros));
    }
    boolean stepped = FrontierSteps.passes(host.layout(), frontier, fedMicros);
    frontier = Math.max(frontier, fedMicros);
    long early = passedOnAtMicros + GATHER_MICROS - host.loop().nowMicros();
    // What is gathered just before a window ends would be computed while its finals wait.
    if (stepped
        || settings.endsWindow(fedMicros, fedMicros + GATHER_MICROS) && shards.size() > 1
        || early <= 0) {
      passOn();
    } else {
      alarm.ringBy(passedOnAtMicros + GATHER_MICROS);
    }
  }

  private void passOn() {
    alarm.cancel();
    passedOnAtMicros = host.loop().nowMicros();
    shards.forEach(this::passOn);
  }

  private void passOn(ShardHandle shard) {
    shard.deliver(policy.frontier(frontier), policy.usage(), caughtUp());
  }

  @Override
  public void removedBefore(long timeMicros) {
    passOn();
    tellAll(shard -> shard.missesEventsBefore(timeMicros));
  }

  @Override
  public long backlogBytes() {
    long bytes = policy.isThrottled() ? Integer.MAX_VALUE : 0;
    for (ShardHandle shard : shards) {
      bytes += shard.backlogBytes();
    }
    return bytes;
  }

  @Override
  public long workedBeforeMicros() {
    return shards.stream()
        .mapToLong(shard -> shard.report().workedBeforeMicros())
        .min()
        .orElse(frontier);
  }

  @Override
  public long leadMicros() {
    return policy.leadMicros(this);
  }

  @Override
  public long storedBeforeMicros() {
    return policy.servesReaders()
        ? shards.stream()
            .mapToLong(shard -> shard.report().syncedBeforeMicros())
            .min()
            .orElse(frontier)
        : Micros.BEGINNING;
  }

  @Override
  public boolean maySlowIngest() {
    return policy.maySlowIngest();
  }

  Cancellable ask(
      Query query, String token, long waitMicros, boolean current, Consumer<Answer> reply) {
    ShardHandle shard = shard(query.partition());
    if (shard.hasGathered()) {
      passOn(shard);
    }
    return shard.ask(query, token, waitMicros, current, reply);
  }

  /** Passes on to a partition's shard all that the feeds have given, and returns that shard. */
  ShardHandle flush(int partition) {
    passOn(shard(partition));
    return shard(partition);
  }

  void tellAll(Consumer<Shard> message) {
    shards.forEach(shard -> shard.tell(message));
  }

  /** Null if the partition is not one of this shard group's. */
  ShardHandle shard(int partition) {
    return byPartition.get(partition);
  }

  List<ShardHandle> shards() {
    return shards;
  }

  List<ShardContext> contexts() {
    return shards.stream().map(shard -> shard.context).toList();
  }

  ShardMemoryUsage usage() {
    ShardMemoryUsage usage = ShardMemoryUsage.NONE;
    for (ShardHandle shard : shards) {
      usage = usage.plus(shard.report().usage());
    }
    return usage;
  }

  /** Null until all shards are open. */
  Feeds feeds() {
    return feeds;
  }

  long frontier() {
    return frontier;
  }

  boolean caughtUp() {
    return caughtUp || feeds != null && feeds.caughtUp();
  }

  void damaged(int partition, DamagedException damage) {
    policy.damaged(partition, damage);
  }

  void close() {
    closed = true;
    if (feeds != null) {
      feeds.close();
    }
    shards.forEach(ShardHandle::close);
  }
}
