package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnpackedCacheTest {
  private static final long WINDOW = World.EPOCH_MICROS;
  private static final byte[] FINALS = {1, 'm', 1, 2, 0, 0, 0, 0};
  private static final byte[] OTHER_FINALS = {1, 'm', 1, 4, 0, 0, 0, 0};
  private static final int STATE_BYTES = 10_000;

  private final MemoryBudget budget = new MemoryBudget(1 << 20, STATE_BYTES, Tuning.USUAL);
  private final UnpackedCache cache = new UnpackedCache(budget);

  @Test
  void jobsShareAWindowThatOneHasUnpacked() throws IOException {
    Catalog archive = archiveWith(FINALS);

    assertThat(read(archive)).isEqualTo(FINALS).isSameAs(read(archive));
  }

  /** As after a repair, or once a window has been computed again without what was lost. */
  @Test
  void aWindowThatHasBeenReplacedIsUnpackedAnew() throws IOException {
    assertThat(read(archiveWith(FINALS))).isEqualTo(FINALS);
    assertThat(read(archiveWith(OTHER_FINALS))).isEqualTo(OTHER_FINALS);
  }

  @Test
  void itGivesWayToThePartitionsState() throws IOException {
    Catalog archive = archiveWith(FINALS);
    read(archive);
    assertThat(budget.heldBytes(Use.STATE)).isPositive();

    budget.open(Use.STATE).set(STATE_BYTES * 3 / 4);
    cache.shrink();
    assertThat(read(archive)).isEqualTo(FINALS);
    assertThat(budget.heldBytes(Use.STATE)).isEqualTo(STATE_BYTES * 3 / 4);
  }

  private byte[] read(Catalog catalog) throws IOException {
    try (Archive archive = new Archive(catalog, Settings.DEFAULTS, TableHash.UNSEEDED)) {
      return archive.sharing(cache).finals(WINDOW).oneBlock().orElseThrow().bytes();
    }
  }

  private static Catalog archiveWith(byte[] finals) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    Catalog catalog = Catalog.open(disk, SeriesId.archive(0));
    InfluenceBounds influence = new InfluenceBounds(Settings.DEFAULTS);
    new ArchiveWriter(disk, Tuning.USUAL, influence, new SegmentSink.End(catalog), 0)
        .store(
            Archive.none(TableHash.UNSEEDED),
            Micros.BEGINNING,
            Micros.BEGINNING,
            WindowFinals.of(new ResultBlock(0, WINDOW, Stage.FINAL, true, finals)),
            List.of(),
            1);
    return catalog;
  }
}
