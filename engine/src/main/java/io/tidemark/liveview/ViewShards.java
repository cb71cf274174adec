package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link ViewShard}s. Each view has a <em>live</em> one for each of its partitions that
 * the node computes. Readers of older windows get further ones, which last while they are asked.
 * Used on the node's loop.
 */
final class ViewShards {
  /** A live shard starts this far back, for the subscribers that are a little behind. */
  static final long LEAD_MICROS = Timing.GIVE_UP_MICROS;

  /** A shard for old windows is closed after this long without an ask. */
  private static final long UNASKED_MICROS = 30 * Micros.SECOND;

  private static final int OLD_SHARDS_PER_LIVE = 4;
  private static final int LEAST_OLD_SHARDS = 32;

  private record Place(long view, int partition) {}

  /** A shard for old windows, with the end that it was last asked for, and when. */
  private static final class Old {
    final ViewShard shard;
    long endMicros;
    long askedAtMicros;

    Old(ViewShard shard) {
      this.shard = shard;
    }

    /** Alerts pause soon, since a reader that has got them from another owner does not say so. */
    void pace(long now) {
      boolean pauses = now - askedAtMicros > Timing.SILENCE_MICROS || shard.alerts().isFarAhead();
      // A hand-over reads keys in the first window, so that must stay in the store.
      boolean stays = shard.onlyKey != null || shard.plan().takesOverAt(endMicros);
      shard.limitTo(stays ? endMicros : pauses ? shard.storedBeforeMicros() : Micros.NEVER);
    }
  }

  final ViewRoom room;

  private final ViewContext context;
  private final Map<Place, ViewShard> live = new LinkedHashMap<>();
  private final List<Old> old = new ArrayList<>();
  private final Map<Long, ViewShard> byFeed = new LinkedHashMap<>();

  /** For a while after room was short, there may be only as many old shards as were left then. */
  private int mostOldWhileShort;

  private long shortUntilMicros = Long.MIN_VALUE;

  ViewShards(ViewContext context) {
    this.context = context;
    room = new ViewRoom(context, this::closeNewestOld);
  }

  /** The others go on, so that readers who don't fit together are served in turn. */
  private boolean closeNewestOld() {
    if (old.isEmpty()) {
      return false;
    }
    closeUnless(old.remove(old.size() - 1).shard, false);
    mostOldWhileShort = old.size();
    shortUntilMicros = context.host.loop().nowMicros() + Timing.GIVE_UP_MICROS;
    return true;
  }

  @Nullable ViewShard live(ViewPlan plan, int partition) {
    return live.get(new Place(plan.outline.id(), partition));
  }

  Collection<ViewShard> allLive() {
    return live.values();
  }

  /**
   * Closes the shards that have no plan or no partition any more, and opens those that are missing.
   */
  void arrange(Map<Long, ViewPlan> all, PartitionSet computed, List<Integer> caughtUp) {
    Map<Long, ViewPlan> plans = new LinkedHashMap<>(all);
    plans
        .values()
        .removeIf(
            plan -> plan.whyUnusable() != null || room.whyStopped(plan.outline.id()).isPresent());
    context.failures.keepOnly(all.keySet(), computed);
    context.scratch.keepOnly(all.keySet());
    room.review(byFeed.values());
    long now = context.host.loop().nowMicros();
    old.removeIf(
        one ->
            closeUnless(
                one.shard,
                goesOn(one.shard, plans, computed) && now - one.askedAtMicros < UNASKED_MICROS));
    Map<Place, List<Integer>> untried = new HashMap<>();
    for (Place place : List.copyOf(live.keySet())) {
      ViewShard shard = requireNonNull(live.get(place));
      ViewPlan plan = plans.get(place.view());
      Answer.Removed removed = shard.feed().removed();
      shard.overtaking.review(shard.storedBeforeMicros());
      noteHealth(shard);
      boolean isWorthKeeping =
          removed == null && !shard.isStranded() && !shard.overtaking.hasHappened();
      if (closeUnless(shard, goesOn(shard, plans, computed) && isWorthKeeping)) {
        live.remove(place);
        if (shard.copy().isTorn()) {
          untried.put(place, shard.copy().owners());
        }
        if (removed != null && plan != null && computed.contains(place.partition())) {
          // It has results again once a whole window has passed that this node has seen begin.
          long start = Math.min(removed.oldestWindow() + LEAD_MICROS, context.frontierMicros());
          live.put(
              place,
              open(
                  plan,
                  place.partition(),
                  null,
                  start + plan.outline.sizeMicros() + plan.outline.stepMicros(),
                  List.of()));
        }
      }
    }
    for (ViewPlan plan : plans.values()) {
      int[] partitions = plan.outline.partitions(context.host.layout().partitions());
      long firstEnd =
          Math.min(
              plan.lastEndMicros,
              context.frontierMicros()
                  - plan.outline.stepMicros()
                  - Math.min(context.recentMicros(), LEAD_MICROS));
      for (int partition : caughtUp) {
        if (Arrays.binarySearch(partitions, partition) >= 0
            && context.failures.whyPaused(plan.outline.id(), partition).isEmpty()) {
          live.computeIfAbsent(
              new Place(plan.outline.id(), partition),
              place ->
                  open(
                      plan,
                      partition,
                      null,
                      firstEnd,
                      untried.getOrDefault(place, context.otherOwnersOf(partition))));
        }
      }
    }
  }

