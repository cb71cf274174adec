package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.lane.fenced.FencedLanes.Unseen;
import io.tidemark.node.ReplicaStatus.HeldLane;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The windows that may have lost events, and lie after all surviving ones. If no lane has kept a
 * majority, the lost nodes may have run the cluster alone until an operator named them, or all had
 * been started anew. To a survivor that was cut off that looks like a stall, and it would give
 * those windows as zeros.
 */
final class UnseenWindows {
  private final Host host;

  /** The loop's time by which the named disks had been lost. */
  private long lostByMicros;

  private long firstWindow = Micros.NEVER;
  private List<Integer> unheard = List.of();

  UnseenWindows(Host host) {
    this.host = host;
  }

  /** The named disks were lost before now, and the lanes that this word forces resume later. */
  void beginWord() {
    lostByMicros = host.loop().nowMicros();
    firstWindow = Micros.NEVER;
    unheard = List.of();
  }

  /**
   * @param silent the members that were not named, and are not in the survey
   */
  void take(Collection<PeerStatus> survey, Set<Integer> named, List<Integer> silent) {
    Layout layout = host.layout();
    List<HeldLane> copies =
        DiskLoss.votersCopies(survey)
            .filter(copy -> copy.lane() < layout.cluster().size())
            .filter(copy -> layout.countedFrom(copy.lane()) != Micros.NEVER)
            .toList();
    boolean someLaneMaySave =
        IntStream.of(layout.nodes(MemberState.ACTIVE))
            .mapToLong(lane -> copies.stream().filter(copy -> copy.lane() == lane).count())
            .anyMatch(count -> 2 * count > layout.cluster().replicas());
    unheard = someLaneMaySave ? List.of() : silent;
    firstWindow =
        someLaneMaySave ? Micros.NEVER : Math.max(firstAtRisk(copies), firstWithoutEvents(survey));
    List<PeerStatus> back = survey.stream().filter(one -> named.contains(one.node())).toList();
    if (back.size() == named.size()) {
      long allUpMicros = back.stream().mapToLong(PeerStatus::uptimeMicros).min().orElse(0);
      lostByMicros = Math.min(lostByMicros, host.loop().nowMicros() - allUpMicros);
    }
  }

  /** The window of the earliest time at which a lane may have lost events. */
  private long firstAtRisk(List<HeldLane> copies) {
    return copies.stream()
        .filter(copy -> copy.frontierMicros() > Micros.BEGINNING)
        .collect(Collectors.toMap(HeldLane::lane, HeldLane::frontierMicros, Math::max))
        .values()
        .stream()
        .min(Long::compare)
        .map(host.layout().settings()::windowOf)
        .orElse(Micros.NEVER);
  }

  /** A reach bounds each event's {@code earliest}, but its midpoint decides its window. */
  private long firstWithoutEvents(Collection<PeerStatus> survey) {
    Settings settings = host.layout().settings();
    long reachMicros =
        survey.stream()
            .flatMap(one -> one.copies().lanes().stream())
            .mapToLong(HeldLane::reachMicros)
            .reduce(Micros.BEGINNING, Math::max);
    return settings.windowOf(reachMicros + (settings.maxUncertaintyMicros() + 1) / 2)
        + settings.windowMicros();
  }

  /** Those that may have later entries. No lane may be forced until a survey has them too. */
  List<Integer> unheard() {
    return unheard;
  }

  /**
   * @param passedMicros a time that has surely passed by now
   */
  Unseen windows(long passedMicros) {
    Settings settings = host.layout().settings();
    long lostBy = passedMicros - (host.loop().nowMicros() - lostByMicros);
    long until = settings.windowOf(lostBy);
    return new Unseen(firstWindow < until ? Ranges.of(firstWindow, until) : Ranges.NONE, lostBy);
  }
}
