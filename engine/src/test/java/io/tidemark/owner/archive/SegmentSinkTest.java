package io.tidemark.owner.archive;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.testkit.world.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentSinkTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);

  @Test
  void aRecomputationKeepsWhatACopyHasLeftOfItsGap() throws IOException {
    Catalog catalog = Catalog.open(disk, SeriesId.archive(0));
    new SegmentSink.End(catalog).skipTo(9 * SECOND);
    SegmentSink all = new SegmentSink.Gap(catalog, new Range(0, 9 * SECOND));
    store(new SegmentSink.Gap(catalog, new Range(3 * SECOND, 6 * SECOND)), 3, 6);

    store(all, 0, 9);

    assertThat(catalog.coverage().gaps().within(0, 9 * SECOND)).isEqualTo(Ranges.NONE);
  }

  private void store(SegmentSink sink, int fromSecond, int untilSecond) throws IOException {
    var influence = new InfluenceBounds(Settings.DEFAULTS);
    var writer = new ArchiveWriter(disk, Tuning.USUAL, influence, sink, 0);
    Archive none = Archive.none(TableHash.UNSEEDED);
    for (long window = fromSecond * SECOND; window < untilSecond * SECOND; window += SECOND) {
      writer.store(none, window, 0, WindowFinals.none(0, window), List.of(), 1);
    }
  }
}
