package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.audit.FileTamperer;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryForger;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code audit --url} and {@code checkpoint --url}, on real processes. */
@Tag("slow")
@Timeout(300)
class RunningAuditTest {
  private static final int EVENTS = 60_000;

  @TempDir Path dir;
  @TempDir Path out;

  @Test
  void itNeedsOnlyAnAddressAndATokenAndOutlivesANode() throws Exception {
    LocalSpec spec =
        new LocalSpec(dir)
            .nodes(3)
            .secure(true)
            .settings(
                Map.of(
                    "cold",
                    "file:" + out.resolve("cold"),
                    "keep_local",
                    "0",
                    "horizon",
                    "2s",
                    "window",
                    "100ms"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady()) {
      send(cluster);
      Object[] access = {
        "--url",
        cluster.address(0),
        "--ca",
        cluster.file().security().authority(),
        "--token",
        cluster.token()
      };
      Path checkpoint = Files.writeString(out.resolve("checkpoint"), run(0, access, "checkpoint"));
      until(
          () ->
              !Catalog.open(FolderDisk.forReading(cluster.dataFolder(0)), SeriesId.archive(0))
                  .coverage()
                  .cold()
                  .isEmpty());

      JsonNode whole =
          audit(0, access, "--checkpoint", checkpoint, "--results", out.resolve("over-http"));
      audit(
          0,
          new Object[] {"--dir", dir},
          "--checkpoint",
          checkpoint,
          "--results",
          out.resolve("from-folders"));
      assertThat(whole.get("events").asInt()).isEqualTo(EVENTS);
      assertThat(whole.get("finals_compared").asInt())
          .isGreaterThanOrEqualTo(whole.get("results").asInt());
      assertThat(out.resolve("over-http")).hasSameTextualContentAs(out.resolve("from-folders"));

      cluster.kill(1);
      long nowMicros = System.currentTimeMillis() * MILLI;
      int events = 0;
      for (int part = 0; part < 3; part++) {
        JsonNode share =
            audit(
                0,
                access,
                "--checkpoint",
                checkpoint,
                "--from",
                nowMicros - 300 * SECOND,
                "--to",
                nowMicros,
                "--part",
                part + "/3");
        assertThat(share.get("notes").toString()).contains("us-west-0");
        events += share.get("events").asInt();
      }
      assertThat(events).isEqualTo(EVENTS);

      run(2, Arrays.copyOf(access, 4), "audit");
      run(2, access, "audit", "--dir", dir);
      cluster.stop();
      run(2, access, "checkpoint");
    }
  }

  @Test
  void aColdStoreThatTheNodesCannotReachIsNoDamage() throws Exception {
    Path store = out.resolve("cold");
    var settings =
        Map.of(
            "cold",
            "file:" + store,
            "keep_local",
            "0",
            "horizon",
            "1s",
            "window",
            "100ms",
            "partitions",
            "1");
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(1).settings(settings)).awaitReady()) {
      String node = cluster.address(0);
      OperatorCalls calls = new OperatorCalls(null, null);
      calls.awaitFinalSum(node, calls.save(node, "old", 1_200), 1_200);
      long savedMicros = System.currentTimeMillis() * MILLI;
      Disk disk = FolderDisk.forReading(cluster.dataFolder(0));
      until(() -> Catalog.open(disk, SeriesId.archive(0)).coverage().cold().end() > savedMicros);
      Object[] access = {"--url", node};

      Files.move(store, out.resolve("away"));
      run(2, access, "audit");

      Files.move(out.resolve("away"), store);
      run(0, access, "audit");
    }
  }

  @Test
  void aHistoryThatWasForgedWhileTheNodesWereDownIsCaught() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(3)).awaitReady()) {
      send(cluster);
      Object[] access = {"--url", cluster.address(0)};
      Path checkpoint =
          Files.writeString(out.resolve("checkpoint"), run(0, access, "checkpoint", "--json"));
      audit(0, access, "--checkpoint", checkpoint);
      OperatorCalls calls = new OperatorCalls(null, null);
      for (String misspelt :
          List.of(
              "lanes",
              "lane-0/blocks?skip=0",
              "lane-0/blocks?position=0&skip=-1",
              "lane-0/boundary?reach=9999999999999999999&frontier=0")) {
        assertThat(
                calls.call("GET", cluster.address(0) + "/v1/history/" + misspelt, "").statusCode())
            .isEqualTo(400);
      }
      for (String absent :
          List.of(
              "lane-999",
              "lane-0/blocks?position=-5&skip=0",
              "lane-0/blocks?position=0&skip=2147483647",
              "archive-0/blocks?position=0&skip=7",
              "archive-0/boundary?reach=-9223372036854775808&frontier=0",
              "archive-0/boundary?reach=5&frontier=7",
              "archive-77/boundary?reach=5&frontier=7")) {
        assertThat(calls.call("GET", cluster.address(0) + "/v1/history/" + absent, "").statusCode())
            .as(absent)
            .isEqualTo(200);
      }

      cluster.nodes().forEach(cluster::kill);
      for (int node : cluster.nodes()) {
        forgeAnIdleEntry(cluster.dataFolder(node));
      }
      cluster.nodes().forEach(cluster::startNode);
      cluster.awaitReady();

      audit(0, access);
      assertThat(audit(1, access, "--checkpoint", checkpoint).get("findings").toString())
          .contains("Look at the lanes of virginia-0.");
    }
  }

  private static void forgeAnIdleEntry(Path data) throws IOException {
    SeriesId lane = SeriesId.lane(0);
    Disk disk = new FolderDisk(data);
    List<HistoryRecord> records = HistoryForger.records(Catalog.open(disk, lane));
    StoredEntry first = StoredEntry.of(records.get(0));
    byte[] writtenEarlier =
        LaneEntry.header(
                first.entry().frontier(),
                first.entry().reachMicros(),
                first.entry().writtenAfterMicros() - 1,
                0)
            .toBytes();
    records.set(0, new StoredEntry(1, first.term(), new LaneEntry(writtenEarlier)).toRecord());
    FileTamperer.deleteFiles(data.resolve(lane.folder()));
    HistoryForger.write(disk, lane, records, HistoryForger.chain(records));
  }

  private static void send(LocalCluster cluster) throws IOException {
    try (TidemarkClient client =
        TidemarkClient.connect(
            new ClientConfig(cluster.addresses())
                .token(cluster.token())
                .tls(cluster.sslContext()))) {
      for (int first = 0; first < EVENTS; first += 5_000) {
        var receipts =
            IntStream.range(first, first + 5_000)
                .mapToObj(n -> client.send(Event.authorization("a" + n, "m" + n % 50, n)))
                .toList();
        assertThat(receipts).allMatch(receipt -> receipt.join() instanceof Receipt.Saved);
      }
    }
  }

  private static JsonNode audit(int exit, Object[] access, Object... more) throws IOException {
    return new ObjectMapper()
        .readTree(
            run(
                exit,
                access,
                Stream.concat(Stream.of("audit", "--json"), Stream.of(more)).toArray()));
  }

  private static String run(int exit, Object[] access, Object... command) {
    OperatorCalls.Outcome outcome =
        tidemark(Stream.concat(Stream.of(command), Stream.of(access)).toArray());
    assertThat(outcome.exit()).as(outcome.out() + outcome.err()).isEqualTo(exit);
    return outcome.out();
  }
}
