package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.RetriableSetupException;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeIdentityTest {
  @TempDir private Path folder;

  /** A folder in the file's place can be opened, and refuses every read, as a bad sector does. */
  @Test
  void aFileThatTwoStartsCouldNotReadCountsAsDamaged() throws IOException {
    Files.createDirectories(folder.resolve("lanes/cluster/so-that-it-has-a-size"));
    Files.createFile(folder.resolve("lanes/format-" + Format.FOLDER.version()));
    Cluster cluster = Cluster.standard(3, Settings.DEFAULTS);
    HostPort address = HostPort.parse("127.0.0.1:1");
    var entries = Collections.nCopies(3, new NodeEntry(address, address, null, folder, null));
    var file = new ClusterFile("id", cluster, entries, true, false, 0, null);
    var founding = new Layout(cluster);

    for (int start = 1; start <= 2; start++) {
      assertThat(folder.resolve("lanes/cluster.bad")).doesNotExist();
      assertThatThrownBy(() -> NodeIdentity.saved(file, founding, cluster.name(0)))
          .isInstanceOf(RetriableSetupException.class);
    }

    assertThat(NodeIdentity.saved(file, founding, cluster.name(0))).isEmpty();
    assertThat(folder.resolve("lanes/cluster.bad")).exists();
  }

  @Test
  void aFolderOfAnotherFormatIsNotMended() throws IOException {
    Files.createDirectories(folder.resolve("lanes/cluster/so-that-it-has-a-size"));
    Files.createFile(folder.resolve("lanes/format-" + (Format.FOLDER.version() + 1)));
    Cluster cluster = Cluster.standard(3, Settings.DEFAULTS);
    HostPort address = HostPort.parse("127.0.0.1:1");
    var entries = Collections.nCopies(3, new NodeEntry(address, address, null, folder, null));
    var file = new ClusterFile("id", cluster, entries, true, false, 0, null);

    for (int start = 1; start <= 2; start++) {
      assertThatThrownBy(() -> NodeIdentity.saved(file, new Layout(cluster), cluster.name(0)))
          .isInstanceOf(RetriableSetupException.class);
    }

    assertThat(folder.resolve("lanes/cluster.bad")).doesNotExist();
    assertThat(folder.toFile().list()).containsExactly("lanes");
  }
}
