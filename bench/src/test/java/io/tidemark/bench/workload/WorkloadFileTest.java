package io.tidemark.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.workload.Workload.Flags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static Workload shipped(String name, Flags flags) throws IOException {
    return WorkloadFile.parse(Files.readString(Path.of("..", "workloads", name + ".json")), flags);
  }

  @Test
  void withAnErrorShareEachClocksErrorFollowsFromItsBound() throws IOException {
    var clocks = shipped("everyday", Flags.NONE).clocks().draw(400, 1);
    assertThat(clocks.get(0).offset()).isEqualTo(100_000).isEqualTo(-clocks.get(5).offset());
    assertThat(clocks).allMatch(clock -> clock.maxOffset() == clock.boundMicros());
    assertThat(clocks)
        .filteredOn(clock -> Math.abs(clock.offset()) >= clock.boundMicros())
        .hasSize(2);
    assertThat(shipped("vague-clocks", Flags.NONE).clocks().draw(400, 1))
        .allMatch(clock -> clock.boundMicros() == 100_000 && clock.maxOffset() == 10_000);
  }

  @Test
  void aRateScalesMerchantsAndDevicesButNotTimesOrShares() throws IOException {
    Workload scaled = shipped("hot-merchant", new Flags(12, 200_000.0, null, null));

    assertThat(scaled.rate().at(0)).isEqualTo(20_000);
    assertThat(scaled.rate().at(2_500_000)).isEqualTo(110_000);
    assertThat(scaled.rate().at(50_000_000)).isEqualTo(200_000);
    assertThat(scaled.merchants()).isEqualTo(new Workload.Merchants(100_000, 1, 10_000));
    assertThat(scaled.hot())
        .containsExactly(
            new Workload.Hot(15_000_000, 60_000_000, 1, 0.3, Workload.ANY_REGION, 1_000));
  }

  @Test
  void victimsComeInTheOrderOfTheirDigests() throws IOException {
    List<WorkloadFault> faults = shipped("failures", new Flags(24, null, null, null)).faults();

    // Worked out with sha256sum.
    assertThat(faults.get(0).victims()).containsExactly(10);
    assertThat(faults.get(9).victims()).containsExactly(1, 13, 7, 19);
  }

  @Test
  void victimCountsScaleWithTheNodesExceptOne() {
    String json =
        WorkloadFixtures.json(
            "'faults': [{'at': 1, 'for': 1, 'do': 'cut', 'nodes': 2}, {'at': 1, 'for': 1, 'do': 'pause', 'nodes': 1, 'pick': 0}]");
    List<WorkloadFault> faults = WorkloadFile.parse(json, new Flags(24, null, null, null)).faults();

    assertThat(faults.get(0).victims()).hasSize(8).startsWith(faults.get(1).victims().get(0));
    assertThat(faults.get(1).victims()).hasSize(1);
  }

  @Test
  void addedNodesGetTheNextNumbersAndCanBeVictimsLater() throws IOException {
    Workload scaled =
        WorkloadFile.parse(
            WorkloadFixtures.json(
                "'faults': [{'at': 1, 'for': 0, 'do': 'add', 'nodes': 2}, {'at': 2, 'for': 0, 'do': 'remove', 'nodes': 2}]"),
            new Flags(12, null, null, null));
    List<WorkloadFault> faults =
        WorkloadFile.parse(
                WorkloadFixtures.json(
                    "'faults': [{'at': 1, 'for': 0, 'do': 'add', 'nodes': 1, 'region': 2}, {'at': 2, 'for': 0, 'do': 'remove', 'region': 2}]"),
                Flags.NONE)
            .faults();

    assertThat(scaled.faults().get(0).victims()).containsExactly(12, 13, 14, 15);
    assertThat(scaled.nodesEver()).isEqualTo(16);
    assertThat(scaled.stoppedNodes()).hasSize(4).containsAll(scaled.faults().get(1).victims());
    assertThat(faults.get(1).victims()).containsExactlyInAnyOrder(2, 6);
  }

  @Test
  void aShortRunKeepsSomethingToMeasureAndEndsItsFaults() throws IOException {
    assertThat(shipped("steady", new Flags(null, null, 6.0, null)).warmupMicros())
        .isEqualTo(3_000_000);
    assertThat(shipped("failures", new Flags(null, null, 30.0, null)).faults())
        .extracting(WorkloadFault::endMicros)
        .containsExactly(19_000_000L, 30_000_000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'colour': 1                                             | colour is unknown
      'merchants': {'count': 1, 'zipf': 1, 'size': 2}         | merchants.size is unknown
      'merchants': {'zipf': 1}                                | merchants.count is missing
      'nodes': 5                                              | from 6 to
      'refund_share': '1'                                     | refund_share has
      'authorization_share': 0.9                              | needs more signals
      'clocks': {'offset_ms': 9, 'bound_ms': [1, 2]}          | at least offset_ms
      'faults': [{'at': 1, 'for': 1, 'do': 'melt'}]           | must be one of
      'faults': [{'at': 1, 'for': 1, 'do': 'kill'}]           | or region is needed
      'faults': [{'at': 1, 'for': 1, 'do': 'wipe', 'nodes': 2}] | must be 1
      """)
  void mistakesAreNamed(String change, String message) {
    assertThatThrownBy(() -> WorkloadFile.parse(WorkloadFixtures.json(change), Flags.NONE))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aFaultOfGatewaysIsScaledAndDrawnAmongThem() {
    String json =
        WorkloadFixtures.json(
            "'nodes': 400, 'faults': [{'at': 1, 'for': 1, 'do': 'kill', 'tier': 'gateways', 'nodes': 100}]");

    Workload workload =
        WorkloadFile.parse(json, new Workload.Flags(6, null, null, null, null, 120, Map.of()));

    assertThat(workload.faults().get(0).victims())
        .hasSize(30)
        .allMatch(gateway -> gateway < 120)
        .anyMatch(gateway -> gateway >= 6);
    assertThat(workload.stoppedNodes()).isEmpty();
    assertThatThrownBy(() -> WorkloadFile.parse(json, Workload.Flags.NONE))
        .hasMessageContaining("needs --gateways");
  }
}