  private void noteHealth(ViewShard live) {
    ContainedFailure bug = live.bug();
    if (bug != null) {
      context.failures.add(live.plan(), live.partition, ViewFailures.Work.SHARD, bug);
    } else if (live.isCurrent()) {
      context.failures.noteRecovery(live.plan(), live.partition);
    }
  }

  /** Why a view has no live shard in a partition that this node computes. */
  Optional<String> whyStopped(ViewPlan plan, int partition) {
    return Optional.ofNullable(plan.whyUnusable())
        .or(() -> room.whyStopped(plan.outline.id()))
        .or(() -> context.failures.whyPaused(plan.outline.id(), partition));
  }

  private static boolean goesOn(ViewShard shard, Map<Long, ViewPlan> plans, PartitionSet computed) {
    ViewPlan plan = plans.get(shard.plan().outline.id());
    return plan != null
        && shard.follow(plan)
        && computed.contains(shard.partition)
        && !shard.isDamaged();
  }

  private ViewShard open(
      ViewPlan plan,
      int partition,
      @Nullable ViewKey onlyKey,
      long firstEndMicros,
      List<Integer> copiesFrom) {
    long firstEnd = Math.max(plan.outline.firstEndMicros(), plan.outline.endFrom(firstEndMicros));
    ViewShard shard = new ViewShard(context, plan, partition, onlyKey, firstEnd, copiesFrom);
    byFeed.put(shard.feed().id, shard);
    return shard;
  }

  private boolean closeUnless(ViewShard shard, boolean isWanted) {
    if (!isWanted) {
      byFeed.remove(shard.feed().id);
      shard.close();
    }
    return !isWanted;
  }

  /**
   * A shard that will have that key in the window with that end, or without a key its alerts. Null
   * if too many others are at work.
   */
  @Nullable ViewShard forOld(ViewPlan plan, int partition, @Nullable ViewKey key, long endMicros) {
    long now = context.host.loop().nowMicros();
    Old found =
        old.stream()
            .filter(one -> serves(one, plan, partition, key, endMicros))
            .findFirst()
            .orElse(null);
    if (found == null) {
      int most =
          now < shortUntilMicros
              ? mostOldWhileShort
              : LEAST_OLD_SHARDS + OLD_SHARDS_PER_LIVE * live.size();
      if (old.size() >= most && !old.removeIf(one -> closeUnless(one.shard, isInUse(one, now)))) {
        return null;
      }
      found = new Old(open(plan, partition, key, endMicros, List.of()));
      old.add(found);
    }
    found.endMicros = Math.max(found.endMicros, endMicros);
    found.askedAtMicros = now;
    found.shard.alerts().keepFrom(found.endMicros);
    found.pace(now);
    found.shard.goOn();
    return found.shard;
  }

  private static boolean isInUse(Old one, long now) {
    boolean isAtWork = one.shard.onlyKey == null || one.shard.lastEndMicros() < one.endMicros;
    return now - one.askedAtMicros < (isAtWork ? Timing.EXPIRY_MICROS : Timing.HEARTBEAT_MICROS);
  }

  /** To go on for longer than a window's size would cost more than to start anew. */
  private static boolean serves(
      Old one, ViewPlan plan, int partition, @Nullable ViewKey key, long endMicros) {
    ViewShard shard = one.shard;
    return shard.plan().outline.id() == plan.outline.id()
        && shard.partition == partition
        && Objects.equals(shard.onlyKey, key)
        && (key == null ? shard.keepsAlerts(endMicros) : shard.covers(endMicros))
        && (shard.feed().removed() == null
            ? plan.neededFromMicros(endMicros) <= Math.max(one.endMicros, shard.lastEndMicros())
            : plan.neededFromMicros(endMicros + (key == null ? 0 : plan.outline.stepMicros()))
                <= shard.feed().completeBeforeMicros());
  }

  void take(int node, Exchange.Reply reply) {
    ViewShard shard = byFeed.get(reply.feed());
    if (shard != null) {
      shard.take(node, reply);
    }
  }

  void take(int node, StepMessages.Reply reply) {
    ViewShard shard = byFeed.get(reply.feed());
    if (shard != null) {
      shard.take(node, reply);
    }
  }

  void stopWaitingFor(int node) {
    byFeed.values().forEach(shard -> shard.feed().stopWaitingFor(node));
  }

  void goOn() {
    long now = context.host.loop().nowMicros();
    old.forEach(one -> one.pace(now));
    byFeed.values().forEach(ViewShard::goOn);
  }
}
