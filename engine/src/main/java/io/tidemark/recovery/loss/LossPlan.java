package io.tidemark.recovery.loss;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.SoundEntry;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.membership.KnownChanges;
import io.tidemark.membership.Lease;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Turns the frozen nodes' reports into a record. It is a pure function of them and of the time.
 *
 * <p>For a lane that is ended, the events that it may have lost fall into three stretches:
 *
 * <pre>
 *  kept in the lane |  in archives only  |  salvaged from the owners  |  unknown  |
 *                 its cut          salvageFrom              the owners' frontier    the fence
 * </pre>
 *
 * The first becomes one lost entry, and the archives stand for it. The second is all that a new
 * owner reads, so owners start from the lanes as if nothing were lost. The windows that the third
 * can affect are incomplete, and keep whatever events any owner or copy has. But the cold store may
 * have windows of the third stretch. As far as those reach, it becomes a lost entry too, and they
 * stay final.
 */
final class LossPlan {
  /** A lane that is ended. Its first holder gathers the salvage. */
  record Ending(int generation, long sinceMicros, List<Integer> holders, SalvagePlan salvage) {
    LaneEnding at(SkipPoint start) {
      return new LaneEnding(
          salvage.lane(), generation, sinceMicros, salvage.kept(), holders, start);
    }
  }

  /** Where a lane is cut, and the times of the events that it may have had after that. */
  private record Tail(LaneRemains lane, LaneRemains.Cut cut, Range times) {}

  private final Layout layout;
  private final LossRecords records;
  private final Ballot ballot;
  private final NavigableMap<Integer, Report> reports;
  private final ColdWindows cold;
  private final Remains remains;
  private final PartitionTimes owned;
  private final Ranges ownedEverywhere;
  private final PartitionTimes standingAlone;
  private final KnownChanges changes;

  /**
   * The time whose changes no participant knows, and whose entries {@code keep} has removed. A
   * backup has such a time if its lanes were copied long after its record of the changes.
   */
  private final Ranges unsearchable;

  private final long storedBeforeMicros;
  private final long salvageFromMicros;
  private final long resumeAtMicros;
  private final long provenMicros;
  private final long fenceMicros;
  private final List<Tail> tails = new ArrayList<>();
  private final List<LostEntries> lost = new ArrayList<>();
  private final List<Ending> endings = new ArrayList<>();

  /**
   * @param passedMicros a time that had passed once all the nodes were frozen
   * @param sound by lane, what {@link RollbackCuts} has found
   */
  LossPlan(
      Layout layout,
      LossRecords records,
      Ballot ballot,
      NavigableMap<Integer, Report> reports,
      ColdReport cold,
      long passedMicros,
      Map<Integer, List<SoundEntry>> sound) {
    this.cold = cold.archives();
    this.layout = layout;
    this.records = records;
    this.ballot = ballot;
    this.reports = reports;
    Map<Integer, Holdings> holdings = new TreeMap<>();
    reports.forEach((node, report) -> holdings.put(node, report.holdings()));
    remains = new Remains(layout, records, holdings, cold, Set.copyOf(ballot.word().named()));
    for (LaneRemains lane : remains.lanes()) {
      lane.holdAgainst(
          reports.values().stream()
              .filter(report -> lane.lane() < report.seen().size())
              .flatMap(report -> report.seen().get(lane.lane()).stream())
              .toList(),
          sound.getOrDefault(lane.lane(), List.of()));
    }
    owned = PartitionTimes.union(reports.values().stream().map(Report::owned));
    ownedEverywhere = owned.inAll(layout.partitions());
    standingAlone = remains.standingAlone();
    KnownChanges known =
        reports.values().stream()
            .map(Report::changes)
            .reduce(cold.changes(), KnownChanges::with)
            .with(new KnownChanges(layout.history(), Micros.BEGINNING, List.of()));
    unsearchable =
        ballot.word().givesUpEntries()
            ? Ranges.of(known.knownBeforeMicros(), removedBeforeMicros())
            : Ranges.NONE;
    changes = known.with(new KnownChanges(List.of(), unsearchable.end(), List.of()));

    Settings settings = layout.settings();
    storedBeforeMicros =
        Math.max(
            highest(Report::storedBeforeMicros),
            remains.archived().ends().min().orElse(Micros.BEGINNING));
    salvageFromMicros = new InfluenceBounds(settings).oldestReplayedMicros(storedBeforeMicros);
    resumeAtMicros =
        LongStream.concat(owned.ends(), remains.archived().ends())
            .reduce(highest(Report::finalBeforeMicros), Math::max);
    provenMicros =
        reports.values().stream()
            .flatMap(report -> report.seen().stream())
            .flatMap(List::stream)
            .mapToLong(CommitPoint::frontierMicros)
            .filter(micros -> micros < Micros.NEVER)
            .reduce(Math.max(remains.passedMicros(), resumeAtMicros), Math::max);
    // This node's clock may be behind, and a lost node's ahead.
    fenceMicros =
        Math.max(passedMicros, provenMicros)
            + 2 * settings.maxUncertaintyMicros()
            + Timing.REFRESH_MICROS
            + Lease.beyondHorizonsMicros(settings);

    if (ballot.word().givesUpEntries()) {
      remains.lanes().forEach(this::judge);
    }
    planSalvage();
  }

