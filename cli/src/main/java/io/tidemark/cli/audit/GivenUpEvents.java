package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.lane.store.GivenUpEntries;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Exports the events of {@link GivenUpEntries}, and of the stored windows beside them. */
final class GivenUpEvents {
  private GivenUpEvents() {}

  static void export(DataFolders folders, Path file) throws IOException {
    Ndjson lines = new Ndjson(folders::fieldsOf);
    EntryDecoder decoder = new EntryDecoder(partition -> true);
    try (ExportFile out = new ExportFile(file)) {
      for (Path data : folders.byNode().values()) {
        for (String record : FolderDisk.forReading(data).list(GivenUpEntries.FOLDER)) {
          Disk folder = FolderDisk.forReading(data.resolve(GivenUpEntries.FOLDER).resolve(record));
          GivenUpEntries.forEach(folder, entry -> write(decoder.decode(entry), lines, out));
          for (SeriesId id : Catalog.list(folder)) {
            if (id.kind() == SeriesKind.ARCHIVE) {
              writeWindows(folder, folders.layout().settings(), id.number(), lines, out);
            }
          }
        }
      }
    }
  }

  private static void write(CopyRow copy, Ndjson lines, ExportFile out) throws IOException {
    while (copy.next()) {
      out.write(lines.record(copy.toEvent()));
    }
  }

  private static void writeWindows(
      Disk folder, Settings settings, int partition, Ndjson lines, ExportFile out)
      throws IOException {
    try (ArchiveReader archive = new ArchiveReader(folder, settings, partition)) {
      for (long window = archive.nextWindow(Micros.BEGINNING);
          window < archive.untilMicros();
          window = archive.nextWindow(window + settings.windowMicros())) {
        WireWriter rows = new WireWriter();
        archive.copies(
            window,
            page ->
                IntStream.range(0, page.count()).forEach(row -> CopyRow.write(page, row, rows)));
        write(new CopyRow().over(rows.array(), 0, rows.size()), lines, out);
      }
    }
  }
}
