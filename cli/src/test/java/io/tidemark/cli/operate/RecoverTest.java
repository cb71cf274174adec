package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.operate.OperatorCalls.Outcome;
import io.tidemark.cli.recover.Plan;
import io.tidemark.cli.recover.PlanKind;
import io.tidemark.cli.recover.Plans;
import io.tidemark.cli.recover.Situation;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which plans {@code recover} lists, and what its codes allow, on real processes. */
@Timeout(300)
class RecoverTest {
  private final OperatorCalls calls = new OperatorCalls(null, null);
  @TempDir private Path top;

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir());
  }

  @ParameterizedTest
  @CsvSource({
    "adopt, is no plan",
    "--accept 0000-0000, Name the plan",
    "lost, Name the nodes",
    "backup london-0, takes no nodes",
    "moved --cold file:/x, with the plan cold-store",
    "cold-store --identity 7, eight hexadecimal"
  })
  void aMisspeltPlanIsRefusedBeforeAnythingIsLookedAt(String words, String complaint) {
    Outcome outcome = recover((Object[]) words.split(" "));

    assertThat(outcome.exit()).isEqualTo(2);
    assertThat(outcome.err()).contains(complaint);
  }

  @Test
  void lookingAtAStoreWithoutHistoryMakesNoFolder() throws IOException {
    Outcome outcome =
        recover("cold-store", "--cold", "file:" + Files.createDirectory(top.resolve("store")));

    assertThat(outcome.exit()).isEqualTo(1);
    assertThat(outcome.err()).contains("has no history", "Nothing was changed");
    assertThat(dir()).doesNotExist();
  }

  @Tag("slow")
  @Test
  void copiedFoldersFitTwoPlansAndACodeFitsOnlyItsOwn() throws Exception {
    LocalCluster cluster = start();
    String before = saveUntilFinal(cluster, "before");
    assertThat(plans()).isEmpty();
    assertThat(recover("backup").exit()).isEqualTo(1);
    assertThat(recover("reverted", "london-0").err()).contains("Stop each node");
    cluster.stop();
    assertThat(plans().findValuesAsText("plan")).containsExactly("reverted");
    copyFoldersInPlace();
    List<String> untouched = listing();

    JsonNode plans = plans();
    String moved = plans.at("/0/code").asText();

    assertThat(plans.findValuesAsText("plan")).containsExactly("moved", "backup");
    assertThat(plans.findValuesAsText("loses_events")).containsExactly("false", "true");
    assertThat(plans.at("/1/cost").asText()).containsPattern("The newest ends at 2\\S+Z");
    assertThat(recover().out()).contains(plans.findValuesAsText("command"));
    assertThat(recover("backup", "--accept", moved).exit()).isEqualTo(3);
    assertThat(recover("moved", "london-0", "--accept", moved).exit()).isEqualTo(3);
    assertThat(listing()).isEqualTo(untouched);

    succeed((Object[]) plans.at("/0/command").asText().replaceFirst("tidemark ", "").split(" "));
    succeed("up", "--dir", dir(), "--detach");
    calls.awaitFinalSum(cluster.address(0), before, 7);
    assertThat(status(cluster, 0).get("incomplete")).isEmpty();
    succeed("down", "--dir", dir());
    copyFoldersInPlace();
    assertThat(recover("moved", "--accept", moved).exit()).as("for a later copy").isEqualTo(3);
  }

  @Tag("slow")
  @Test
  void oneFolderThatIsSaidToBeRevertedCannotBeAdoptedAndCatchesUp() throws Exception {
    LocalCluster cluster = start();
    String before = saveUntilFinal(cluster, "before");
    cluster.kill(2);

    assertThat(plans("reverted").at("/0/nodes")).hasToString("[\"london-0\"]");
    OperatorCalls.recovered("reverted", "london-0", "--dir", dir());

    assertThat(recover("moved", "london-0").err()).contains("is an old copy");
    cluster.startNode(2);
    until(() -> status(cluster, 2).path("whole").asBoolean());
    calls.awaitFinalSum(cluster.address(2), before, 7);
    assertThat(status(cluster, 2).get("incomplete")).isEmpty();
    assertThat(cluster.log(2)).content().contains("is an old copy");
  }

  @Tag("slow")
  @Test
  void aCodeThatWasShownForNoLossDoesNotAcceptOne() throws Exception {
    LocalCluster cluster = start();
    saveUntilFinal(cluster, "before");
    until(() -> calls.get(cluster.address(0) + "/v1/members").get("whole").asBoolean());
    cluster.wipe(2);
    until(() -> plans().findValuesAsText("plan").contains("lost"));
    JsonNode cheap = plans("lost", "london-0").get(0);
    assertThat(cheap.get("loses_events").asBoolean()).isFalse();
    cluster.wipe(1);
    cluster.startNode(1);
    until(() -> plans("lost", "london-0").at("/0/loses_events").asBoolean());

    Outcome refused = recover("lost", "london-0", "--accept", cheap.get("code").asText());

    assertThat(refused.exit()).isEqualTo(3);
    assertThat(status(cluster, 0).get("incomplete")).isEmpty();
    assertThat(recover("lost", "london-0").out()).containsPattern("the lane of \\S+, from 2");
  }

  @Tag("slow")
  @Test
  void norDoesARunThatBeganWithSuchACode() throws Exception {
    LocalCluster cluster = start();
    saveUntilFinal(cluster, "before");
    until(() -> calls.get(cluster.address(0) + "/v1/members").get("whole").asBoolean());
    cluster.wipe(2);
    until(() -> plans().findValuesAsText("plan").contains("lost"));
    var situation =
        new Situation(
            Optional.of(dir()),
            () -> new MembersClient(cluster.addresses(), null, null),
            OptionalInt.empty(),
            new PrintWriter(Writer.nullWriter()));
    Plan cheap = new Plans(situation, Optional.empty()).named(PlanKind.LOST, List.of("london-0"));
    assertThat(cheap.cost().losesEvents()).isFalse();
    cluster.wipe(1);
    List.of(1, 2).forEach(cluster::startNode);
    until(() -> plans("lost", "london-0").at("/0/loses_events").asBoolean());

    assertThatThrownBy(cheap.action()::get).hasMessageContaining("recover lost london-0");
    assertThat(status(cluster, 0).get("incomplete")).isEmpty();
  }

  private Path dir() {
    return top.resolve("cluster");
  }

  private LocalCluster start() {
    return LocalCluster.start(new LocalSpec(dir()).nodes(3).settings(Map.of("horizon", "3s")))
        .awaitReady();
  }

  private String saveUntilFinal(LocalCluster cluster, String id) throws Exception {
    String result = calls.save(cluster.address(0), id, 7);
    calls.awaitFinalSum(cluster.address(0), result, 7);
    return result;
  }

  private JsonNode status(LocalCluster cluster, int node) throws Exception {
    return calls.get(cluster.address(node) + "/v1/status");
  }

  private void copyFoldersInPlace() throws IOException {
    Path old = Files.move(dir().resolve("data"), top.resolve("old"));
    Folders.copy(old, dir().resolve("data"));
    Folders.delete(old);
  }

  /** Each file of the data folders, with the time of its last change. */
  private List<String> listing() throws IOException {
    List<String> files = new ArrayList<>();
    try (Stream<Path> all = Files.walk(dir().resolve("data"))) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        files.add(file + " " + Files.getAttribute(file, "unix:ctime"));
      }
    }
    return files;
  }

  private JsonNode plans(Object... words) throws IOException {
    Outcome shown = recover(Stream.concat(Stream.of(words), Stream.of("--json")).toArray());
    assertThat(shown.exit()).as(shown.err()).isZero();
    return JSON.readTree(shown.out()).get("plans");
  }

  private Outcome recover(Object... words) {
    return tidemark(
        Stream.concat(Stream.of("recover", "--dir", dir()), Stream.of(words)).toArray());
  }
}
