package io.tidemark.owner;

import io.tidemark.host.CopyThrottle;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.archive.Reach;
import io.tidemark.owner.ledger.Station;
import io.tidemark.owner.ledger.Usage;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Computes from the lanes some windows that no archive has. It is an ordinary crew of shards that
 * write to scratch archives, from which the windows are then copied as from another node.
 */
final class Recomputation implements Crew.Policy {
  private static final long LEAST_LEAD_MICROS = 2 * Micros.SECOND;
  private static final long MOST_LEAD_MICROS = 40 * Micros.SECOND;

  private final Host host;
  private final Reach reach;
  private final CopyThrottle throttle;
  private final Crew crew;

  /** For each partition, the windows that have not been copied out yet. */
  private final Map<Integer, Gaps.Range> left;

  private boolean throttled;
  private boolean hasDelivered;

  /** The partitions must lie in one column. */
  Recomputation(
      Host host,
      Feeds.Opener opener,
      CopyThrottle throttle,
      Map<Integer, Gaps.Range> ranges,
      IntFunction<Station> scratch) {
    this.host = host;
    this.reach = new Reach(host.layout().settings());
    this.throttle = throttle;

    this.left = new TreeMap<>(ranges);
    this.crew = new Crew(host, opener, this);
    List<Station> stations = left.keySet().stream().map(scratch::apply).toList();
    stations.forEach(Station::deleteArchive);
    crew.open(stations, shard -> shard.tell(opening(shard.partition())));
  }

  boolean covers(int partition) {
    return left.containsKey(partition);
  }

  /**
   * Whether the partition's scratch archive is this recomputation's. Until its shard has opened,
   * the folder may still hold that of an earlier one, which is waiting to be deleted.
   */
  boolean isReadable(int partition) {
    return covers(partition) && crew.shard(partition).openedFrom().isPresent();
  }

  /**
   * The end of the wanted windows whose events have been removed from the lanes, or {@code
   * BEGINNING}.
   */
  long lacksEventsBefore(int partition) {
    return crew.shard(partition)
        .report()
        .gaps()
        .within(left.get(partition).from(), Micros.NEVER)
        .end();
  }

  /** Whether a new recomputation would not come to the window any sooner. */
  boolean isAboutToFill(int partition, long window) {
    Gaps.Range range = left.get(partition);
    return range != null
        && window >= range.from()
        && window < Math.min(range.until(), crew.frontier() + reach.warmUp());
  }

  /** Until then it must not give way, or two readers could keep each other waiting for ever. */
  boolean hasDelivered() {
    return hasDelivered;
  }

  boolean isOver() {
    return left.isEmpty();
  }

  /** Which of a partition's gaps this will fill. Whatever lies before them is let go. */
  Gaps narrowTo(int partition, Gaps gaps) {
    Gaps.Range range = left.get(partition);
    Gaps wanted = gaps.within(range.from(), range.until());
    if (!wanted.isEmpty()) {
      long from = wanted.firstFrom(range.from());
      hasDelivered |= from > range.from();
      left.put(partition, new Gaps.Range(from, range.until()));
      crew.shard(partition).tell(shard -> shard.removeBefore(from - reach.margin()));
    }
    return wanted;
  }

  /** Whether the scratch archive has all that it will ever have of the partition's windows. */
  boolean hasStoredAll(int partition) {
    return crew.shard(partition).report().storedBefore() >= left.get(partition).until();
  }

  void finish(int partition) {
    if (left.size() == 1 && covers(partition)) {
      close();
    } else if (left.remove(partition) != null) {
      Station station = crew.shard(partition).station;
      crew.release(List.of(partition));
      station.deleteArchive();
    }
  }

  void close() {
    left.clear();
    crew.close();
    crew.stations().forEach(Station::deleteArchive);
  }

  private Consumer<Shard> opening(int partition) {
    Gaps.Range range = left.get(partition);
    long idBudget = host.memoryBudget() / 4 / left.size();
    return shard -> {
      shard.storeBy(range.until());
      shard.openExact(Micros.NEVER, range.from(), idBudget);
    };
  }

  @Override
  public long lead(Crew ignored) {
    long end = left.values().stream().mapToLong(Gaps.Range::until).max().orElse(Micros.BEGINNING);
    long needed =
        usage().unfinished() > host.memoryBudget() / 4 ? 0 : end + reach.margin() - crew.frontier();
    return Math.max(LEAST_LEAD_MICROS, Math.min(MOST_LEAD_MICROS, needed));
  }

  /** It counts four times, so that the shards spill to the disk at a quarter of the budget. */
  @Override
  public Usage usage() {
    Usage twice = crew.usage().plus(crew.usage());
    return twice.plus(twice);
  }

  @Override
  public boolean servesReaders() {
    return false;
  }

  @Override
  public void fed(int bytes) {
    throttle.charge(bytes);
    if (!throttled) {
      throttled = true;
      throttle.whenAllowed(() -> throttled = false);
    }
  }

  @Override
  public boolean isThrottled() {
    return throttled;
  }

  /** The gaps are still there, so another recomputation follows. */
  @Override
  public void damaged(int partition, DamagedException damage) {
    close();
  }
}
