package io.tidemark.liveview;

import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the largest view on a node whose views take more of the disk than is free, or too much
 * memory to list what they have there. If it only waited, it would keep its room from events and
 * from the other views for good. Shards for old windows give way first. Used on the node's loop.
 */
final class ViewRoom {
  private static final Logger LOG = LoggerFactory.getLogger(ViewRoom.class);
  private static final long LEAST_PAUSE_MICROS = 60 * Micros.SECOND;

  /**
   * It begins again once it could have twice those bytes, or once its window has all new events.
   */
  private record Stop(String why, long diskBytes, long sinceMicros, long untilMicros) {}

  private final ViewContext context;
  private final Map<Long, Stop> stopped = new HashMap<>();
  private final BooleanSupplier closeOldShard;
  private boolean isMeasuring;

  /** {@code closeOldShard} closes one shard for old windows, and returns false if there is none. */
  ViewRoom(ViewContext context, BooleanSupplier closeOldShard) {
    this.context = context;
    this.closeOldShard = closeOldShard;
  }

  Optional<String> whyStopped(long view) {
    return Optional.ofNullable(stopped.get(view)).map(Stop::why);
  }

  Optional<Long> stoppedForMicros(long view) {
    return Optional.ofNullable(stopped.get(view))
        .map(stop -> context.host.loop().nowMicros() - stop.sinceMicros());
  }

  /** {@code shards} is a live view of all that are open. */
  void review(Collection<ViewShard> shards) {
    if (!isMeasuring && (context.scratch.heldBytes() > 0 || !stopped.isEmpty())) {
      isMeasuring = true;
      context.jobs.<Long>run(
          ViewJobs.Line.MEASURE,
          "",
          context.scratch::roomBytes,
          roomBytes -> {
            isMeasuring = false;
            judge(shards, roomBytes / 2);
          },
          error -> isMeasuring = false);
    }
  }

  private void judge(Collection<ViewShard> shards, long mostDiskBytes) {
    long now = context.host.loop().nowMicros();
    long spareBytes = mostDiskBytes - sum(shards, ViewShard::diskBytes);
    stopped
        .values()
        .removeIf(stop -> now >= stop.untilMicros() || spareBytes / 2 > stop.diskBytes());
    if (!makeRoom(shards, ViewShard::diskBytes, mostDiskBytes)) {
      stopLargest(shards, ViewShard::diskBytes, true);
    } else if (!makeRoom(shards, ViewShard::listingBytes, context.memory.listingBytes())) {
      stopLargest(shards, ViewShard::listingBytes, false);
    }
  }

  /** Returns false if the live shards alone take too much. */
  private boolean makeRoom(
      Collection<ViewShard> shards, ToLongFunction<ViewShard> bytes, long mostBytes) {
    while (sum(shards, bytes) > mostBytes) {
      if (!closeOldShard.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  private static long sum(Collection<ViewShard> shards, ToLongFunction<ViewShard> bytes) {
    return shards.stream().mapToLong(bytes).sum();
  }

  private void stopLargest(
      Collection<ViewShard> shards, ToLongFunction<ViewShard> bytes, boolean isForDisk) {
    Map<ViewPlan, Long> byView =
        shards.stream()
            .collect(
                Collectors.groupingBy(
                    ViewShard::plan, LinkedHashMap::new, Collectors.summingLong(bytes)));
    Map.Entry<ViewPlan, Long> largest =
        Collections.max(byView.entrySet(), Map.Entry.comparingByValue());
    ViewOutline view = largest.getKey().outline;
    String why =
        "This owner has stopped the view %s, since views took too much of its %s, and this one most: %d MB."
            .formatted(view.name(), isForDisk ? "disk" : "memory", largest.getValue() >> 20);
    long now = context.host.loop().nowMicros();
    long until = now + Math.max(LEAST_PAUSE_MICROS, view.sizeMicros());
    if (stopped.putIfAbsent(
            view.id(), new Stop(why, isForDisk ? largest.getValue() : Long.MAX_VALUE, now, until))
        == null) {
      LOG.warn("{}", why);
    }
  }
}
