package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.membership.LostHistory;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What it would cost to take an operator's word that some nodes' disks are lost, as one node sees
 * it after a survey. Only the disks of the nodes that answered count as surviving.
 *
 * @param intact the named nodes that answered and still have their data, unless the word is
 *     repeated
 * @param unheard the members that were not named and did not answer
 * @param tails the lanes that have lost a majority, and so perhaps their newest entries
 * @param history older entries that no node which answered has, unless their loss was accepted
 */
public record DiskLoss(
    List<Integer> intact, List<Integer> unheard, List<Tail> tails, List<LostHistory.Item> history) {

  /** Events with an {@code earliest} from that time on may have been on the lost disks alone. */
  public record Tail(int lane, long fromMicros) {
    /** The first window with an authorization that a lost signal may have paired with. */
    public long resultsWithheldFromMicros(Settings settings) {
      long reachMicros = (settings.maxUncertaintyMicros() + 1) / 2 + settings.withinMicros();
      return settings.windowOf(Math.max(0, fromMicros) - reachMicros);
    }

    /** No authorization of an earlier window needs a withheld one for its pairs. */
    public long lookupsWithheldFromMicros(Settings settings) {
      long reachMicros = 2 * settings.maxUncertaintyMicros() + settings.withinMicros();
      return settings.windowOf(resultsWithheldFromMicros(settings) - reachMicros);
    }
  }

  /** How far before and after lost older history a window may lie that is never computed. */
  public static long resultsMarginMicros(Settings settings) {
    return settings.recomputeMicros() + settings.windowMicros();
  }

  /** The same for the windows whose authorizations may need such a one for their pairs. */
  public static long lookupsMarginMicros(Settings settings) {
    return resultsMarginMicros(settings) + new InfluenceBounds(settings).marginMicros();
  }

  /** How far an operator's word goes. */
  public enum Declaration {
    /** It only asks what would happen. */
    DRY_RUN,
    /** The disks are gone, provided that no saved event goes with them. */
    GONE,
    /** The disks are gone, whatever goes with them. */
    ACCEPT_LOSS
  }

  /**
   * One of the times that an operator's word is told to a node.
   *
   * @param repeated whether the word was accepted before. A named node may have been filled again
   *     since, and is then not refused: the names decide who forces a lane, so they must not change
   * @param run tells this word from an earlier one with the same names, or is 0. One run forces a
   *     lane at most once
   * @param back the named nodes that have answered since the word was first given
   */
  public record Telling(boolean repeated, long run, Set<Integer> back) {}

  static DiskLoss of(
      Layout layout,
      Collection<PeerStatus> survey,
      Set<Integer> named,
      boolean repeated,
      List<Integer> lanesWithoutMajority,
      LostHistory accepted) {
    Set<Integer> heard = survey.stream().map(PeerStatus::node).collect(Collectors.toSet());
    Map<Integer, List<StoredLane>> copies =
        survey.stream()
            .flatMap(one -> one.copies().stored().stream())
            .filter(copy -> copy.lane() < layout.cluster().size())
            .collect(Collectors.groupingBy(StoredLane::lane, TreeMap::new, Collectors.toList()));
    copies.replaceAll((lane, all) -> sinceLastForced(all));
    List<Integer> unheard =
        IntStream.of(layout.members())
            .filter(node -> !named.contains(node) && !heard.contains(node))
            .boxed()
            .toList();
    // If all of a lane's voters are lost, its forcer may know only of earlier ones that are not.
    Set<Integer> held = lanesWithAVotersCopy(survey);
    Stream<Integer> leftToFormerHolders =
        copies.keySet().stream()
            .filter(lane -> unheard.isEmpty() && !held.contains(lane))
            .filter(lane -> layout.countedFrom(lane) != Micros.NEVER);
    return new DiskLoss(
        survey.stream()
            .filter(one -> !repeated && named.contains(one.node()) && one.copies().hasItsData())
            .map(PeerStatus::node)
            .toList(),
        unheard,
        Stream.concat(lanesWithoutMajority.stream(), leftToFormerHolders)
            .distinct()
            .map(lane -> new Tail(lane, frontierMicros(copies.getOrDefault(lane, List.of()))))
            .toList(),
        copies.values().stream().flatMap(lane -> onNoDisk(lane, accepted).stream()).toList());
  }

  /** The lanes of which some node that answered is a voter, and has entries. */
  static Set<Integer> lanesWithAVotersCopy(Collection<PeerStatus> survey) {
    return votersCopies(survey).map(ReplicaStatus.HeldLane::lane).collect(Collectors.toSet());
  }

  static Stream<ReplicaStatus.HeldLane> votersCopies(Collection<PeerStatus> survey) {
    return survey.stream()
        .flatMap(
            one ->
                one.copies().lanes().stream()
                    .filter(copy -> copy.committed() > 0 && copy.holders().contains(one.node())));
  }

  /** Whether a node acts on that word. */
  public boolean allows(Declaration word) {
    return intact.isEmpty()
        && (word == Declaration.ACCEPT_LOSS
            || (word == Declaration.GONE && tails.isEmpty() && history.isEmpty()));
  }

  /** A copy that has missed a forced change may have entries that the lane went on without. */
  private static List<StoredLane> sinceLastForced(List<StoredLane> copies) {
    int newest = copies.stream().mapToInt(StoredLane::timesForced).max().orElseThrow();
    return copies.stream().filter(copy -> copy.timesForced() == newest).toList();
  }

  private static long frontierMicros(List<StoredLane> copies) {
    return copies.stream().mapToLong(StoredLane::frontierMicros).max().orElse(Micros.BEGINNING);
  }

  /** Whatever no copy has is missing from the longest one too, so its gaps are the candidates. */
  private static List<LostHistory.Item> onNoDisk(List<StoredLane> copies, LostHistory accepted) {
    StoredLane longest =
        copies.stream().max(Comparator.comparingLong(StoredLane::committed)).orElseThrow();
    Ranges lost =
        MissingEntries.ranges(longest.missing())
            .without(
                MissingEntries.ranges(accepted.entries(longest.lane(), longest.timesForced())));
    for (StoredLane copy : copies) {
      lost =
          lost.without(
              Ranges.of(0, copy.committed()).without(MissingEntries.ranges(copy.missing())));
    }
    return lost.list().stream()
        .map(range -> withTimes(range.from(), range.until(), copies))
        .map(entries -> new LostHistory.Item(longest.lane(), longest.timesForced(), entries))
        .toList();
  }

  /** Each copy knows some bounds on the times of those entries, and the narrowest are taken. */
  private static MissingEntries withTimes(long after, long upTo, List<StoredLane> copies) {
    long fromMicros = Micros.BEGINNING;
    long untilMicros = Micros.NEVER;
    for (StoredLane copy : copies) {
      if (copy.committed() <= after) {
        fromMicros = Math.max(fromMicros, copy.frontierMicros());
      }
      for (MissingEntries gap : copy.missing()) {
        fromMicros = gap.after() <= after ? Math.max(fromMicros, gap.fromMicros()) : fromMicros;
        untilMicros = gap.upTo() >= upTo ? Math.min(untilMicros, gap.untilMicros()) : untilMicros;
      }
    }
    return new MissingEntries(after, upTo, fromMicros, untilMicros);
  }
}
