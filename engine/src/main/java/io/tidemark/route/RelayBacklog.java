package io.tidemark.route;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.time.Micros;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The batches that a relay has made in the last {@link Feeds#BACKLOG_MICROS}, numbered like the
 * records of a log. Each owner reads them at its own pace.
 *
 * <p>Under heavy load it keeps only the last seconds, in which an owner may turn to this relay, and
 * what its owners have yet to read. Memory limits those too.
 *
 * <p>The numbers start at a random place, so a number also tells which relay it is from.
 */
final class RelayBacklog {
  /**
   * Two numbers that are closer than this are from one relay: any other is 2^60 away on average.
   */
  private static final long NEAR_BATCHES = 1 << 16;

  /** One relay's share of its node's memory. */
  interface Room {
    long mostBytes();

    /** Beyond this, only batches that are recent or unread are kept. */
    long spareBytes();
  }

  private final NavigableMap<Long, FeedBatch> batches = new TreeMap<>();
  private final MemoryBudget.Account account;
  private final Room room;
  private long end;
  private long bytes;
  private long droppedReachMicros = Micros.BEGINNING;
  private long droppedProposalsMicros = Micros.BEGINNING;

  RelayBacklog(MemoryBudget.Account account, Room room, long random) {
    this.account = account;
    this.end = 1 + (random >>> 2);
    this.room = room;
  }

  static boolean areOfOneRelay(long number, long other) {
    return Math.abs(number - other) < NEAR_BATCHES;
  }

  /** The newest batch is always kept, however large it is. */
  void add(FeedBatch batch, long firstUnread) {
    batches.put(end++, batch);
    bytes += batch.bytes();
    while (batches.size() > 1 && dropsOldest(batch.madeAtMicros(), firstUnread)) {
      FeedBatch oldest = batches.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      droppedReachMicros = oldest.reachMicros();
      if (oldest.proposals().sizeBytes() > 0) {
        droppedProposalsMicros = droppedReachMicros;
      }
    }
    account.set(bytes);
  }

  private boolean dropsOldest(long nowMicros, long firstUnread) {
    long ageMicros = nowMicros - get(start()).madeAtMicros();
    return bytes > room.mostBytes()
        || ageMicros > Feeds.BACKLOG_MICROS
        || (bytes > room.spareBytes()
            && ageMicros > Timing.FAILOVER_MICROS
            && start() < firstUnread);
  }

  void close() {
    account.close();
  }

  /** The number of the oldest batch that is kept. */
  long start() {
    return end - batches.size();
  }

  /** The number that the next batch will get. */
  long end() {
    return end;
  }

  FeedBatch get(long number) {
    return requireNonNull(batches.get(number));
  }

  /** That of the newest batch. */
  Frontier frontier() {
    return batches.isEmpty() ? Frontier.UNKNOWN : get(end - 1).mark().frontier();
  }

  /**
   * The highest {@code earliest} in the batches that are no longer kept, and that a reader of these
   * partitions may need. One without partitions needs only proposals.
   */
  long droppedReachMicros(PartitionSet wanted) {
    return wanted.size() == 0 ? droppedProposalsMicros : droppedReachMicros;
  }

  /** The first batch that may have events at or after a time; or else the newest, for its mark. */
  long seek(long fromMicros) {
    long number = Math.max(start(), end - 1);
    while (number > start() && get(number - 1).reachMicros() >= fromMicros) {
      number--;
    }
    return number;
  }
}
