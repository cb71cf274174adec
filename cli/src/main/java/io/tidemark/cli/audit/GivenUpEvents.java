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
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/**
 * Exports, once each, the events that disks have brought back and the cluster has gone on without.
 * They are among the {@link GivenUpEntries}, or anywhere in a folder that has not installed the
 * loss. Both also have events that count, so they are sorted together with the cluster's.
 */
final class GivenUpEvents {
  private final DataFolders folders;
  private final Settings settings;
  private final ExternalSorter sorter;
  private final EntryDecoder decoder = new EntryDecoder(partition -> true);
  private final LongSummaryStatistics times = new LongSummaryStatistics();

  /** What each folder that is behind a loss calls its fields. The last is being read. */
  private final List<Schema> schemas = new ArrayList<>(List.of(Schema.EMPTY));

  /** All earlier windows are final, and so lack nothing. */
  private final long fromMicros;

  private GivenUpEvents(DataFolders folders, Path scratch) {
    this.folders = folders;
    settings = folders.layout().settings();
    sorter = new ExternalSorter(scratch, ParallelJobs.BUDGET_BYTES);
    fromMicros = folders.incomplete().anywhere().totals().firstFrom(Micros.BEGINNING);
  }

  /** The caller deletes {@code scratch} afterwards. */
  static void export(DataFolders folders, Path file, Path scratch) throws IOException {
    if (folders.losses().list().isEmpty()) {
      throw new SetupException(
          "None of these folders knows of an accepted loss, so --given-up can't tell what was given up. Name the members' folders too.");
    }
    var events = new GivenUpEvents(folders, scratch);
    for (Path data : folders.byNode().values()) {
      events.addSetAside(data);
    }
    for (Path data : folders.behindALoss()) {
      events.schemas.add(
          SavedChanges.read(FolderDisk.forReading(data))
              .map(saved -> saved.layout().schema())
              .orElse(Schema.EMPTY));
      events.addSetAside(data);
      events.addWhole(FolderDisk.forReading(data));
    }
    events.addWhatCounts(scratch);
    try (ExportFile out = new ExportFile(file)) {
      events.writeTo(out);
    }
  }

  private void addSetAside(Path data) throws IOException {
    for (String record : FolderDisk.forReading(data).list(GivenUpEntries.FOLDER)) {
      Disk folder = FolderDisk.forReading(data.resolve(GivenUpEntries.FOLDER).resolve(record));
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
                List.of(new StoredFinals(id.toString(), 0, archive, "", findings)),
                Ranges.of(fromMicros, Micros.NEVER),
                settings,
                this::addOneBroughtBack);
        while (!scan.isFinished()) {
          scan.readTo(Micros.NEVER);
        }
        if (!findings.isEmpty()) {
          throw new IOException(
              "Can't read all that was given up. "
                  + findings.report(0, 0, 0, 0, List.of()).findings().get(0).detail());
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

  private void addWhatCounts(Path scratch) throws IOException {
    if (times.getCount() == 0) {
      return;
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
    new HistoryReplay(folders, span, scratch)
        .watch((lane, entries) -> counting)
        .watchLost(counting)
        .run((round, partition) -> result -> {});
  }

  /** Before the copy come the number of its schema, and a byte that says whether it counts. */
  private synchronized void add(CopyRow copy, boolean counts) throws IOException {
    SortKey row = copy.sortAmongCopies(copy.sortById(copy.sortByKey(new SortKey())));
    row.tail().int32(schemas.size() - 1);
    sorter.add(copy.attachTo(row.flag(counts)));
  }

  /** Copies are of one event as long as each is within two horizons of the one before. */
  private void writeTo(ExportFile out) throws IOException {
    ExternalSorter.Source rows = sorter.sorted();
    for (byte[] next = rows.next(); next != null; ) {
      CopyRow first = CopyRow.attachedTo(next);
      boolean counts = false;
      Schema schema = Schema.EMPTY;
      for (CopyRow before = first; next != null; next = rows.next()) {
        CopyRow copy = CopyRow.attachedTo(next);
        if (!copy.repeats(before, settings)) {
          break;
        }
        counts |= next[copy.start() - 1] != 0;
        Schema own =
            schemas.get(
                new WireReader(next, copy.start() - 1 - Integer.BYTES, Integer.BYTES).int32());
        schema = own.fields().size() > schema.fields().size() ? own : schema;
        before = copy;
      }
      if (!counts) {
        write(first.toEvent(), schema, out);
      }
    }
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
