package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryForger;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.membership.ChangesForger;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A forger has all folders and the cold store, and repairs every checksum. The checkpoint is safe.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ForgedHistoryTest {
  private static final long START = World.EPOCH_MICROS;
  private static final WindowSpan RUN = new WindowSpan(START, START + 45 * SECOND);
  private static final SeriesId LANE = SeriesId.lane(1);
  private static final int PARTS = 4;

  private Map<String, String> settings;
  private BusyCluster cluster;
  private Checkpoint checkpoint;
  private List<HistoryRecord> genuine;
  private int mark;

  /** None changes the number of entries, or the time of any. */
  enum Forgery {
    ALTER,
    DROP,
    ADD,
    REORDER;

    void apply(List<byte[]> bodies, int at) {
      switch (this) {
        case ALTER -> bodies.get(at)[bodies.get(at).length - 1] ^= 1;
        case DROP -> {
          bodies.remove(at);
          bodies.add(bodies.get(bodies.size() - 1));
        }
        case ADD -> {
          bodies.add(at, bodies.get(at));
          bodies.remove(bodies.size() - 1);
        }
        case REORDER -> Collections.swap(bodies, at, at + 1);
      }
    }
  }

  @BeforeAll
  void run(@TempDir Path folder) throws IOException {
    settings =
        Map.of("horizon", "1s", "partitions", "1", "cold", "file:" + folder.resolve("unused"));
    cluster = new BusyCluster(3, settings);
    cluster.world.runFor(30 * SECOND);
    checkpoint = cluster.checkpoint(folder);
    cluster.world.runFor(20 * SECOND);
    genuine = HistoryForger.records(Catalog.open(cluster.world.machine(1).disk(), LANE));
    mark =
        (int)
            genuine.stream()
                .filter(one -> one.frontierMicros() < checkpoint.frontierMicros())
                .count();
  }

  @Test
  void theGenuineHistoryPassesFromAnyTimeAndInParts(@TempDir Path folder, @TempDir Path store)
      throws IOException {
    cluster.export(folder);
    AuditSource cold = ColdHistory.find(cluster.exportStore(store), OptionalInt.empty());
    for (AuditSource source : List.of(DataFolders.find(List.of(folder)), cold)) {
      for (WindowSpan span :
          List.of(WindowSpan.ALL, RUN, new WindowSpan(START + 9 * SECOND, START + 20 * SECOND))) {
        assertThat(findings(source, span, 1)).isEmpty();
        assertThat(findings(source, span, PARTS)).isEmpty();
      }
    }
    assertThat(checkpoint.frontierMicros()).isGreaterThan(START + 29 * SECOND);
    Checkpoint ofStore = new CheckpointMaker(cold, new AuditFindings()).make().orElseThrow();
    assertThat(cluster.prepareAudit(folder).checkpoint(ofStore).run().findings()).isEmpty();
  }

  /** From some later entry on, the forger may state the genuine hashes again. */
  @ParameterizedTest
  @EnumSource
  void aForgedEntryIsCaughtInFoldersWhereverTheStatedHashesTurnGenuine(
      Forgery forgery, @TempDir Path folder) throws IOException {
    Random random = new Random(forgery.ordinal());
    for (int attempt = 0; attempt < 6; attempt++) {
      int at = entryWithEventsFrom(random.nextInt(mark - 30));
      List<HistoryRecord> forged = forge(forgery, at);
      List<Boundary> stated = HistoryForger.chain(forged);
      int splice = attempt == 0 ? genuine.size() : random.nextInt(at + 1, mark);
      Collections.copy(
          stated.subList(splice, stated.size()),
          HistoryForger.chain(genuine).subList(splice, stated.size()));

      assertCaught(foldersWith(folder, forged, stated));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aForgedEntryIsCaughtInTheColdStore(Forgery forgery, @TempDir Path store) throws IOException {
    List<HistoryRecord> forged = forge(forgery, entryWithEventsFrom(mark / 3));
    ObjectStore objects = cluster.exportStore(store);
    int identity = ColdStore.identitiesIn(objects).get(0);
    FileTamperer.deleteFiles(store.resolve(ColdStore.folderOf(identity) + LANE));
    SimulatedDisk disk = new SimulatedDisk(0);
    HistoryForger.write(disk, LANE, forged, HistoryForger.chain(forged));
    ColdStore cold = new ColdStore(objects, new Counters(), 0).enter(identity);
    HistoryForger.upload(
        Catalog.open(disk, LANE), cold, cold.description(ClusterDescription::read).orElseThrow());

    AuditSource source = ColdHistory.find(objects, OptionalInt.empty());
    assertCaught(source);
    assertThat(findings(source, RUN, 1))
        .anyMatch(one -> one.detail().endsWith("the lanes of us-west-0."));
  }

  @Test
  void aHistoryThatWasRewrittenWithAllItsFinalsIsCaughtOnlyByTheCheckpoint(
      @TempDir Path folder, @TempDir Path store) throws IOException {
    BusyCluster other = new BusyCluster(3, settings);
    other.idle.add(1);
    other.world.runFor(50 * SECOND);
    other.export(folder);

    for (AuditSource source :
        List.of(
            DataFolders.find(List.of(folder)),
            ColdHistory.find(other.exportStore(store), OptionalInt.empty()))) {
      assertThat(source.clusterId()).isEqualTo(checkpoint.clusterId());
      assertThat(new Audit(source).run().findings()).isEmpty();
      assertCaught(source);
    }
  }

  @Test
  void fieldsCannotBeRenamedOrSwappedNorAViewChanged(@TempDir Path folder) throws IOException {
    String script =
        "ALTER TABLE events ADD %s STRING; ALTER TABLE events ADD %s STRING; CREATE VIEW v AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY key, window_start, window_end HAVING COUNT(*) > %d";
    BusyCluster named = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    named.world.runFor(5 * SECOND);
    named.run(script.formatted("payer", "payee", 5));
    named.world.runFor(2 * SECOND);
    Checkpoint made = named.checkpoint(folder);
    named.run("ALTER TABLE events ADD later STRING; DROP VIEW v");
    named.world.runFor(2 * SECOND);
    assertThat(named.prepareAudit(folder).checkpoint(made).run().findings()).isEmpty();

    Layout founding = new Layout(named.world.layout().founding());
    Proposal real = named.world.layout().history().get(0);
    long clockMicros = ((MemberChange.Define) real.change()).clockMicros();
    List<Layout> layouts = new ArrayList<>(List.of(founding));
    for (String text :
        List.of(
            script.formatted("payer", "payee", 5),
            script.formatted("payee", "payer", 5),
            script.formatted("payer", "till", 5),
            script.formatted("payer", "payee", 6))) {
      var change = SqlChange.compile(text, Schema.EMPTY, founding.settings(), clockMicros);
      layouts.add(founding.after(new Proposal(real.timeMicros(), real.id(), change.orElseThrow())));
    }
    for (Layout stated : layouts) {
      state(stated, folder);
      assertThat(new Audit(DataFolders.find(List.of(folder))).checkpoint(made).run().findings())
          .hasSize(stated.history().contains(real) ? 0 : 1)
          .allMatch(one -> one.detail().contains("the fields or the views"));
    }
  }

  @Test
  void aStatementThatItDoesNotCountMustBeInTheLogs(@TempDir Path folder) throws IOException {
    BusyCluster named = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    named.world.runFor(3 * SECOND);
    named.run("ALTER TABLE events ADD payer STRING");
    named.world.runFor(2 * SECOND);
    named.checkpoint(folder);
    Layout founding = new Layout(named.world.layout().founding());
    state(founding, folder);
    Checkpoint early =
        new CheckpointMaker(DataFolders.find(List.of(folder)), new AuditFindings())
            .make()
            .orElseThrow();
    assertThat(early.statements().count()).isZero();

    Proposal real = named.world.layout().history().get(0);
    state(founding.after(real), folder);
    assertThat(new Audit(DataFolders.find(List.of(folder))).checkpoint(early).run().findings())
        .isEmpty();

    state(founding.after(new Proposal(real.timeMicros() - 1, real.id(), real.change())), folder);
    assertThat(new Audit(DataFolders.find(List.of(folder))).checkpoint(early).run().findings())
        .singleElement()
        .matches(one -> one.detail().contains("does not commit to the statements"));
  }

  @Test
  void norMayItBeOneThatWasRejected(@TempDir Path folder) throws IOException {
    BusyCluster named = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    named.world.runFor(12 * SECOND);
    Layout founding = named.world.layout();
    for (int node = 0; node < 2; node++) {
      String sql = "ALTER TABLE events ADD %s STRING".formatted(node == 0 ? "payer" : "payee");
      named.propose(
          node,
          SqlChange.compile(sql, Schema.EMPTY, founding.settings(), named.world.nowMicros())
              .orElseThrow());
    }
    named.world.runFor(3 * SECOND);
    named.export(folder);
    state(founding, folder);
    DataFolders lagging = DataFolders.find(List.of(folder));
    Checkpoint early = new CheckpointMaker(lagging, new AuditFindings()).make().orElseThrow();
    List<Proposal> sent = new ArrayList<>();
    for (int lane = 0; lane < 2; lane++) {
      LaneEntries.forEachCommitted(
          lagging, lane, 0, Long.MAX_VALUE, entry -> entry.events(sent::add));
    }
    assertThat(sent).hasSize(2);
    assertThat(named.world.layout().history()).hasSize(1);

    for (Proposal one : sent) {
      state(founding.after(one), folder);
      assertThat(new Audit(DataFolders.find(List.of(folder))).checkpoint(early).run().findings())
          .hasSize(named.world.layout().history().contains(one) ? 0 : 1)
          .allMatch(finding -> finding.detail().contains("were rejected"));
    }

    Proposal rejected = Collections.max(sent, Proposal.ORDER);
    state(founding.after(rejected), folder);
    long sentAt = founding.settings().windowOf(rejected.timeMicros());
    assertThat(findings(folder, early, new WindowSpan(Micros.BEGINNING, sentAt - 8 * SECOND)))
        .anyMatch(finding -> finding.detail().contains("were rejected"));
    Proposal accepted = Collections.min(sent, Proposal.ORDER);
    state(founding.after(accepted), folder);
    assertThatThrownBy(() -> findings(folder, early, new WindowSpan(sentAt - SECOND, Micros.NEVER)))
        .hasMessageContainingAll("can't be judged", "from before --from may have come first");
  }

  private static List<Finding> findings(Path folder, Checkpoint made, WindowSpan span)
      throws IOException {
    return new Audit(DataFolders.find(List.of(folder)))
        .span(span, new AuditPart(0, 1))
        .checkpoint(made)
        .run()
        .findings();
  }

  private static void state(Layout layout, Path folder) throws IOException {
    for (int node = 0; node < 3; node++) {
      FileTamperer.export(ChangesForger.diskWith(layout), folder.resolve("node-" + node));
    }
  }

  /** The hash that is left behind is genuine, but its times say that nothing was lost. */
  @Test
  void eventsCannotBeDroppedInTheNameOfKeep(@TempDir Path folder) throws IOException {
    int cut = mark / 2;
    List<Boundary> stated = HistoryForger.chain(genuine).subList(cut, genuine.size() + 1);
    stated.set(0, new Boundary(cut, Micros.BEGINNING, Micros.BEGINNING, stated.get(0).hash()));
    AuditSource source = foldersWith(folder, genuine.subList(cut, genuine.size()), stated);

    assertCaught(source);
    WindowSpan later = new WindowSpan(genuine.get(cut).frontierMicros() + 4 * SECOND, Micros.NEVER);
    assertThat(findings(source, later, 1)).isEmpty();
  }

  @Test
  void theTextIsShortAt400NodesAndItsHashNeverChanges(@TempDir Path folder) throws IOException {
    SortedMap<Integer, Boundary> marks = new TreeMap<>();
    IntStream.range(0, 400)
        .forEach(
            lane ->
                marks.put(
                    lane,
                    SeriesKind.LANE.origin().after(new HistoryRecord(0, lane, lane, new byte[1]))));
    Checkpoint large =
        Checkpoint.of(
            "prod",
            Settings.DEFAULTS,
            START,
            marks,
            List.of(),
            Micros.BEGINNING,
            Checkpoint.Statements.NONE);

    assertThat(large.toText()).hasSizeLessThan(250);
    assertThat(large.digest())
        .isEqualTo("a97561733d22c7f19f00bd7952672889c1cb7d7c56a825f170d68cdbf3bb8330");
    assertThat(
            Checkpoint.read(
                Files.writeString(folder.resolve("mailed"), large.toText().replace("\n", " \r\n"))))
        .isEqualTo(large);
    Path cutOff = Files.writeString(folder.resolve("cut"), large.toText().substring(0, 50));
    assertThatThrownBy(() -> Checkpoint.read(cutOff)).isInstanceOf(SetupException.class);
  }

  private int entryWithEventsFrom(int position) {
    return IntStream.range(position, mark)
        .filter(at -> StoredEntry.of(genuine.get(at)).entry().events().count() > 0)
        .findFirst()
        .orElseThrow();
  }

  private List<HistoryRecord> forge(Forgery forgery, int at) {
    List<byte[]> bodies = new ArrayList<>(genuine.stream().map(one -> one.body().clone()).toList());
    forgery.apply(bodies, at);
    return genuine.stream()
        .map(
            one ->
                new HistoryRecord(
                    one.position(),
                    one.frontierMicros(),
                    one.reachMicros(),
                    bodies.get((int) one.position())))
        .toList();
  }

  private AuditSource foldersWith(Path folder, List<HistoryRecord> records, List<Boundary> stated)
      throws IOException {
    cluster.export(folder);
    for (SimulatedMachine holder : cluster.world.machines()) {
      Path data = folder.resolve("node-" + holder.node());
      FileTamperer.deleteFiles(data.resolve(LANE.folder()));
      SimulatedDisk disk = new SimulatedDisk(0);
      HistoryForger.write(disk, LANE, records, stated);
      FileTamperer.export(disk, data);
    }
    return DataFolders.find(List.of(folder));
  }

  private void assertCaught(AuditSource source) throws IOException {
    Predicate<Finding> isOfCheckpoint = finding -> finding.node().equals("the checkpoint");
    assertThat(findings(source, WindowSpan.ALL, 1)).anyMatch(isOfCheckpoint);
    assertThat(findings(source, RUN, PARTS)).anyMatch(isOfCheckpoint);
    assertThat(findings(source, new WindowSpan(START, START + SECOND), 1))
        .as("the hashes are followed beyond --to")
        .anyMatch(isOfCheckpoint);
  }

  private List<Finding> findings(AuditSource source, WindowSpan span, int parts)
      throws IOException {
    List<Finding> all = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      all.addAll(
          new Audit(source)
              .span(span, new AuditPart(part, parts))
              .checkpoint(checkpoint)
              .run()
              .findings());
    }
    return all;
  }
}
