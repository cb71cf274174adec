package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recover;
import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.Main;
import io.tidemark.cli.operate.OperatorCalls.Outcome;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands in {@code docs/reference/recovery.md}, on real processes. */
@Tag("slow")
@Timeout(300)
class BackupsTest {
  private static final String RESTORE = "Restore the whole cluster";
  private static final String MOVE = "Move several nodes at once";

  @TempDir private Path top;
  private final OperatorCalls calls = new OperatorCalls(null, null);
  private LocalCluster cluster;

  @AfterEach
  void stop() {
    cluster.stop();
  }

  @ParameterizedTest
  @CsvSource({"Of a running cluster, 3", "Of a stopped cluster, 3"})
  void aRestoreKeepsEarlierFinalsAndCallsTheTimeSinceIncomplete(String backup, int nodes)
      throws Exception {
    String before = startAndSave(nodes);
    run(stepsUnder(backup));
    String lost = saveUntilFinal("lost", 1_200);

    assertThat(run(stepsUnder(RESTORE))).contains("These windows are incomplete");

    assertRestored(before, lost);
    Outcome again = recover("backup", "--dir", cluster.dir());
    assertThat(again.exit()).isEqualTo(1);
    assertThat(again.err()).contains("nothing to restore");
  }

  @Test
  void aRestoreOfStoppedFoldersThatLookCurrentIsRefusedUntilTheyAreSaidToBeReverted()
      throws Exception {
    String before = startAndSave(3);
    run("./tidemark down --dir $D");

    Outcome refused = recover("backup", "--dir", cluster.dir());

    assertThat(refused.exit()).isEqualTo(1);
    assertThat(refused.err()).contains("nothing to restore", "recover reverted");
    assertThat(cluster.pids()).isEmpty();
    succeed("up", "--dir", cluster.dir(), "--detach");
    saveUntilFinal("after", 9);
    assertThat(status(0).get("incomplete")).isEmpty();

    run("./tidemark down --dir $D");
    recovered("reverted", "--dir", cluster.dir());
    assertThat(status(0).get("incomplete")).isNotEmpty();
    calls.awaitFinalSum(cluster.address(0), before, 7);
  }

  /** Each machine then has its own node's folder at that path. */
  @Test
  void ifAllNodesHaveOnePathOnlyTheNodeWhoseFolderItIsGetsMarked() throws Exception {
    startAndSave(3);
    run("./tidemark down --dir $D");
    String own = cluster.cluster().name(1);
    String other = cluster.cluster().name(2);
    Path folder = cluster.file().dataFolderFor(own).toAbsolutePath();
    Path file = cluster.dir().resolve("cluster.toml");
    String shared = "data = \"" + folder + "\"";
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^data = .*", shared));

    Outcome plan = tidemark("recover", "reverted", "--dir", cluster.dir());
    Outcome ofOther = tidemark("recover", "reverted", other, "--dir", cluster.dir());
    Files.delete(folder.resolve("lanes/cluster"));
    Outcome unclear = tidemark("recover", "reverted", own, other, "--dir", cluster.dir());

    assertThat(plan.out()).contains("recover reverted " + own + " --").doesNotContain(other);
    assertThat(ofOther.err()).contains("no stopped folder of " + other);
    assertThat(unclear.err()).contains("Name only this machine's node");
  }

  @Test
  void twoBackupsAmongFiveHoldersNeedNoRestore() throws Exception {
    var spec = new LocalSpec(top.resolve("cluster")).nodes(5).perProcess(5);
    cluster = LocalCluster.start(spec.settings(Map.of("survive", "two-nodes"))).awaitReady();
    saveUntilFinal("before", 7);
    run("./tidemark down --dir $D");
    recovered("reverted", "london-0", "us-west-0", "--dir", cluster.dir());

    assertThat(recover("backup", "--dir", cluster.dir()).err()).contains("nothing to restore");
  }

