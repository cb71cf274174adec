package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.Main;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.node.Node;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.StoredIds;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One real cluster runs once. Each test then audits its own copy of the data folders. */
class AuditTest {
  private static final int EVENTS = 1_000;
  private static final Event TARGET = Event.authorization("the-target", "m7", 4_200);

  @TempDir static Path original;
  private static final List<Path> ORIGINAL_FOLDERS = new ArrayList<>();
  private static AuditReport whileRunning;
  private static long window;

  @TempDir Path copy;
  private final List<Path> folders = new ArrayList<>();

  @BeforeAll
  static void runACluster() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(new LocalSpec(original).nodes(3).perProcess(3)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      IntStream.range(0, 3).mapToObj(cluster::dataFolder).forEach(ORIGINAL_FOLDERS::add);
      List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
      for (int i = 0; i < EVENTS + 50; i++) {
        int n = i % EVENTS;
        receipts.add(
            client.send(
                n % 2 == 0
                    ? Event.signal("s" + n, "m" + n % 9).withDevice("d" + n)
                    : Event.authorization("a" + n, "m" + n % 9, n - 100)));
      }
      receipts.add(client.send(TARGET));
      assertThat(receipts).allMatch(receipt -> receipt.join() instanceof Receipt.Saved);
      window =
          cluster
              .cluster()
              .settings()
              .windowOf(
                  ((Receipt.Saved) receipts.get(receipts.size() - 1).join()).stamp().midpoint());
      client.result(TARGET.key(), window, Duration.ofSeconds(30)).join();

      // Finals reach the disks a little after they are given out.
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      do {
        Thread.sleep(300);
        whileRunning = new Audit(DataFolders.find(List.of(original))).run();
      } while (whileRunning.ok()
          && whileRunning.finalsCompared() < 3 * whileRunning.results()
          && System.nanoTime() < deadline);
    }
  }

  @BeforeEach
  void copyTheDataFolders() throws IOException {
    for (Path from : ORIGINAL_FOLDERS) {
      Path to = copy.resolve("backup-" + folders.size());
      folders.add(to);
      Folders.copy(from, to);
    }
  }

  @Test
  void aRunningClusterMatches() {
    assertThat(whileRunning.findings()).isEmpty();
    assertThat(whileRunning.events()).isEqualTo(EVENTS + 1);
    assertThat(whileRunning.copies()).isGreaterThanOrEqualTo(EVENTS + 51);
    assertThat(whileRunning.finalsCompared()).isEqualTo(3 * whileRunning.results());
  }

  @Test
  void theExportsAreWhatTheReferenceReadsAndWrites() throws Exception {
    Path records = copy.resolve("saved.ndjson");
    Path results = copy.resolve("results.ndjson");
    JsonNode report = command(0, "--dir", copy, "--records", records, "--results", results);
    assertThat(Files.readAllLines(records)).hasSize(report.get("copies").asInt());
    assertThat(Files.readAllLines(results))
        .isNotEmpty()
        .isEqualTo(ReferenceProgram.results(records));
  }

  @Test
  void theDocumentedQueryRunsInDuckDb() throws Exception {
    audit().records(copy.resolve("saved.ndjson")).results(copy.resolve("results.ndjson")).run();
    String query =
        Files.readString(Path.of("../docs/reference/audit.md")).split("```sql")[1].split("```")[0];
    long cents = 0;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        ResultSet rows =
            duck.createStatement()
                .executeQuery(query.replace("read_ndjson('", "read_ndjson('" + copy + "/"))) {
      while (rows.next()) {
        assertThat(rows.getLong("cents")).isEqualTo(rows.getLong("audited_cents"));
        cents += rows.getLong("cents");
      }
    }
    assertThat(cents)
        .isEqualTo(
            TARGET.amount()
                + IntStream.range(0, EVENTS).filter(n -> n % 2 == 1).map(n -> n - 100).sum());
  }

  @Test
  void aSpanHasJustItsOwnWindows() throws Exception {
    Path all = copy.resolve("all.ndjson");
    Path some = copy.resolve("some.ndjson");
    audit().results(all).run();
    command(0, "--dir", copy, "--from", window, "--to", window + 1, "--results", some);
    assertThat(Files.readAllLines(some))
        .isNotEmpty()
        .isEqualTo(
            Files.readAllLines(all).stream().filter(line -> line.contains("" + window)).toList());
    assertThat(command(0, "--dir", copy, "--to", "2001-01-01T00:00Z").get("copies").asInt())
        .isZero();
  }

  @Test
  void catchesADroppedEvent() throws Exception {
    forgeEverywhere(FileTamperer.replacing(TARGET.id(), event -> List.of()));
    assertEveryNodeIsOffBy(TARGET.amount());
  }

  @Test
  void catchesADoubledEvent() throws Exception {
    forgeEverywhere(
        FileTamperer.replacing(
            TARGET.id(),
            event ->
                List.of(
                    event,
                    Event.authorization("twin", event.key(), event.amount())
                        .withStamp(event.stamp()))));
    assertEveryNodeIsOffBy(-TARGET.amount());
  }

  @Test
  void catchesAnAlteredCent() throws Exception {
    forgeEverywhere(oneCentMore());
    assertEveryNodeIsOffBy(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"device", "id", "stamp"})
  void catchesAFieldThatNoTotalShowsAlteredOnEveryHolder(String field) throws Exception {
    forgeEverywhere(
        FileTamperer.replacing(
            TARGET.id(),
            event ->
                List.of(
                    switch (field) {
                      case "device" -> event.withDevice("forged");
                      case "id" ->
                          Event.authorization("forged", event.key(), event.amount())
                              .withStamp(event.stamp());
                      default ->
                          event.withStamp(
                              new Stamp(event.stamp().earliest() + 1, event.stamp().latest() - 1));
                    })));
    assertThat(command(1, "--dir", copy).get("findings"))
        .filteredOn(
            finding ->
                finding.get("detail").asText().matches(".*stored .*the-target.*do not have."))
        .extracting(finding -> finding.get("node").asText())
        .containsExactlyInAnyOrder("virginia-0", "us-west-0", "london-0");
  }

  @Test
  void doesNotPassWithEveryFinalDeleted() throws Exception {
    for (Path folder : folders) {
      moveArchivesAway(folder);
    }
    assertThat(command(1, "--dir", copy).get("findings").toString())
        .contains("no data folder has its finals");
  }

  @Test
  void namesANodeWhoseFinalsWereAllDeleted() throws Exception {
    moveArchivesAway(folders.get(2));
    assertOnlyDamage("london-0", "no stored finals");
  }

  @Test
  void refusesAFolderOfAnotherClusterWithTheSameSettings() throws Exception {
    World other = new World(0, DataFolders.find(List.of(copy)).layout().cluster());
    other.boot(host -> Node.open(host)::receive);
    FileTamperer.export(other.machine(2).disk(), copy.resolve("foreign"));
    command(2, "--data", folders.get(0), folders.get(1), copy.resolve("foreign"));
  }

  @Test
  void catchesOwnersThatAgreeOnAllButTheDigest() throws Exception {
    int altered = FileTamperer.alterDigests(folders.get(2));
    AuditReport report = audit().run();
    assertThat(report.ok()).isFalse();
    assertThat(report.differences()).isGreaterThanOrEqualTo(altered);
    assertThat(report.findings()).allMatch(finding -> finding.detail().contains("its digest"));
  }

  @Test
  void namesTheOneHolderWhoseEntryWasAlteredUnderAGoodChecksum() throws Exception {
    FileTamperer.rewrite(folders.get(1), oneCentMore());
    assertOnlyDamage("us-west-0", "differs from another holder's");
    assertThat(audit().run().findings()).hasSize(1);
  }

  @Test
  void namesBothHoldersIfTheOnlyTwoCopiesDiffer() throws Exception {
    FileTamperer.rewrite(folders.get(1), oneCentMore());
    FileTamperer.rewrite(folders.get(0), (term, entry, to) -> {});
    assertThat(audit().run().findings())
        .filteredOn(finding -> finding.detail().contains("differs from another holder's"))
        .allMatch(finding -> finding.detail().contains("no majority"))
        .extracting(Finding::node)
        .containsExactlyInAnyOrder("us-west-0", "london-0");
  }

  @Test
  void catchesAMissingEntry() throws Exception {
    FileTamperer.rewrite(
        folders.get(1),
        (term, entry, to) -> {
          if (!entry.sections().next()) {
            to.append(term, entry);
          }
        });
    // All later entries have moved up, and the last before the stop may be on just two holders.
    assertThat(audit().run().findings())
        .allMatch(finding -> finding.kind() == Finding.Kind.DAMAGE)
        .filteredOn(finding -> !finding.detail().contains("no majority"))
        .allMatch(finding -> finding.node().equals("us-west-0"))
        .anyMatch(finding -> finding.detail().contains("differs from another holder's"));
  }

  @Test
  void catchesALogThatWasCutShort() throws Exception {
    Path log = folders.get(0).resolve("lanes/0000000001.log");
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) / 2));
    assertOnlyDamage("virginia-0", "missing from byte");
  }

  @Test
  void catchesADeletedLog() throws Exception {
    Files.delete(folders.get(0).resolve("lanes/0000000001.log"));
    assertOnlyDamage("virginia-0", "missing from byte 0");
  }

  @Test
  void catchesAFlippedByteInALog() throws Exception {
    flipByteOf(StoredIds.spelling(TARGET.id()), folders.get(2).resolve("lanes"));
    assertOnlyDamage("london-0", "damaged");
  }

  @Test
  void catchesAFlippedByteInTheNewestFinals() throws Exception {
    int partition = DataFolders.find(List.of(copy)).layout().partitionOf(TARGET.key());
    byte[] finals = FileTamperer.newestFinals(folders.get(2), partition);
    flipByteOf(new String(finals, StandardCharsets.ISO_8859_1), targetsArchive());
    assertOnlyDamage("london-0", "stored finals are damaged");
  }

  @Test
  void catchesTheNewestFinalsCutShortOrDeleted() throws Exception {
    Path file = newestSegment();
    Files.write(file, new byte[0]);
    assertOnlyDamage("london-0", "stored finals are damaged");
    Files.delete(file);
    assertOnlyDamage("london-0", "stored finals are damaged");
    assertThat(file).as("an audit makes no files").doesNotExist();
  }

  @Test
  void catchesAFlippedByteInTheLastWindow() throws Exception {
    Path file = newestSegment();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    assertOnlyDamage("london-0", "stored finals are damaged");
  }

  private Path targetsArchive() throws IOException {
    int partition = DataFolders.find(List.of(copy)).layout().partitionOf(TARGET.key());
    return folders.get(2).resolve(SeriesId.archive(partition).folder());
  }

  /** The open segment if it has any window, or else the one that was closed last. */
  private Path newestSegment() throws IOException {
    try (Stream<Path> files = Files.walk(targetsArchive())) {
      return files
          .filter(file -> file.toString().matches(".*\\.(history|open)"))
          .max(
              Comparator.comparingLong(
                  file -> Long.parseLong(file.getFileName().toString().split("[_.]")[0])))
          .orElseThrow();
    }
  }

  private static void moveArchivesAway(Path folder) throws IOException {
    for (SeriesId id : Catalog.list(new FolderDisk(folder))) {
      if (id.kind() == SeriesKind.ARCHIVE) {
        Files.move(folder.resolve(id.folder()), folder.resolve("gone-" + id.number()));
      }
    }
  }

  @Test
  void catchesAnEventBehindTheFrontier() throws Exception {
    forgeEverywhere(
        FileTamperer.replacing(
            TARGET.id(),
            event ->
                List.of(
                    event.withStamp(
                        new Stamp(window - 9 * Micros.SECOND, window - 9 * Micros.SECOND)))));
    assertThat(audit().run().findings())
        .anyMatch(finding -> finding.detail().contains("behind the frontier"));
  }

  @Test
  void aLostDiskAndAnUncommittedTailAreNoDamage() throws Exception {
    // A deposed leader's tail: longer than the others' logs, but of an older term.
    FileTamperer.rewrite(
        folders.get(0),
        (term, entry, to) -> {
          for (int i = 0; i < 3; i++) {
            to.append(0, entry);
          }
        });
    JsonNode report = command(0, "--data", folders.get(0), folders.get(1));
    assertThat(report.get("events").asInt()).isEqualTo(EVENTS + 1);
    assertThat(report.get("notes").toString()).contains("london-0");
  }

  @Test
  void misuseExitsWithTwo() throws Exception {
    command(2);
    command(2, "--dir", Files.createDirectory(copy.resolve("empty")));
    command(2, "--dir", copy, "--from", "yesterday");
    command(2, "--data", folders.get(0), ORIGINAL_FOLDERS.get(0));
  }

  @Test
  void twoNamesOfOneNewFileAreRefused() throws Exception {
    Path file = copy.resolve("out");
    Path link = Files.createSymbolicLink(copy.resolve("link"), file);
    for (Path alias : List.of(file, copy.resolve("./out"), link)) {
      command(2, "--dir", copy, "--records", file, "--results", alias);
      Files.deleteIfExists(file);
      command(2, "--dir", copy, "--records", alias, "--results", file);
      Files.deleteIfExists(file);
    }
  }

  @Test
  void twoNamesOfAnEarlierExportAreRefusedAndItIsKept() throws Exception {
    Path file = Files.writeString(copy.resolve("out"), "earlier");
    Path link = Files.createLink(copy.resolve("link"), file);

    command(2, "--dir", copy, "--records", file, "--results", link);

    assertThat(file).hasContent("earlier");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--records", "--results"})
  void aFullDiskIsNotReportedAsDamage(String export) throws Exception {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.exists(full));

    command(2, "--dir", copy, export, full);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--records", "--results", "--conflicts", "--alerts"})
  void noExportOverwritesTheCheckpoint(String export) throws Exception {
    var text = new StringWriter();
    assertThat(
            Main.commandLine().setOut(new PrintWriter(text)).execute("checkpoint", "--dir=" + copy))
        .isZero();
    Path file = Files.writeString(copy.resolve("monday.txt"), text.toString());

    command(2, "--dir", copy, "--checkpoint", file, export, file);

    assertThat(file).hasContent(text.toString());
  }

  private Audit audit() throws IOException {
    return new Audit(DataFolders.find(List.of(copy)));
  }

  private static JsonNode command(int exitCode, Object... options) throws IOException {
    StringWriter out = new StringWriter();
    String[] args =
        Stream.concat(Stream.of("audit", "--json"), Arrays.stream(options).map(String::valueOf))
            .toArray(String[]::new);
    int exited =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(new StringWriter()))
            .execute(args);
    assertThat(exited).as(out.toString()).isEqualTo(exitCode);
    return new ObjectMapper().readTree(out.toString());
  }

  private static FileTamperer.Change oneCentMore() {
    return FileTamperer.replacing(
        TARGET.id(),
        event ->
            List.of(
                Event.authorization(event.id(), event.key(), event.amount() + 1)
                    .withStamp(event.stamp())));
  }

  private void forgeEverywhere(FileTamperer.Change change) throws IOException {
    for (Path folder : folders) {
      FileTamperer.rewrite(folder, change);
    }
  }

  private void assertEveryNodeIsOffBy(long cents) throws IOException {
    JsonNode report = command(1, "--dir", copy);
    assertThat(report.get("damage").asInt()).isZero();
    assertThat(report.get("findings"))
        .allMatch(finding -> finding.get("key").asText().equals(TARGET.key()))
        .filteredOn(finding -> finding.get("cents").asLong() == cents)
        .extracting(finding -> finding.get("node").asText())
        .containsExactlyInAnyOrder("virginia-0", "us-west-0", "london-0");
  }

  private void assertOnlyDamage(String node, String words) throws IOException {
    AuditReport report = audit().run();
    assertThat(report.ok()).isFalse();
    assertThat(report.findings())
        .allMatch(finding -> finding.kind() == Finding.Kind.DAMAGE && finding.node().equals(node))
        .anyMatch(finding -> finding.detail().contains(words));
  }

  private static void flipByteOf(String text, Path folder) throws IOException {
    int flipped = 0;
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text);
        if (at >= 0) {
          bytes[at] ^= 1;
          Files.write(file, bytes);
          flipped++;
        }
      }
    }
    assertThat(flipped).as("files that hold the text").isPositive();
  }
}