  /** No lane has lost a later proposal to {@code keep} on all of its copies. */
  private long removedBeforeMicros() {
    return remains.lanes().stream()
        .flatMap(
            lane ->
                reports.values().stream()
                    .flatMap(report -> report.edgesOf(lane.lane()).stream())
                    .filter(edge -> edge.position() == lane.removedEverywhere()))
        .filter(edge -> edge.reachMicros() > Micros.BEGINNING)
        .mapToLong(edge -> edge.reachMicros() + 1)
        .reduce(Micros.BEGINNING, Math::max);
  }

  /** The plan must be made again with what {@link RollbackCuts} finds in these. */
  List<LaneRemains> rolledBack() {
    return remains.lanes().stream().filter(LaneRemains::isRolledBack).toList();
  }

  /** The latest frontier that any participant has or has heard of, or that the store has. */
  long provenMicros() {
    return provenMicros;
  }

  /** No lost disk has confirmed an event from this time on. */
  long fenceMicros() {
    return fenceMicros;
  }

  List<Ending> endings() {
    return endings;
  }

  /** The record, once each of {@link #endings} has been gathered. */
  LossRecord record(List<LaneEnding> gathered, Optional<Fork> fork) {

    // A member that was added in the unsearchable time had events, which only archives have now.
    Ranges unknown =
        Ranges.of(unsearchable.firstFrom(Micros.BEGINNING), fenceMicros)
            .without(remains.archived().inAll(layout.partitions()));
    Ranges unstored = unknown;
    for (Tail tail : tails) {
      unknown = unknown.with(unknownOf(tail, ownedEverywhere));
      unstored = unstored.with(unknownOf(tail, ownedEverywhere).without(leftToStore(tail)));
    }
    var windows = new IncompleteWindows(Windows.affectedBy(unstored, layout.settings()), Map.of());
    List<LostEntries> allLost =
        Stream.concat(records.lostEntries().stream(), lost.stream()).toList();
    NavigableMap<Integer, Long> disks = new TreeMap<>();
    reports.forEach((node, report) -> disks.put(node, report.disk()));
    return new LossRecord(
        ballot.id(),
        ballot.word().run(),
        disks,
        gathered.stream().sorted(Comparator.comparingInt(LaneEnding::lane)).toList(),
        List.copyOf(lost),
        windows.with(remains.incompleteWithout(allLost)),
        Windows.affectedBy(unknown, layout.settings()).pairs().firstFrom(Micros.BEGINNING),
        storedBeforeMicros,
        changes,
        lostStatements(),
        cold,
        onlyOnDisks(),
        fork);
  }

