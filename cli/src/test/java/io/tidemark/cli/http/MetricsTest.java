package io.tidemark.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@OnCluster
class MetricsTest {
  private final Http node = Clusters.node(0);

  @Test
  void promtoolAcceptsTheMetricsAndTheAlerts() throws Exception {
    assertThat(Tool.run(metrics(), "promtool", "check", "metrics")).isEqualTo(new Tool(0, ""));
    assertThat(Tool.run("", "promtool", "check", "rules", "docs/alerts.yml").exit()).isZero();
  }

  @Test
  void anAlertNamesTheNodesWhoseFailureWouldStallFinals(@TempDir Path dir) throws Exception {
    Path cases =
        Files.writeString(
            dir.resolve("cases.yml"),
            """
        rule_files: [%s]
        tests:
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
        """
                .formatted(Path.of("../docs/alerts.yml").toAbsolutePath()));

    Tool tested = Tool.run("", "promtool", "test", "rules", cases.toString());
    assertThat(tested.exit()).as("%s", tested).isZero();
  }

  @Test
  void alertsUseOnlyMetricsThatExist() throws IOException {
    String alerts = Files.readString(Path.of("../docs/alerts.yml"));

    assertThat(metrics())
        .contains(
            Pattern.compile("tidemark_\\w+")
                .matcher(alerts)
                .results()
                .map(MatchResult::group)
                .toList());
  }

  @Test
  void metricsFollowTheNode() {
    Story.window();

    Clusters.await(() -> valueOf("tidemark_time_to_final_seconds_count") > 0);
    assertThat(valueOf("tidemark_events_saved_total"))
        .isGreaterThanOrEqualTo(5 * Story.KEYS.size());
    assertThat(valueOf("tidemark_peer_connections")).isPositive();
  }

  private String metrics() {
    return node.get("/metrics").body();
  }

  private double valueOf(String name) {
    return metrics()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }
}
