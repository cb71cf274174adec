package io.tidemark.connect;

import static io.tidemark.connect.AlertsStartTest.alertSourceWith;
import static io.tidemark.connect.AlertsStartTest.awaitAlert;
import static io.tidemark.connect.AlertsStartTest.collectUntilAlertOf;
import static io.tidemark.connect.AlertsStartTest.makeView;
import static io.tidemark.connect.AlertsStartTest.restartWithout;
import static io.tidemark.connect.AlertsStartTest.runSql;
import static io.tidemark.connect.SourceStartTest.now;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source of alerts fails, and does not skip those that it can't have. */
@Tag("slow")
@Timeout(180)
class AlertsGapTest {
  private static final String LONG_VIEW =
      """
      CREATE VIEW any_event AS SELECT id, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
      GROUP BY id, window_start, window_end HAVING n > 0""";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceWritesEveryAlertOfADroppedViewAndGoesOnOnceAnotherHasTheName(
      boolean restarts, @TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      runSql(cluster, LONG_VIEW, "first");
      Map<Object, Object> offsets = new HashMap<>();
      AlertsTask first = alertSourceWith(cluster, offsets);
      AlertsTask next = restarts ? alertSourceWith(cluster, offsets) : first;
      List<String> written = new ArrayList<>();
      try {
        while (offsets.isEmpty()) {
          first.poll();
        }
        assertThat(client.send(Event.signal("early", "m42")).get())
            .isInstanceOf(Receipt.Saved.class);
        Thread.sleep(2_000);
        runSql(cluster, "DROP VIEW any_event", "drop");
        assertThatThrownBy(
                () -> {
                  while (true) {
                    for (SourceRecord alert : SourceStartTest.finalsIn(first.poll())) {
                      Struct value = (Struct) alert.value();
                      written.add(
                          alert.key() + " " + value.get("grade") + " " + value.get("closing"));
                      offsets.put(alert.sourcePartition(), alert.sourceOffset());
                    }
                  }
                })
            .hasMessageContainingAll("was dropped", "restart this task");
        assertThat(written).contains("early certain false").endsWith("early none true");

        makeView(cluster, "second");
        List<Object> keys = new ArrayList<>();
        collectUntilAlertOf("second", next, client, keys);
        assertThat(keys).doesNotContain("early");
      } finally {
        Stream.of(first, next).distinct().forEach(AlertsTask::stop);
      }
    }
  }

  /** Release 0.2.0 stored none before its first record, so it looks like a new source. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceWithoutAnOffsetWritesTheAlertsOfAViewThatWasReplacedOrDroppedMeanwhile(
      boolean isDropped, @TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      assertThat(client.send(Event.signal("early", "m42")).get()).isInstanceOf(Receipt.Saved.class);
      Thread.sleep(2_000);
      if (isDropped) {
        runSql(cluster, "DROP VIEW any_event", "drop");
      }
      makeView(cluster, "second");

      AlertsTask upgraded = alertSourceWith(cluster, new HashMap<>());
      List<Object> keys = new ArrayList<>();
      try {
        collectUntilAlertOf("second", upgraded, client, keys);
      } finally {
        upgraded.stop();
      }
      assertThat(keys).contains("early");
    }
  }

  @Test
  void aSourceThatHasOnlyStoredItsStartNoticesAGap(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(1).settings(Map.of("horizon", "3s", "keep", "15s"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      Map<Object, Object> offsets = new HashMap<>();
      AlertsTask young = alertSourceWith(cluster, offsets);
      while (offsets.isEmpty()) {
        young.poll();
      }
      young.stop();
      restartWithout(
          client.layout().settings().windowOf(now() + 4 * Micros.SECOND), cluster, client);

      AlertsTask restarted = alertSourceWith(cluster, offsets);
      try {
        assertThatThrownBy(() -> awaitAlert(restarted, client, "first"))
            .hasMessageContaining("To skip the gap");
      } finally {
        restarted.stop();
      }
    }
  }

  @Test
  void aSourceWhoseTokenWasRefusedDoesNotTakeThatForItsViewsEnd(@TempDir Path dir)
      throws Exception {
    try (var cluster = LocalCluster.start(new LocalSpec(dir).nodes(1).secure(true)).awaitReady()) {
      Path authority = cluster.file().security().authority();
      String token = new Credentials(dir).token(Permission.READ);
      var asSource = new ClientConfig(cluster.addresses()).trust(authority).token(token);
      var asOwner = new ClientConfig(cluster.addresses()).trust(authority).token(cluster.token());
      byte[] digest =
          MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8));
      Path file = dir.resolve(ClusterFile.NAME);
      String text = Files.readString(file);
      makeView(cluster, "first");
      Map<Object, Object> offsets = new HashMap<>();
      AlertsTask source = alertSourceWith(cluster, offsets);
      try (var client = TidemarkClient.connect(asOwner)) {
        awaitAlert(source, client, "first");
        Files.writeString(file, text.replace(HexFormat.of().formatHex(digest), "0".repeat(64)));
        awaitAdmitted(false, asSource);
        Thread.sleep(3_000);
        assertThat(client.send(Event.signal("away", "m42")).get())
            .isInstanceOf(Receipt.Saved.class);
        makeView(cluster, "second");
        Files.writeString(file, text);
        awaitAdmitted(true, asSource);

        List<Object> keys = new ArrayList<>();
        try {
          collectUntilAlertOf("second", source, client, keys);
        } catch (ConnectException refused) {
          source.stop();
          source = alertSourceWith(cluster, offsets);
          collectUntilAlertOf("second", source, client, keys);
        }
        assertThat(keys).contains("away");
      } finally {
        source.stop();
      }
    }
  }

  private static void awaitAdmitted(boolean wanted, ClientConfig config)
      throws InterruptedException {
    while ((catchThrowable(() -> TidemarkClient.connect(config).close()) == null) != wanted) {
      Thread.sleep(200);
    }
  }
}