  @Test
  void aNodeThatIsStartedOnItsBackupWaitsAndNamesTheCommand() throws Exception {
    String before = startAndSave(1);
    run(stepsUnder("Of a running cluster"));
    String lost = saveUntilFinal("lost", 1_200);
    run(stepsUnder(RESTORE).replaceAll(".*tidemark recover.*", ""));

    Outcome up = tidemark("up", "--dir", cluster.dir(), "--detach");

    assertThat(up.exit()).isEqualTo(1);
    assertThat(up.err()).contains("are copies", "tidemark recover --dir");
    // The words depend on whether the seal was renewed after the backup.
    assertThat(tidemark("status", "--dir", cluster.dir()).out())
        .containsAnyOf("is an old copy", "is a copy or an original that is out of date")
        .contains("tidemark recover backup --url " + cluster.address(0));
    assertThat(totalsStatus(0, lost)).isNotEqualTo("final");
    assertThat(tidemark("recover", "--url", cluster.address(0)).out())
        .contains("recover backup")
        .doesNotContain("recover moved");
    assertThat(status(0).get("incomplete")).isEmpty();
    recovered("backup", "--url", cluster.address(0));
    assertRestored(before, lost);
  }

  @Test
  void aClusterOfOneIsRestoredFromABackupWhoseMarkWasReadAfterItsJournal() throws Exception {
    String before = startAndSave(1);
    // The node may rename a file between its being listed and copied.
    run("until cp -a $D/data $B; do rm -r $B; done");
    String lost = saveUntilFinal("lost", 1_200);
    run("cd $D/data; cp -a --parents */lanes/synced $B");
    run("./tidemark down --dir $D; rm -r $D/data; cp -a $B $D/data");

    assertThat(tidemark("up", "--dir", cluster.dir(), "--detach").err()).contains("are copies");
    assertThat(status(0).get("folder").asText()).isEqualTo("old-copy");
    recovered("backup", "--dir", cluster.dir());

    assertRestored(before, lost);
  }

  @Test
  @Timeout(120)
  void aRestoreDoesNotWaitForANodeThatWasAddedAfterTheBackup() throws Exception {
    String before = startAndSave(3);
    run(stepsUnder("Of a running cluster"));
    succeed("members", "add", "--dir", cluster.dir());
    run("./tidemark down --dir $D; rm -r $D/data");
    run(stepsUnder(RESTORE).replaceAll(".*tidemark recover.*", ""));

    Outcome restore = recover("backup", "--dir", cluster.dir());

    assertThat(restore.exit()).as(restore.err()).isZero();
    assertThat(restore.err()).contains("The backups have no member frankfurt-0");
    calls.awaitFinalSum(cluster.address(0), before, 7);
  }

  @Test
  void aMovedClusterIsAdoptedWhileItIsStoppedOrWithACodeThatWorksOnce() throws Exception {
    String before = startAndSave(3);
    run(stepsUnder(MOVE));
    String between = saveUntilFinal("between", 8);
    run(stepsUnder(MOVE).replaceAll(".*tidemark (recover|up).*", ""));
    assertThat(tidemark("up", "--dir", cluster.dir(), "--detach").exit()).isEqualTo(1);
    String url = cluster.address(0);
    String all = "virginia-0,us-west-0,london-0";
    until(() -> tidemark("recover", "moved", "--url", url, all).exit() == 0);
    String shown = tidemark("recover", "moved", "--url", url, all, "--json").out();
    String code = OperatorCalls.JSON.readTree(shown).at("/plans/0/code").asText();

    assertThat(tidemark("recover", "moved", "--url", url, "--accept", "wrong", all).exit())
        .isEqualTo(3);
    assertThat(status(0).get("folder").asText()).isEqualTo("copy");
    succeed("recover", "moved", "--url", url, "--accept", code, all);
    assertThat(tidemark("recover", "moved", "--url", url, "--accept", code, all).exit())
        .isEqualTo(1);

    saveUntilFinal("after", 9);
    calls.awaitFinalSum(url, before, 7);
    calls.awaitFinalSum(url, between, 8);
    succeed("audit", "--dir", cluster.dir());
  }

  @Test
  void nodesThatAreStartedOnTheOriginalsOfAdoptedFoldersWaitForTheLaterOnes() throws Exception {
    startAndSave(3);
    run(stepsUnder(MOVE) + "mv $old/data $D/original");
    String paid = saveUntilFinal("paid", 1_200);
    run("./tidemark down --dir $D; mv $D/data $D/adopted; mv $D/original $D/data");

    assertThat(tidemark("up", "--dir", cluster.dir(), "--detach").exit()).isEqualTo(1);

    assertThat(status(0).get("not_ready").toString()).contains("put it back");
    assertThat(totalsStatus(0, paid)).isNotEqualTo("final");
    run("./tidemark down --dir $D; rm -r $D/data; mv $D/adopted $D/data");
    succeed("up", "--dir", cluster.dir(), "--detach");
    calls.awaitFinalSum(cluster.address(0), paid, 1_200);
  }

