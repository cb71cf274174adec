package io.tidemark.testkit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Markers;
import io.tidemark.testkit.world.SimulatedDisk;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MarkersTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);

  @BeforeEach
  void fillTheDisk() throws IOException {
    disk.makeNamesNeedRoom();
    Markers.reserveRoom(disk);
    Markers.add(disk, "some/file");
    disk.fill(0);
  }

  @Test
  void markersOutlastAPowerCutUntilTheyAreRemoved() throws IOException {
    Markers.add(disk, "some/line");
    Markers.add(disk, "some/line");
    Markers.add(disk, "something/else");
    disk.losePower();
    Markers.reserveRoom(disk);
    assertThat(Markers.list(disk, "some")).containsExactly("file", "line");

    Markers.remove(disk, "some/file");
    Markers.remove(disk, "some/line");

    assertThat(Markers.list(disk.snapshot(), "some")).isEmpty();
    assertThat(Markers.list(disk.snapshot(), "something")).containsExactly("else");
  }

  @Test
  void aRenewalKeepsEveryMarkerEvenIfThePowerFailsInIt() throws IOException {
    Markers.add(disk, "some/line");
    for (int cut = 0; cut < 20; cut++) {
      disk.cutPowerAtChange(2);
      assertThatThrownBy(() -> Markers.renewRoom(disk)).isInstanceOf(SimulatedDisk.PowerCut.class);
      disk.losePower();
    }
    Markers.renewRoom(disk);

    assertThat(Markers.list(disk.snapshot(), "some")).containsExactly("file", "line");
  }

  @Test
  void aLineHasItsChecksumFirst() throws IOException {
    Markers.add(disk, "123456789");

    String line = "e3069283123456789" + " ".repeat(46) + "\n";
    assertThat(disk.hasSynced(line.getBytes(US_ASCII))).isTrue();
  }

  @Test
  void damageCostsOnlyItsOwnLine() throws IOException {
    Markers.add(disk, "some/first");
    Markers.add(disk, "some/second");

    disk.corrupt(Markers.RESERVE, 15);

    assertThat(Markers.list(disk, "some")).containsExactly("file", "second");
  }

  @Test
  void aMarkerForWhichNoLineIsLeftIsRefused() throws IOException {
    for (int line = 0; line < 512; line++) {
      Markers.add(disk, "many/" + line);
    }

    assertThatThrownBy(() -> Markers.add(disk, "many/more"))
        .isInstanceOf(DiskUnavailableException.class);
    assertThat(Markers.list(disk, "many")).hasSize(512);
  }
}
