package io.tidemark.cli.audit;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.lane.store.GivenUpEntries;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.membership.SavedChanges;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.recovery.loss.LossRecord;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Exports, once each, the events that disks have brought back and the cluster has gone on without.
 * They are among the {@link GivenUpEntries}, or anywhere in a folder that has not installed the
 * loss. Both also have events that count, so they are sorted together with the cluster's.
 *
 * <p>Where {@code keep} has removed the cluster's events, only a final window shows that one has
 * counted. Of any other nothing can be said, and the export fails.
 */
final class GivenUpEvents {
  /**
   * A folder that has brought events back.
   *
   * @param schema what it calls its fields
   * @param unknownFromMicros as in the first {@link LossRecord} that it has missed
   */
  private record Origin(Schema schema, long unknownFromMicros) {}

  private final DataFolders folders;
  private final Settings settings;
  private final ExternalSorter sorter;
  private final EntryDecoder decoder = new EntryDecoder(partition -> true);
  private final LongSummaryStatistics times = new LongSummaryStatistics();

  /** The last is being read. */
  private final List<Origin> origins = new ArrayList<>();

  /** The {@code earliest} of the events that may have counted or not. */
  private final LongSummaryStatistics undecided = new LongSummaryStatistics();

  private final Map<Integer, List<StoredFinals>> archivesByPartition = new HashMap<>();

  private final Ranges incomplete;
  private final Ranges missingFromLanes;

  /** All earlier windows are final, and so lack nothing. */
  private final long fromMicros;

  private GivenUpEvents(DataFolders folders, Path scratch) {
    this.folders = folders;
    settings = folders.layout().settings();
    sorter = new ExternalSorter(scratch, ParallelJobs.BUDGET_BYTES);
    incomplete = folders.incomplete().anywhere().totals();
    missingFromLanes = folders.losses().missingFromLanes();
    fromMicros = incomplete.firstFrom(Micros.BEGINNING);
  }

  /**
   * @param decidedFromMicros earlier events that may have counted are left out without a failure
   * @param scratch the caller deletes it afterwards
   */
  static void export(DataFolders folders, Path file, long decidedFromMicros, Path scratch)
      throws IOException {
    if (folders.losses().list().isEmpty()) {
      throw new SetupException(
          "None of these folders knows of an accepted loss, so --given-up can't tell what was given up. Name the members' folders too.");
    }
    var events = new GivenUpEvents(folders, scratch);
    for (Path data : folders.byNode().values()) {
      events.addSetAside(data, Schema.EMPTY);
    }
    for (Path data : folders.behindALoss()) {
      Disk folder = FolderDisk.forReading(data);
      Schema schema =
          SavedChanges.read(folder).map(saved -> saved.layout().schema()).orElse(Schema.EMPTY);
      events.addSetAside(data, schema);
      events.beginOrigin(schema, LossRecords.savedOn(folder, events.settings).list().size());
      events.addWhole(folder);
    }
    long removedReachMicros = events.addWhatCounts(scratch);
    try (ExportFile out = new ExportFile(file)) {
      events.writeTo(out, removedReachMicros, decidedFromMicros);
    }
    if (events.undecided.getCount() > 0) {
      throw new SetupException(
          "%s lacks %,d of the events that were brought back. They may have counted or not, since keep has removed the cluster's events of their time. Name backups of the members' folders from soon after the loss, or go without those events with --from %d."
              .formatted(file, events.undecided.getCount(), events.undecided.getMax() + 1));
    }
  }

  private void beginOrigin(Schema schema, int knownRecords) {
    long unknownFromMicros =
        folders.losses().list().stream()
            .skip(knownRecords)
            .mapToLong(LossRecord::unknownFromMicros)
            .min()
            .orElse(Micros.BEGINNING);
    origins.add(new Origin(schema, unknownFromMicros));
  }

