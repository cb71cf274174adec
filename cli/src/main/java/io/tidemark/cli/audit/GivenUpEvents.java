package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.GivenUpEntries;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Exports the events of {@link GivenUpEntries}, and of the stored windows beside them. */
final class GivenUpEvents {
  private GivenUpEvents() {}

  static void export(DataFolders folders, Path file) throws IOException {
    try (ExportFile out = new ExportFile(file)) {
      for (Path data : folders.byNode().values()) {
        for (String record : FolderDisk.forReading(data).list(GivenUpEntries.FOLDER)) {
          Disk folder = FolderDisk.forReading(data.resolve(GivenUpEntries.FOLDER).resolve(record));
          GivenUpEntries.forEach(folder, entry -> write(entry, out));
          for (SeriesId id : Catalog.list(folder)) {
            if (id.kind() == SeriesKind.ARCHIVE) {
              writeWindows(folder, folders.layout().settings(), id.number(), out);
            }
          }
        }
      }
    }
  }

  private static void write(LaneEntry entry, ExportFile out) throws IOException {
    for (List<Event> copies : EntryDecoder.byPartition(entry).values()) {
      for (Event copy : copies) {
        out.write(Ndjson.record(copy));
      }
    }
  }

  private static void writeWindows(Disk folder, Settings settings, int partition, ExportFile out)
      throws IOException {
    try (ArchiveReader archive = new ArchiveReader(folder, settings, partition)) {
      for (long window = archive.nextWindow(Micros.BEGINNING);
          window < archive.untilMicros();
          window = archive.nextWindow(window + settings.windowMicros())) {
        List<Event> copies = new ArrayList<>();
        archive.copies(window, copies::add);
        for (Event copy : copies) {
          out.write(Ndjson.record(copy));
        }
      }
    }
  }
}
