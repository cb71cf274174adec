package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.operate.OperatorCalls.Outcome;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real processes give a final, and then all start on empty folders. */
@Tag("slow")
@Timeout(600)
class EmptiedClusterTest {
  private static final int REFUSED = 3;

  @TempDir private Path dir;
  private final OperatorCalls calls = new OperatorCalls(null, null);
  private LocalCluster local;
  private String paid;

  @BeforeEach
  void giveAFinalAndLoseEveryFolder() throws Exception {
    succeed("up", "--dir", dir, "--nodes", 3, "--detach");
    local = LocalCluster.open(dir);
    paid = assertFinalsFlow("paid");
    succeed("down", "--dir", dir);
    for (int node : local.nodes()) {
      Files.move(local.dataFolder(node), unmounted(node));
    }
  }

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir);
  }

  @Test
  void theyGiveNoFinalZerosAndGoOnOnceTheirFoldersAreBack() throws Exception {
    Outcome up = tidemark("up", "--dir", dir, "--detach");

    assertThat(up.exit()).isEqualTo(1);
    assertThat(up.err()).contains("tidemark found --dir");
    assertNoAnswer(local.nodes());
    for (int node : local.nodes()) {
      String url = local.address(node);
      String command = "tidemark found --url " + url + " --code " + codeOf(node);
      assertThat(calls.get(url + "/readyz").path("detail").asText()).endsWith(command);
      assertThat(tidemark("status", "--url", url).out()).contains(command);
      assertThat(local.log(node)).content().contains(command);
      assertThat(calls.send(url, "new", 1).toString()).contains("unavailable", "tidemark found");
    }

    succeed("down", "--dir", dir);
    for (int node : local.nodes()) {
      putBack(node);
    }
    succeed("up", "--dir", dir, "--detach");
    calls.awaitFinalSum(local.address(0), paid, 1200);
    assertThat(tidemark("found", "--dir", dir).exit()).isEqualTo(REFUSED);
    assertFinalsFlow("later");
  }

  @Test
  void aCodeFoundsOneNewClusterWhichTakesNothingFromAFolderOfTheOld() throws Exception {
    local.nodes().forEach(local::startNode);
    String staleCode = codeOf(0);
    local.kill(0);
    local.startNode(0);
    assertThat(tidemark("found", "--url", local.address(0)).exit()).isEqualTo(2);
    assertThat(found(0, staleCode).join()).isEqualTo(REFUSED);

    String code = codeOf(0);
    assertThat(List.of(found(1, code), found(2, code)))
        .map(CompletableFuture::join)
        .containsExactlyInAnyOrder(0, REFUSED);
    local.awaitReady();
    String anew = assertFinalsFlow("anew");

    succeed("fault", "--dir", dir, "cut", local.cluster().name(0));
    local.kill(0);
    putBack(0);
    local.startNode(0);
    until(() -> whyNotReady(0).contains("No peer has confirmed"));
    assertNoAnswer(List.of(0));
    succeed("fault", "--dir", dir, "heal");
    until(() -> whyNotReady(0).contains("two clusters"));
    assertNoAnswer(List.of(0));

    local.wipe(0);
    local.startNode(0);
    local.awaitReady();
    calls.awaitFinalSum(local.address(0), anew, 1200);
    assertFinalsFlow("later");
  }

  private CompletableFuture<Integer> found(int node, String code) {
    return CompletableFuture.supplyAsync(
        () -> tidemark("found", "--url", local.address(node), "--code", code).exit(),
        command -> new Thread(command).start());
  }

  /** Watches for longer than a cluster needs to give its first finals. */
  private void assertNoAnswer(List<Integer> nodes) throws Exception {
    for (int look = 0; look < 20; look++, Thread.sleep(250)) {
      for (int node : nodes) {
        var answer = calls.call("GET", local.address(node) + paid + "?local=true", "");
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(503);
      }
    }
  }

  private String assertFinalsFlow(String id) throws Exception {
    String result = calls.save(local.address(0), id, 1200);
    for (String url : local.addresses()) {
      calls.awaitFinalSum(url, result, 1200);
    }
    return result;
  }

  private String codeOf(int node) throws Exception {
    until(() -> whyNotReady(node).contains("tidemark found"));
    return calls.get(local.address(node) + "/v1/status").path("found_code").asText();
  }

  private String whyNotReady(int node) throws Exception {
    return calls.get(local.address(node) + "/v1/status").path("not_ready").toString();
  }

  private void putBack(int node) throws Exception {
    Folders.delete(local.dataFolder(node));
    Files.move(unmounted(node), local.dataFolder(node));
  }

  private Path unmounted(int node) {
    return dir.resolve("unmounted-" + node);
  }
}
