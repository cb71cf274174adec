package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recover;
import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.cold.S3Server;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.OperatorNeededException;
import io.tidemark.server.local.Ports;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every node of a cluster of real processes is lost, and only its cold store is left. */
@Tag("slow")
@Timeout(300)
class ColdRestoreTest {
  private static final String ACCEPT_LOSS = "{\"nodes\": [], \"accept_loss\": true, \"run\": 7}";

  private final OperatorCalls calls = new OperatorCalls(null, null);

  @TempDir Path root;

  @AfterEach
  void stopTheNodes() {
    Stream.of("lost", "new").forEach(name -> tidemark("down", "--dir", root.resolve(name)));
  }

  @Test
  void runningEmptyNodesGoOnFromABucketOnlyWithTheirCode() throws Exception {
    try (S3Server s3 = new S3Server()) {
      LocalCluster cluster = start(3, s3.url());
      String node = cluster.address(0);
      String old = calls.save(node, "old", 1_200);
      Map<String, JsonNode> finals = finalsOf(node, old);
      uploadAll(cluster);
      s3.close();
      String lost = calls.save(node, "lost", 77);
      calls.awaitFinalSum(node, lost, 77);
      cluster.nodes().forEach(cluster::wipe);
      s3.start();
      cluster.nodes().forEach(cluster::startNode);
      until(() -> calls.get(node + "/v1/status").hasNonNull("found_code"));

      assertThat(tidemark("recover", "--url", node).out()).contains("name it with --cold");
      assertThat(tidemark("recover", "--cold", s3.url(), "--url", node).out())
          .contains("recover cold-store");
      assertThat(
              tidemark("recover", "cold-store", "--cold", s3.url(), "--url", node, "--accept", "0")
                  .exit())
          .isEqualTo(3);
      assertThat(calls.get(node + "/v1/status").hasNonNull("found_code")).isTrue();
      recovered("cold-store", "--cold", s3.url(), "--url", node);

      assertThatAllGive(cluster, finals);
      calls.awaitSum(node, lost, "incomplete", 0);
      saveAFinal(node, "new");
      assertThatTheAuditPasses(cluster, s3.url(), 2);
    }
  }

  @Test
  void aFounderWithoutAMachineIsGivenUpOnceTheOthersHaveTheStoredIdentity() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster cluster = start(4, url);
    String node = cluster.address(0);
    String absent = cluster.cluster().name(3);
    String stored = saveAFinal(node, "stored");
    JsonNode totals = calls.get(node + stored).get("totals");
    uploadAll(cluster);
    cluster.nodes().forEach(cluster::wipe);
    for (int number : List.of(0, 1, 2)) {
      cluster.startNode(number);
      until(() -> calls.get(cluster.address(number) + "/v1/status").hasNonNull("found_code"));
    }
    assertThat(recover("lost", absent, "--url", node).err())
        .contains("first run `tidemark recover cold-store`");

    var waiting = new FutureTask<>(() -> recover("cold-store", "--cold", url, "--url", node));
    new Thread(waiting).start();
    for (int number : List.of(0, 1, 2)) {
      until(() -> calls.get(cluster.address(number) + "/v1/status").hasNonNull("identity"));
    }
    recovered("lost", absent, "--url", node);

