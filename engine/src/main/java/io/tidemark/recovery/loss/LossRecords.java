package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.LostStatements;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every loss that a cluster has accepted. They never change while an engine runs.
 *
 * @param inherited the losses that were accepted in folders of format 8, or that an import came
 *     with, as one first record
 * @param agreed the later ones, in order
 */
public record LossRecords(LossRecord inherited, List<LossRecord> agreed) {
  public static final LossRecords NONE = new LossRecords(LossRecord.NOTHING, List.of());

  /** For an audit: those that are in force in one folder. It blocks, and writes nothing. */
  public static LossRecords savedOn(Disk disk, Settings settings) throws IOException {
    return LossState.savedOn(disk, settings).records();
  }

  /** Those of a history that was made from an export which lacks events. */
  public static LossRecords imported(IncompleteWindows incomplete) {
    return new LossRecords(LossRecord.inherited(Stream.of(), Stream.of(), incomplete), List.of());
  }

  public static LossRecords read(WireReader in, ChangeLists lists) {
    return new LossRecords(LossRecord.read(in, lists), in.list(one -> LossRecord.read(one, lists)));
  }

  public WireWriter writeTo(WireWriter out, ChangeLists lists) {
    return inherited.writeTo(out, lists).list(agreed, (to, record) -> record.writeTo(to, lists));
  }

  /** In order. A record's number is its place here, counted from 1. */
  public List<LossRecord> list() {
    return Stream.concat(Stream.of(inherited), agreed.stream())
        .filter(record -> !record.equals(LossRecord.NOTHING))
        .toList();
  }

  /**
   * Tells these records from any others, even from those of a cluster that was restored from a
   * backup and has given the same numbers to other losses.
   */
  public int epoch() {
    byte[] bytes = writeTo(new WireWriter(), new ChangeLists()).toBytes();
    return equals(NONE) ? 0 : Checksums.of(bytes, 0, bytes.length);
  }

  /** Whether the agreed records of one are the start of the other's. */
  public boolean fits(LossRecords other) {
    int shared = Math.min(agreed.size(), other.agreed.size());
    return agreed.subList(0, shared).equals(other.agreed.subList(0, shared));
  }

  /** With what the others add, if they {@link #fits fit}. Format 8 only merged its losses too. */
  public LossRecords merge(LossRecords other) {
    if (!fits(other)) {
      return this;
    }
    LossRecord both =
        LossRecord.inherited(
            Stream.concat(inherited.endings().stream(), other.inherited.endings().stream()),
            Stream.concat(inherited.lost().stream(), other.inherited.lost().stream())
                .filter(lost -> isCurrentIn(lost, other) || other.isCurrentIn(lost, this)),
            inherited.incomplete().with(other.inherited.incomplete()));
    return new LossRecords(both, other.agreed.size() > agreed.size() ? other.agreed : agreed);
  }

  /** Inherited entries are numbered in the newest generation that their folder knew of. */
  private boolean isCurrentIn(LostEntries lost, LossRecords other) {
    return inherited.lost().contains(lost)
        && (lost.hasOnlyTimes()
            || inheritedGeneration(lost.lane()) >= other.inheritedGeneration(lost.lane()));
  }

  private int inheritedGeneration(int lane) {
    return inherited.endings().stream()
        .filter(ending -> ending.lane() == lane)
        .mapToInt(LaneEnding::generation)
        .max()
        .orElse(0);
  }

  LossRecords with(LossRecord next) {
    return new LossRecords(inherited, Stream.concat(agreed.stream(), Stream.of(next)).toList());
  }

  public IncompleteWindows incomplete() {
    return list().stream()
        .map(LossRecord::incomplete)
        .reduce(IncompleteWindows.NONE, IncompleteWindows::with);
  }

  /** Whether no record has yet said which windows the {@link InheritedLosses} leave incomplete. */
  public boolean awaitsUpgrade(Settings settings) {
    IncompleteWindows.Windows named = inherited.incomplete().everywhere();
    return agreed.isEmpty()
        && !named
            .with(IncompleteWindows.Windows.affectedBy(missingFromLanes(), settings))
            .equals(named);
  }

  public LostStatements lostStatements() {
    return new LostStatements(
        agreed.stream().map(LossRecord::lostStatements).reduce(Ranges.NONE, Ranges::with));
  }

  /** The record that one run of the operator's command has made. Run 0 is like no other. */
  public Optional<LossRecord> madeBy(long run) {
    return agreed.stream().filter(record -> run != 0 && record.run() == run).findFirst();
  }

  /** Oldest first. */
  public List<Fork> forks() {
    return agreed.stream().flatMap(record -> record.fork().stream()).toList();
  }

  public Optional<Fork> lastFork() {
    return forks().stream().reduce((earlier, later) -> later);
  }

  /** The identity under these records, of the cluster that was founded with the other. */
  public int identity(int founding) {
    return lastFork().map(Fork::identity).orElse(founding);
  }

  /** The other way round. */
  public int foundingIdentity(int identity) {
    return forks().stream().findFirst().map(Fork::parent).orElse(identity);
  }

  /** Whether the cluster has had that identity, and has left it. */
  public boolean descendsFrom(int identity) {
    return forks().stream().anyMatch(fork -> fork.parent() == identity);
  }

  /** Leaves out those whose numbers a later generation has used again. */
  public List<LostEntries> lostEntries() {
    List<LostEntries> lost = new ArrayList<>();
    for (LossRecord record : list()) {
      for (LaneEnding ending : record.endings()) {
        lost.removeIf(one -> one.lane() == ending.lane() && one.entries().upTo() > ending.kept());
      }
      lost.addAll(record.lost());
    }
    return lost;
  }

  public List<MissingEntries> lostEntries(int lane) {
    return lostEntries().stream()
        .filter(lost -> lost.lane() == lane)
        .map(LostEntries::entries)
        .toList();
  }

  /** Oldest first. */
  public List<LaneEnding> endingsOf(int lane) {
    return endings().filter(ending -> ending.lane() == lane).toList();
  }

  /** Where the {@code earliest} of the lost entries' events lay. */
  public Ranges missingFromLanes() {
    return LostEntries.times(lostEntries());
  }

  /**
   * The windows of a partition that some archive had when the lanes lost events of them, and still
   * had at each later record. Whether final or incomplete, they would be poorer if computed again.
   */
  public Ranges irreplaceable(int partition, Settings settings) {
    Ranges windows = Ranges.NONE;
    for (LossRecord record : agreed) {
      windows = record.irreplaceable(partition, windows, settings);
    }
    return windows;
  }

  /** Where a partition's windows in the cold store ended, when a record last counted them. */
  public long coldBeforeMicros(int partition) {
    return agreed.stream()
        .flatMapToLong(record -> record.cold().endOf(partition).stream())
        .reduce(Micros.BEGINNING, (earlier, later) -> later);
  }

  /** Oldest first. */
  Stream<LaneEnding> endings() {
    return list().stream().flatMap(record -> record.endings().stream());
  }

  Optional<LaneEnding> lastEnding(int lane) {
    return endings().filter(ending -> ending.lane() == lane).reduce((earlier, later) -> later);
  }
}
