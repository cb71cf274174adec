package io.tidemark.recovery.loss;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneConfiguration;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.LaneMembership;
import io.tidemark.lane.fenced.LaneRollback;
import io.tidemark.lane.fenced.LogPosition;
import io.tidemark.lane.fenced.SoundEntry;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.lane.fenced.Terms;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What is left of one lane on the nodes that have answered, and whether it can go on with that. */
public final class LaneRemains {
  /** Stands for a node's number where a copy is the cold store's. It is the last to be read. */
  public static final int COLD_STORE = Integer.MAX_VALUE - 1;

  /**
   * Where a lane is ended.
   *
   * @param kept the last entry that stays
   * @param source a node that has that entry, unless none is kept or only the cold store has it
   * @param fromMicros no later entry had an event with an earlier {@code earliest}
   * @param isExact whether that is the very frontier of the kept entry, and not just a lower bound
   */
  public record Cut(long kept, OptionalInt source, long fromMicros, boolean isExact) {}

  /** Entries beyond a cut that one node has, from {@code after + 1} to {@code upTo}. */
  public record Leftover(int node, long after, long upTo, boolean isCommitted) {}

  private final Layout layout;
  private final int lane;
  private final NavigableMap<Integer, StoredLane> copies;
  private final Set<Integer> heard;
  private final Set<Integer> named;
  private final LaneConfiguration configuration;
  private final Optional<LaneEnding> last;
  private LaneMembership membership;

  /** A backup may know of entries from after a loss of which it has no record. */
  private int seenGeneration;

  /**
   * @param copies by node. One that has answered and is not among them has nothing
   * @param last the lane's latest ending. It may be all that is left of its generation
   * @param named the nodes whose disks an operator calls lost. One that has answered is judged by
   *     the disk that it has now
   */
  public LaneRemains(
      Layout layout,
      int lane,
      Map<Integer, StoredLane> copies,
      Optional<LaneEnding> last,
      Set<Integer> heard,
      Set<Integer> named) {
    this.layout = layout;
    this.lane = lane;
    this.copies = new TreeMap<>(copies);
    this.heard = heard;
    this.named = named;
    this.last = last;
    membership =
        copies.values().stream()
            .map(StoredLane::membership)
            .reduce(LaneMembership.NONE, LaneMembership::merge)
            .with(last.map(LaneEnding::configuration).orElse(LaneConfiguration.NONE));
    configuration = membership.configuration().orFounding(layout.holders(lane));
  }

  /**
   * Finds now what the lane's next election would find: that it lacks an entry which some node has
   * seen committed. Only for the copies of frozen nodes, since any other may merely lag.
   *
   * @param sound what {@link RollbackCuts} has found
   */
  public void holdAgainst(Collection<CommitPoint> seen, List<SoundEntry> sound) {
    seen.forEach(entry -> seenGeneration = Math.max(seenGeneration, entry.generation()));
    LogPosition best = bestOfVoters();
    boolean lacksEntry =
        best.number() < copy(COLD_STORE).committed()
            || seen.stream()
                .filter(entry -> entry.generation() == configuration.generation())
                .anyMatch(entry -> !best.covers(new LogPosition(entry.term(), entry.number())));
    boolean isNews = !isStranded() || membership.isStoppedOnlyByHeir();
    if (lacksEntry && membership.configuration().exists() && isNews) {
      membership = membership.with(LaneRollback.undated(configuration.generation()));
    }
    if (membership.isRolledBack()) {
      Stream.concat(sound.stream(), sharedWithStore().stream()).forEach(this::keepNoMoreThan);
    }
  }

  private void keepNoMoreThan(SoundEntry sound) {
    membership =
        membership.with(
            LaneRollback.after(
                configuration.generation(),
                sound.number(),
                sound.frontierMicros(),
                configuration.doubt()));
  }

  /** The store goes on beyond the longest copy only if it has the same hash at that one's end. */
  private Optional<SoundEntry> sharedWithStore() {
    StoredLane store = copy(COLD_STORE);
    return copiesWithEntries().stream()
        .max(
            Comparator.comparingLong((Integer node) -> copy(node).committed())
                .thenComparing(configuration::hasVoter))
        .filter(configuration::hasVoter)
        .map(this::copy)
        .filter(copy -> copy.committed() < store.committed())
        .filter(copy -> copy.committed() > store.removed())
        .filter(copy -> store.present().contains(copy.committed() - 1))
        .map(copy -> new SoundEntry(copy.committed(), copy.frontierMicros()));
  }

