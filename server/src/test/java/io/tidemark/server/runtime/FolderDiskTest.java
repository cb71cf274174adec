package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.Slices;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FolderDiskTest {
  @TempDir private Path folder;

  @Test
  void aLinkToAFolderOutlivesTheFilesThatAreDeletedThere(@TempDir Path data, @TempDir Path fast)
      throws IOException {
    Files.createSymbolicLink(data.resolve("lanes"), fast);
    FolderDisk linked = new FolderDisk(data);
    linked.open("lanes/cluster").close();
    linked.open("lanes/old/1.log").close();
    linked.delete("lanes/old/1.log");
    assertThat(linked.list("lanes")).containsExactly("cluster");
    linked.delete("lanes/cluster");
    assertThat(data.resolve("lanes")).isSymbolicLink();
  }

  @Test
  void aRemovedNodesFolderAndMarkArePrivate() throws IOException {
    RemovalMark.write(folder);
    assertThat(Files.getPosixFilePermissions(folder.resolve("REMOVED")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    Path data = folder.resolve("data");
    RemovalMark.write(data);
    assertThat(Files.getPosixFilePermissions(data))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void onlySoManyWritesThatAreHeldUpHaveADirectBuffer() throws Exception {
    int writers = 100;
    byte[] bytes = new byte[64 << 10];
    Arrays.fill(bytes, (byte) 7);
    try (var file = new FolderDisk(folder).open("segment")) {
      List<Thread> threads = new ArrayList<>();
      for (int i = 0; i < writers; i++) {
        long position = (long) i * bytes.length;
        threads.add(
            new Thread(
                new FutureTask<>(
                    () -> {
                      file.writeOnce(position, bytes, 0, bytes.length);
                      return true;
                    })));
      }
      // A write that has its buffer waits here, as it would for a disk that hangs.
      synchronized (file) {
        for (Thread thread : threads) {
          thread.start();
          while (thread.isAlive() && thread.getState() != Thread.State.BLOCKED) {
            Thread.yield();
          }
        }
        for (Thread thread : threads.subList(writers / 2, writers)) {
          thread.join(60_000);
          assertThat(thread.isAlive()).isFalse();
        }
      }
      for (Thread thread : threads) {
        thread.join();
      }
    }
    assertThat(Files.readAllBytes(folder.resolve("segment")))
        .hasSize(writers * bytes.length)
        .doesNotContain(0);
  }

  @Test
  void aFileThatTakesTheNameOfAnOpenOneHasAnotherIdentity(@TempDir Path data) throws IOException {
    FolderDisk folder = new FolderDisk(data);
    try (var held = folder.open("lanes/1.log")) {
      var identity = folder.identity("lanes/1.log");
      held.write(0, new byte[1], 0, 1);
      assertThat(folder.identity("lanes/1.log")).isPresent().isEqualTo(identity);
      folder.delete("lanes/1.log");
      assertThat(folder.identity("lanes/1.log")).isEmpty();
      folder.open("lanes/1.log").close();
      assertThat(folder.identity("lanes/1.log")).isPresent().isNotEqualTo(identity);
    }
  }

  @Test
  void aLargeWriteIsReadBackWholeAndNoFurther() throws IOException {
    byte[] written = new byte[1_000_003];
    new Random(1).nextBytes(written);
    var disk = new FolderDisk(folder.resolve("new"));
    try (Disk.File file = disk.open("a/b/draft")) {
      file.write(10, written, 0, written.length);
      file.sync();
    }
    disk.rename("a/b/draft", "a/b/done");

    assertThat(disk.list("a/b")).containsExactly("done");
    assertThat(disk.list("absent")).isEmpty();
    try (Disk.File file = disk.open("a/b/done")) {
      byte[] read = new byte[written.length];
      file.read(10, read, 0, read.length);
      assertThat(read).isEqualTo(written);
      assertThatThrownBy(() -> file.read(11, read, 0, read.length))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void aLogKeepsWhatItHasAndHasOnlyZerosBeyondItsEnd() throws IOException {
    byte[] written = new byte[8 << 20];
    new Random(3).nextBytes(written);
    var disk = new FolderDisk(folder);
    int end = 0;
    for (int start = 0; start < 2; start++) {
      try (Disk.File file = disk.open("log")) {
        for (int length : new int[] {46, 4_050, 1, 1 << 20, 4_095, 2_500_000, 70}) {
          Slices batch =
              new Slices()
                  .add(written, end, 1)
                  .add(Arrays.copyOfRange(written, end + 1, end + length));
          file.appendToLog(end, batch);
          if (length % 2 == 1) {
            // A job may be repeated.
            file.appendToLog(end, batch);
            file.write(end + length, new byte[10_000], 0, 10_000);
          }
          end += length;
          byte[] read = Files.readAllBytes(folder.resolve("log"));
          assertThat(
                  Arrays.mismatch(
                      read, Arrays.copyOf(Arrays.copyOf(written, end), Math.max(end, read.length))))
              .isEqualTo(-1);
        }
      }
    }
  }

  @Test
  void writesPastTheCacheMixWithOthersAndWithReads() throws IOException {
    Random random = new Random(2);
    byte[] written = new byte[12 << 20];
    random.nextBytes(written);
    byte[] read = new byte[written.length];
    int end = 0;
    try (Disk.File file = new FolderDisk(folder).open("log")) {
      for (int length : new int[] {1 << 17, 70_001, 5, 3_000_000, 65_536, 4_095, 1 << 20, 99_999}) {
        file.writeOnce(end, written, end, length);
        end += length;
        assertThat(file.sizeBytes()).isGreaterThanOrEqualTo(end);
        file.read(0, read, 0, end);
        assertThat(Arrays.mismatch(read, 0, end, written, 0, end)).isEqualTo(-1);
        if (length < 4096) {
          file.write(end, new byte[200_000], 0, 200_000);
        }
      }
      assertThat(file.sizeBytes()).isEqualTo(end);
    }
  }

  /** Not even root may write to that file. It stands for one whose check for access has failed. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatCannotBeOpenedForWritingIsNotOpenedForReadingInstead() throws IOException {
    Files.createSymbolicLink(folder.resolve("file"), Path.of("/proc/sys/kernel/ostype"));
    assertThatThrownBy(() -> new FolderDisk(folder).open("file").close())
        .isInstanceOf(DiskUnavailableException.class);
  }

  @Test
  void anErrorOfTheOperatingSystemIsReportedAsOneThatMayPass() throws IOException {
    List<IOException> reported = new ArrayList<>();
    var disk = new FolderDisk(folder, reported::add);
    disk.open("a/file").close();
    assertThatThrownBy(() -> disk.open("a")).isInstanceOf(DiskUnavailableException.class);
    assertThatThrownBy(() -> disk.list("a/file")).isInstanceOf(DiskUnavailableException.class);
    assertThat(reported).hasSize(2);
  }

  @Test
  void aFolderGoesWithItsLastFile() throws IOException {
    var disk = new FolderDisk(folder);
    disk.open("a/b/one").close();
    disk.open("a/two").close();
    disk.delete("a/b/one");
    assertThat(disk.list("a")).containsExactly("two");
    assertThat(List.of(disk.exists("a/b/one"), disk.exists("a/two"))).containsExactly(false, true);
  }

  @Test
  void onlyTheNodesUserCanReadWhatItWrites() throws IOException {
    var disk = new FolderDisk(folder.resolve("data"));
    disk.lock().close();
    disk.open("lanes/segment").close();

    try (Stream<Path> made = Files.walk(folder.resolve("data"))) {
      for (Path path : made.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .endsWith("------");
      }
    }
  }

  @Test
  void aFolderThatIsReopenedShutsOutItsEarlierUser() throws IOException {
    FolderDisk earlier = new FolderDisk(folder);
    Disk.File file = earlier.open("lanes/1.log");
    file.write(0, new byte[3], 0, 3);

    FolderDisk later = earlier.reopen();

    assertThatThrownBy(() -> file.write(3, new byte[1], 0, 1)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> earlier.delete("lanes/1.log")).isInstanceOf(IOException.class);
    try (Disk.File again = later.openExisting("lanes/1.log").orElseThrow()) {
      assertThat(again.sizeBytes()).isEqualTo(3);
    }
  }
}
