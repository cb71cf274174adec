package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.node.ReplicaStatus.HeldLane;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The windows of which no surviving disk has anything. If no lane has kept a majority, the lost
 * nodes may have run the cluster alone until an operator named them, or all had been started anew.
 * To a survivor that was cut off that looks like a stall, and it would give those windows as zeros.
 */
final class UnseenWindows {
  private final Host host;

  /** The loop's time by which the named disks had been lost. */
  private long lostByMicros;

  private long fromMicros = Micros.NEVER;
  private List<Integer> unheard = List.of();

  UnseenWindows(Host host) {
    this.host = host;
  }

  /** The named disks were lost before now, and the lanes that this word forces resume later. */
  void beginWord() {
    lostByMicros = host.loop().nowMicros();
    fromMicros = Micros.NEVER;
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
    fromMicros = someLaneMaySave ? Micros.NEVER : endMicros(copies);
    List<PeerStatus> back = survey.stream().filter(one -> named.contains(one.node())).toList();
    if (back.size() == named.size()) {
      long allUpMicros = back.stream().mapToLong(PeerStatus::uptimeMicros).min().orElse(0);
      lostByMicros = Math.min(lostByMicros, host.loop().nowMicros() - allUpMicros);
    }
  }

  private static long endMicros(List<HeldLane> copies) {
    return copies.stream()
        .flatMapToLong(copy -> LongStream.of(copy.frontierMicros(), copy.reachMicros()))
        .filter(micros -> micros > Micros.BEGINNING && micros < Micros.NEVER)
        // A follower's newest entries are saved before it hears so.
        .map(micros -> micros + Timing.ROUND_TRIP_MICROS)
        .max()
        .orElse(Micros.NEVER);
  }

  /** Those that may have later entries. No lane may be forced until a survey has them too. */
  List<Integer> unheard() {
    return unheard;
  }

  /**
   * @param passedMicros a time that has surely passed by now
   */
  Ranges windows(long passedMicros) {
    Settings settings = host.layout().settings();
    long first = settings.windowOf(fromMicros) + settings.windowMicros();
    long until = settings.windowOf(passedMicros - (host.loop().nowMicros() - lostByMicros));
    return first < until ? Ranges.of(first, until) : Ranges.NONE;
  }
}
