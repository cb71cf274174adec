package io.tidemark.lane.store;

import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Decides when a node fetches the entries that it lacks. It belongs to the node's loop. */
final class CopyPolicy {
  private final Host host;
  private LongSupplier oldestReplayed = () -> Micros.BEGINNING;
  private IntPredicate isAway = node -> false;
  private IntPredicate isGone = node -> false;
  private long expiredBeforeMicros = Micros.BEGINNING;

  CopyPolicy(Host host) {
    this.host = host;
  }

  void takeHints(LongSupplier oldestReplayed, IntPredicate isAway) {
    this.oldestReplayed = oldestReplayed;
    this.isAway = isAway;
  }

  void takeGoneNodes(IntPredicate isGone) {
    this.isGone = isGone;
  }

  /** Any of these may have entries, however long it has been silent. */
  int[] membersWithDisks() {
    return IntStream.of(host.layout().members()).filter(isGone.negate()).toArray();
  }

  void expire(long timeMicros) {
    expiredBeforeMicros = Math.max(expiredBeforeMicros, timeMicros);
  }

  /** Whether {@code keep} would remove that entry on this node. */
  boolean hasExpired(EntryBoundary entry) {
    return entry.isBefore(expiredBeforeMicros);
  }

  CopyReason reason(int lane, int[] holders) {
    if (isAbandoned(lane)) {
      return CopyReason.FORMER_HOLDER;
    }
    return contains(properHolders(lane), host.self())
        ? CopyReason.PROPER_HOLDER
        : contains(holders, host.self()) ? CopyReason.STAND_IN : CopyReason.FORMER_HOLDER;
  }

  /** Whether the lane's node was removed while it was joining, and so before it saved any event. */
  boolean isAbandoned(int lane) {
    return lane < host.layout().cluster().size() && host.layout().holders(lane).length == 0;
  }

  /** None for a lane of which this node's layout has not heard yet. */
  int[] properHolders(int lane) {
    return lane < host.layout().cluster().size() ? host.layout().holders(lane) : new int[0];
  }

  /**
   * Whether an owner that starts now may need that entry. It starts before the windows that are
   * stored, which in a stall are far behind a lane that goes on.
   */
  boolean isRecent(EntryBoundary entry, EntryBoundary newest) {
    return !entry.isBefore(recentFrom(newest));
  }

  /** Until this node knows where owners start, it goes by the lane's own newest entry. */
  private long recentFrom(EntryBoundary newest) {
    long own = newest.frontier() < Micros.NEVER ? newest.frontier() : newest.reachMicros();
    long start =
        knowsWhereOwnersStart()
            ? oldestReplayed.getAsLong()
            : own - host.layout().settings().recomputeMicros();
    long margin = host.tuning().get(SizeLimit.RECENT_HISTORY_MARGIN_SECONDS) * Micros.SECOND;
    return start - margin;
  }

  boolean knowsWhereOwnersStart() {
    return oldestReplayed.getAsLong() != Micros.BEGINNING;
  }

  /** The lane's proper holders that are away, or if there are none, all members that are. */
  List<Integer> absentHolders(int lane) {
    List<Integer> proper = IntStream.of(properHolders(lane)).filter(isAway).boxed().toList();
    return proper.isEmpty()
        ? IntStream.of(membersWithDisks()).filter(isAway).boxed().toList()
        : proper;
  }

  /**
   * Whether a stand-in copies a lane's old entries too. The absent nodes get time to come back. If
   * they are a whole region, there is so much to copy that an operator decides.
   */
  boolean standInCopiesAll(int lane, int[] holders, long heldMicros) {
    return heldMicros >= host.layout().settings().copyDelayMicros()
        && !awaitsOperator(lane, holders);
  }

  boolean awaitsOperator(int lane, int[] holders) {
    return IntStream.of(properHolders(lane))
        .filter(node -> !contains(holders, node))
        .allMatch(this::isAwayWithItsRegion);
  }

  private boolean isAwayWithItsRegion(int node) {
    int[] region = host.layout().nodesIn(host.layout().cluster().region(node));
    return region.length > 1 && IntStream.of(region).allMatch(isAway);
  }

  static boolean contains(int[] nodes, int node) {
    return IntStream.of(nodes).anyMatch(each -> each == node);
  }
}