  /** That of each copy's last committed entry. A closed lane's is {@code NEVER}. */
  LongStream frontiers() {
    return copies.values().stream().mapToLong(StoredLane::frontierMicros);
  }

  /** The nodes that have committed entries of it. */
  List<Integer> copiesWithEntries() {
    return copies.keySet().stream()
        .filter(node -> node != COLD_STORE && copy(node).committed() > 0)
        .toList();
  }

  /** Whether that node votes, and no voter's log is ahead of its own. */
  boolean isLongest(int node) {
    return configuration.hasVoter(node) && copy(node).last().covers(bestOfVoters());
  }

  public int lane() {
    return lane;
  }

  /**
   * Whether the lane can't go on, or may lack committed entries at its end. A node that is silent
   * and was not named is taken to have its disk.
   */
  public boolean isStranded() {
    if (!membership.configuration().exists()) {
      // A lane is founded only with all of its holders, since any may know of an earlier life.
      boolean lacksHolder =
          configuration.voters().stream().anyMatch(node -> named.contains(node) || isGone(node));
      return copy(COLD_STORE).committed() > 0
          || (isJoining() ? lacksHolder && !isGone(lane) : lacksHolder || named.isEmpty());
    }
    return !configuration.isQuorum(node -> !isGone(node))
        || isRolledBack()
        || awaitsWhatWasSetAside()
        || (hasLived()
            && (configuration.mayHaveLostEntries(this::isLost, lane)
                || configuration.voters().stream().allMatch(this::hasNothing)));
  }

  /** A joining node saves events only once it knows that it has joined, and would have said so. */
  public boolean mayHaveEvents() {
    return !isJoining() || (membership.configuration().exists() && isLost(lane));
  }

  /** Owners may then have gone past events that the lane had, so their frontiers prove nothing. */
  public boolean isRolledBack() {
    // Damage may have taken its voters back to a generation that a record has ended.
    return membership.isRolledBack()
        || configuration.voters().stream().anyMatch(node -> copy(node).membership().isRolledBack());
  }

  /** The last entry that {@code keep} has removed, and that no copy has any more. */
  long removedEverywhere() {
    Ranges removed = Ranges.of(0, mostRemoved());
    for (StoredLane copy : copies.values()) {
      removed = removed.without(copy.present().within(copy.removed(), Micros.NEVER));
    }
    return Math.max(0, removed.end());
  }

  private long mostRemoved() {
    return copies.values().stream().mapToLong(StoredLane::removed).max().orElse(0);
  }

  /** The committed entries that no copy has, but for those whose loss has been accepted. */
  public List<MissingEntries> onNoDisk(List<MissingEntries> accepted) {
    Ranges lost = Ranges.of(0, mostCommitted()).without(MissingEntries.ranges(accepted));
    return lost.without(present()).list().stream().map(this::withTimes).toList();
  }

  /**
   * The latest cut that keeps no more than so many entries, and none in which copies may differ.
   */
  public Cut cut(long atMost) {
    long limit = mostCommitted();
    long fromMicros = Micros.NEVER;
    if (isRolledBack()) {
      LaneRollback rollback = datedRollback();
      limit = Math.min(limit, rollback.keptEntries());
      fromMicros = rollback.fromMicros();
    }
    long kept = Math.max(mostRemoved(), present().within(0, Math.min(atMost, limit)).end());
    if (kept == 0) {
      return new Cut(0, OptionalInt.empty(), Micros.BEGINNING, true);
    }
    int source =
        copies.keySet().stream()
            .filter(node -> copy(node).present().contains(kept - 1))
            .min(
                Comparator.comparing((Integer node) -> !configuration.hasVoter(node))
                    .thenComparing(node -> node == COLD_STORE)
                    .thenComparing(node -> -copy(node).present().size()))
            .orElseThrow();
    if (kept < limit || !isRolledBack()) {
      fromMicros = Math.min(fromMicros, withTimes(Range.at(kept)).fromMicros());
    }
    boolean isExact = !isRolledBack() && copy(source).committed() == kept;
    return new Cut(
        kept,
        source == COLD_STORE ? OptionalInt.empty() : OptionalInt.of(source),
        fromMicros,
        isExact);
  }

