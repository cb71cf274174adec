package io.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.runtime.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalPlanTest {
  @TempDir Path dir;

  @Test
  void aClusterWhoseFoldersAreAllEmptyOrGoneKeepsItsIdSoThatTheyCanBePutBack() throws IOException {
    ClusterFile first = plan();
    Files.createDirectories(first.node(0).data());

    assertThat(plan().id()).isEqualTo(first.id());
  }

  @Test
  void aFolderThatWasMovedStaysWhereTheFileSays() throws IOException {
    plan();
    Path file = dir.resolve(ClusterFile.NAME);
    Files.writeString(file, Files.readString(file).replace("\"data/", "\"moved/"));

    assertThat(plan().node(2).data()).hasParentRaw(dir.resolve("moved"));
  }

  private ClusterFile plan() throws IOException {
    ClusterFile file = new LocalPlan(new LocalSpec(dir).nodes(3), dir).file();
    file.write(dir.resolve(ClusterFile.NAME));
    return file;
  }
}
