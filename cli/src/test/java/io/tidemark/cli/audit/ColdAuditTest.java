package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.tidemark.cluster.ColdUrl;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.ObjectStore;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A simulated cluster that has left its first minute to a cold store, which is then a folder. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ColdAuditTest {
  private static final long START = World.EPOCH_MICROS;

  private Path store;
  private Path folders;
  private BusyCluster cluster;
  private AuditReport whole;

  @BeforeAll
  void run(@TempDir Path dir) throws IOException {
    store = dir.resolve("cold");
    folders = Files.createDirectory(dir.resolve("folders"));
    cluster =
        new BusyCluster(3, Map.of("horizon", "1s", "cold", "file:" + store, "keep_local", "0"));
    cluster.world.runFor(100 * SECOND);
    cluster.idle.addAll(List.of(0, 1, 2));
    cluster.world.runFor(25 * SECOND);
    cluster.exportStore(store);
    whole = audit(WindowSpan.ALL, AuditPart.WHOLE);
  }

  private AuditReport audit(WindowSpan span, AuditPart part) throws IOException {
    return audit(ObjectStores.at(ColdUrl.parse("file:" + store)), span, part);
  }

  private AuditReport audit(ObjectStore objects, WindowSpan span, AuditPart part)
      throws IOException {
    return new Audit(ColdHistory.find(objects, OptionalInt.empty())).span(span, part).run();
  }

  private AuditReport auditAfter(Consumer<NavigableMap<String, byte[]>> harm) throws IOException {
    SimulatedStore copy = new SimulatedStore(1);
    cluster
        .world
        .store()
        .objects()
        .forEach((name, bytes) -> copy.objects().put(name, bytes.clone()));
    harm.accept(copy.objects());
    // The simulated store is for one thread.
    ObjectStore shared =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (proxy, method, arguments) -> {
                  synchronized (copy) {
                    return method.invoke(copy, arguments);
                  }
                });
    return audit(shared, WindowSpan.ALL, AuditPart.WHOLE);
  }

  private String busyArchive() {
    return "/archive-" + cluster.world.layout().partitionOf("m1") + "/";
  }

  private static String third(NavigableMap<String, byte[]> objects, String folder) {
    return objects.keySet().stream()
        .filter(name -> name.contains(folder + "data/0/3-"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void theStoreAloneGivesWhatTheFoldersGiveWithIt() throws IOException {
    AuditReport fromFolders = cluster.audit(folders);

    assertThat(
            Catalog.open(cluster.world.machine(0).disk(), SeriesId.lane(0))
                .coverage()
                .cold()
                .size())
        .isPositive();
    assertThat(whole.findings()).isEmpty();
    assertThat(fromFolders.findings()).isEmpty();
    assertThat(whole.events()).isGreaterThan(1_400).isEqualTo(fromFolders.events());
    assertThat(whole.finalsCompared())
        .isEqualTo(whole.results())
        .isEqualTo(fromFolders.finalsCompared() / 3);
  }

  @Test
  void thePartsTogetherCompareEachFinalOnce() throws IOException {
    for (WindowSpan span :
        List.of(WindowSpan.ALL, new WindowSpan(START - SECOND, START + 110 * SECOND + 1))) {
      List<AuditReport> parts = new ArrayList<>();
      for (int part = 0; part < 7; part++) {
        parts.add(audit(span, new AuditPart(part, 7)));
      }
      assertThat(parts).allMatch(AuditReport::ok);
      assertThat(parts.stream().mapToLong(AuditReport::finalsCompared).sum())
          .isEqualTo(whole.finalsCompared());
    }
  }

  @Test
  void manyRoundsGiveWhatOneDoes() throws IOException {
    var history =
        ColdHistory.find(ObjectStores.at(ColdUrl.parse("file:" + store)), OptionalInt.empty());
    AtomicInteger rounds = new AtomicInteger();
    assertThat(new Audit(history).inShortRounds().beforeRounds(rounds::incrementAndGet).run())
        .isEqualTo(whole);
    assertThat(rounds.get()).isGreaterThan(2 * history.layout().partitions());
  }

  @Test
  void aRangeReadsOnlyItsOwnEntries() throws IOException {
    AuditReport report =
        audit(new WindowSpan(START + 50 * SECOND, START + 60 * SECOND), AuditPart.WHOLE);

    assertThat(report.ok()).isTrue();
    assertThat(report.finalsCompared()).isEqualTo(10);
    assertThat(report.copies()).isLessThan(whole.copies() / 5);
  }

  @Test
  void aMissingOrDamagedObjectIsFound() throws IOException {
    for (String series : List.of("/lane-1/", busyArchive())) {
      assertThat(auditAfter(objects -> objects.remove(third(objects, series))).findings())
          .anyMatch(finding -> finding.detail().contains("is missing"));
      assertThat(auditAfter(objects -> objects.get(third(objects, series))[150] ^= 1).findings())
          .anyMatch(finding -> finding.detail().contains("is damaged"));
      assertThat(
              auditAfter(objects -> objects.keySet().removeIf(name -> name.contains(series))).ok())
          .as("without any of %s", series)
          .isFalse();
      assertThat(
              auditAfter(
                      objects ->
                          objects.forEach(
                              (name, bytes) ->
                                  bytes[5] ^= (byte) (name.contains(series + "manifests") ? 1 : 0)))
                  .ok())
          .as("with damaged manifests of %s", series)
          .isFalse();
    }
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStoppedNodesFolderMayNameWhatKeepHasSinceRemovedFromTheStore(@TempDir Path dir)
      throws IOException {
    Path cold = dir.resolve("cold");
    Path data = Files.createDirectory(dir.resolve("data"));
    var kept =
        new BusyCluster(
            4, Map.of("horizon", "1s", "cold", "file:" + cold, "keep_local", "0", "keep", "90s"));
    kept.world.runFor(90 * SECOND);
    int leaver = kept.world.layout().owners(kept.world.layout().partitionOf("m1"))[0];
    kept.world.onHalt((node, reason, cause) -> assertThat(node).as(reason).isEqualTo(leaver));
    kept.propose((leaver + 1) % 4, new MemberChange.Leave(List.of(leaver)));
    kept.await(() -> kept.world.layout().state(leaver) == MemberState.REMOVED);
    kept.world.machine(leaver).kill();
    SeriesId archive = SeriesId.archive(kept.world.layout().partitionOf("m1"));
    assertThat(Catalog.open(kept.world.machine(leaver).disk(), archive).coverage().cold().end())
        .isGreaterThan(START + SECOND);
    kept.world.runFor(150 * SECOND);

    assertThatThrownBy(() -> kept.audit(data)).hasMessageContaining("Is it mounted?");

    kept.exportStore(cold);
    AuditReport report = kept.audit(data);
    assertThat(report.findings()).isEmpty();
    assertThat(report.finalsCompared()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/lane-1/", "/"})
  void objectsWhoseLossWasAcceptedAreNoDamage(String series, @TempDir Path dir) throws IOException {
    Path cold = dir.resolve("cold");
    var harmed =
        new BusyCluster(3, Map.of("horizon", "1s", "cold", "file:" + cold, "keep_local", "0"));
    harmed.world.runFor(120 * SECOND);
    var objects = harmed.world.store().objects();
    assertThat(objects.keySet().removeIf(name -> name.contains(series + "data/0/3-"))).isTrue();
    harmed.world.runFor(30 * SECOND);
    harmed.acceptLoss(Set.of());
    harmed.world.runFor(30 * SECOND);
    harmed.await(harmed::allAreWhole);
    harmed.idle.addAll(List.of(0, 1, 2));
    harmed.world.runFor(25 * SECOND);

    AuditReport report = audit(harmed.exportStore(cold), WindowSpan.ALL, AuditPart.WHOLE);

    assertThat(report.findings()).isEmpty();
    assertThat(report.notes()).anyMatch(note -> note.contains("has accepted the loss"));
    assertThat(report.finalsCompared()).isGreaterThan(100);
    assertThat(harmed.audit(Files.createDirectory(dir.resolve("data"))).findings()).isEmpty();

    objects.keySet().removeIf(name -> name.contains(series + "data/0/12-"));
    assertThat(
            audit(harmed.exportStore(dir.resolve("later")), WindowSpan.ALL, AuditPart.WHOLE).ok())
        .isFalse();
  }

  @Test
  void aRepeatWhoseFirstCopyIsLostEverywhereIsNotReplayedAsFinal(@TempDir Path dir)
      throws IOException {
    Path cold = dir.resolve("cold");
    var harmed =
        new BusyCluster(
            3,
            Map.of("horizon", "15s", "partitions", "1", "cold", "file:" + cold, "keep_local", "0"));
    harmed.world.runFor(10 * SECOND);
    harmed.upload();
    Set<String> names = harmed.world.store().objects().keySet();
    Set<String> earlier = Set.copyOf(names);
    long sent = harmed.world.nowMicros();
    Runnable pay =
        () -> {
          EventWriter events = new EventWriter(64);
          events.add(Event.authorization("resent", "m1", 1_200).withSent(sent));
          harmed.save(events);
        };
    pay.run();
    harmed.world.runFor(2 * SECOND);
    FileTamperer.export(harmed.world.machine(0).disk().snapshot(), dir.resolve("old"));
    harmed.upload();
    Set<String> withFirstCopy = Set.copyOf(names);
    harmed.world.runFor(8 * SECOND);
    pay.run();
    harmed.world.runFor(400 * SECOND);

    names.removeIf(
        name -> name.contains("/data/") && withFirstCopy.contains(name) && !earlier.contains(name));
    harmed.await(() -> !harmed.allAreWhole());
    harmed.world.runFor(60 * SECOND);
    harmed.acceptLoss(Set.of());
    harmed.await(harmed::allAreWhole);
    harmed.world.runFor(30 * SECOND);
    // An export refuses disks that were copied with an event on its way.
    harmed.idle.addAll(Set.of(0, 1, 2));
    harmed.world.runFor(SECOND);
    harmed.exportStore(cold);
    Path records = dir.resolve("records");
    AuditReport report =
        harmed.prepareAudit(Files.createDirectory(dir.resolve("data"))).records(records).run();

    assertThat(report.findings()).isEmpty();
    var coverage = RecordsCoverage.beside(records).orElseThrow();
    assertThat(coverage.lackingIn(records, coverage.records(), coverage.checksum()).contains(sent))
        .isTrue();

    // So the payment counts nowhere.
    Path givenUp = dir.resolve("given-up");
    GivenUpEvents.export(
        DataFolders.find(List.of(dir.resolve("data"), dir.resolve("old"))),
        givenUp,
        0,
        Files.createDirectory(dir.resolve("scratch")));
    String exported = Files.readString(givenUp);
    Answer found = harmed.ask(new Query.FindEvent(0, "m1", Kind.AUTHORIZATION, "resent", sent));
    assertAll(
        () -> assertThat(exported).containsOnlyOnce("resent"),
        () -> assertThat(found).isInstanceOf(Answer.Lost.class));
  }

  @Test
  void aStoreWithNothingButTheDescriptionDoesNotPass() {
    assertThatThrownBy(
            () ->
                auditAfter(
                    objects -> objects.keySet().removeIf(name -> !name.contains("/cluster/"))))
        .hasMessageContaining("Nothing could be checked");
  }

  @Test
  void anExportOfAStoreWithoutOneLaneFailsAndWritesNothing(@TempDir Path dir) throws IOException {
    Path harmed = dir.resolve("cold");
    cluster.exportStore(harmed);
    assertThat(export(harmed, dir.resolve("whole"))).isZero();
    try (var paths = Files.walk(harmed)) {
      for (Path lane : paths.filter(path -> path.endsWith("lane-1")).toList()) {
        FileTamperer.deleteFiles(lane);
      }
    }

    assertThat(export(harmed, dir.resolve("out"))).isEqualTo(2);
    assertThat(dir.resolve("out")).isEmptyDirectory();
  }

  private static int export(Path cold, Path out) {
    PrintWriter nowhere = new PrintWriter(new StringWriter());
    return new picocli.CommandLine(new ExportCommand())
        .setOut(nowhere)
        .setErr(nowhere)
        .execute("--cold", "file:" + cold, "--out", out.toString());
  }

  @Test
  void theCommandTellsMisuseFromDamage() {
    assertThat(execute("--cold", "file:" + store, "--part", "1/2")).isZero();
    assertThat(execute("--cold", "file:" + store, "--part", "2/2")).isEqualTo(2);
    assertThat(execute("--cold", "file:" + store, "--identity", "00000002")).isEqualTo(2);
    assertThat(execute("--cold", "file:" + store + "-absent")).isEqualTo(2);
    assertThat(execute("--cold", store.toString())).isEqualTo(2);
  }

  private static int execute(String... arguments) {
    PrintWriter nowhere = new PrintWriter(new StringWriter());
    return new picocli.CommandLine(new AuditCommand())
        .setOut(nowhere)
        .setErr(nowhere)
        .execute(arguments);
  }
}
