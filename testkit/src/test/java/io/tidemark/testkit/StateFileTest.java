package io.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** It is here and not in the module {@code host}, because it needs the simulated disk. */
class StateFileTest {
  private static final StateFile<String> FILE =
      new StateFile<>(
          "some/state", Format.FOLDER, in -> in.string(), (text, out) -> out.string(text));

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final SimulatedDisk disk = world.machine(0).disk();
  private final List<String> saved = new ArrayList<>();
  private StateSaver<String> saver;

  StateFileTest() {
    world.bootEmpty(
        host -> {
          saver = new StateSaver<>(host, FILE, saved::add);
          return (from, message) -> {};
        });
  }

  @Test
  void aMissingFileHasNoValueAndIsNotCreated() throws IOException {
    assertThat(FILE.read(disk)).isEmpty();
    assertThat(disk.paths()).isEmpty();
  }

  /** 0.4.0 wrote histories of statements that were longer than it read. */
  @Test
  @Tag("slow")
  void whateverWasWrittenIsRead() throws IOException {
    String value = "x".repeat(100 << 20);
    FILE.write(disk, value);

    assertThat(FILE.read(disk).filter(value::equals).isPresent()).isTrue();
  }

  @Test
  void damageToAnyByteLeavesNoValue() throws IOException {
    FILE.write(disk, "value");
    for (long position = 0; position < disk.size(FILE.path()); position++) {
      FILE.write(disk, "value");
      disk.corrupt(FILE.path(), position);
      assertThat(FILE.read(disk)).isEmpty();
      assertThat(FILE.formatVersion(disk)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 200})
  void aFileOfAnotherVersionIsRefusedAndNeverCountsAsMissing(int version) throws IOException {
    writeWithVersion(version);
    assertThatThrownBy(() -> FILE.read(disk))
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("some/state is " + version);
    assertThat(FILE.formatVersion(disk)).contains(version);
  }

  @Test
  void theDecoderIsToldWhichVersionItReads() throws IOException {
    var file =
        new StateFile<String>(
            FILE.path(), FILE.format(), (in, version) -> in.string() + version, FILE.encoder());
    writeWithVersion(8);
    assertThat(file.read(disk)).contains("value8");
    file.write(disk, "value");
    assertThat(file.read(disk)).contains("value" + FILE.format().version());
  }

  private void writeWithVersion(int version) throws IOException {
    WireWriter content =
        Checksums.prefixed(new WireWriter().int8(version).string("value").toBytes());
    try (Disk.File file = disk.open(FILE.path())) {
      file.write(0, content.array(), 0, content.size());
    }
  }

  @Test
  void aFailedReadIsNotTakenForDamage() throws IOException {
    FILE.write(disk, "value");
    disk.failReads(1);
    assertThatThrownBy(() -> FILE.read(disk)).isInstanceOf(DiskUnavailableException.class);
  }

  @Test
  void aPowerCutAtAnyStepLeavesTheOldValueOrTheNew() throws IOException {
    for (int step = 1; !saved.contains("new"); step++) {
      FILE.write(disk, "old");
      disk.cutPowerAtChange(step);
      saver.save("new");
      world.runFor(Micros.SECOND);
      disk.repair();
      world.machine(0).crash();
      world.machine(0).start();
      assertThat(FILE.read(disk).orElseThrow()).isIn("new", saved.isEmpty() ? "old" : "new");
    }
  }

  @Test
  void onlyTheLastOfTheValuesThatWaitIsWritten() throws IOException {
    List.of("first", "second", "third").forEach(saver::save);
    assertThat(saver.isSaved()).isFalse();
    world.runFor(Micros.SECOND);
    saver.save("third");
    assertThat(saver.isSaved()).isTrue();
    assertThat(saved).containsExactly("first", "third");
    assertThat(FILE.read(disk)).contains("third");
  }

  enum Harm {
    DAMAGED,
    DELETED,
    UNREADABLE
  }

  /** Such a file may not change for years, and could so be lost on one node after another. */
  @ParameterizedTest
  @EnumSource
  void aFileThatIsHarmedIsWrittenAgain(Harm harm) throws IOException {
    saver.save("value");
    for (int start = 0; start < 2; start++) {
      world.runFor(Micros.SECOND);
      switch (harm) {
        case DAMAGED -> disk.corrupt(FILE.path(), 6);
        case DELETED -> disk.lose(FILE.path());
        case UNREADABLE -> disk.spoilSectors(FILE.path(), 0, 1);
      }
      world.runFor(40 * Micros.SECOND);
      assertThat(FILE.read(disk)).contains("value");
      world.machine(0).crash();
      world.machine(0).start();
    }
    assertThat(saved).containsExactly("value");
  }

  @Test
  void aFullDiskKeepsTheOldValueUntilThereIsRoom() throws IOException {
    FILE.write(disk, "old");
    disk.fill(0);
    saver.save("new");
    world.runFor(Micros.SECOND);
    saver.save("newer");
    world.runFor(Micros.SECOND);
    assertThat(saver.isSaved()).isFalse();
    assertThat(FILE.read(disk)).contains("old");

    disk.repair();
    world.runFor(Micros.SECOND);
    assertThat(saved).containsExactly("newer");
    assertThat(FILE.read(disk)).contains("newer");
  }
}