    until(() -> totals.equals(calls.get(node + stored).get("totals")));
    assertThat(waiting.get().err()).contains("run `tidemark recover lost NODE`");
    saveAFinal(node, "new");
  }

  @Test
  void membersStatementsAndEarlierLossesComeBackFromAFolder() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster cluster = start(3, url);
    Path dir = cluster.dir();
    succeed("members", "add", "--dir", dir);
    succeed("members", "remove", "--dir", dir, "virginia-0");
    Path sql =
        Files.writeString(
            root.resolve("view.sql"),
            """
        ALTER TABLE events ADD COLUMN card STRING;
        CREATE VIEW cards AS SELECT card, COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        GROUP BY card, window_start, window_end;
        """);
    succeed("sql", "--dir", dir, sql);
    cluster.reload();
    String added = cluster.address(3);
    JsonNode views = calls.get(added + "/v1/views");
    Map<String, JsonNode> finals = finalsOf(added, calls.save(added, "first", 1_200));
    uploadAll(cluster);
    cluster.nodes().forEach(cluster::wipe);

    recovered("cold-store", "--cold", url, "--dir", dir);
    finals.putAll(finalsOf(added, saveAFinal(added, "second")));
    JsonNode incomplete = calls.get(added + "/v1/status").path("incomplete");
    String identity = identityOf(cluster);
    uploadAll(cluster);
    cluster.stop();
    Folders.delete(dir);
    recovered("cold-store", "--cold", url, "--dir", root.resolve("new"), "--identity", identity);

    LocalCluster restored = LocalCluster.open(root.resolve("new"));
    assertThat(restored.nodes()).containsExactly(1, 2, 3);
    assertThatAllGive(restored, finals);
    String node = restored.address(3);
    assertThat(calls.get(node + "/v1/views")).hasSize(1).isEqualTo(views);
    assertThat(calls.get(node + "/v1/status").path("incomplete"))
        .containsAll(incomplete)
        .hasSizeGreaterThan(incomplete.size());
    saveAFinal(node, "third");
    assertThatTheAuditPasses(restored, url, 3);
  }

  /**
   * Only the coordinator learns of it, from the store. A frozen node takes no change from a peer.
   */
  @Test
  void aNodeThatWasAddedAfterTheBackupsCanBeDeclaredGone() throws Exception {
    LocalCluster cluster = start(3, "file:" + root.resolve("store"));
    Path dir = cluster.dir();
    cluster.nodes().forEach(cluster::kill);
    Folders.copy(dir, root.resolve("backup"));
    cluster.nodes().forEach(cluster::startNode);
    cluster.awaitReady();
    succeed("members", "add", "--dir", dir);
    cluster.reload();
    uploadAll(cluster);
    cluster.stop();
    Folders.delete(dir);
    Folders.copy(root.resolve("backup"), dir);
    LocalCluster restored = LocalCluster.start(new LocalSpec(dir));
    String first = restored.address(0);
    until(
        () -> {
          calls.call("POST", first + "/v1/members/gone", ACCEPT_LOSS);
          return calls.get(first + "/v1/members").path("nodes").size() == 4;
        });

    restored.kill(1);
    restored.startNode(1);
    String members = restored.address(1) + "/v1/members";
    until(() -> calls.get(members).at("/nodes/0/answered").asBoolean());
    assertThat(calls.get(members).path("nodes")).hasSize(3);

    recovered("lost", "--dir", dir, "frankfurt-0");
    saveAFinal(first, "after");
  }

  @Test
  void aJoinerWithoutAMachineIsGivenUpAtANodeThatHasNotHeardOfIt() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster cluster = start(3, url);
    Path dir = cluster.dir();
    String founders = Files.readString(dir.resolve("cluster.toml"));
    succeed("members", "add", "--dir", dir);
    cluster.reload();
    String stored = saveAFinal(cluster.address(0), "stored");
    JsonNode totals = calls.get(cluster.address(0) + stored).get("totals");
    uploadAll(cluster);
    cluster.nodes().forEach(cluster::wipe);
    Folders.delete(dir);
    Files.writeString(Files.createDirectory(dir).resolve("cluster.toml"), founders);
    LocalCluster restored = LocalCluster.start(new LocalSpec(dir));
    String coordinator = restored.address(0);
    String other = restored.address(2);
    for (int number : restored.nodes()) {
      until(() -> calls.get(restored.address(number) + "/v1/status").hasNonNull("found_code"));
    }

    var waiting = new FutureTask<>(() -> recover("cold-store", "--cold", url, "--url", other));
    new Thread(waiting).start();
    until(() -> calls.get(coordinator + "/v1/members").path("nodes").size() == 4);
    until(() -> tidemark("status", "--url", other).out().contains("frankfurt-0"));
    recovered("lost", "frankfurt-0", "--url", other);

    waiting.get();
    until(() -> totals.equals(calls.get(other + stored).get("totals")));
    assertThat(calls.get(other + "/v1/members").path("removed").toString()).contains("frankfurt-0");
    saveAFinal(other, "new");
  }

  @Test
  void aRehearsalOnACopyLeavesAMemberAloneThatOnlyTheStoreKnows() throws Exception {
    LocalCluster live = start(3, "file:" + root.resolve("store"));
    Path dir = root.resolve("new");
    live.nodes().forEach(live::kill);
    Folders.copy(live.dir(), dir);
    live.nodes().forEach(live::startNode);
    live.awaitReady();
    succeed("members", "add", "--dir", live.dir());
    live.reload();
    uploadAll(live);
    live.nodes().forEach(live::kill);
    Folders.copy(root.resolve("store"), root.resolve("copy"));
    live.nodes().forEach(live::startNode);
    live.awaitReady().kill(0);
    giveOtherPorts(dir);
    var onCopy = Map.of("cold", "file:" + root.resolve("copy"));
    String first = LocalCluster.start(new LocalSpec(dir).settings(onCopy)).address(0);
    String added = live.address(3);

    until(
        () -> {
          calls.call("POST", first + "/v1/members/gone", ACCEPT_LOSS);
          return calls.get(first + "/v1/members").path("nodes").size() == 4;
        });
    Thread.sleep(5_000);

    assertThat(calls.get(added + "/v1/status").toString()).doesNotContain("stands still");
    assertThat(calls.get(first + "/v1/members").findValuesAsText("http")).doesNotContain(added);
    recovered("lost", "--dir", dir, "frankfurt-0");
    saveAFinal(first, "rehearsed");
    saveAFinal(added, "live");
    assertThat(calls.get(added + "/v1/status").path("incomplete")).isEmpty();
    assertThat(calls.get(added + "/v1/members").path("nodes")).hasSize(4);
  }

  /** Their file lacks the added member, which has met none of their processes. */
  @Test
  void nodesThatMoveWithTheirFoldersAreNotTakenForARehearsal() throws Exception {
    LocalCluster live = start(3, "file:" + root.resolve("store"));
    Path file = live.dir().resolve("cluster.toml");
    String moved = Files.readString(file);
    List<Integer> founders = live.nodes();
    succeed("members", "add", "--dir", live.dir());
    live.reload();
    String added = live.address(3);
    int port = Ports.findFree(founders.size());
    for (int node : founders) {
      live.kill(node);
      moved = moved.replace(live.file().node(node).peer().toString(), "127.0.0.1:" + port++);
    }
    String current = Files.readString(file);
    Files.writeString(file, moved);
    long sinceMicros = System.currentTimeMillis() * Micros.MILLI;

    try {
      founders.forEach(live::startNode);
      until(() -> calls.get(added + "/v1/status").path("frontier").asLong() > sinceMicros);
      saveAFinal(added, "moved");
    } finally {
      Files.writeString(file, current);
    }
  }

  @Test
  void nodesRestoreOnlyFromTheStoreThatTheCommandNames() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster cluster = start(1, url);
    String node = cluster.address(0);
    uploadAll(cluster);
    cluster.wipe(0);
    Folders.copy(root.resolve("store"), root.resolve("copy"));
    cluster.startNode(0);
    until(() -> calls.get(node + "/v1/status").hasNonNull("found_code"));
    String code = calls.get(node + "/v1/status").path("found_code").asText();

    var ofCopy = recover("cold-store", "--cold", "file:" + root.resolve("copy"), "--url", node);
    String sawMore =
        "{\"code\": \"%s\", \"identity\": \"%s\", \"reached\": {\"lane-0/\": 1000}}"
            .formatted(
                code, root.resolve("store").toFile().list((in, name) -> !name.startsWith("."))[0]);

    assertThat(ofCopy.exit()).isEqualTo(1);
    assertThat(ofCopy.err()).contains("has cold set to " + url);
    assertThat(calls.call("POST", node + "/v1/found", sawMore).body()).contains("older copy");
    recovered("cold-store", "--cold", url, "--url", node);
  }

  @Test
  void aRehearsalChangesNoObjectOfItsParentNorTheNextRestore() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster live = start(1, url);
    String node = live.address(0);
    String parent = identityOf(live);
    Map<String, JsonNode> finals = finalsOf(node, saveAFinal(node, "before"));
    uploadAll(live);
    live.kill(0);
    Map<Path, ByteBuffer> objects = objectsOf(parent);

    recovered("cold-store", "--cold", url, "--dir", root.resolve("drill"));
    LocalCluster drill = LocalCluster.open(root.resolve("drill"));
    String child = identityOf(drill);
    assertThatAllGive(drill, finals);
    String rehearsed = saveAFinal(drill.address(0), "rehearsed");
    long sent = calls.get(drill.address(0) + "/v1/status").path("now").asLong();
    assertThat(calls.send(drill.address(0), "named", 1, sent).path("identity").asText())
        .isEqualTo(child)
        .isNotEqualTo(parent);
    assertThatTheAuditPasses(drill, url, 3);
    assertThat(objectsOf(parent)).isEqualTo(objects);

    live.startNode(0);
    live.awaitReady();
    finals.putAll(finalsOf(node, rehearsed));
    finals.putAll(finalsOf(node, saveAFinal(node, "real")));
    assertThatTheAuditPasses(live, url, 2);
    Path later = root.resolve("later");
    for (var untold :
        List.of(
            tidemark("audit", "--cold", url),
            recover("cold-store", "--cold", url, "--dir", later))) {
      assertThat(untold.exit()).isNotZero();
      assertThat(untold.err()).contains(parent, child, "--identity");
    }
    recovered("cold-store", "--cold", url, "--dir", later, "--identity", parent);
    assertThatAllGive(LocalCluster.open(later), finals);
  }

  @Test
  void aNodeOfTheParentThatStartsBesideARehearsalTakesNoneOfItsChanges() throws Exception {
    LocalCluster cluster = start(3, "file:" + root.resolve("store"));
    String parent = identityOf(cluster);
    saveAFinal(cluster.address(0), "before");
    uploadAll(cluster);
    cluster.nodes().forEach(cluster::kill);
    Path aside = Files.move(cluster.dir().resolve("data"), root.resolve("aside"));
    recovered("cold-store", "--dir", cluster.dir());
    Path sql =
        Files.writeString(
            root.resolve("view.sql"),
            """
        CREATE VIEW rehearsed AS SELECT key, COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        GROUP BY key, window_start, window_end;
        """);
    succeed("sql", "--dir", cluster.dir(), sql);
    succeed("configure", "--dir", cluster.dir(), "keep=1h");

    for (int node : cluster.nodes()) {
      cluster.wipe(node);
      Files.deleteIfExists(cluster.dataFolder(node));
      Files.move(aside.resolve(cluster.cluster().name(node)), cluster.dataFolder(node));
      cluster.startNode(node);
      String status = cluster.address(node) + "/v1/status";
      until(() -> calls.get(status).path("identity").asText().equals(parent));
    }

    saveAFinal(cluster.awaitReady().address(0), "after");
    for (String node : cluster.addresses()) {
      assertThat(calls.get(node + "/v1/views")).isEmpty();
      assertThat(calls.get(node + "/v1/status").at("/settings/keep").asText()).isEqualTo("0");
    }
  }

  @Test
  void aParentIsDeclaredEndedOnceAndOnlyForItsChild() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster live = start(1, url);
    String parent = identityOf(live);
    saveAFinal(live.address(0), "before");
    uploadAll(live);
    List<String> children = new ArrayList<>();
    for (String name : List.of("drill", "heir")) {
      recovered("cold-store", "--cold", url, "--dir", root.resolve(name), "--identity", parent);
      LocalCluster restored = LocalCluster.open(root.resolve(name));
      children.add(identityOf(restored));
      assertThatTheAuditPasses(restored, url, 1);
    }
    saveAFinal(live.address(0), "after");
    assertThatTheAuditPasses(live, url, 2);
    String drill = children.get(0);
    String heir = children.get(1);

    assertThat(tidemark("identities", "--cold", url, "--end", drill, "--heir", heir).err())
        .contains("is not the parent");
    succeed("identities", "--cold", url, "--end", parent, "--heir", heir);
    succeed("identities", "--cold", url, "--end", parent, "--heir", heir);
    assertThat(tidemark("identities", "--cold", url, "--end", parent, "--heir", drill).err())
        .contains("has the heir " + heir);
    assertThat(tidemark("identities", "--cold", url).out().lines())
        .hasSize(3)
        .anyMatch(line -> line.startsWith(parent) && line.endsWith("heir " + heir))
        .anyMatch(line -> line.startsWith(drill) && line.contains("restored from " + parent));

    Folders.delete(root.resolve("store").resolve(drill));
    assertThat(tidemark("audit", "--cold", url).out()).contains("of 1 events");
  }

  private String identityOf(LocalCluster cluster) throws Exception {
    return calls.get(cluster.addresses().get(0) + "/v1/status").path("identity").asText();
  }

  private Map<Path, ByteBuffer> objectsOf(String identity) throws IOException {
    Map<Path, ByteBuffer> objects = new HashMap<>();
    try (Stream<Path> all = Files.walk(root.resolve("store").resolve(identity))) {
      for (Path object : all.filter(Files::isRegularFile).toList()) {
        objects.put(object, ByteBuffer.wrap(Files.readAllBytes(object)));
      }
    }
    return objects;
  }

  @Test
  void oneRunIsEnoughThoughTheStoreLacksRecentObjectsOfALane() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster cluster = start(3, url);
    Map<String, JsonNode> finals = loseAllDisksAndRecentObjects(cluster);

    recovered("cold-store", "--cold", url, "--dir", cluster.dir());

    assertThatAllGive(cluster, finals);
    saveAFinal(cluster.address(0), "after");
  }

  /** With so long a horizon, the owners need the lost entries to start. */
  @Test
  void nodesThatWereStoppedAfterTheFirstRecordOfSuchARestoreGoOn() throws Exception {
    String url = "file:" + root.resolve("store");
    LocalCluster cluster = start(3, url, "10s");
    String node = cluster.address(0);
    Map<String, JsonNode> finals = loseAllDisksAndRecentObjects(cluster);
    cluster.nodes().forEach(cluster::startNode);
    until(() -> calls.get(node + "/v1/status").hasNonNull("found_code"));
    String founding =
        "{\"code\": \"%s\", \"identity\": \"%s\"}"
            .formatted(
                calls.get(node + "/v1/status").path("found_code").asText(),
                root.resolve("store").toFile().list((in, name) -> !name.startsWith("."))[0]);
    until(() -> calls.call("POST", node + "/v1/found", founding).statusCode() == 200);
    String parent = identityOf(cluster);
    String oneRun = "{\"nodes\": [], \"accept_loss\": true, \"repeated\": true, \"run\": 7}";
    until(() -> calls.call("POST", node + "/v1/members/gone", oneRun).body().contains("lost more"));
    cluster.stop();

    assertThat(
            recover("cold-store", "--cold", url, "--dir", cluster.dir(), "--identity", parent)
                .err())
        .contains("`tidemark up`");
    LocalCluster again = LocalCluster.start(new LocalSpec(cluster.dir()));
    until(() -> tidemark("status", "--dir", again.dir()).out().contains("no running node has"));
    assertThatThrownBy(again::awaitReady)
        .isInstanceOf(OperatorNeededException.class)
        .hasMessageContaining("recover backup --dir " + cluster.dir());
    recovered("backup", "--dir", cluster.dir());

    assertThatAllGive(cluster, finals);
    saveAFinal(node, "after");
  }

  /** Returns finals from before the entries of those objects. */
  private Map<String, JsonNode> loseAllDisksAndRecentObjects(LocalCluster cluster)
      throws Exception {
    String node = cluster.address(1);
    Map<String, JsonNode> finals = finalsOf(node, calls.save(node, "old", 1_200));
    uploadAll(cluster);
    List<Path> kept = objectsOfLane(1);
    calls.save(node, "recent", 77);
    uploadAll(cluster);
    cluster.nodes().forEach(cluster::wipe);
    List<Path> recent = objectsOfLane(1).stream().filter(one -> !kept.contains(one)).toList();
    assertThat(recent).isNotEmpty();
    for (Path object : recent) {
      Files.delete(object);
    }
    return finals;
  }

  private List<Path> objectsOfLane(int lane) throws IOException {
    Path store = root.resolve("store");
    String identity = store.toFile().list((in, name) -> !name.startsWith("."))[0];
    try (Stream<Path> all = Files.walk(store.resolve(identity + "/lane-" + lane + "/data"))) {
      return all.filter(Files::isRegularFile).toList();
    }
  }

  private static void giveOtherPorts(Path dir) throws IOException {
    Path file = dir.resolve("cluster.toml");
    var port = new AtomicInteger(Ports.findFree(6));
    Files.writeString(
        file,
        Pattern.compile("127\\.0\\.0\\.1:\\d+")
            .matcher(Files.readString(file))
            .replaceAll(address -> "127.0.0.1:" + port.getAndIncrement()));
  }

  private LocalCluster start(int nodes, String url) {
    return start(nodes, url, "2s");
  }

  private LocalCluster start(int nodes, String url, String horizon) {
    var settings = Map.of("cold", url, "horizon", horizon, "window", "100ms");
    return LocalCluster.start(new LocalSpec(root.resolve("lost")).nodes(nodes).settings(settings))
        .awaitReady();
  }

  /** By their paths, a window's result, and that of a key which was idle in it. */
  private Map<String, JsonNode> finalsOf(String node, String path) throws Exception {
    until(() -> result(node + path).at("/pairs/status").asText().equals("final"));
    return new HashMap<>(
        Map.of(path, result(node + path), path + "-idle", result(node + path + "-idle")));
  }

  private JsonNode result(String url) throws Exception {
    return ((ObjectNode) calls.get(url + "?wait=10s")).without("computed_by");
  }

  private void assertThatAllGive(LocalCluster cluster, Map<String, JsonNode> finals)
      throws Exception {
    for (String node : cluster.addresses()) {
      until(() -> calls.get(node + "/v1/status").path("whole").asBoolean());
      for (var expected : finals.entrySet()) {
        assertThat(result(node + expected.getKey())).isEqualTo(expected.getValue());
      }
    }
  }

  private String saveAFinal(String node, String id) throws Exception {
    until(
        () -> {
          JsonNode status = calls.get(node + "/v1/status");
          return status
              .path("incomplete")
              .valueStream()
              .allMatch(
                  span ->
                      span.path("until").asLong(Long.MAX_VALUE) < status.path("frontier").asLong());
        });
    String path = calls.save(node, id, 5);
    calls.awaitFinalSum(node, path, 5);
    return path;
  }

  private static void uploadAll(LocalCluster cluster) throws InterruptedException {
    long laterMicros = (System.currentTimeMillis() + 1_000) * Micros.MILLI;
    assertThat(cluster.awaitUploads(laterMicros, Duration.ofMinutes(1))).isTrue();
  }

  private void assertThatTheAuditPasses(LocalCluster cluster, String url, int events)
      throws Exception {
    String identity = identityOf(cluster);
    uploadAll(cluster);
    cluster.stop();
    for (var audit :
        List.of(
            tidemark("audit", "--cold", url, "--identity", identity),
            tidemark("audit", "--dir", cluster.dir()))) {
      assertThat(audit.exit()).as(audit.out() + audit.err()).isZero();
      assertThat(audit.out()).contains("of " + events + " events", "match to the cent");
    }
  }
}
