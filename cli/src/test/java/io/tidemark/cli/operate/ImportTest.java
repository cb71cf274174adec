package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The exports are those of real clusters of two earlier commits, with repeats and conflicting
 * copies. Beside each are the finals that its cluster gave over HTTP.
 */
@Tag("slow")
@Timeout(300)
class ImportTest {
  private static final Path EXPORTS = Path.of("src/test/resources/exports");

  private final OperatorCalls calls = new OperatorCalls(null, null);

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"b356b388, 3", "926ea8bf, 1"})
  void aRestoredImportGivesTheOldClustersFinals(String commit, int nodes) throws Exception {
    succeed("import", "--whole", "--records", recordsOf(commit), "--cold", url(), "--nodes", nodes);
    var audit = tidemark("audit", "--cold", url(), "--records", root.resolve("again"));
    assertThat(audit.exit()).as(audit.out() + audit.err()).isZero();
    assertThat(Files.readAllLines(root.resolve("again")))
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(recordsOf(commit)));

    Path dir = root.resolve("new");
    try {
      recovered("cold-store", "--cold", url(), "--dir", dir);
      String node = LocalCluster.open(dir).address(0);
      List<JsonNode> expected =
          results(Files.readString(EXPORTS.resolve(commit + "-finals.ndjson")));
      List<JsonNode> given = new ArrayList<>();
      for (JsonNode window : expected.stream().map(one -> one.get("window")).distinct().toList()) {
        given.addAll(results(calls.call("GET", node + "/v1/windows/" + window, "").body()));
      }
      assertThat(given).hasSizeGreaterThan(50).containsExactlyInAnyOrderElementsOf(expected);
      until(() -> calls.get(node + "/v1/status").path("whole").asBoolean());
      calls.awaitSum(node, calls.save(node, "new", 5), "incomplete", 5);
    } finally {
      tidemark("down", "--dir", dir);
    }
  }

  @Test
  void addedFieldsNeedTheirStatementsAndComeBack() throws Exception {
    Path records =
        Files.writeString(
            root.resolve("records"),
            """
        {"id": "a", "key": "m", "kind": "signal", "card": "c81", "earliest": 1700000000000000, "latest": 1700000000000900}
        """);
    Path sql = Files.writeString(root.resolve("sql"), "ALTER TABLE events ADD COLUMN card STRING;");
    assertThat(tidemark("import", "--whole", "--records", records, "--cold", url()).err())
        .contains("'card'", "--sql");

    succeed("import", "--whole", "--records", records, "--cold", url(), "--sql", sql, "--nodes", 1);

    succeed("audit", "--cold", url());
    Path dir = root.resolve("new");
    try {
      recovered("cold-store", "--cold", url(), "--dir", dir);
      JsonNode event =
          calls.get(
              LocalCluster.open(dir).address(0)
                  + "/v1/keys/m/events/a?kind=signal&sent=1700000000000000");
      assertThat(event.path("card").asText()).as("%s", event).isEqualTo("c81");
    } finally {
      tidemark("down", "--dir", dir);
    }
  }

  /** The copy at 5 s is a repeat, which counts once --from has cut its first copy off. */
  @Test
  void windowsThatTheExportMayLackEventsOfAreIncomplete() throws Exception {
    long start = 1_700_000_000_000_000L;
    StringBuilder lines = new StringBuilder();
    for (int second = 0; second < 40; second++) {
      lines.append(
          """
          {"id": "a%d", "key": "m", "kind": "authorization", "amount": 7, "earliest": %d, "latest": %<d}
          """
              .formatted(second == 5 ? 3 : second, start + second * 1_000_000L + 500));
    }
    Path whole = Files.writeString(root.resolve("whole"), lines);
    String first = "file:" + root.resolve("first");
    String lost = (start + 20_000_000) + ".." + (start + 21_000_000);
    succeed(
        "import", "--records", whole, "--cold", first, "--set", "horizon=2s", "--lacking", lost);
    Path cut = root.resolve("cut");
    succeed("audit", "--cold", first, "--from", start + 10_000_000, "--records", cut);

    succeed("import", "--records", cut, "--cold", url(), "--set", "horizon=2s", "--nodes", 3);

    Path dir = root.resolve("new");
    try {
      recovered("cold-store", "--cold", url(), "--dir", dir);
      String node = LocalCluster.open(dir).address(0);
      for (int second = 5; second < 40; second++) {
        JsonNode totals =
            calls
                .get(node + "/v1/windows/" + (start + second * 1_000_000L) + "/keys/m?wait=10s")
                .path("totals");
        boolean isIncomplete = second < 10 || (second >= 20 && second < 27);
        assertThat(totals.path("status").asText())
            .as("at %d s", second)
            .isEqualTo(isIncomplete ? "incomplete" : "final");
        assertThat(totals.path("sum").asLong()).isEqualTo(7);
      }
      // The cut has no record from that long before, but the old cluster may have had events.
      long before = start - 100_000_000;
      assertThat(
              calls.get(node + "/v1/windows/" + before + "/keys/m?wait=10s").at("/totals/status"))
          .hasToString("\"incomplete\"");
      succeed("tail", "m", "--url", node, "--from", before, "--to", before + 5_000_000);
      succeed("audit", "--url", node);
    } finally {
      tidemark("down", "--dir", dir);
    }
  }

  @Test
  void anExportThroughALinkReplacesTheCoverageOfTheEarlierOne() throws Exception {
    String first = "file:" + root.resolve("first");
    succeed("import", "--whole", "--records", recordsOf("b356b388"), "--cold", first);
    Path file = root.resolve("export");
    Path link = root.resolve("latest");
    succeed("audit", "--cold", first, "--records", file);
    succeed("audit", "--cold", first, "--records", link);
    Files.delete(link);
    Files.createSymbolicLink(link, file);

    succeed("audit", "--cold", first, "--part", "0/2", "--records", link);

    for (Path name : List.of(file, link)) {
      assertThat(tidemark("import", "--records", name, "--cold", url()).err())
          .contains("only some partitions");
    }
  }

  @Test
  void theCoverageOfAnotherExportIsNotBelieved() throws Exception {
    String first = "file:" + root.resolve("first");
    succeed("import", "--whole", "--records", recordsOf("b356b388"), "--cold", first);
    Path file = root.resolve("export");
    succeed("audit", "--cold", first, "--records", file);
    String text = Files.readString(file);

    Files.writeString(file, text.repeat(2));
    assertThat(tidemark("import", "--records", file, "--cold", url()).err())
        .contains("had 270 records, but it has 540");

    Files.writeString(file, text.substring(0, text.indexOf('\n') + 1).repeat(270));
    assertThat(tidemark("import", "--records", file, "--cold", url()).err())
        .contains("is of another export");
  }

  @Test
  void aCoverageWithoutAChecksumIsStillRead() throws Exception {
    Path file = Files.copy(recordsOf("b356b388"), root.resolve("export"));
    Files.writeString(
        root.resolve("export.coverage"), "{\"sound\":true,\"records\":270,\"lacking\":[]}");

    succeed("import", "--records", file, "--cold", url());
  }

  @Test
  void anExportOfSomePartitionsOrOneThatWasCutOffIsRefused() throws Exception {
    String first = "file:" + root.resolve("first");
    succeed("import", "--whole", "--records", recordsOf("b356b388"), "--cold", first);
    Path file = root.resolve("export");

    succeed("audit", "--cold", first, "--part", "0/2", "--records", file);
    assertThat(tidemark("import", "--records", file, "--cold", url()).err())
        .contains("only some partitions");

    succeed("audit", "--cold", first, "--records", file);
    Files.write(file, Files.readAllLines(file).subList(0, 200));
    assertThat(tidemark("import", "--records", file, "--cold", url()).err())
        .contains("had 270 records, but it has 200");
    assertThat(tidemark("audit", "--cold", url()).err()).contains("has no history");
  }

  @ParameterizedTest
  @CsvSource({
    "--nodes=3, Give --whole",
    "--lacking=1799426949..1799426959, looks like seconds",
    "--lacking=..1799426959000, looks like milliseconds"
  })
  void nothingIsStoredUntilItIsKnownWhatTheExportLacks(String option, String fault) {
    var outcome = tidemark("import", "--records", recordsOf("b356b388"), "--cold", url(), option);

    assertThat(outcome.exit()).isNotZero();
    assertThat(outcome.err()).contains(fault);
    assertThat(root.resolve("store")).doesNotExist();
  }

  @Test
  void noWindowIsStoredAsFinalBeforeItHasEnded() throws Exception {
    Path records =
        Files.writeString(
            root.resolve("records"),
            """
            {"id": "a", "key": "m", "kind": "signal", "earliest": %d, "latest": %<d}
            """
                .formatted(System.currentTimeMillis() * 1_000));

    var outcome =
        tidemark("import", "--whole", "--records", records, "--cold", url(), "--set", "window=10s");

    assertThat(outcome.exit()).as(outcome.err()).isZero();
    String end = outcome.out().replaceFirst("(?s).* until (\\S+), as the cluster.*", "$1");
    assertThat(Instant.parse(end)).isBeforeOrEqualTo(Instant.now());
  }

  @Test
  void aSecondRunFinishesAnInterruptedOne() throws Exception {
    succeed("import", "--whole", "--records", recordsOf("b356b388"), "--cold", url());
    try (Stream<Path> clusters = Files.list(root.resolve("store"))) {
      for (Path cluster : clusters.toList()) {
        Folders.delete(cluster.resolve("lane-1"));
        Folders.delete(cluster.resolve("archive-2"));
      }
    }

    succeed("import", "--whole", "--records", recordsOf("b356b388"), "--cold", url());

    assertThat(tidemark("audit", "--cold", url()).out())
        .contains("270 saved copies", "All 62 stored finals match");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "sent": 1799426949053689                                         | needs 'earliest'
      "earliest": 1799426949000000, "latest": 1799426950000000         | max_uncertainty
      "earliest": 4799426949000000, "latest": 4799426949000000         | in the future
      "earliest": 1799426949000000, "latest": 1799426949000000, "c": 1 | 'c'
      """)
  void aBadRecordIsNamedAndNothingIsStored(String members, String fault) throws Exception {
    Path file =
        Files.writeString(
            root.resolve("bad"),
            Files.readString(recordsOf("b356b388"))
                + "{\"id\": \"a\", \"key\": \"m\", \"kind\": \"signal\", "
                + members
                + "}\n");

    var outcome = tidemark("import", "--whole", "--records", file, "--cold", url());

    assertThat(outcome.exit()).isEqualTo(1);
    assertThat(outcome.err()).contains("Line 271", fault);
    assertThat(tidemark("audit", "--cold", url()).err()).contains("has no history");
  }

  private String url() {
    return "file:" + root.resolve("store");
  }

  private static Path recordsOf(String commit) {
    return EXPORTS.resolve(commit + "-records.ndjson");
  }

  private static List<JsonNode> results(String lines) throws IOException {
    List<JsonNode> results = new ArrayList<>();
    for (String line : lines.lines().toList()) {
      results.add(((ObjectNode) OperatorCalls.JSON.readTree(line)).without("computed_by"));
    }
    return results;
  }
}
