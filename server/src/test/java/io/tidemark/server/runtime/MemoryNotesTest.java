package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MemoryNotesTest {
  @TempDir private Path memory;
  @TempDir private Path volume;

  @Test
  void aNoteKeepsItsTwinUntilItIsMountedElsewhereOrDeleted() throws IOException {
    assertThat(twinOf("a", false)).isEmpty();
    assertThat(memory).isEmptyDirectory();
    Path twin = twinOf("a", true).orElseThrow();
    assertThat(twinOf("a", false)).contains(twin);

    Files.move(volume.resolve("a"), volume.resolve("clone"));
    assertThat(twinOf("clone", true).orElseThrow()).isNotEqualTo(twin);
    assertThat(twinOf("a", false)).isEmpty();
  }

  @Test
  void aNoteThatIsRevertedToBeforeItsAnchorFindsItsTwin() throws IOException {
    Path twin = twinOf("a", true).orElseThrow();
    Files.delete(volume.resolve("a/anchor"));
    assertThat(twinOf("a", false)).as("deleted").isEmpty();

    Files.createFile(volume.resolve("a/seal-7"));
    assertThat(twinOf("a", false)).as("reverted").contains(twin);

    Files.move(volume.resolve("a"), volume.resolve("moved"));
    Files.createFile(Files.createDirectory(volume.resolve("a")).resolve("seal-7"));
    assertThat(twinOf("a", false)).as("another in its place").isEmpty();
    assertThat(twinOf("moved", false)).isEmpty();
  }

  @Test
  void aFolderThatOthersMayWriteIsNotUsed() throws IOException {
    Path twins = twinOf("a", true).orElseThrow().resolve("..");
    Files.setPosixFilePermissions(twins, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(twinOf("a", false)).isEmpty();
    assertThat(twinOf("a", true)).isEmpty();
  }

  @Test
  void theTwinThatHasBeenUnusedLongestMakesRoom() throws IOException {
    Path used = twinOf("a", true).orElseThrow();
    Path unused = twinOf("b", true).orElseThrow();
    Files.createFile(unused.resolve("seal-1"));
    Files.setLastModifiedTime(unused, FileTime.fromMillis(1_000));

    assertThat(twinOf("c", true).orElseThrow()).exists();
    assertThat(used).exists();
    assertThat(unused).doesNotExist();
  }

  private Optional<Path> twinOf(String note, boolean mayCreate) throws IOException {
    return new MemoryNotes(memory, 2)
        .twinOf(Files.createDirectories(volume.resolve(note)), mayCreate);
  }
}
