package io.tidemark.route;

import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Shares the node's memory for feeds among its sinks. Credit can't be called back, so it is charged
 * when it is given, and stays charged until the events that it brought have left the sink's queue.
 *
 * <ol>
 *   <li>A sink with a short queue always gets a little credit, whatever the others hold. So its
 *       frontier can always move.
 *   <li>Of the sinks that are reading the past, one at a time gets more than that.
 * </ol>
 */
final class FeedBudget {
  private static final long LEAST_WINDOW_BYTES = 32 << 10;

  private final Host host;
  private final MemoryBudget memory;
  private final List<Share> shares = new ArrayList<>();

  FeedBudget(Host host) {
    this.host = host;
    this.memory = host.memory();
  }

  Share open(LongSupplier backlogBytes) {
    Share share = new Share(backlogBytes);
    shares.add(share);
    return share;
  }

  /** One sink's part. */
  final class Share {
    private final LongSupplier backlogBytes;
    private final MemoryBudget.Account account = memory.open(Use.FEEDS);
    private long promisedBytes;
    private long queuedBytes;
    private long fedAtMicros = Micros.BEGINNING;
    private int rows = 1;

    /** How many of its streams bring events. */
    private int streams;

    /** Where its frontier stands while it is reading the past, and otherwise {@code NEVER}. */
    private long catchingUpAtMicros = Micros.NEVER;

    private Share(LongSupplier backlogBytes) {
      this.backlogBytes = backlogBytes;
      // The queue may be left from feeds that these replace.
      queuedBytes = Feeds.queueLimitBytes(host);
    }

    /** It has a stream from each row. Those that bring no events get credit too. */
    void describe(int rows, boolean bringEvents, long catchingUpAtMicros) {
      this.rows = rows;
      this.streams = bringEvents ? rows : 0;
      this.catchingUpAtMicros = catchingUpAtMicros;
    }

    /** Credit was given or, if this is negative, used up or given up. */
    void promised(long moreBytes) {
      promisedBytes += moreBytes;
      account.set(promisedBytes + queuedBytes);
    }

    void fed(long bytes) {
      queuedBytes += bytes;
      fedAtMicros = host.loop().nowMicros();
    }

    /** As {@link io.tidemark.route.stream.StreamConsumer.FlowControl#windowBytes}. */
    long windowBytes(long onTheWayBytes) {
      long backlog = backlogBytes.getAsLong();
      queuedBytes = Math.min(queuedBytes, backlog);
      account.set(promisedBytes + queuedBytes);
      long roomBytes = memory.roomBytes(Use.FEEDS);
      long assuredBytes = memory.reserveBytes(Use.FEEDS) / 2 / Math.max(1, shares.size());
      if (backlog >= Feeds.queueLimitBytes(host) || (roomBytes <= 0 && backlog > assuredBytes)) {
        return 0;
      }
      long least = Math.max(1, Math.min(LEAST_WINDOW_BYTES, assuredBytes / rows));
      int allStreams = 0;
      for (Share other : shares) {
        if (other.goesBefore(this)) {
          return least;
        }
        allStreams += goesBefore(other) ? 0 : other.streams;
      }
      long evenBytes = streams == 0 ? 0 : memory.limitBytes(Use.FEEDS) / 2 / allStreams;
      return Math.max(least, Math.min(evenBytes, onTheWayBytes + roomBytes));
    }

    /** The turn is with the one that is nearest to the present, for as long as it takes events. */
    private boolean goesBefore(Share other) {
      return catchingUpAtMicros != Micros.NEVER
          && host.loop().nowMicros() - fedAtMicros < Timing.REFRESH_MICROS
          && (catchingUpAtMicros == other.catchingUpAtMicros
              ? shares.indexOf(this) < shares.indexOf(other)
              : catchingUpAtMicros > other.catchingUpAtMicros);
    }

    void close() {
      account.close();
      shares.remove(this);
    }
  }
}
