package io.tidemark.server.launch;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesId;
import io.tidemark.server.runtime.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartPrefetchTest {
  private static final long END_MICROS = 1_200 * SECOND;

  @TempDir private Path folder;

  @Test
  void aNodeNeedsItsJournalAndOpenFilesToServe() throws IOException {
    writeArchive(0);
    Files.createDirectories(folder.resolve("lanes"));
    Files.createFile(folder.resolve("lanes/0000000007.log"));

    assertThat(new StartPrefetch(folder, Runnable::run).neededToServe())
        .containsExactly("history/archive-0/1175000000.open", "lanes/0000000007.log");
  }

  @Test
  void archivesTakeTurnsWithTheirLastTwoHorizons() throws IOException {
    writeArchive(0);
    writeArchive(1);

    assertThat(neededAt(END_MICROS + 15 * SECOND))
        .map(path -> path.replaceAll(".*archive-(\\d)/.*/(\\d+)000000_.*", "$1 $2"))
        .containsExactly("0 1125", "1 1125", "0 1150", "1 1150");
  }

  @Test
  void anArchiveThatEndsLongAgoIsNotRead() throws IOException {
    writeArchive(0);

    assertThat(neededAt(END_MICROS + 600 * SECOND)).isEmpty();
  }

  /** A folder that is missing may be a disk that is not mounted. */
  @Test
  void itMakesNoFolder() {
    Path missing = folder.resolve("missing");

    new StartPrefetch(missing, Runnable::run).start(Settings.DEFAULTS, END_MICROS);

    assertThat(missing).doesNotExist();
  }

  private List<String> neededAt(long nowMicros) throws IOException {
    return new StartPrefetch(folder, Runnable::run).neededToCatchUp(Settings.DEFAULTS, nowMicros);
  }

  /** Each file has 25 s, and the last is open. */
  private void writeArchive(int partition) throws IOException {
    Catalog archive = Catalog.open(new FolderDisk(folder), SeriesId.archive(partition));
    archive.skipTo(Boundary.ofTime(1_000 * SECOND));
    for (long from = 1_000 * SECOND; from < END_MICROS; from += 25 * SECOND) {
      archive.closeFile();
      archive.append(List.of(HistoryRecord.ofTime(from, new byte[] {1})), from + 25 * SECOND);
    }
    archive.sync();
  }
}
