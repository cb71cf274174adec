package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrivesTest {
  /** 259:300, whose minor number is stored in two parts. */
  private static final long DEVICE = 0x11032c;

  @TempDir Path sysfs;

  @Test
  void aPartitionHasTheIdOfItsDrive() throws IOException {
    write("devices/nvme1n1/wwid", "nvme.1d0f-766f6c\n");
    write("devices/nvme1n1/nvme1n1p1/partition", "1\n");
    link("dev/block/259:300", "devices/nvme1n1/nvme1n1p1");

    assertThat(Drives.of(sysfs, DEVICE)).containsExactly("nvme.1d0f-766f6c");
  }

  @Test
  void aLogicalVolumeHasThoseOfAllItsDrivesOrNone() throws IOException {
    write("devices/sda/device/wwid", "naa.6002\n");
    write("devices/vdb/serial", "volume-7");
    link("devices/dm-0/slaves/sda", "devices/sda");
    link("devices/dm-0/slaves/vdb", "devices/vdb");
    link("dev/block/259:300", "devices/dm-0");
    assertThat(Drives.of(sysfs, DEVICE)).containsExactly("naa.6002", "volume-7");

    write("devices/vdb/serial", "");
    assertThat(Drives.of(sysfs, DEVICE)).isEmpty();
  }

  @Test
  void aFileSystemWithoutADeviceHasNone() {
    assertThat(Drives.of(sysfs, 42)).isEmpty();
    assertThat(Drives.below(Path.of("/proc"))).isEmpty();
    assertThat(Drives.below(sysfs.resolve("missing"))).isEmpty();
  }

  private void write(String path, String text) throws IOException {
    Files.writeString(withFolder(path), text);
  }

  private void link(String path, String target) throws IOException {
    Files.createSymbolicLink(withFolder(path), sysfs.resolve(target));
  }

  private Path withFolder(String path) throws IOException {
    Files.createDirectories(requireNonNull(sysfs.resolve(path).getParent()));
    return sysfs.resolve(path);
  }
}
