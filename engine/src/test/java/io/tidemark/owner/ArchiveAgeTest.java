package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.ArchiveWriter.Outcome;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.SegmentSink;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One archive by itself, with a long past or a long idle stretch. */
class ArchiveAgeTest {
  private static final long EPOCH = World.EPOCH_MICROS;
  private static final long HOUR = 3_600 * Micros.SECOND;
  private static final byte[] IDLE = {};
  private static final byte[] BUSY = {1, 'm', 1, 2, 0, 0, 0, 0};
  private static final SeriesId SERIES = SeriesId.archive(0);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private Catalog catalog;
  private ArchiveWriter writer;
  private long exactFromMicros = Micros.BEGINNING;

  @BeforeEach
  void restart() throws IOException {
    disk.losePower();
    catalog = Catalog.open(disk, SERIES);
    InfluenceBounds influence = new InfluenceBounds(Settings.DEFAULTS);
    writer = new ArchiveWriter(disk, Tuning.USUAL, influence, new SegmentSink.End(catalog), 0);
  }

  @Test
  @Tag("slow")
  void aStartAndAReadListFewNamesAfterAYear() throws IOException {
    int hours = 365 * 24;
    for (int hour = 0; hour < hours; hour++) {
      store(hour * HOUR, BUSY);
    }
    runANodeForASecond();
    long listed = disk.namesListed();

    restart();
    store(hours * HOUR, BUSY);
    assertThat(finals(100 * HOUR)).isEqualTo(BUSY);
    assertThat(finals(100 * HOUR + HOUR / 2)).isEmpty();
    assertThat(finals(hours * HOUR)).isEqualTo(BUSY);

    assertThat(disk.namesListed() - listed).as("of %d files", hours).isLessThan(2_000);
  }

  @Test
  void anIdleStretchTakesNoNewRoomAndOutlastsPowerCuts() throws IOException {
    store(0, BUSY);
    store(10 * Micros.SECOND, IDLE);
    store(20 * Micros.SECOND, IDLE);
    disk.fill(0);
    for (long time = 30 * Micros.SECOND; time <= HOUR; time += 10 * Micros.SECOND) {
      store(time, IDLE);
      if (time % (600 * Micros.SECOND) == 0) {
        restart();
      }
    }
    assertThat(finals(HOUR / 2)).isEmpty();

    disk.repair();
    store(HOUR + Micros.SECOND, BUSY);
    for (long time = 2 * HOUR; time <= 4 * HOUR; time += HOUR) {
      store(time, IDLE);
    }
    restart();

    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage()).isEmpty();
      assertThat(reader.untilMicros()).isEqualTo(EPOCH + 4 * HOUR + Micros.SECOND);
      assertThat(reader.nextWindow(EPOCH + 1)).isEqualTo(EPOCH + HOUR + Micros.SECOND);
    }
  }

  @Test
  void anIdlePartitionMakesNoFiles() throws IOException {
    store(0, BUSY);
    store(HOUR, IDLE);
    store(HOUR + 10 * Micros.SECOND, IDLE);
    List<String> files = disk.paths();
    for (long time = HOUR + 20 * Micros.SECOND; time <= 2 * HOUR; time += 10 * Micros.SECOND) {
      store(time, IDLE);
    }
    assertThat(disk.paths()).isEqualTo(files);
  }

  @Test
  void aGapOnAFullDiskIsNeitherDamageNorEmptyWindows() throws IOException {
    store(0, IDLE);
    store(HOUR, IDLE);
    restart();
    disk.fill(0);
    exactFromMicros = EPOCH + 2 * HOUR;
    tryToStore(3 * HOUR, IDLE);
    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage()).isEmpty();
      assertThat(reader.finals(EPOCH + HOUR + Micros.SECOND, "")).isEmpty();
    }

    disk.repair();
    store(3 * HOUR, IDLE);
    restart();
    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage()).isEmpty();
      assertThat(reader.gaps().list())
          .containsExactly(new Range(EPOCH + HOUR + Micros.SECOND, EPOCH + 2 * HOUR));
    }
  }

  @Test
  void aTornMarkOfAnIdleStretchLeavesTheOneBeforeIt() throws IOException {
    for (long time = 0; time <= 2 * HOUR; time += HOUR) {
      store(time, IDLE);
    }
    SimulatedDisk sound = disk.snapshot();
    String mark = SERIES.folder() + "/synced";

    for (long at = 0; at < disk.size(mark); at++) {
      disk.rollBackTo(sound);
      disk.corrupt(mark, at);
      restart();
      assertThat(catalog.coverage().end().position() - Micros.SECOND)
          .isIn(EPOCH + HOUR, EPOCH + 2 * HOUR);
    }
  }

  /** It notes which windows the files cover, as it does a moment after each has been closed. */
  private void runANodeForASecond() {
    OwnerFixture fixture = new OwnerFixture(List.of());
    fixture.machine.kill();
    fixture.machine.disk().rollBackTo(disk);
    fixture.machine.start();
    fixture.world.runFor(Micros.SECOND);
    disk.rollBackTo(fixture.machine.disk());
  }

  private void store(long time, byte[] finals) throws IOException {
    assertThat(tryToStore(time, finals)).isInstanceOf(Outcome.Stored.class);
  }

  private Outcome tryToStore(long time, byte[] finals) throws IOException {
    WindowFinals block =
        WindowFinals.of(new ResultBlock(0, EPOCH + time, Stage.FINAL, true, finals));
    long from = catalog.coverage().end().position();
    return writer.store(
        Archive.none(TableHash.UNSEEDED), from, exactFromMicros, block, List.of(), 1);
  }

  private byte[] finals(long time) throws IOException {
    try (Archive archive = new Archive(catalog, Settings.DEFAULTS, TableHash.UNSEEDED)) {
      return archive.finals(EPOCH + time).oneBlock().orElseThrow().bytes();
    }
  }
}
