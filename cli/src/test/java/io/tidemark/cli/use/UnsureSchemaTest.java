package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.UnavailableException;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients deny a field or a view only on the word of a node that can know. */
@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnsureSchemaTest {
  private static final String VIEW =
      "CREATE VIEW v AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY card, window_start, window_end";
  private static final String ROW =
      "{\"id\":\"a\",\"key\":\"k\",\"kind\":\"signal\",\"%s\":\"x\"}\n";

  private final PipedOutputStream pipe = new PipedOutputStream();

  @Test
  void aNewClientOfAnEmptiedNodeIsToldToTryAgain(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(1)).awaitReady()) {
      add(cluster, "card", "; " + VIEW);
      cluster.nodes().forEach(cluster::kill);
      Folders.delete(cluster.dataFolder(0));
      cluster.startNode(0);

      try (TidemarkClient client = connect(cluster.address(0))) {
        assertThatThrownBy(() -> client.field("card")).isInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> client.view("v")).isInstanceOf(UnavailableException.class);
        Receipt receipt = client.send(Event.signal("a", "k").withFields(List.of("x"))).join();
        assertThat(((Receipt.Refused) receipt).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        var in = new PipedInputStream(pipe);
        write("card");
        var rows = new SendableRows(in, InputMapping.NONE, client, true);
        assertThat(refusalOf(rows.next())).isEqualTo(Refusal.UNAVAILABLE);

        cluster.startNode(1);
        cluster.startNode(2);
        cluster.awaitReady();
        SharedClusters.await(() -> client.fetchSchema().handle((found, why) -> why == null).join());
        assertThat(client.field("card").position()).isZero();
        assertThat(client.view("v").outline().name()).isEqualTo("v");

        add(cluster, "till", "");
        SharedClusters.await(() -> client.layout().schema().fields().size() == 2);
        write("till");
        assertThat(((InputRow.Sound) rows.next()).event().fields()).containsExactly(null, "x");
        do {
          write("tlil");
        } while (refusalOf(rows.next()) != Refusal.MALFORMED);
      }
    }
  }

  private void write(String member) throws IOException {
    pipe.write(ROW.formatted(member).getBytes(UTF_8));
  }

  private static Refusal refusalOf(InputRow row) {
    return ((Receipt.Refused) SendableRows.refusalFor(((InputRow.Faulty) row).fault())).refusal();
  }

  private static void add(LocalCluster cluster, String field, String more) {
    String sql = "ALTER TABLE events ADD " + field + " STRING" + more;
    SharedClusters.await(
        () ->
            new HttpTestClient(cluster.address(1), null)
                    .post("/v1/sql", sql, "Idempotency-Key", field)
                    .status()
                == 200);
  }

  private static TidemarkClient connect(String address) throws InterruptedException {
    while (true) {
      try {
        return TidemarkClient.connect(new ClientConfig(List.of(address)));
      } catch (IOException notListeningYet) {
        Thread.sleep(100);
      }
    }
  }
}
