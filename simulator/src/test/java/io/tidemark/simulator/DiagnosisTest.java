package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.diagnosis.Diagnosis;
import io.tidemark.diagnosis.Incident;
import io.tidemark.diagnosis.Incident.Risk;
import io.tidemark.host.MessageTopic;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.recovery.loss.DiskLoss.Telling;
import io.tidemark.survey.PeerStatus;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.views.sql.SqlChange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story causes an incident, expects it to be the only one, and does as it says. */
@Tag("slow")
class DiagnosisTest {
  private BareCluster cluster;
  private World world;
  private Incident incident;

  @Test
  void notYetFounded() {
    bootEmpty(4);
    crash(3);
    expect("unfounded", true, Risk.UNKNOWN, 3);
    startWhomItNames();
    expect("unfounded", true, Risk.UNKNOWN);
    run("found");
    awaitHealth();
  }

  @Test
  void theOwnersOfOnePartitionAreBehindWhileOtherNodesAreNot() {
    boot(6);
    int[] owners = world.layout().owners(0);
    Cancellable loss =
        world
            .network()
            .drop(
                (from, to, message) ->
                    message[0] == MessageTopic.ROUTE.code()
                        && IntStream.of(owners).anyMatch(owner -> owner == to));
    world.runFor(5 * SECOND);

    assertThat(cluster.diagnose(0).summary()).startsWith("finals are waiting");
    loss.cancel();
    awaitHealth();
  }

  @Test
  void oneOwnerIsFarBehindTheOthersAndStaysReady() {
    boot(6);
    int owner = world.layout().owners(0)[2];
    Cancellable loss =
        world
            .network()
            .drop((from, to, message) -> message[0] == MessageTopic.ROUTE.code() && to == owner);

    expect("owner-behind", false, Risk.NONE, owner);
    assertThat(cluster.node(owner).status().ready()).isTrue();
    loss.cancel();
    awaitHealth();
  }

  @Test
  void anOwnerThatStartsItsPartitionsAgainStaysReadyButIsNotWhole() {
    boot(6);
    int owner = world.layout().owners(0)[2];
    Cancellable loss =
        world
            .network()
            .drop(
                (from, to, message) ->
                    to == owner
                        && (message[0] == MessageTopic.ROUTE.code()
                            || (message[0] == MessageTopic.ARCHIVE.code() && message.length > 99)));

    for (int second = 0; second < 40; second++) {
      world.runFor(SECOND);
      assertThat(cluster.node(owner).status().ready()).isTrue();
    }

    assertThat(cluster.node(owner).status().copies().whole()).isFalse();
    expect("owner-behind", false, Risk.NONE, owner);
    loss.cancel();
    awaitHealth();
  }

