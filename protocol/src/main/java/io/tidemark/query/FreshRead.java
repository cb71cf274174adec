package io.tidemark.query;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.result.FreshResult;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call's keys of views, and what has come of them. */
public final class FreshRead {
  /** A key that {@linkplain ViewOutline#fits fits} its view. */
  public record Wanted(ViewOutline view, ViewKey key) {}

  final List<FreshKey> keys = new ArrayList<>();
  final int[] partitions;
  boolean allowsStale;
  private final FreshResult[] results;
  private @Nullable Answer failure;
  private @Nullable Runnable done;
  private int left;

  /**
   * @throws IllegalArgumentException if there are too many keys, or the event is malformed
   */
  public FreshRead(Layout layout, List<Wanted> wanted, @Nullable Event inHand) {
    String fault = FreshKey.countFault(wanted.size());
    fault = fault != null || inHand == null ? fault : FreshKey.eventFault(inHand, layout);
    if (fault != null) {
      throw new IllegalArgumentException(fault);
    }
    left = wanted.size();
    partitions = new int[left];
    results = new FreshResult[left];
    for (Wanted one : wanted) {
      partitions[keys.size()] = one.view().partitionOf(one.key(), layout.partitions());
      keys.add(new FreshKey(one.view().id(), one.key(), inHand));
    }
  }

  /**
   * Takes results even from an owner that is cut off. Their {@code completeBeforeMicros} is old.
   */
  public FreshRead allowStale() {
    allowsStale = true;
    return this;
  }

  /** How many it asks. */
  public int partitions() {
    return (int) IntStream.of(partitions).distinct().count();
  }

  public long memoryBytes() {
    return keys.stream().mapToLong(FreshKey::memoryBytes).sum();
  }

  /** The answer that has ended it without results, or null. */
  public @Nullable Answer failure() {
    return failure;
  }

  /** In the order of the keys. It must have ended without a failure. */
  public List<FreshResult> results() {
    return List.of(results);
  }

  void begin(Runnable whenOver) {
    done = whenOver;
  }

  boolean isOver() {
    return done == null;
  }

  void take(int place, FreshResult result) {
    results[place] = result;
    if (--left == 0) {
      end(null);
    }
  }

  void end(@Nullable Answer why) {
    Runnable whenOver = done;
    if (whenOver != null) {
      done = null;
      failure = why;
      whenOver.run();
    }
  }
}