  @Test
  void adoptingACopyOfTheWholeFolderMakesTheOriginalACopyUnlessThatHasRunSince() throws Exception {
    startAndSave(1);
    run("./tidemark down --dir $D; cp -a $D $B; ./tidemark up --dir $D --detach");
    run("./tidemark down --dir $D");
    Path moved = top.resolve("backup");
    assertThat(recover("moved", "--dir", moved, "virginia-0").err()).contains("has run on");

    run("rm -r $B; cp -a $D $B");
    recovered("moved", "--dir", moved, "virginia-0");

    assertThat(tidemark("up", "--dir", cluster.dir(), "--detach").exit()).isEqualTo(1);
    assertThat(status(0).get("folder").asText()).isEqualTo("copy");
  }

  private String startAndSave(int nodes) throws Exception {
    var spec = new LocalSpec(top.resolve("cluster")).nodes(nodes).settings(Map.of("horizon", "3s"));
    cluster = LocalCluster.start(spec);
    cluster.awaitReady();
    String saved = saveUntilFinal("before", 7);
    // A window that ends just before a backup may have pairs with events that are lost.
    long frontier = status(0).get("frontier").asLong();
    until(() -> status(0).get("frontier").asLong() > frontier + 1_000_000);
    return saved;
  }

  private String saveUntilFinal(String id, long cents) throws Exception {
    String result = calls.save(cluster.address(0), id, cents);
    calls.awaitFinalSum(cluster.address(0), result, cents);
    return result;
  }

  private void assertRestored(String before, String lost) throws Exception {
    for (int node : cluster.nodes()) {
      until(
          () -> {
            String status = totalsStatus(node, lost);
            assertThat(status).isNotEqualTo("final");
            return status.equals("incomplete");
          });
      calls.awaitFinalSum(cluster.address(node), before, 7);
      until(() -> status(node).get("whole").asBoolean());
    }
    long until =
        status(0)
            .get("incomplete")
            .valueStream()
            .mapToLong(span -> span.get("until").asLong())
            .max()
            .orElseThrow();
    until(() -> status(0).get("frontier").asLong() > until);
    saveUntilFinal("after", 9);
    succeed("audit", "--dir", cluster.dir());
  }

  private JsonNode status(int node) throws Exception {
    return calls.get(cluster.address(node) + "/v1/status");
  }

  private String totalsStatus(int node, String result) throws Exception {
    return calls.get(cluster.address(node) + result + "?wait=1s").at("/totals/status").asText();
  }

  private static String stepsUnder(String heading) throws Exception {
    Matcher block =
        Pattern.compile("(?s)# " + heading + "\n.*?```sh\n(.*?)```")
            .matcher(Files.readString(Path.of("../docs/reference/recovery.md")));
    assertThat(block.find()).as(heading).isTrue();
    // An operator pastes the command that is shown.
    return block
        .group(1)
        .replaceAll(
            "(?m)^(./tidemark recover .*) --accept CODE$",
            "$1 --accept \\$($1 | sed -n 's/.* --accept //p')");
  }

  /** Its {@code ./tidemark} runs the classes under test. Returns all that the script printed. */
  private String run(String script) throws Exception {
    Path launcher = top.resolve("tidemark");
    Files.writeString(launcher, "#!/bin/sh\nexec \"$JAVA\" " + Main.class.getName() + " \"$@\"\n");
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    Path output = top.resolve("output");
    var shell = new ProcessBuilder("sh", "-ec", script).directory(top.toFile());
    shell
        .environment()
        .put("JAVA", Path.of(System.getProperty("java.home"), "bin/java").toString());
    shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    shell.environment().put("D", cluster.dir().toString());
    shell.environment().put("B", top.resolve("backup").toString());
    int exit = shell.redirectErrorStream(true).redirectOutput(output.toFile()).start().waitFor();
    assertThat(exit).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