  @Test
  void nodesThatDieDuringFoundingAreTheOnlyOnesNamed() {
    bootEmpty(60);
    expect("unfounded", true, Risk.UNKNOWN);
    run("found");
    world.runUntil(() -> cluster.node(0).status().foundCode() == null, 5 * SECOND);
    crash(5, 22, 41);
    expect("no-answer", true, Risk.FEWER_COPIES, 5, 22, 41);
    assertThat(incident.cause()).contains("new cluster");
    startWhomItNames();
    awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerCutFromWhichOneMachineDoesNotReturn(boolean forGood) {
    boot(4);
    crash(0, 1, 2, 3);
    start(0, 1, 2);
    expect("no-answer", true, Risk.FEWER_COPIES, 3);
    assertThat(incident.cause()).contains("No timeout");
    if (forGood) {
      run("--gone");
    } else {
      startWhomItNames();
    }
    awaitHealth();
    assertThat(cluster.node(0).lossCount()).isZero();
  }

  @Test
  void oneHoldersJournalIsCutShortAndTheOtherIsEmptied() throws IOException {
    boot(3);
    crash(2);
    world.runFor(2 * SECOND);
    world.machine(0).kill();
    world.machine(1).kill();
    String log = "lanes/0000000001.log";
    byte[] bytes = new byte[(int) disk(0).size(log)];
    disk(0).open(log).read(0, bytes, 0, bytes.length);
    String records = new String(bytes, StandardCharsets.ISO_8859_1).replaceAll("\0+$", "");
    disk(0).open(log).truncate(records.length() - 1_000);

    start(0, 2);
    expect("no-answer", true, Risk.AT_RISK, 1);
    disk(1).wipe();
    start(1);
    expect("lost-disks", true, Risk.AT_RISK, 0, 1);
    run("recover lost");
    awaitHealth();
  }

  /** A power cut leaves a copy like that, if nothing has synced it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void everyFileOfEveryFolderHasNoBytes(int size) throws IOException {
    boot(size);
    world.runFor(15 * SECOND);
    int[] all = IntStream.range(0, size).toArray();
    crash(all);
    for (int node : all) {
      for (String path : disk(node).paths()) {
        disk(node).open(path).truncate(0);
        disk(node).open(path).sync();
      }
    }

    start(all);
    expect("lost-disks", true, Risk.AT_RISK, IntStream.of(all).boxed().toArray(Integer[]::new));
    run("recover");
    awaitHealth();
    assertThat(cluster.node(0).lossCount()).isOne();
  }

  @Test
  void oneDeadNodeStopsNothing() {
    boot(6);
    crash(2);
    expect("no-answer", false, Risk.FEWER_COPIES, 2);
    startWhomItNames();
    awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(strings = {"intact", "lost", "replaced"})
  void twoHoldersOfALaneAreDead(String disks) {
    boot(6);
    crash(2, 3);
    expect("no-answer", true, Risk.AT_RISK, 2, 3);
    if (disks.equals("intact")) {
      startWhomItNames();
    } else if (disks.equals("lost")) {
      assertThat(cluster.tellAll(Set.of(2, 3), Declaration.GONE))
          .noneMatch(loss -> loss.allows(Declaration.GONE));
      run("recover lost");
    } else {
      cluster.empty(Set.of(2, 3));
      expect("lost-disks", true, Risk.AT_RISK, 2, 3);
      run("recover lost");
    }
    awaitHealth();
    assertThat(cluster.node(0).lossCount()).isEqualTo(disks.equals("intact") ? 0 : 1);
  }

  @Test
  void aDeadNodeBesideAnEmptiedOneMayHaveTheOnlyCopy() {
    boot(6);
    crash(2);
    cluster.empty(Set.of(3));
    expect("no-answer", true, Risk.AT_RISK, 2);
    startWhomItNames();
    awaitHealth();
  }

  @Test
  void aDeadNodeMayHaveTheOnlyHistoryThoughTheOtherHoldersVoteAgain() {
    boot(3, Map.of("horizon", "5s"));
    world.runFor(120 * SECOND);
    world.network().drop((from, to, message) -> message[0] == MessageTopic.HISTORY.code());
    for (int node : List.of(0, 1)) {
      cluster.empty(Set.of(node));
      world.runFor(40 * SECOND);
    }
    crash(2);
    world.network().heal();
    world.runFor(12 * SECOND);

    assertThat(cluster.tellAll(Set.of(2), Declaration.DRY_RUN))
        .noneMatch(loss -> loss.history().isEmpty());
    Diagnosis diagnosis = cluster.diagnose(0);
    incident = diagnosis.incidents().get(0);
    assertThat(List.of(incident.code(), incident.risk()))
        .as("%s", diagnosis)
        .isEqualTo(List.of("no-answer", Risk.AT_RISK));
    startWhomItNames();
    awaitHealth();
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "backup"})
  void allFoldersAreCopies(String verb) {
    boot(3);
    crash(0, 1, 2);
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().restoreFiles(machine.disk().snapshot());
    }
    start(0, 1, 2);
    expect("copied-folders", true, Risk.AT_RISK, 0, 1, 2);
    run(verb);
    awaitHealth();
    assertThat(cluster.node(0).lossCount()).isEqualTo(verb.equals("moved") ? 0 : 1);
  }

  @Test
  void twoFullDisksAreBlamedAndNotTheNodesThatRefuseBecauseOfThem() {
    boot(4);
    disk(1).fill(200 << 20);
    disk(2).fill(200 << 20);
    expect("disk-full", false, Risk.NONE, 1, 2);
    incident.nodes().forEach(node -> disk(node).repair());
    awaitHealth();
  }

  @Test
  void aNodeThatIsCutOffBlamesNoPeerAndIsNotDeclaredGone() {
    boot(6);
    world.network().isolate(0);
    expect("cut-off", true, Risk.UNKNOWN, 0);
    assertThat(incident.toString()).doesNotContain("--gone", "recover lost");

    int other = Integer.parseInt(command("status").replaceAll("\\D", ""));
    Diagnosis there = BareCluster.diagnose(world, other, cluster.node(other), Set.of(0));
    assertThat(there.summary())
        .isEqualTo("finals are flowing; cut off from the other nodes: node-0");
    assertThat(there.toString()).doesNotContain("--gone", "recover lost");
    world.network().heal();
    awaitHealth();
  }

  @Test
  void aDiskHangs() {
    boot(6);
    disk(1).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    expect("disk-hung", false, Risk.NONE, 1);
    disk(1).respond();
    awaitHealth();
  }

  @Test
  void anUntrustedClock() {
    boot(6);
    world.machine(4).clock().jump(3_600 * SECOND);
    expect("clock", false, Risk.NONE, 4);
    world.machine(4).clock().reset();
    awaitHealth();
  }

  @Test
  void allClocksJump() {
    boot(3);
    world.machines().forEach(machine -> machine.clock().jump(3_600 * SECOND));
    expect("clocks-jumped", false, Risk.NONE, 0, 1, 2);
    run("clock accept");
    awaitHealth();
  }

  @Test
  void twoOfThreeClocksJumpAndTheThirdIsNotBlamed() {
    boot(3);
    List.of(1, 2).forEach(node -> world.machine(node).clock().jump(3_600 * SECOND));
    expect("clocks-jumped", false, Risk.NONE, 1, 2);
    assertThat(incident.cause()).contains("No node takes events");

    List<PeerStatus> survey = new ArrayList<>();
    cluster.on(0, node -> node.survey(survey::addAll));
    world.runFor(2 * SECOND);
    assertThat(survey)
        .extracting(one -> Math.round((double) requireNonNull(one.clock()).midpoint() / SECOND))
        .containsExactly(0L, 3_600L, 3_600L);
  }

  @Test
  void aHoldWhoseNameAShellWouldRun() {
    boot(3);
    cluster.on(1, node -> node.hold("$(x)", node.promisedMicros(), "kafka"));
    expect("hold", true, Risk.NONE, 1);
    assertThat(incident.cause()).contains("'kafka'");
    assertThat(command("curl")).isEqualTo("curl -X DELETE URL-1/v1/holds/%24%28%78%29");
    cluster.on(1, node -> node.liftHold("$(x)", "operator"));
    world.runFor(2 * SECOND);
    assertThat(cluster.diagnose(0).summary()).isEqualTo("all 3 nodes ready");
  }

  @Test
  void theColdStoreIsDown() {
    boot(3, Map.of("cold", "file:/simulated"));
    world.store().suffer(SimulatedStore.Trouble.DOWN);
    cluster.running().forEach(number -> cluster.on(number, node -> node.hurryUploads()));
    world.runFor(60 * SECOND);
    expect("cold-store", false, Risk.NONE, 0, 1, 2);
    world.store().suffer(SimulatedStore.Trouble.NONE);
    awaitHealth();
  }

  @Test
  void aViewIsBehind() {
    boot(6);
    String sql =
        "CREATE VIEW v AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY device, window_start, window_end";
    cluster.agree(
        SqlChange.compile(sql, world.layout().schema(), Settings.DEFAULTS, world.nowMicros())
            .orElseThrow());
    world.runFor(10 * SECOND);
    awaitHealth();
    world.network().drop((from, to, message) -> to == 1 && message[0] == MessageTopic.VIEWS.code());
    world.runFor(30 * SECOND);
    expect("view-behind", false, Risk.NONE, 1);
    world.network().heal();
    awaitHealth();
  }

  @Test
  void aSluggishNodeIsNoIncident() {
    cluster = new BareCluster(IntStream.range(0, 24).map(node -> node % 3).toArray());
    cluster.world.runFor(16 * SECOND);
    cluster.world.machine(21).starve(71 * MILLI, 10 * MILLI);
    cluster.world.runFor(15 * SECOND);

    Diagnosis diagnosis = cluster.diagnose(0);
    assertThat(diagnosis.incidents()).isEmpty();
    assertThat(diagnosis.summary()).startsWith("all 24 nodes ready; 1 spared");
  }

  @Test
  void longWindowsAndAGraceAreNoStall() {
    boot(3, Map.of("window", "1m", "horizon", "1h", "grace", "20s"));
    for (int second = 0; second < 70; second++) {
      assertThat(cluster.diagnose(0).summary()).isEqualTo("all 3 nodes ready");
      world.runFor(SECOND);
    }
  }

  private void boot(int nodes) {
    boot(nodes, Map.of());
  }

  private void boot(int nodes, Map<String, String> settings) {
    cluster = new BareCluster(Settings.of(settings), IntStream.range(0, nodes).toArray());
    world = cluster.world;
    assertThat(cluster.diagnose(0).incidents()).isEmpty();
  }

  private void bootEmpty(int nodes) {
    cluster = new BareCluster(Cluster.standard(nodes, Settings.DEFAULTS));
    world = cluster.world;
  }

  private void expect(String code, boolean stalled, Risk risk, Integer... nodes) {
    world.runFor(12 * SECOND);
    Diagnosis diagnosis = cluster.diagnose(0);
    assertThat(diagnosis.incidents()).hasSize(1);
    incident = diagnosis.incidents().get(0);
    assertThat(List.of(incident.code(), diagnosis.stalled(), incident.risk(), incident.nodes()))
        .as("%s", diagnosis)
        .isEqualTo(List.of(code, stalled, risk, List.of(nodes)));
  }

  private void awaitHealth() {
    cluster.await("flowing finals", cluster::finalsFlow);
    cluster.await("no incident", () -> cluster.diagnose(0).incidents().isEmpty());
  }

  private void startWhomItNames() {
    Stream<String> texts = incident.steps().stream().map(Incident.Step::text);
    String step = texts.filter(text -> text.startsWith("Start ")).findFirst().orElseThrow();
    namedIn(step).forEach(this::start);
  }

  private String command(String part) {
    return incident.steps().stream()
        .map(Incident.Step::command)
        .filter(Objects::nonNull)
        .filter(command -> command.contains(part))
        .findFirst()
        .orElseThrow();
  }

  private void run(String part) {
    obey(command(part));
  }

  /** Makes the calls that this command line would. */
  private void obey(String command) {
    List<String> words = List.of(command.split(" "));
    String code = words.get(words.indexOf("--code") + 1);
    List<Integer> named = namedIn(command);
    boolean recovers = words.get(1).equals("recover");
    switch (words.get(recovers ? 2 : 1)) {
      case "found" -> cluster.on(0, node -> node.found(code, outcome -> {}));
      case "clock" -> cluster.running().forEach(n -> cluster.on(n, node -> node.acceptClockJump()));
      case "moved" -> {
        assertThat(incident.nodes())
            .allMatch(node -> cluster.node(node).status().adoptCode() != null);
        for (int number : incident.nodes()) {
          cluster.on(number, node -> node.adopt(node.status().adoptCode(), refusal -> {}));
        }
      }
      default -> giveUp(named, recovers);
    }
  }

  private void giveUp(List<Integer> named, boolean acceptLoss) {
    Declaration word = acceptLoss ? Declaration.ACCEPT_LOSS : Declaration.GONE;
    var oneRun = new Telling(true, 7, Set.of());
    cluster.await(
        "finals without those disks",
        () -> {
          for (int number : cluster.running()) {
            cluster.on(
                number, node -> node.considerGone(Set.copyOf(named), word, oneRun, loss -> {}));
          }
          return cluster.finalsFlow() && cluster.node(0).status().ready();
        });
    if (!cluster.running().containsAll(named)) {
      cluster.agree(new MemberChange.Leave(named));
    }
  }

  private List<Integer> namedIn(String text) {
    return Pattern.compile("[ ,.:]+")
        .splitAsStream(text)
        .map(world.layout().cluster()::numberOf)
        .filter(node -> node >= 0)
        .toList();
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }

  private void crash(int... nodes) {
    IntStream.of(nodes).forEach(node -> world.machine(node).crash());
  }

  private void start(int... nodes) {
    IntStream.of(nodes).forEach(node -> world.machine(node).start());
  }
}
