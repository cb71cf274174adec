package io.tidemark.lane.store;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Coverage;
import io.tidemark.history.History;
import io.tidemark.history.NodeConditions;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesRules;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Tells the node's {@link History} who needs which of a lane's chunks, and says what is lacking.
 */
final class ChunkRules implements SeriesRules {
  private final Host host;
  private final History history;
  private final IntFunction<LaneLog> logs;
  private final BooleanSupplier isOutOfRoom;
  private LongSupplier oldestReplayedMicros = () -> Micros.BEGINNING;
  private NodeConditions conditions = new NodeConditions(node -> false, node -> false, () -> false);

  ChunkRules(Host host, History history, IntFunction<LaneLog> logs, BooleanSupplier isOutOfRoom) {
    this.isOutOfRoom = isOutOfRoom;
    this.host = host;
    this.history = history;
    this.logs = logs;
  }

  void takeHints(LongSupplier oldestReplayedMicros, NodeConditions conditions) {
    this.conditions = conditions;
    this.oldestReplayedMicros = oldestReplayedMicros;
  }

  @Override
  public int[] properNodes(int lane) {
    return host.layout().holders(lane);
  }

  @Override
  public int[] currentNodes(int lane) {
    return logs.apply(lane).holders();
  }

  /**
   * An owner that starts now reads from before the windows that are stored, which in a stall are
   * far behind a lane that goes on. Until this node knows how far that is, it goes by the lane.
   */
  @Override
  public long recentFromMicros(int lane) {
    LaneLog log = logs.apply(lane);
    long startMicros = oldestReplayedMicros.getAsLong();
    if (startMicros == Micros.BEGINNING) {
      long frontier = log.frontierAt(log.committed());
      startMicros =
          (frontier < Micros.NEVER ? frontier : log.reachAt(log.committed()))
              - host.layout().settings().recomputeMicros();
    }
    return startMicros - host.tuning().get(SizeLimit.RECENT_HISTORY_MARGIN_SECONDS) * Micros.SECOND;
  }

  @Override
  public Ranges lost(int lane) {
    return MissingEntries.ranges(logs.apply(lane).lost());
  }

  @Override
  public long closedByMicros(int lane) {
    return host.layout().history().stream()
        .filter(
            one ->
                one.change() instanceof MemberChange.Retire retire
                    && retire.lanes().stream().anyMatch(closed -> closed.lane() == lane))
        .mapToLong(Proposal::timeMicros)
        .findFirst()
        .orElse(Micros.NEVER);
  }

  /** A node that has not heard of the activation may be out of date. */
  @Override
  public long emptyBeforeMicros(int lane) {
    long countedFromMicros = host.layout().countedFrom(lane);
    return countedFromMicros == Micros.NEVER ? Micros.BEGINNING : countedFromMicros;
  }

  @Override
  public boolean isOutOfRoom(int lane) {
    return isOutOfRoom.getAsBoolean();
  }

  @Override
  public long endWithMemory(int lane) {
    return logs.apply(lane).committed();
  }

  @Override
  public void onWanted(int lane) {
    logs.apply(lane).chunks().flush();
  }

  /** As {@link Journal#missingHistory}, for one lane. */
  Optional<String> missing(int lane) {
    LaneLog log = logs.apply(lane);
    boolean isProper = IntStream.of(properNodes(lane)).anyMatch(node -> node == host.self());
    String copy = "Its copy of " + host.layout().cluster().name(lane) + "'s lane ";
    if ((log.committed() == 0 || !log.isHeldHere())
        && lane != host.self()
        && host.layout().state(lane) == MemberState.JOINING) {
      return Optional.empty();
    }
    if (isProper && (!log.isHeldHere() || log.committed() == 0)) {
      return Optional.of(copy + "has not joined the lane's holders yet.");
    }
    Ranges lacking = log.missing().without(lost(lane));
    if (lacking.isEmpty() || !log.isHeldHere() || properNodes(lane).length == 0) {
      return Optional.empty();
    }
    String which =
        lacking.list().size() == 1
            ? MissingEntries.describe(lacking.list().get(0))
            : "%d entries, up to entry %d".formatted(lacking.size(), lacking.end());
    return Optional.of(
        copy + "lacks " + which + ", " + history.prospect(SeriesId.lane(lane)) + ".");
  }

  /** The span of the gaps that keep a reader waiting, and that no node has offered. */
  Optional<UnavailableEntries> unavailable(int lane) {
    SeriesId id = SeriesId.lane(lane);
    List<Range> gaps =
        history.unavailable(id).list().stream()
            .filter(gap -> history.isAwaited(id, gap) && mayBeReplayed(lane, gap))
            .toList();
    if (gaps.isEmpty()) {
      return Optional.empty();
    }
    MissingEntries span =
        logs.apply(lane).reader().withTimes(gaps.get(0).from(), gaps.get(gaps.size() - 1).until());
    return Optional.of(new UnavailableEntries(lane, span, absentHolders(lane)));
  }

  /** While it is not known where owners start, only their requests tell what they need. */
  private boolean mayBeReplayed(int lane, Range gap) {
    Coverage coverage = logs.apply(lane).catalog().coverage();
    return oldestReplayedMicros.getAsLong() == Micros.BEGINNING
        || coverage
            .gapAt(gap.from())
            .filter(span -> !span.end().isBefore(recentFromMicros(lane)))
            .isPresent();
  }

  /** The lane's proper holders that are away, or if there are none, all members that are. */
  private List<Integer> absentHolders(int lane) {
    Layout layout = host.layout();
    List<Integer> proper =
        IntStream.of(layout.holders(lane)).filter(conditions.isAway()).boxed().toList();
    return proper.isEmpty()
        ? IntStream.of(layout.members())
            .filter(conditions.isAway().and(conditions.isGone().negate()))
            .boxed()
            .toList()
        : proper;
  }
}
