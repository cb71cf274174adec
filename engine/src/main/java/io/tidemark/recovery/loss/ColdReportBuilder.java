package io.tidemark.recovery.loss;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Boundary;
import io.tidemark.history.ClusterTimes;
import io.tidemark.history.Coverage;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.history.cold.DescriptionChooser.Choice;
import io.tidemark.history.cold.SeriesSnapshot;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.membership.KnownChanges;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes the {@link ColdReport}, once all nodes have reported. It only reads, so a full store will
 * do. An upload that ends later is superseded by the record.
 */
final class ColdReportBuilder {
  private final NodeParts node;
  private final Layout layout;
  private final RetriedStoreReads reads;
  private final LossRecords records;
  private final NavigableMap<Integer, StoredLane> lanes = new TreeMap<>();
  private final NavigableMap<Integer, Ranges> windows = new TreeMap<>();
  private final Map<Integer, SeriesSnapshot> archives = new TreeMap<>();
  private ClusterTimes times = ClusterTimes.UNKNOWN;
  private long describedBeforeMicros = Micros.BEGINNING;

  ColdReportBuilder(NodeParts node, RetriedStoreReads reads, LossRecords records) {
    this.records = records;
    this.node = node;
    this.reads = reads;
    layout = node.host().layout();
  }

  /** Calls back with the store's description of the cluster, if it has one. */
  void start(Collection<Report> reports, Consumer<Optional<RecordsNotice>> done) {
    List<Supplier<Runnable>> readings = new ArrayList<>();
    for (int number = 0; number < layout.cluster().size(); number++) {
      int lane = number;
      List<Boundary> edges =
          reports.stream().flatMap(report -> report.edgesOf(lane).stream()).distinct().toList();
      Ranges suspects = onNoDisk(lane, reports);
      readings.add(
          reading(SeriesId.lane(lane), copy -> asDisk(lane, copy.without(suspects), edges), lanes));
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      readings.add(reading(SeriesId.archive(partition), copy -> copy, archives));
    }
    readAll(readings, () -> readArchives(reports, done));
  }

  /**
   * A window whose entries are lost depends on the store alone. If its owner runs, and has not been
   * able to leave it to the store, it is read back.
   */
  private void readArchives(Collection<Report> reports, Consumer<Optional<RecordsNotice>> done) {
    ColdStore store = node.history().coldStore().orElseThrow();
    Ranges lostTimes =
        lanes.values().stream()
            .map(lane -> MissingEntries.times(lane.missing()))
            .reduce(records.missingFromLanes(), Ranges::with);
    Ranges dependent = Windows.affectedBy(lostTimes, layout.settings()).pairs();
    var archived = PartitionTimes.union(reports.stream().map(one -> one.holdings().archived()));
    List<Supplier<Runnable>> readings = new ArrayList<>();
    for (var archive : archives.entrySet()) {
      int partition = archive.getKey();
      Ranges held = archived.of(partition);
      Ranges suspects =
          dependent
              .with(records.irreplaceable(partition, layout.settings()))
              .within(Micros.BEGINNING, held.end())
              .without(held);
      readings.add(
          () -> {
            Ranges found = windowsOf(archive.getValue(), suspects);
            return () -> windows.put(partition, found);
          });
    }
    // A description is written before the manifests that vouch for it, so it comes last.
    readAll(readings, () -> readDescription(store, done));
  }

  private void readDescription(ColdStore store, Consumer<Optional<RecordsNotice>> done) {
    var descriptions = new DescriptionChooser(store);
    long cutMicros = records.endings().mapToLong(LaneEnding::sinceMicros).max().orElse(0);
    Runnable choose =
        () ->
            reads.read(
                () -> descriptions.newest(node.description(), cutMicros, this::layoutWith),
                choice -> {
                  choice.ifPresent(one -> describedBeforeMicros = one.describedBeforeMicros());
                  done.accept(choice.map(Choice::description));
                });
    reads.read(
        descriptions::series,
        all ->
            reads.readAll(
                all.stream()
                    .<Supplier<DescriptionChooser>>map(id -> () -> descriptions.note(id))
                    .toList(),
                noted -> choose.run()));
  }

  private Layout layoutWith(RecordsNotice described) {
    return layout.fits(described.changes()) ? layout.upTo(described.changes()) : layout;
  }

