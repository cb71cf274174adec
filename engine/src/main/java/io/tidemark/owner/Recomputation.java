package io.tidemark.owner;

import io.tidemark.host.CopyThrottle;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.ArchiveGaps;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardMemoryUsage;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Computes from the lanes some windows that no archive has. It is an ordinary group of shards that
 * write to scratch archives, from which the windows are then copied as from another node.
 */
final class Recomputation extends ShardGroup {
  private static final long MIN_LEAD_MICROS = 2 * Micros.SECOND;
  private static final long MAX_LEAD_MICROS = 40 * Micros.SECOND;

  private final InfluenceBounds influence;
  private final CopyThrottle throttle;

  /** For each partition, the windows that have not been copied out yet. */
  private final Map<Integer, ArchiveGaps.Range> left;

  private boolean throttled;
  private boolean hasDelivered;

  /** The partitions must lie in one column. */
  Recomputation(
      Host host,
      Feeds.Opener opener,
      CopyThrottle throttle,
      Map<Integer, ArchiveGaps.Range> ranges,
      IntFunction<ShardContext> scratch) {
    super(host, opener);
    this.influence = new InfluenceBounds(host.layout().settings());
    this.throttle = throttle;

    this.left = new TreeMap<>(ranges);

    List<ShardContext> contexts = left.keySet().stream().map(scratch::apply).toList();
    contexts.forEach(ShardContext::deleteArchive);
    open(contexts, shard -> shard.tell(opening(shard.partition())));
  }

  boolean covers(int partition) {
    return left.containsKey(partition);
  }

  /**
   * Whether the partition's scratch archive is this recomputation's. Until its shard has opened,
   * the folder may still hold that of an earlier one, which is waiting to be deleted.
   */
  boolean isReadable(int partition) {
    return covers(partition) && shard(partition).openedFrom().isPresent();
  }

  /**
   * The end of the wanted windows whose events have been removed from the lanes, or {@code
   * BEGINNING}.
   */
  long lacksEventsBefore(int partition) {
    return shard(partition)
        .report()
        .gaps()
        .within(left.get(partition).fromMicros(), Micros.NEVER)
        .endMicros();
  }

  /** Whether a new recomputation would not come to the window any sooner. */
  boolean isAboutToFill(int partition, long window) {
    ArchiveGaps.Range range = left.get(partition);
    return range != null
        && window >= range.fromMicros()
        && window < Math.min(range.untilMicros(), frontier().micros() + influence.warmUpMicros());
  }

  /** Until then it must not give way, or two readers could keep each other waiting for ever. */
  boolean hasDelivered() {
    return hasDelivered;
  }

  boolean isOver() {
    return left.isEmpty();
  }

  /** Which of a partition's gaps this will fill. Whatever lies before them is let go. */
  ArchiveGaps narrowTo(int partition, ArchiveGaps gaps) {
    ArchiveGaps.Range range = left.get(partition);
    ArchiveGaps wanted = gaps.within(range.fromMicros(), range.untilMicros());
    if (!wanted.isEmpty()) {
      long from = wanted.firstFrom(range.fromMicros());
      hasDelivered |= from > range.fromMicros();
      left.put(partition, new ArchiveGaps.Range(from, range.untilMicros()));
      shard(partition).tell(shard -> shard.removeBefore(from - influence.marginMicros()));
    }
    return wanted;
  }

  /** Whether the scratch archive has all that it will ever have of the partition's windows. */
  boolean hasStoredAll(int partition) {
    return shard(partition).report().storedBeforeMicros() >= left.get(partition).untilMicros();
  }

  void finish(int partition) {
    if (left.size() == 1 && covers(partition)) {
      close();
    } else if (left.remove(partition) != null) {
      ShardContext context = shard(partition).context;
      release(List.of(partition));
      context.deleteArchive();
    }
  }

  @Override
  void close() {
    left.clear();
    super.close();
    contexts().forEach(ShardContext::deleteArchive);
  }

  private Consumer<Shard> opening(int partition) {
    ArchiveGaps.Range range = left.get(partition);
    long idBudget = host.memoryBudget() / 4 / left.size();
    return shard ->
        shard.openExact(Micros.NEVER, range.fromMicros(), range.untilMicros(), idBudget);
  }

  @Override
  public long leadMicros() {
    long end =
        left.values().stream()
            .mapToLong(ArchiveGaps.Range::untilMicros)
            .max()
            .orElse(Micros.BEGINNING);
    long needed =
        budgetedUsage().unfinishedBytes() > host.memoryBudget() / 4
            ? 0
            : end + influence.marginMicros() - frontier().micros();
    return Math.max(MIN_LEAD_MICROS, Math.min(MAX_LEAD_MICROS, needed));
  }

  /** It counts four times, so that the shards spill to the disk at a quarter of the budget. */
  @Override
  ShardMemoryUsage budgetedUsage() {
    ShardMemoryUsage twice = usage().plus(usage());
    return twice.plus(twice);
  }

  /** No reader depends on these shards, so their progress is not the cluster's business. */
  @Override
  public long storedBeforeMicros() {
    return Micros.BEGINNING;
  }

  @Override
  public boolean maySlowIngest() {
    return false;
  }

  @Override
  public void events(int partition, byte[] bytes, int offset, int length) {
    super.events(partition, bytes, offset, length);
    throttle.charge(length);
    if (!throttled) {
      throttled = true;
      throttle.whenAllowed(() -> throttled = false);
    }
  }

  /** While it is throttled, the feeds get no credit. */
  @Override
  public long backlogBytes() {
    return super.backlogBytes() + (throttled ? Integer.MAX_VALUE : 0);
  }

  /** The gaps are still there, so another recomputation follows. */
  @Override
  void damaged(int partition, DamagedException damage) {
    close();
  }
}
