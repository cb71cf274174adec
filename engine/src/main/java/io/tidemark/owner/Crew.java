package io.tidemark.owner;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.ledger.Station;
import io.tidemark.owner.ledger.Usage;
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
final class Crew implements FeedSink {
  /** Deliveries are passed on together, since waking a thread costs as much as dozens of events. */
  private static final long GATHER_MICROS = 30 * Micros.MILLI;

  /** What differs between the shards that give finals, a preview and a recomputation. */
  interface Policy {
    /** What the shards are told when the feeds' frontier is {@code fed}. */
    default long frontier(long fed) {
      return fed;
    }

    long lead(Crew crew);

    /** The memory that the shards must keep within the node's budget. */
    Usage usage();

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
  private long passedOnAt;
  private final Alarm alarm;
  private boolean replaysFromArchives;
  private boolean caughtUp;
  private boolean closed;

  Crew(Host host, Feeds.Opener opener, Policy policy) {
    this.host = host;
    this.opener = opener;
    this.alarm = new Alarm(host.loop(), this::passOn);
    this.policy = policy;
    this.passedOnAt = host.loop().now() - GATHER_MICROS;
  }

  /** Opens the shards, and once they all know where they stand, the feeds from there. */
  void open(List<Station> stations, Consumer<ShardHandle> openShard) {
    replaysFromArchives = true;
    addShards(stations);
    shards.forEach(openShard);
  }

  /** The caller opens these shards, and then the feeds. */
  void addShards(List<Station> stations) {
    stations.forEach(station -> add(new ShardHandle(station, this)));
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
  void openWithoutShards(long from) {
    replaysFromArchives = true;
    frontier = from;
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

  /** Takes over the shards of another crew of the column. Both must have open feeds. */
  void absorb(Crew other) {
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
  public void frontier(long fed) {
    Settings settings = host.layout().settings();
    boolean endsWindow = settings.endsWindow(frontier, fed);
    if (endsWindow && caughtUp()) {
      host.reached(Milestone.FED, settings.windowOf(fed));
    }
    boolean stepped = FrontierSteps.passes(host.layout(), frontier, fed);
    frontier = Math.max(frontier, fed);
    long early = passedOnAt + GATHER_MICROS - host.loop().now();
    // What is gathered just before a window ends would be computed while its finals wait.
    if (stepped
        || settings.endsWindow(fed, fed + GATHER_MICROS) && shards.size() > 1
        || early <= 0) {
      passOn();
    } else {
      alarm.ringBy(passedOnAt + GATHER_MICROS);
    }
  }

  private void passOn() {
    alarm.cancel();
    passedOnAt = host.loop().now();
    shards.forEach(this::passOn);
  }

  private void passOn(ShardHandle shard) {
    shard.deliver(policy.frontier(frontier), policy.usage(), caughtUp());
  }

  @Override
  public void removedBefore(long time) {
    passOn();
    tellAll(shard -> shard.missesEventsBefore(time));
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
  public long workedBefore() {
    return shards.stream().mapToLong(shard -> shard.report().workedBefore()).min().orElse(frontier);
  }

  @Override
  public long lead() {
    return policy.lead(this);
  }

  @Override
  public long storedBefore() {
    return policy.servesReaders()
        ? shards.stream().mapToLong(shard -> shard.report().syncedBefore()).min().orElse(frontier)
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

  /** Null if the partition is not one of this crew's. */
  ShardHandle shard(int partition) {
    return byPartition.get(partition);
  }

  List<ShardHandle> shards() {
    return shards;
  }

  List<Station> stations() {
    return shards.stream().map(shard -> shard.station).toList();
  }

  Usage usage() {
    Usage usage = Usage.NONE;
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