  /** If no witness shows more, only the entries that began the generation are surely the same. */
  private LaneRollback datedRollback() {
    LaneRollback found = membership.rollback();
    if (found.isDated()) {
      return found;
    }
    // A lane's first entry has no events, and none at all would mean that its whole past is lost.
    return last.filter(ending -> ending.generation() == found.generation())
        .filter(ending -> !ending.holders().isEmpty())
        .map(ending -> ending.start().boundary())
        .map(
            start -> new LaneRollback(found.generation(), start.position(), start.frontierMicros()))
        .orElse(new LaneRollback(found.generation(), 1, Micros.BEGINNING));
  }

  /** Whatever the copies have beyond a cut. An entry in which they agree is named only once. */
  public List<Leftover> beyond(Cut cut) {
    List<Leftover> leftovers = new ArrayList<>();
    Ranges taken = Ranges.of(0, cut.kept());
    for (int node : copies.keySet()) {
      StoredLane copy = copy(node);
      for (Range range : copy.present().without(taken).list()) {
        leftovers.add(new Leftover(node, range.from(), range.until(), true));
      }
      taken = isRolledBack() ? taken : taken.with(copy.present());
      long after = Math.max(cut.kept(), copy.committed());
      if (after < copy.last().number()) {
        leftovers.add(new Leftover(node, after, copy.last().number(), false));
      }
    }
    return leftovers;
  }

  /**
   * The next generation's holders: the cut's source first, then the voters that have entries, and
   * then other nodes that have answered. Silent ones get only the seats that are left.
   */
  public List<Integer> nextHolders(Cut cut) {
    return Stream.of(
            cut.source().stream().boxed(),
            configuration.voters().stream().filter(node -> copy(node).committed() > 0),
            IntStream.of(layout.holders(lane, heard::contains)).boxed(),
            heard.stream().sorted(),
            IntStream.of(layout.holders(lane)).boxed())
        .flatMap(nodes -> nodes)
        .distinct()
        .limit(layout.holders(lane).length)
        .toList();
  }

  public int nextGeneration() {
    return Math.max(configuration.generation(), seenGeneration) + 1;
  }

  /** The present, or a later time if the next generation's terms need that to be the highest. */
  public long nextSinceMicros(long nowMicros) {
    long term =
        copies.values().stream()
            .mapToLong(StoredLane::term)
            .reduce(configuration.term(), Math::max);
    return Math.max(nowMicros, Terms.timeAbove(term));
  }

  private boolean isJoining() {
    return layout.state(lane) == MemberState.JOINING;
  }

  private boolean isGone(int node) {
    boolean isRemoved = node < layout.cluster().size() && !layout.isMember(node);
    return !heard.contains(node)
        && (named.contains(node) || isRemoved || membership.incarnationOf(node).isGone());
  }

  private boolean isLost(int node) {
    return heard.contains(node) ? copy(node).blank() : isGone(node);
  }

  /**
   * If all of a lane's voters are lost, the newest configuration that is left may be an old one.
   */
  private boolean hasNothing(int node) {
    return heard.contains(node) ? copy(node).last().number() == 0 : isGone(node);
  }

  /**
   * A change to the members is accepted only once every lane that is counted has run. A copied
   * folder assumes that the lane has, as in {@link LaneHolders#hasLived}.
   */
  private boolean hasLived() {
    return configuration.hasRun()
        || (layout.version() > 0 && !isJoining())
        || mostCommitted() > 0
        || configuration.voters().stream().anyMatch(node -> copy(node).distrusted());
  }

  /** Only a voter's log can end that wait, since no other node can lead. */
  private boolean awaitsWhatWasSetAside() {
    List<Integer> voters = configuration.voters();
    LogPosition best = bestOfVoters();
    return voters.stream().allMatch(node -> heard.contains(node) || isGone(node))
        && voters.stream().anyMatch(node -> !best.covers(copy(node).setAside()));
  }

  private LogPosition bestOfVoters() {
    return configuration.voters().stream()
        .map(node -> copy(node).last())
        .reduce(LogPosition.START, LogPosition::max);
  }

  private StoredLane copy(int node) {
    return copies.getOrDefault(node, StoredLane.empty(lane, LaneMembership.NONE));
  }

  private long mostCommitted() {
    return copies.values().stream().mapToLong(StoredLane::committed).max().orElse(0);
  }

  private Ranges present() {
    return copies.values().stream().map(StoredLane::present).reduce(Ranges.NONE, Ranges::with);
  }

  /** Each copy knows some bounds on the times of those entries, and the narrowest are taken. */
  private MissingEntries withTimes(Range entries) {
    long after = entries.from();
    long upTo = entries.until();
    long fromMicros = Micros.BEGINNING;
    long untilMicros = Micros.NEVER;
    for (StoredLane copy : copies.values()) {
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
