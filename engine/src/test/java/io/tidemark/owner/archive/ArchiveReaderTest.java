package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesId;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveReaderTest {
  @Test
  void aRecordThatCannotBeDecodedIsOneDamageWithTheIdleTimeBeforeIt() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    Catalog catalog = Catalog.open(disk, SeriesId.archive(0));
    catalog.claim();
    catalog.skipTo(Boundary.ofTime(Micros.SECOND));
    catalog.append(
        List.of(HistoryRecord.ofTime(100 * Micros.SECOND, new byte[] {1})), 101 * Micros.SECOND);
    catalog.sync();

    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage())
          .extracting(DamagedException::untilMicros)
          .containsExactly(101 * Micros.SECOND);
    }
  }
}
