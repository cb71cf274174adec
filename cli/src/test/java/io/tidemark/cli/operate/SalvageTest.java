package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.local.LocalSpec;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * That such a lane stays stopped until it is salvaged is shown in simulated time, by
 * FencedLanesTest.
 */
@Timeout(180)
class SalvageTest {
  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterThatLostTwoOfThreeDisksGoesOnOnceTheOperatorAgrees(boolean startedMeanwhile)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(3)).awaitReady()) {
      assertThat(salvage(1, "--yes")).contains("is running");
      cluster.wipe(0);
      cluster.kill(1);
      cluster.kill(2);
      assertThat(salvage(0, "--yes")).contains("Nothing was changed");

      cluster.wipe(1);
      if (startedMeanwhile) {
        IntStream.range(0, 3).forEach(cluster::startNode);
        Calls.until(
            () -> status().contains("us-west-0: virginia-0's lane has lost most of its disks"));
        IntStream.range(0, 3).forEach(cluster::kill);
      }
      assertThat(salvage(1))
          .contains("lost its copies on virginia-0 and us-west-0", "May be lost", "--yes");
      assertThat(cluster.dataFolder(2).resolve("salvage")).doesNotExist();
      assertThat(salvage(0, "--yes")).contains("marked");

      IntStream.range(0, 3).forEach(cluster::startNode);
      cluster.awaitReady();
      try (TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
        assertThat(client.send(Event.authorization("a1", "m1", 100)).get())
            .isInstanceOf(Receipt.Saved.class);
      }
    }
  }

  private String status() {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    Main.commandLine().setOut(out).setErr(out).execute("status", "--dir", dir.toString());
    return text.toString();
  }

  private String salvage(int exitCode, String... options) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    String[] args =
        Stream.concat(Stream.of("salvage", "--dir", dir.toString()), Stream.of(options))
            .toArray(String[]::new);
    assertThat(Main.commandLine().setOut(out).setErr(out).execute(args))
        .as("%s", text)
        .isEqualTo(exitCode);
    return text.toString();
  }
}
