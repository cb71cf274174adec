package io.tidemark.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

@OnCluster
class MetricsTest {
  private final Http node = Clusters.node(0);

  @Test
  void promtoolAcceptsTheMetricsAndTheAlerts() throws Exception {
    assertThat(Tool.run(metrics(), "promtool", "check", "metrics")).isEqualTo(new Tool(0, ""));
    assertThat(Tool.run("", "promtool", "check", "rules", "docs/alerts.yml").exit()).isZero();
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