  /** {@code changes} are those of the description, unless they are not this cluster's any more. */
  ColdReport report(Optional<List<Proposal>> changes) {
    return new ColdReport(
        List.copyOf(lanes.values()),
        new ColdWindows(new PartitionTimes(windows), times.startedMicros()),
        changes
            .map(
                accepted ->
                    new KnownChanges(
                        accepted, describedBeforeMicros, List.of(), times.newestKeyMicros()))
            .orElse(KnownChanges.NONE));
  }

  /**
   * A description, with the changes that a node knows of from after the last upload. An earlier one
   * that the store lacks was lost, and is not added. The two lists must fit.
   */
  RecordsNotice withLaterChanges(RecordsNotice described, List<Proposal> known) {
    int stored = described.changes().size();
    return known.size() > stored && known.get(stored).timeMicros() >= describedBeforeMicros
        ? new RecordsNotice(described.records(), known)
        : described;
  }

  private <T> Supplier<Runnable> reading(
      SeriesId id, Function<SeriesSnapshot, T> summary, Map<Integer, T> into) {
    Supplier<SeriesSnapshot> newest = node.history().coldSnapshot(id);
    return () -> {
      SeriesSnapshot copy = newest.get();
      T found = summary.apply(copy);
      return () -> {
        times = times.and(copy.clusterTimes());
        into.put(id.number(), found);
      };
    };
  }

  /** Each reading runs in a job, and returns what notes its result on the loop. */
  private void readAll(List<Supplier<Runnable>> readings, Runnable next) {
    reads.readAll(
        readings,
        notes -> {
          notes.forEach(Runnable::run);
          next.run();
        });
  }

  /**
   * What a current holder lacks, and no node has. The store may have lost it, so it is read back.
   */
  private static Ranges onNoDisk(int lane, Collection<Report> reports) {
    List<StoredLane> copies =
        reports.stream()
            .flatMap(report -> report.holdings().lanes().stream())
            .filter(copy -> copy.lane() == lane)
            .toList();
    Ranges lacking =
        MissingEntries.ranges(
            copies.stream()
                .filter(StoredLane::isCurrent)
                .flatMap(copy -> copy.missing().stream())
                .toList());
    return copies.stream().map(StoredLane::present).reduce(lacking, Ranges::without);
  }

  /** The owners want the {@code suspects}, even if a shorter {@code keep} once removed them. */
  private static Ranges windowsOf(SeriesSnapshot archive, Ranges suspects) {
    Coverage coverage = archive.without(suspects).coverage();
    Ranges removed = Ranges.of(Micros.BEGINNING, coverage.removed().position());
    return coverage.present().with(removed.without(suspects));
  }

  /** Entries that may be of another chain than the disks' count as if they were not committed. */
  private static StoredLane asDisk(int lane, SeriesSnapshot copy, List<Boundary> edges) {
    Coverage coverage = copy.coverage();
    Boundary end = endOfSharedChain(copy, edges);
    List<MissingEntries> holes =
        coverage.gapSpans().stream()
            .filter(hole -> hole.end().position() <= end.position())
            .map(
                hole ->
                    new MissingEntries(
                        hole.start().position(),
                        hole.end().position(),
                        hole.start().frontierMicros(),
                        hole.end().reachMicros()))
            .toList();
    return StoredLane.inColdStore(
        lane, coverage.removed().position(), end, coverage.end().position(), holes);
  }

  /**
   * The store has another chain if all of the lane's disks once went back unnoticed. It then counts
   * only up to the last place at which it has the hash that a disk has.
   */
  private static Boundary endOfSharedChain(SeriesSnapshot copy, List<Boundary> edges) {
    Coverage coverage = copy.coverage();
    List<Boundary> newestFirst =
        edges.stream()
            .filter(edge -> edge.hash().isKnown() && coverage.has(edge.position() - 1))
            .sorted(Comparator.comparingLong(Boundary::position).reversed())
            .toList();
    boolean hasParted = false;
    for (Boundary edge : newestFirst) {
      if (!copy.boundaryAt(edge.position()).hash().contradicts(edge.hash())) {
        return hasParted ? edge : coverage.end();
      }
      hasParted = true;
    }
    return hasParted ? coverage.removed() : coverage.end();
  }
}
