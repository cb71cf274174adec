package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@OnCluster
class MetricsTest {
  private final HttpTestClient node = SharedClusters.node(0);

  @Test
  void promtoolAcceptsTheMetricsAndTheAlerts() throws Exception {
    assertThat(ProgramRun.run(metrics(), "promtool", "check", "metrics"))
        .isEqualTo(new ProgramRun(0, ""));
    assertThat(ProgramRun.run("", "promtool", "check", "rules", "docs/alerts.yml").exit()).isZero();
  }

  @Test
  void anAlertNamesTheNodesWhoseFailureWouldStallFinals(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - input_series:
              - {series: 'tidemark_replicas{instance="a"}', values: 3x5}
              - {series: 'tidemark_lane_votes{instance="a", lane="short"}', values: 1x5}
              - {series: 'tidemark_lane_votes{instance="b", lane="short"}', values: 1x5}
              - {series: 'tidemark_lane_votes{instance="b", lane="full"}', values: 1x5}
              - {series: 'tidemark_lane_votes{instance="c", lane="full"}', values: 1x5}
              - {series: 'tidemark_lane_votes{instance="d", lane="full"}', values: 1x5}
              - {series: 'tidemark_partition_owned{instance="d", partition="7"}', values: 1x5}
            promql_expr_test:
              - expr: count by (instance) (ALERTS{alertname="TidemarkOneFailureFromStall"})
                eval_time: 3m
                exp_samples:
                  - {labels: '{instance="a"}', value: 1}
                  - {labels: '{instance="b"}', value: 1}
                  - {labels: '{instance="d"}', value: 1}
        """);
  }

  @Test
  void aNodeThatKeepsRestartingDoesNotHideAStall(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'tidemark_frontier_lag_seconds{instance="a"}', values: 0+60x5}
              - {series: 'tidemark_uptime_seconds{instance="a"}', values: 0+60x5}
              - {series: 'tidemark_frontier_lag_seconds{instance="b"}', values: 2x5}
              - {series: 'tidemark_uptime_seconds{instance="b"}', values: 2x5}
            promql_expr_test:
              - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
                eval_time: 3m
                exp_samples:
                  - {labels: '{alertname="TidemarkFinalsStalled"}', value: 1}
        """);
  }

  @Test
  void aClusterWithNoRunningNodeIsCritical(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'up{job="tidemark", instance="a"}', values: 0x5}
            promql_expr_test:
              - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
                eval_time: 3m
                exp_samples:
                  - {labels: '{alertname="TidemarkClusterDown"}', value: 1}
        """);
  }

  @Test
  void aPartitionThatNoNodeComputesIsCritical(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'tidemark_frontier_lag_seconds{instance="a"}', values: 0.2x5}
              - {series: 'tidemark_uptime_seconds{instance="a"}', values: 600+60x5}
              - {series: 'tidemark_partitions{instance="a"}', values: 2x5}
              - {series: 'tidemark_partition_owned{instance="a", partition="0"}', values: 1x5}
              - {series: 'tidemark_partition_owned{instance="b", partition="0"}', values: 1x5}
            promql_expr_test:
              - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
                eval_time: 3m
                exp_samples:
                  - {labels: '{alertname="TidemarkPartitionsStalled"}', value: 1}
        """);
  }

  @Test
  void entriesThatNoRunningNodeHasAreCritical(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'tidemark_frontier_lag_seconds{instance="a"}', values: 0.2x5}
              - {series: 'tidemark_uptime_seconds{instance="a"}', values: 600+60x5}
              - {series: 'tidemark_lane_entries_unavailable{instance="a", lane="c"}', values: 6065x5}
              - {series: 'tidemark_lane_entries_unavailable{instance="b", lane="c"}', values: 6070x5}
            promql_expr_test:
              - expr: count by (alertname, lane) (ALERTS{severity="critical", alertstate="firing"})
                eval_time: 3m
                exp_samples:
                  - {labels: '{alertname="TidemarkEntriesUnavailable", lane="c"}', value: 1}
        """);
  }

  @Test
  void nothingIsCriticalWhileOneNodeStartsInAHealthyCluster(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'tidemark_frontier_lag_seconds{instance="a"}', values: 0.2x5}
              - {series: 'tidemark_uptime_seconds{instance="a"}', values: 600+60x5}
              - {series: 'tidemark_partitions{instance="a"}', values: 2x5}
              - {series: 'tidemark_partition_owned{instance="a", partition="0"}', values: 1x5}
              - {series: 'tidemark_partition_owned{instance="b", partition="0"}', values: 1x5}
              - {series: 'tidemark_partition_owned{instance="a", partition="1"}', values: 1x5}
              - {series: 'tidemark_partition_owned{instance="b", partition="1"}', values: 1x5}
              - {series: 'tidemark_frontier_lag_seconds{instance="c"}', values: 0+60x5}
              - {series: 'tidemark_uptime_seconds{instance="c"}', values: 0+60x5}
            promql_expr_test:
              - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
                eval_time: 3m
                exp_samples: []
        """);
  }

  @Test
  void onlyADiskThatWillBeFullWithinADayRaisesAnAlert(@TempDir Path dir) throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'tidemark_disk_free_bytes{instance="in 20 hours"}', values: 120000000000-100000000x60}
              - {series: 'tidemark_disk_free_bytes{instance="in 30 hours"}', values: 180000000000-100000000x60}
            promql_expr_test:
              - expr: count by (instance) (ALERTS{alertname="TidemarkDiskFullWithinADay", alertstate="firing"})
                eval_time: 30m
                exp_samples: [{labels: '{instance="in 20 hours"}', value: 1}]
        """);
  }

  /** The nodes' real metrics go through the real rules. */
  @Tag("slow")
  @Test
  void afterAPowerCutWithOneMachineMissingACriticalAlertFires(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir.resolve("cluster")).nodes(3)).awaitReady()) {
      IntStream.range(0, 3).forEach(cluster::kill);
      IntStream.range(0, 2).forEach(cluster::startNode);
      StringBuilder series = new StringBuilder();
      for (int survivor = 0; survivor < 2; survivor++) {
        String metrics = metricsOnceUpFor(10, new HttpTestClient(cluster.address(survivor), null));
        for (String name : List.of("tidemark_frontier_lag_seconds", "tidemark_uptime_seconds")) {
          assertThat(valueOf(name, metrics)).as(name).isFinite();
          series.append(
              "      - {series: '%s{instance=\"%d\"}', values: %sx5}\n"
                  .formatted(name, survivor, valueOf(name, metrics)));
        }
      }
      assertRulesPass(
          dir,
          """
            - interval: 1m
              input_series:
          %s
              promql_expr_test:
                - expr: count(ALERTS{alertname="TidemarkFinalsStalled", severity="critical", alertstate="firing"})
                  eval_time: 2m
                  exp_samples: [{labels: '{}', value: 1}]
          """
              .formatted(series));
    }
  }

  @Test
  void aViewThatStaysBehindRaisesAnAlertAndARollingRestartDoesNot(@TempDir Path dir)
      throws Exception {
    assertRulesPass(
        dir,
        """
          - interval: 1m
            input_series:
              - {series: 'tidemark_view_lag_seconds{view="slow",instance="0"}', values: 0+20x10}
              - {series: 'tidemark_view_lag_seconds{view="well",instance="0"}', values: 600 400 200 99 0x6}
              - {series: 'tidemark_view_lag_seconds{view="well",instance="1"}', values: 0x3 600 400 200 99 0x2}
              - {series: 'tidemark_view_lag_seconds{view="well",instance="2"}', values: 0x7 600 400 200}
            promql_expr_test:
              - expr: count by (view) (ALERTS{alertname="TidemarkViewBehind", alertstate="firing"})
                eval_time: 9m
                exp_samples: [{labels: '{view="slow"}', value: 1}]
        """);
  }

  private static String metricsOnceUpFor(int seconds, HttpTestClient node) {
    SharedClusters.await(
        () -> {
          try {
            return valueOf("tidemark_uptime_seconds", node.get("/metrics").body()) > seconds;
          } catch (CompletionException notYetListening) {
            return false;
          }
        });
    return node.get("/metrics").body();
  }

  private static void assertRulesPass(Path dir, String tests) throws Exception {
    Path rules = Path.of("../docs/alerts.yml").toAbsolutePath();
    Path cases =
        Files.writeString(
            dir.resolve("cases.yml"), "rule_files: [%s]\ntests:\n%s".formatted(rules, tests));
    ProgramRun tested = ProgramRun.run("", "promtool", "test", "rules", cases.toString());
    assertThat(tested.exit()).as("%s", tested).isZero();
  }

  @Test
  void alertsUseOnlyMetricsThatExist() throws IOException {
    String alerts = Files.readString(Path.of("../docs/alerts.yml"));
    LocalCluster secure = SharedClusters.secure();
    var withTls = new HttpTestClient(secure.address(0), secure.sslContext());

    assertThat(withTls.get("/metrics", "Authorization", "Bearer " + secure.token()).body())
        .contains(
            Pattern.compile("tidemark_\\w+")
                .matcher(alerts)
                .results()
                .map(MatchResult::group)
                // It needs a view, so ViewCallsTest looks for it.
                .filter(name -> !name.equals("tidemark_view_lag_seconds"))
                .toList());
  }

  @Test
  void metricsFollowTheNode() {
    SavedEventsFixture.window();

    SharedClusters.await(() -> valueOf("tidemark_time_to_final_seconds_count") > 0);
    assertThat(valueOf("tidemark_events_saved_total"))
        .isGreaterThanOrEqualTo(5 * SavedEventsFixture.KEYS.size());
    assertThat(valueOf("tidemark_peer_connections")).isPositive();
  }

  private String metrics() {
    return node.get("/metrics").body();
  }

  private double valueOf(String name) {
    return valueOf(name, metrics());
  }

  private static double valueOf(String name, String metrics) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }
}