  private PartitionTimes onlyOnDisks() {
    Ranges harmed = LostEntries.windows(lost, layout.settings());
    NavigableMap<Integer, Ranges> windows = new TreeMap<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      Ranges onDisks = remains.archived().of(partition).without(cold.windows().of(partition));
      windows.put(
          partition,
          records.irreplaceable(partition, layout.settings()).with(harmed).within(onDisks));
    }
    windows.values().removeIf(Ranges::isEmpty);
    return new PartitionTimes(windows);
  }

  /** From the first lost entry that no participant has searched for proposals. */
  private Ranges lostStatements() {
    Ranges gone =
        new Ranges(tails.stream().map(Tail::times).toList()).with(LostEntries.times(lost));
    long fromMicros =
        Math.min(
            gone.firstFrom(changes.knownBeforeMicros()), unsearchable.firstFrom(Micros.BEGINNING));
    return Ranges.of(fromMicros, fenceMicros);
  }

  /**
   * A lane with a recent gap is ended too, even if it could go on. Owners may have the gap's events
   * in memory only, and a lane can take them back only before its frontier has passed them.
   */
  private void judge(LaneRemains lane) {
    List<LostEntries> gaps = remains.onNoDisk(lane);
    long kept =
        gaps.stream()
            .filter(gap -> LostEntries.times(List.of(gap)).end() > salvageFromMicros)
            .mapToLong(gap -> gap.entries().after())
            .min()
            .orElse(Long.MAX_VALUE);
    if (lane.isStranded() || kept < Long.MAX_VALUE) {
      LaneRemains.Cut cut = lane.cut(kept);
      tails.add(new Tail(lane, cut, timesAfter(lane, cut)));
      kept = cut.kept();
    }
    for (LostEntries gap : gaps) {
      if (gap.entries().upTo() <= kept) {
        lost.add(gap);
      }
    }
  }

  private Range timesAfter(LaneRemains lane, LaneRemains.Cut cut) {
    long countedFromMicros =
        Math.min(
            layout.countedFrom(lane.lane()),
            changes.knownBeforeMicros() + Layout.ACTIVATION_DELAY_MICROS);
    long fromMicros = Math.max(cut.fromMicros(), countedFromMicros);
    long reachMicros = lane.mayHaveEvents() ? layout.reachMicros(lane.lane()) : Micros.BEGINNING;
    return new Range(
        fromMicros,
        reachMicros == Micros.BEGINNING ? fromMicros : Math.min(fenceMicros, reachMicros + 1));
  }

  /**
   * An owner can't tell which lane an event came from, and equal copies change no result. So the
   * events of one time go into just one of the ended lanes, whose frontier has not passed them.
   */
  private void planSalvage() {
    tails.sort(Comparator.comparingLong(tail -> tail.times.from()));
    Ranges salvaged = Ranges.NONE;
    for (Tail tail : tails) {
      boolean isCounted = layout.countedFrom(tail.lane.lane()) < Micros.NEVER;
      Ranges times = isCounted ? Ranges.of(tail.times).without(salvaged) : Ranges.NONE;
      salvaged = tail.cut.isExact() ? salvaged.with(times) : salvaged;
      endings.add(ending(tail, times));
    }
  }

  private Ending ending(Tail tail, Ranges salvaged) {
    int lane = tail.lane.lane();
    long kept = tail.cut.kept();
    Range archived = tail.times.within(new Range(Micros.BEGINNING, salvageFromMicros));
    List<MissingEntries> lostEntries = new ArrayList<>();
    for (Range times : leftToStore(tail).with(archived).list()) {
      long after = kept + lostEntries.size();
      lostEntries.add(new MissingEntries(after, after + 1, times.from(), times.until() - 1));
    }
    lostEntries.forEach(entry -> lost.add(new LostEntries(lane, entry)));

    NavigableMap<Integer, Ranges> uncommitted = new TreeMap<>();
    NavigableMap<Integer, Ranges> dumped = new TreeMap<>();
    List<SalvagePlan.OwnerRead> reads = new ArrayList<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      Ranges staysFinal = leftToStore(tail).within(standingAlone.of(partition));
      Ranges incomplete = unknownOf(tail, owned.of(partition)).without(staysFinal);
      Ranges fromOwners = salvaged.within(salvageFromMicros, Micros.NEVER);
      uncommitted.put(partition, incomplete);
      dumped.put(partition, incomplete.within(fromOwners));
      reads.addAll(readsOf(partition, fromOwners));
      reads.addAll(coldReadsOf(partition, salvaged));
    }
    dumped.values().removeIf(Ranges::isEmpty);
    List<Integer> holders = tail.lane.nextHolders(tail.cut);
    long sinceMicros = tail.lane.nextSinceMicros(fenceMicros);
    boolean isClosed = layout.state(lane).compareTo(MemberState.LEAVING) >= 0;
    var salvage =
        new SalvagePlan(
            lane,
            kept,
            kept > 0 && tail.cut.source().isEmpty(),
            LaneEnding.firstTerm(lane, sinceMicros, holders.get(0)),
            lostEntries,
            isClosed ? Micros.NEVER : resumeAtMicros,
            reads,
            tail.lane.beyond(tail.cut),
            new PartitionTimes(uncommitted),
            new PartitionTimes(dumped),
            changes.knownBeforeMicros());
    return new Ending(tail.lane.nextGeneration(), sinceMicros, holders, salvage);
  }

  /**
   * One owner will do for the times of which it has all events. Beyond the best frontier each may
   * have others, and so may any two once a lane has gone back.
   */
  private List<SalvagePlan.OwnerRead> readsOf(int partition, Ranges times) {
    boolean ownersAgree = tails.stream().noneMatch(tail -> tail.lane.isRolledBack());

    List<SalvagePlan.OwnerRead> reads = new ArrayList<>();
    Ranges left = times;
    for (Map.Entry<Integer, Report> report : reports.entrySet()) {
      Ranges complete = report.getValue().owned().of(partition);
      if (!complete.isEmpty()
          || IntStream.of(layout.owners(partition)).anyMatch(report.getKey()::equals)) {
        for (Range range : left.within(complete).list()) {
          reads.add(new SalvagePlan.OwnerRead(report.getKey(), partition, range, true));
        }
        long frontierMicros = (ownersAgree ? owned.of(partition) : complete).end();
        for (Range range : times.within(frontierMicros, Micros.NEVER).list()) {
          reads.add(new SalvagePlan.OwnerRead(report.getKey(), partition, range, false));
        }
        left = ownersAgree ? left.without(complete) : left;
      }
    }
    return reads;
  }

  /**
   * A stored window has events that count, or pair, in the next ones. Owners will compute those.
   */
  private List<SalvagePlan.OwnerRead> coldReadsOf(int partition, Ranges times) {
    long marginMicros = new InfluenceBounds(layout.settings()).neighboursMicros();
    return cold.windows().of(partition).list().stream()
        .flatMap(
            stored ->
                times
                    .within(stored)
                    .within(stored.until() - marginMicros, Micros.NEVER)
                    .list()
                    .stream())
        .map(range -> new SalvagePlan.OwnerRead(LaneRemains.COLD_STORE, partition, range, false))
        .toList();
  }

  private Ranges recent(Tail tail) {
    return Ranges.of(tail.times).within(salvageFromMicros, Micros.NEVER);
  }

  /** The times of which the lane may have had events that owners with those times do not have. */
  private Ranges unknownOf(Tail tail, Ranges ownedTimes) {
    return tail.lane.isRolledBack() ? Ranges.of(tail.times) : recent(tail).without(ownedTimes);
  }

  /**
   * The unknown times that windows in the cold store may stand for, unless the lane has gone back.
   */
  private Ranges leftToStore(Tail tail) {
    return tail.lane.isRolledBack()
        ? Ranges.NONE
        : unknownOf(tail, ownedEverywhere).within(Micros.BEGINNING, remains.coldEndMicros());
  }

  private long highest(ToLongFunction<Report> micros) {
    return reports.values().stream().mapToLong(micros).max().orElseThrow();
  }
}
