package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.binary.Frame;
import io.tidemark.cli.Main;
import io.tidemark.cluster.Layout;
import io.tidemark.query.Follow;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** One real process is in trouble, under load. Each step waits for a state, and times nothing. */
@Tag("slow")
@Timeout(600)
@EnabledOnOs(OS.LINUX)
class ImpairedProcessTest {
  private static final int VICTIM = 1;

  @TempDir private Path dir;
  @TempDir private Path switches;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @Test
  void aStarvedNodeIsReplacedAndGetsItsWorkBack() throws Exception {
    try (LocalCluster cluster = start()) {
      SteadyLoad load = new SteadyLoad(cluster);
      try (load) {
        load.awaitSavedAt(VICTIM);
        OperatorCalls.until(
            () -> {
              cluster.pause(VICTIM);
              try {
                Thread.sleep(900);
                return isReplaced(cluster, "starved");
              } finally {
                cluster.resume(VICTIM);
              }
            });
        awaitReturn(cluster, load);
      }
      load.assertEveryNodeCountsWhatWasSaved(cluster);
    }
  }

  @Test
  void aNodeWhoseDiskIsSlowOrFullIsReplacedAndGetsItsWorkBack() throws Exception {
    Path library = switches.resolve("troubled-disk.so");
    assumeTrue(run(new ProcessBuilder("sh", "-c", "command -v cc")), "There is no C compiler.");
    String source = "src/test/resources/troubled-disk.c";
    assertThat(
            run(
                new ProcessBuilder(
                    "cc",
                    "-shared",
                    "-fPIC",
                    "-DSWITCHES=\"" + switches + "\"",
                    source,
                    "-o",
                    library.toString(),
                    "-ldl")))
        .isTrue();
    try (LocalCluster cluster = start()) {
      restartWith(library, cluster);
      SteadyLoad load = new SteadyLoad(cluster);
      try (load) {
        endure("slow-disk", cluster, load, () -> true);
        try (Socket follower = followOverBinaryProtocol(cluster)) {
          endure(
              "disk-full",
              cluster,
              load,
              () ->
                  calls
                      .send(cluster.address(VICTIM), "refused", 0)
                      .path("code")
                      .asText()
                      .equals("disk-full"));
          // It has asked nothing since the trouble began. Earlier words are the probes after
          // pushes.
          OperatorCalls.until(() -> nextWordOfImpairment(follower));
        }
      }
      load.assertEveryNodeCountsWhatWasSaved(cluster);
    }
  }

  private LocalCluster start() {
    var spec = new LocalSpec(dir).nodes(6).perProcess(6).alone(Set.of(VICTIM));
    return LocalCluster.start(spec.settings(SteadyLoad.SETTINGS)).awaitReady();
  }

  private void restartWith(Path library, LocalCluster cluster) throws Exception {
    cluster.terminate(VICTIM);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var start =
        new ProcessBuilder(
            java,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "start",
            "--dir",
            dir.toString(),
            cluster.cluster().name(VICTIM));
    start.environment().put("LD_PRELOAD", library.toString());
    assertThat(run(start)).isTrue();
    cluster.reload();
    cluster.awaitReady(VICTIM, Duration.ofMinutes(2));
  }

  private void endure(String trouble, LocalCluster cluster, SteadyLoad load, Callable<Boolean> sign)
      throws Exception {
    Files.createFile(switches.resolve(trouble));
    OperatorCalls.until(() -> isReplaced(cluster, trouble) && sign.call());
    assertThat(calls.call("GET", cluster.address(VICTIM) + "/metrics", "").body())
        .contains("tidemark_impaired 1", "tidemark_trouble{kind=\"" + trouble + "\"} 1");
    for (int node : cluster.nodes()) {
      if (node != VICTIM) {
        load.awaitSavedAt(node);
      }
    }
    try (Socket reader = askOverBinaryProtocol(cluster)) {
      assertThat(nextWordOfImpairment(reader)).isTrue();
      Files.delete(switches.resolve(trouble));
      assertThat(nextWordOfImpairment(reader)).isFalse();
    }
    awaitReturn(cluster, load);
  }

  private static Socket askOverBinaryProtocol(LocalCluster cluster) throws IOException {
    return call(
        cluster,
        Frame.ASK,
        QueryCodec.write(new WireWriter().varint(VICTIM).varint(0), new Query.Locate(0)).toBytes());
  }

  private static Socket followOverBinaryProtocol(LocalCluster cluster) throws IOException {
    Layout layout = new Layout(cluster.cluster());
    long window = layout.settings().windowOf(System.currentTimeMillis() * Micros.MILLI);
    var finals = new Query.Finals(0, window, Stage.TOTALS_FINAL, KeyFilter.only(List.of("idle")));
    Follow follow = new Follow(layout.owners(0)[0], finals, true);
    return call(cluster, Frame.FOLLOW, follow.writeTo(new WireWriter()).toBytes());
  }

  private static Socket call(LocalCluster cluster, Frame type, byte[] body) throws IOException {
    URI address = URI.create(cluster.address(VICTIM));
    byte[] hello = new WireWriter().varint(Frame.VERSION).optional(null).toBytes();
    WireWriter frames =
        new WireWriter().raw(ByteBuffer.allocate(Integer.BYTES).putInt(Frame.MAGIC).array());
    frames.raw(Frame.HELLO.header(Frame.CONNECTION, hello.length)).raw(hello);
    frames.raw(type.header(1, body.length)).raw(body);
    Socket socket = new Socket(address.getHost(), address.getPort());
    socket.setSoTimeout(120_000);
    socket.getOutputStream().write(frames.toBytes());
    return socket;
  }

  private static boolean nextWordOfImpairment(Socket socket) throws IOException {
    while (true) {
      int length = new WireReader(socket.getInputStream().readNBytes(Integer.BYTES)).int32();
      WireReader frame = new WireReader(socket.getInputStream().readNBytes(length));
      if (frame.oneOf(Frame.values()) == Frame.IMPAIRED) {
        assertThat(frame.varint()).isEqualTo(Frame.CONNECTION);
        return frame.bool();
      }
    }
  }

  /** Whether all others name the trouble, and vote in no lane together with the victim. */
  private boolean isReplaced(LocalCluster cluster, String trouble) throws Exception {
    String victim = cluster.cluster().name(VICTIM);
    for (int node : cluster.nodes()) {
      if (node != VICTIM) {
        JsonNode status = calls.get(cluster.address(node) + "/v1/status");
        if (!status.path("impaired").path(victim).asText().equals(trouble)
            || status.findValues("holders").toString().contains(victim)) {
          return false;
        }
      }
    }
    return true;
  }

  private void awaitReturn(LocalCluster cluster, SteadyLoad load) throws Exception {
    OperatorCalls.until(
        () -> calls.get(cluster.address(VICTIM) + "/v1/status").path("whole").asBoolean());
    load.awaitSavedAt(VICTIM);
  }

  private static boolean run(ProcessBuilder command) throws Exception {
    Process process = command.redirectErrorStream(true).start();
    process.getInputStream().transferTo(System.out);
    return process.waitFor() == 0;
  }
}
