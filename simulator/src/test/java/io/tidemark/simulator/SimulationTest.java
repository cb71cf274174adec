package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimulationTest {
  private final StringWriter errors = new StringWriter();

  @Test
  void theFirstSeedsKeepEveryPromise() throws IOException {
    assertThat(simulate("--seeds", "1..4").get("seeds").asInt()).isEqualTo(4);
  }

  @Test
  @Tag("slow")
  void hundredsOfSeedsKeepEveryPromise() throws IOException {
    JsonNode report = simulate("--seeds", "1..200");

    assertThat(report.get("seeds").asInt()).isEqualTo(200);
    assertThat(report.get("saved_per_seed").asDouble()).isGreaterThan(100);
    assertThat(report.get("faults_per_seed").asDouble()).isGreaterThan(3);
    for (String control : List.of("owner_overload", "throttle", "credit", "copy_throttle")) {
      assertThat(report.get(control + "_pct").asDouble()).as(control).isPositive();
    }
  }

  @Test
  @Tag("slow")
  void aFailingColdStoreBreaksNoPromise() throws IOException {
    assertThat(simulate("--cold", "--seeds", "1..48").get("cold_only_pct").asDouble())
        .isGreaterThan(50);
  }

  /** When they failed, no archive had the windows just before the oldest kept one. */
  @Test
  @Tag("slow")
  void aWholeOwnerAnswersLookUpsAtTheEdgeOfAShortKeep() throws IOException {
    for (String seed : List.of("12101582", "12200349")) {
      assertThat(simulate("--seeds", seed).get("violations").asInt()).isZero();
    }
  }

  /** When they failed, a node that was given up knew of a view's end, which the others had lost. */
  @Test
  @Tag("slow")
  void aNodeThatWasGivenUpMayGoByItsLostStatements() throws IOException {
    assertThat(simulate("--seeds", "77000144").get("violations").asInt()).isZero();
    assertThat(simulate("--seeds", "77100035", "--disasters").get("violations").asInt()).isZero();
  }

  @Test
  @Tag("slow")
  void aViewWithASubqueryMayBeIncompleteJustBeforeALoss() throws IOException {
    assertThat(simulate("--seeds", "77100317", "--disasters").get("violations").asInt()).isZero();
  }

  /** When it failed, an owner began the pairs of an open window that it had given up. */
  @Test
  @Tag("slow")
  void aPartitionThatMissesEventsDoesNotTakeItsArchiveForDamaged() throws IOException {
    assertThat(simulate("--seeds", "91200040", "--cold").get("violations").asInt()).isZero();
  }

  @Test
  @Tag("slow")
  void oneSeedGivesOneTraceOnAnyThread() throws IOException {
    JsonNode alone = simulate("--seeds", "1..8", "--threads", "1");

    assertThat(simulate("--seeds", "1..8", "--threads", "4")).isEqualTo(alone);
    assertThat(simulate("--seeds", "1..7").get("trace")).isNotEqualTo(alone.get("trace"));
  }

  @Test
  @Tag("slow")
  void aGridOfSeveralColumnsKeepsThemToo() throws IOException {
    assertThat(simulate("--seeds", "1..2", "--nodes", "30").get("seeds").asInt()).isEqualTo(2);
  }

  @Test
  @Tag("slow")
  void gossipPerNodeDoesNotGrowWithTheCluster() throws IOException {
    JsonNode small = simulate("--seeds", "1", "--nodes", "12", "--calm");
    JsonNode large = simulate("--seeds", "1", "--nodes", "48", "--calm");

    assertThat(large.get("gossip_messages_per_node_s").asDouble())
        .isPositive()
        .isLessThan(1.1 * small.get("gossip_messages_per_node_s").asDouble());
    assertThat(large.get("totals_final_ms_max").asDouble()).isLessThan(1_000);
  }

  @Test
  void aBadRangeIsExplained() {
    assertThat(command().execute("--seeds", "9..1")).isEqualTo(2);
    assertThat(errors.toString()).contains("must count upwards");
  }

  private JsonNode simulate(String... arguments) throws IOException {
    StringWriter out = new StringWriter();
    int exit = command().setOut(new PrintWriter(out)).execute(arguments);
    assertThat(exit).as(errors::toString).isZero();
    return new ObjectMapper().readTree(out.toString());
  }

  private CommandLine command() {
    return new CommandLine(new Main()).setErr(new PrintWriter(errors));
  }
}
