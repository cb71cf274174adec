package io.tidemark.owner;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.SavedBatch;
import io.tidemark.history.Range;
import io.tidemark.history.Throttle;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Computes from the lanes some windows that no archive has. It is an ordinary group of shards, each
 * of which writes segments into one gap of its partition's archive.
 */
final class Recomputation extends ShardGroup {
  private static final long MIN_LEAD_MICROS = 2 * Timing.REFRESH_MICROS;
  private static final long MAX_LEAD_MICROS = 20 * MIN_LEAD_MICROS;

  private final InfluenceBounds influence;
  private final Throttle throttle;

  /** The gap of each partition that is not finished yet. */
  private final Map<Integer, Range> gaps;

  private boolean throttled;

  /** The partitions must lie in one column. */
  Recomputation(
      Host host,
      Feeds.Opener opener,
      Throttle throttle,
      Map<Integer, Range> gaps,
      IntFunction<ShardContext> contexts) {
    super(host, opener);
    this.influence = new InfluenceBounds(host.layout().settings());
    this.throttle = throttle;

    this.gaps = new TreeMap<>(gaps);
    open(
        this.gaps.keySet().stream().map(contexts::apply).toList(),
        handle -> {
          Range gap = gaps.get(handle.partition());
          handle.tell(shard -> shard.openForGap(requireNonNull(gap)));
        });
  }

  Map<Integer, Range> gaps() {
    return new TreeMap<>(gaps);
  }

  /** The end of the windows whose events are removed, or {@code BEGINNING}. */
  long lacksEventsBefore(int partition) {
    long exactFrom = shard(partition).report().exactFromMicros();
    return exactFrom > requireNonNull(gaps.get(partition)).from() ? exactFrom : Micros.BEGINNING;
  }

  /** The windows of the partition's gap that it will still write. */
  Range unfinished(int partition) {
    Shard.ShardStatus status = shard(partition).report();
    long next = Math.max(status.storedBeforeMicros(), status.exactFromMicros());
    return requireNonNull(gaps.get(partition)).within(new Range(next, Micros.NEVER));
  }

  /** Whether a new recomputation would not come to the window any sooner. */
  boolean isAboutToFill(int partition, long window) {
    return gaps.containsKey(partition)
        && gaps.get(partition).contains(window)
        && window < frontier().micros() + influence.warmUpMicros();
  }

  /** All at once, since the feeds are opened anew for the partitions that are left. */
  void finish(List<Integer> partitions) {
    if (gaps.size() == partitions.size()) {
      close();
    } else if (!partitions.isEmpty()) {
      partitions.forEach(gaps::remove);
      release(partitions);
    }
  }

  @Override
  void close() {
    gaps.clear();
    super.close();
  }

  @Override
  public long leadMicros() {
    long end = gaps.values().stream().mapToLong(Range::until).max().orElse(Micros.BEGINNING);
    long needed =
        host.memory().excessBytes(MemoryBudget.Use.STATE) > 0
            ? 0
            : end + influence.marginMicros() - frontier().micros();
    return Math.max(MIN_LEAD_MICROS, Math.min(MAX_LEAD_MICROS, needed));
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
  public void events(int partition, SavedBatch events) {
    super.events(partition, events);
    throttle.charge(events.sizeBytes());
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