  private void addSetAside(Path data, Schema schema) throws IOException {
    for (String record : FolderDisk.forReading(data).list(GivenUpEntries.FOLDER)) {
      Disk folder = FolderDisk.forReading(data.resolve(GivenUpEntries.FOLDER).resolve(record));
      beginOrigin(schema, record.matches("[1-9]\\d{0,8}") ? Integer.parseInt(record) - 1 : 0);
      GivenUpEntries.forEach(folder, entry -> addBroughtBack(decoder.decode(entry)));
      addArchives(folder);
    }
  }

  private void addWhole(Disk folder) throws IOException {
    JournalReader journal = JournalReader.open(folder);
    for (int number : journal.lanes()) {
      SavedLane lane = journal.lane(number);
      for (Range range : lane.ranges().list()) {
        for (long entry = range.from() + 1; entry <= range.until(); entry++) {
          Optional<StoredEntry> found = lane.entry(entry);
          if (found.isPresent() && found.get().entry().reachMicros() >= fromMicros) {
            addBroughtBack(decoder.decode(found.get().entry()));
          }
        }
      }
    }
    addArchives(folder);
  }

  private void addArchives(Disk folder) throws IOException {
    for (SeriesId id : Catalog.list(folder)) {
      if (id.kind() == SeriesKind.ARCHIVE) {
        var archive = new ArchiveReader(folder, settings, id.number());
        archive.leaveOut(archive.cold());
        var findings = new AuditFindings();
        var scan =
            new ArchiveScan(
                List.of(
                    new StoredFinals(id.toString(), RemovalLimit.NOTHING, archive, "", findings)),
                Ranges.of(fromMicros, Micros.NEVER),
                settings,
                this::addOneBroughtBack);
        while (!scan.isFinished()) {
          scan.readTo(Micros.NEVER);
        }
        if (!findings.isEmpty()) {
          String damage = findings.report(0, 0, 0, 0, List.of()).findings().get(0).detail();
          throw new IOException(
              "Can't read all that was given up. " + damage, new MalformedException(damage));
        }
      }
    }
  }

  private void addBroughtBack(CopyRow copy) throws IOException {
    while (copy.next()) {
      addOneBroughtBack(copy);
    }
  }

  private void addOneBroughtBack(CopyRow copy) throws IOException {
    if (copy.earliest() >= fromMicros) {
      times.accept(copy.earliest());
      add(copy, false);
    }
  }

  /**
   * Returns the highest {@code earliest} among the events that {@code keep} took from the lanes.
   */
  private long addWhatCounts(Path scratch) throws IOException {
    if (times.getCount() == 0) {
      return Micros.BEGINNING;
    }
    var counting =
        new HistoryReplay.LaneWatcher() {
          @Override
          public void copies(byte[] rows, int from, int until) throws IOException {
            for (CopyRow copy = new CopyRow().over(rows, from, until); copy.next(); ) {
              add(copy, true);
            }
          }
        };
    var span = new WindowSpan(times.getMin(), times.getMax() + 2 * settings.horizonMicros() + 1);
    HistoryReplay replay =
        new HistoryReplay(folders, span, scratch)
            .watch((lane, entries) -> counting)
            .watchLost(counting);
    replay.run((round, partition) -> result -> {});
    if (!replay.damage().isEmpty()) {
      throw new SetupException(
          "--given-up has written nothing, since it can't read all events that count. %s Name the folders of all sound members, and make sure that their cold store can be reached."
              .formatted(replay.damage().get(0).detail()));
    }
    return replay.logs().removedReachMicros();
  }

  /** Before the copy come the number of its schema, and a byte that says whether it counts. */
  private synchronized void add(CopyRow copy, boolean counts) throws IOException {
    SortKey row = copy.sortAmongCopies(copy.sortById(copy.sortByKey(new SortKey())));
    row.tail().int32(origins.size() - 1);
    sorter.add(copy.attachTo(row.flag(counts)));
  }

