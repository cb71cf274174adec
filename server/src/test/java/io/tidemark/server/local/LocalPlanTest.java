package io.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ColdSettings;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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

  @Test
  void aRestoredClusterTakesNoSettingThatDeletesOrThatNamesAnotherClustersFiles() {
    var stored =
        Map.of(
            "horizon",
            "7s",
            "keep",
            "17s",
            "keep_local",
            "0",
            "mark_dir",
            "/marks",
            "cold",
            "file:/old");
    var layout = new Layout(Cluster.standard(3, Settings.of(stored)));

    Settings restored = LocalPlan.fileOf(dir, "id", layout).cluster().settings();

    assertThat(restored.binding()).isEqualTo(layout.founding().settings().binding());
    assertThat(restored.keepMicros()).isZero();
    assertThat(restored.markDir()).isEmpty();
    assertThat(restored.cold()).isEqualTo(ColdSettings.OFF);
  }

  private ClusterFile plan() throws IOException {
    ClusterFile file = new LocalPlan(new LocalSpec(dir).nodes(3), dir).file();
    file.write(dir.resolve(ClusterFile.NAME));
    return file;
  }
}
