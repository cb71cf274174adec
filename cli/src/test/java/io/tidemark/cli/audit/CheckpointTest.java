package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.history.Boundary;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checkpoints of clusters whose history changes in the ways that are no forgery. */
@Tag("slow")
class CheckpointTest {
  @TempDir Path folder;

  @Test
  void thoseOfEveryMomentHoldWhileANodeJoinsAndAnotherLeaves() throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    cluster.world.runFor(3 * SECOND);
    List<Checkpoint> made = new ArrayList<>();
    cluster.propose(
        0, new MemberChange.Join(List.of(new MemberChange.Joiner("added", 1, Map.of()))));
    cluster.await(() -> cluster.world.machines().size() == 4);
    cluster.world.machine(3).start();
    takeEachSecond(cluster, made);
    leave(cluster);
    takeEachSecond(cluster, made);
    retire(cluster);
    made.add(cluster.checkpoint(folder));

    assertThat(made.get(0).groups()).hasSize(3);
    assertThat(made.get(made.size() - 1).toText()).contains("\nclosed 1 ");
    for (Checkpoint checkpoint : made) {
      assertThat(findings(cluster, checkpoint, World.EPOCH_MICROS))
          .as(checkpoint.toText())
          .isEmpty();
    }
  }

  /** The lane that is closed has long been idle, so its events are removed well before its end. */
  @Test
  void whatKeepRemovesLeavesItsHashesBehind() throws IOException {
    BusyCluster cluster =
        new BusyCluster(4, Map.of("horizon", "1s", "partitions", "1", "keep", "30s"));
    cluster.world.runFor(10 * SECOND);
    cluster.idle.add(1);
    cluster.world.runFor(50 * SECOND);
    Checkpoint before = cluster.checkpoint(folder);
    leave(cluster);
    retire(cluster);
    Checkpoint closed = cluster.checkpoint(folder);

    long fromMicros = before.frontierMicros() - 10 * SECOND;
    assertThat(findings(cluster, before, fromMicros)).isEmpty();
    assertThat(findings(cluster, closed, fromMicros)).isEmpty();
    assertThat(findings(cluster, before, Micros.BEGINNING))
        .isNotEmpty()
        .allMatch(one -> one.detail().contains("--from"));

    cluster.world.runFor(70 * SECOND);
    Checkpoint removed = cluster.checkpoint(folder);
    assertThat(removed.toText()).contains("\nremoved ").doesNotContain("closed");
    assertThat(findings(cluster, removed, removed.frontierMicros() - 20 * SECOND)).isEmpty();
    assertThat(findings(cluster, before, fromMicros)).isNotEmpty();
  }

  @Test
  void aRemovedMembersLaneCannotBePassedOffAsThatOfALaterMember() throws IOException {
    var settings = Map.of("horizon", "1s", "partitions", "1");
    var join = new MemberChange.Join(List.of(new MemberChange.Joiner("added", 1, Map.of())));
    BusyCluster forged = new BusyCluster(3, settings);
    forged.world.runFor(5 * SECOND);
    Checkpoint ofFounders = forged.checkpoint(folder);
    forged.propose(0, join);
    forged.await(() -> forged.world.machines().size() == 4);
    forged.world.machine(3).start();
    forged.world.runFor(15 * SECOND);
    assertThat(findings(forged, ofFounders, World.EPOCH_MICROS)).isEmpty();

    assertThat(findings(forged, withClosedLane(ofFounders, 3), World.EPOCH_MICROS))
        .anyMatch(one -> one.detail().contains("lane added"));
  }

  /** That of the same history, had another member come and gone with some events. */
  private Checkpoint withClosedLane(Checkpoint made, int closed) throws IOException {
    AuditSource source = DataFolders.find(List.of(folder));
    SortedMap<Integer, Boundary> marks = marksAt(made, source, closed);
    return Checkpoint.of(
        made.clusterId(),
        source.layout().settings(),
        made.frontierMicros(),
        marks,
        List.of(new Checkpoint.ChainEnd(closed, marks.get(0), Micros.NEVER)),
        Micros.BEGINNING,
        made.statements());
  }

  @Test
  void anAcceptedLossFailsJustThoseThatCoverWhatWasLost() throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "2s", "partitions", "1"));
    cluster.world.runFor(10 * SECOND);
    Checkpoint before = cluster.checkpoint(folder);
    cluster.world.runFor(2 * SECOND);
    cluster.world.machine(2).crash();
    cluster.world.runFor(20 * SECOND);
    Checkpoint ofLost = cluster.checkpoint(folder);
    AcceptedLossAuditTest.lose(cluster, Set.of(0, 1));

    assertThat(findings(cluster, before, World.EPOCH_MICROS)).isEmpty();
    assertThat(findings(cluster, cluster.checkpoint(folder), World.EPOCH_MICROS)).isEmpty();
    assertThat(findings(cluster, ofLost, World.EPOCH_MICROS)).isNotEmpty();
  }

  @Test
  void afterARestoreItsHashesDecideWhateverTheClustersId() throws IOException {
    var settings = Map.of("horizon", "2s", "partitions", "1");
    BusyCluster cluster = new BusyCluster(3, settings);
    cluster.world.runFor(10 * SECOND);
    Checkpoint made = cluster.checkpoint(folder);
    Checkpoint ofEarlierFile = withId(made, "earlier");
    assertThat(findings(cluster, ofEarlierFile, World.EPOCH_MICROS))
        .anyMatch(one -> one.detail().contains("of the cluster earlier"));
    cluster.world.runFor(2 * SECOND);
    cluster.world.machine(2).crash();
    cluster.world.runFor(20 * SECOND);
    Checkpoint ofLost = withId(cluster.checkpoint(folder), "earlier");

    AcceptedLossAuditTest.lose(cluster, Set.of(0, 1));

    assertThat(findings(cluster, ofEarlierFile, World.EPOCH_MICROS)).isEmpty();
    assertThat(findings(cluster, ofLost, World.EPOCH_MICROS)).isNotEmpty();
  }

  /** That of the same history, had its cluster file had another id. */
  private Checkpoint withId(Checkpoint made, String clusterId) throws IOException {
    AuditSource source = DataFolders.find(List.of(folder));
    return Checkpoint.of(
        clusterId,
        source.layout().settings(),
        made.frontierMicros(),
        marksAt(made, source, 3),
        made.ends(),
        made.removedReachMicros(),
        made.statements());
  }

  private static SortedMap<Integer, Boundary> marksAt(
      Checkpoint made, AuditSource source, int lanes) throws IOException {
    SortedMap<Integer, Boundary> marks = new TreeMap<>();
    for (int lane = 0; lane < lanes; lane++) {
      LaneEntries entries = source.openLane(lane, new AuditFindings());
      var chain = new LaneChain(entries, made.frontierMicros(), (last, next) -> {});
      chain.readTo(Micros.NEVER);
      marks.put(lane, chain.mark().orElseThrow());
    }
    return marks;
  }

  @Test
  void theEntriesOnBothSidesOfLostOnesAreCovered() throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    cluster.world.runFor(90 * SECOND);
    Checkpoint whole = cluster.checkpoint(folder);
    String chunk = chunks(cluster).get(2);
    cluster.world.machines().forEach(machine -> machine.disk().lose(chunk));
    AcceptedLossAuditTest.lose(cluster, Set.of(1));
    Checkpoint withHole = cluster.checkpoint(folder);

    assertThat(withHole.toText()).contains("\nlost 0 ");
    assertThat(findings(cluster, withHole, World.EPOCH_MICROS)).isEmpty();
    assertThat(findings(cluster, whole, World.EPOCH_MICROS))
        .anyMatch(one -> one.detail().contains("lacks entr"));

    String earlier = chunks(cluster).get(1);
    cluster.world.machines().forEach(machine -> machine.disk().lose(earlier));
    AcceptedLossAuditTest.lose(cluster, Set.of(1));
    assertThat(cluster.audit(folder).findings()).isEmpty();
    assertThat(findings(cluster, withHole, World.EPOCH_MICROS))
        .anyMatch(one -> one.detail().contains("lacks entr"));
  }

  private static List<String> chunks(BusyCluster cluster) {
    return cluster.world.machine(0).disk().paths().stream()
        .filter(path -> path.matches("history/lane-0/.*\\.history"))
        .sorted(Comparator.comparingLong(path -> Long.parseLong(path.replaceAll(".*/|_.*", ""))))
        .toList();
  }

  private void takeEachSecond(BusyCluster cluster, List<Checkpoint> made) throws IOException {
    for (int second = 0; second < 8; second++) {
      made.add(cluster.checkpoint(folder));
      cluster.world.runFor(SECOND);
    }
  }

  private static void leave(BusyCluster cluster) {
    cluster.await(cluster::allAreWhole);
    cluster.world.onHalt((node, reason, cause) -> assertThat(node).as(reason).isEqualTo(1));
    cluster.propose(0, new MemberChange.Leave(List.of(1)));
  }

  private static void retire(BusyCluster cluster) {
    cluster.await(() -> cluster.world.layout().state(1) == MemberState.REMOVED);
    cluster.world.machine(1).kill();
    cluster.world.machine(1).disk().wipe();
    cluster.world.runFor(3 * SECOND);
  }

  /** Those of one audit. It must pass if and only if all of five parts do. */
  private List<Finding> findings(BusyCluster cluster, Checkpoint checkpoint, long fromMicros)
      throws IOException {
    WindowSpan span = new WindowSpan(fromMicros, cluster.world.nowMicros());
    List<Finding> ofWhole =
        cluster.prepareAudit(folder).checkpoint(checkpoint).span(span).run().findings();
    List<Finding> ofParts = new ArrayList<>();
    for (int part = 0; part < 5; part++) {
      Audit audit = new Audit(DataFolders.find(List.of(folder))).clock(cluster.world::nowMicros);
      ofParts.addAll(
          audit.checkpoint(checkpoint).span(span, new AuditPart(part, 5)).run().findings());
    }
    assertThat(ofParts.isEmpty()).as("%s and %s", ofParts, ofWhole).isEqualTo(ofWhole.isEmpty());
    return ofWhole;
  }
}