  /** Copies are of one event as long as each is within two horizons of the one before. */
  private void writeTo(ExportFile out, long removedReachMicros, long decidedFromMicros)
      throws IOException {
    ExternalSorter.Source rows = sorter.sorted();
    for (byte[] next = rows.next(); next != null; ) {
      CopyRow first = CopyRow.attachedTo(next);
      NavigableSet<Long> kept = new TreeSet<>();
      boolean mayBeLost = incomplete.contains(first.earliest());
      Schema schema = Schema.EMPTY;
      for (CopyRow before = first; next != null; next = rows.next()) {
        CopyRow copy = CopyRow.attachedTo(next);
        if (!copy.repeats(before, settings)) {
          break;
        }
        if (next[copy.start() - 1] != 0) {
          kept.add(copy.earliest());
        }
        Origin origin =
            origins.get(
                new WireReader(next, copy.start() - 1 - Integer.BYTES, Integer.BYTES).int32());
        mayBeLost |= first.earliest() >= origin.unknownFromMicros();
        Schema own = origin.schema();
        schema = own.fields().size() > schema.fields().size() ? own : schema;
        before = copy;
      }
      // A final window lacks nothing, even if no named folder has the archive that stands for it.
      if (counts(first, kept) || (!mayBeLost && missingFromLanes.contains(first.earliest()))) {
        continue;
      }
      // It may also be the repeat of an event that was removed.
      if (first.earliest() > removedReachMicros + 2 * settings.horizonMicros()
          && !isRemovedFromArchives(first)) {
        write(first.toEvent(), schema, out);
      } else if (mayBeLost && first.earliest() >= decidedFromMicros) {
        undecided.accept(first.earliest());
      }
    }
  }

  /** A lost entry stays in its lane for longer than the windows that have stood for it. */
  private boolean isRemovedFromArchives(CopyRow copy) throws IOException {
    if (!missingFromLanes.contains(copy.earliest())) {
      return false;
    }
    return archivesOf(copy.toEvent()).stream()
        .anyMatch(one -> one.beginsAfter(settings.windowOf(copy.earliest())));
  }

  /**
   * Whether an event counts, of which the cluster has copies with those {@code earliest}. If the
   * first copy was lost, windows that were stored before still have the others as repeats.
   */
  private boolean counts(CopyRow first, NavigableSet<Long> kept) throws IOException {
    if (kept.isEmpty()
        || kept.first() == first.earliest()
        || !missingFromLanes.contains(first.earliest())) {
      return !kept.isEmpty();
    }
    Event event = first.toEvent();
    for (long earliest : kept) {
      List<Boolean> verdicts = new ArrayList<>();
      for (StoredFinals archive : archivesOf(event)) {
        archive.counts(settings.windowOf(earliest), event).ifPresent(verdicts::add);
        archive.close();
      }
      // A window that no archive has is yet to be computed, without the first copy.
      if (verdicts.isEmpty() || verdicts.contains(true)) {
        return true;
      }
    }
    return false;
  }

  private List<StoredFinals> archivesOf(Event event) throws IOException {
    int partition = folders.layout().partitionOf(event.key());
    List<StoredFinals> archives = archivesByPartition.get(partition);
    if (archives == null) {
      archives = folders.openFinals(partition, new AuditFindings());
      archivesByPartition.put(partition, archives);
    }
    return archives;
  }

  /**
   * The statement that added a field may be lost too, and the cluster may have reused its place.
   */
  private void write(Event event, Schema ofItsFolder, ExportFile out) throws IOException {
    out.write(
        new Ndjson(ofItsFolder.covers(event) ? ofItsFolder::named : this::namedByCluster)
            .record(event));
  }

  private Map<String, Object> namedByCluster(Event event) {
    Event known = folders.withoutLostFields(event);
    Map<String, Object> named = new LinkedHashMap<>(folders.fieldsOf(known));
    for (int position = known.fields().size(); position < event.fields().size(); position++) {
      Object value = event.fields().get(position);
      if (value != null) {
        named.put("unknown field " + position, value);
      }
    }
    return named;
  }
}
