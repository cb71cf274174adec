package io.tidemark.liveview;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The views whose computing has failed on this node, each in some partition, until it works there
 * again. Used on the node's loop.
 */
final class ViewFailures {
  /** A view's share of keys fails apart from its reading of a partition's events. */
  enum Work {
    SHARD,
    PARTIALS
  }

  private record Place(long view, int partition, Work work) {}

  private record Failure(String why, long firstMicros, long lastMicros) {
    /** The same events would fail again, so each pause is as long as it has been failing. */
    long retryAtMicros() {
      return lastMicros + Math.min(lastMicros - firstMicros, Timing.BACKGROUND_MICROS);
    }
  }

  private final Loop loop;
  private final Map<Place, Failure> failures = new LinkedHashMap<>();

  ViewFailures(Loop loop) {
    this.loop = loop;
  }

  void add(ViewPlan plan, int partition, Work work, ContainedFailure cause) {
    long now = loop.nowMicros();
    Place place = new Place(plan.outline.id(), partition, work);
    Failure earlier = failures.get(place);
    long firstMicros = earlier == null ? now : earlier.firstMicros();

    String why =
        "The view '%s' has failed with an internal error (%s). It is tried again."
            .formatted(plan.outline.name(), cause.getCause());
    failures.put(place, new Failure(why, firstMicros, now));
  }

  /** That shard follows the present again. */
  void noteRecovery(ViewPlan plan, int partition) {
    if (!failures.isEmpty()) {
      failures.remove(new Place(plan.outline.id(), partition, Work.SHARD));
    }
  }

  /** Empty if that shard may be opened. */
  Optional<String> whyPaused(long view, int partition) {
    return Optional.ofNullable(failures.get(new Place(view, partition, Work.SHARD)))
        .filter(failure -> loop.nowMicros() < failure.retryAtMicros())
        .map(Failure::why);
  }

  /** Of any of that view's. */
  Optional<String> why(long view) {
    return failures.entrySet().stream()
        .filter(one -> one.getKey().view() == view)
        .map(one -> one.getValue().why())
        .findFirst();
  }

  /** Forgets what this node no longer computes or has lately read without a failure. */
  void keepOnly(Set<Long> views, PartitionSet partitions) {
    long unaskedBefore = loop.nowMicros() - Timing.GIVE_UP_MICROS;
    failures
        .entrySet()
        .removeIf(
            one ->
                !views.contains(one.getKey().view())
                    || !partitions.contains(one.getKey().partition())
                    || (one.getKey().work() == Work.PARTIALS
                        && one.getValue().lastMicros() < unaskedBefore));
  }
}
