package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveFolder;
import io.tidemark.owner.archive.ArchiveGaps;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One archive by itself, with a long past or a long idle stretch. */
class ArchiveAgeTest {
  private static final long HOUR = 3_600 * Micros.SECOND;
  private static final byte[] IDLE = {};
  private static final byte[] BUSY = {1, 2, 3};
  private static final ArchiveFolder FOLDER = ArchiveFolder.finals(0);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private ArchiveWriter writer = new ArchiveWriter(disk, Settings.DEFAULTS, FOLDER);

  @Test
  void aStartAndAReadListFewNamesAfterAYear() throws IOException {
    int hours = 365 * 24;
    for (int hour = 0; hour < hours; hour++) {
      seal(hour * HOUR, BUSY);
    }
    long listed = disk.namesListed();

    restart();
    seal(hours * HOUR, BUSY);
    assertThat(finals(100 * HOUR)).isEqualTo(BUSY);
    assertThat(finals(100 * HOUR + HOUR / 2)).isEmpty();
    assertThat(finals(hours * HOUR)).isEqualTo(BUSY);

    assertThat(disk.namesListed() - listed).as("of %d files", 2 * hours).isLessThan(2_000);
  }

  @Test
  void anIdleStretchTakesNoNewRoomAndOutlastsPowerCuts() throws IOException {
    seal(0, BUSY);
    seal(10 * Micros.SECOND, IDLE);
    seal(20 * Micros.SECOND, IDLE);
    disk.fill(0);
    for (long time = 30 * Micros.SECOND; time <= HOUR; time += 10 * Micros.SECOND) {
      seal(time, IDLE);
      if (time % (600 * Micros.SECOND) == 0) {
        restart();
      }
    }
    assertThat(finals(HOUR / 2)).isEmpty();

    disk.repair();
    seal(HOUR + Micros.SECOND, BUSY);
    for (long time = 2 * HOUR; time <= 4 * HOUR; time += HOUR) {
      seal(time, IDLE);
    }
    restart();
    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage()).isEmpty();
      assertThat(reader.untilMicros()).isEqualTo(World.EPOCH_MICROS + 4 * HOUR + Micros.SECOND);
      assertThat(reader.nextWindow(World.EPOCH_MICROS + 1))
          .isEqualTo(World.EPOCH_MICROS + HOUR + Micros.SECOND);
    }
  }

  @Test
  void nothingIsSealedAfterAGapThatAFullDiskCouldNotList() throws IOException {
    seal(0, IDLE);
    seal(HOUR, IDLE);
    restart();
    disk.fill(0);
    writer.skipTo(World.EPOCH_MICROS + 2 * HOUR);
    writer.saveGaps(
        ArchiveGaps.NONE.with(
            World.EPOCH_MICROS + HOUR + Micros.SECOND, World.EPOCH_MICROS + 2 * HOUR));
    writer.seal(
        new ResultBlock(0, World.EPOCH_MICROS + 3 * HOUR, Stage.FINAL, true, IDLE),
        List.of(),
        Micros.BEGINNING,
        Micros.BEGINNING);
    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage()).isEmpty();
    }

    disk.repair();
    seal(3 * HOUR, IDLE);
    try (ArchiveReader reader = new ArchiveReader(disk, Settings.DEFAULTS, 0)) {
      assertThat(reader.damage()).isEmpty();
    }
  }

  @Test
  void aTornIdleSealLeavesTheOneBeforeIt() throws IOException {
    for (long time = 0; time <= 2 * HOUR; time += HOUR) {
      seal(time, IDLE);
    }
    disk.corrupt("finals/0/idle", 20);
    restart();
    try (Archive archive = new Archive(disk, Settings.DEFAULTS, FOLDER, TableHash.UNSEEDED)) {
      assertThat(archive.last().untilMicros()).isEqualTo(World.EPOCH_MICROS + HOUR + Micros.SECOND);
    }
  }

  private void seal(long time, byte[] finals) throws IOException {
    ResultBlock block = new ResultBlock(0, World.EPOCH_MICROS + time, Stage.FINAL, true, finals);
    assertThat(writer.seal(block, List.of(), Micros.BEGINNING, Micros.BEGINNING)).isNotNull();
  }

  private byte[] finals(long time) throws IOException {
    try (Archive archive = new Archive(disk, Settings.DEFAULTS, FOLDER, TableHash.UNSEEDED)) {
      return archive.finals(World.EPOCH_MICROS + time).bytes();
    }
  }

  private void restart() throws IOException {
    disk.losePower();
    writer = new ArchiveWriter(disk, Settings.DEFAULTS, FOLDER);
    writer.cutAt(Micros.NEVER);
  }
}
