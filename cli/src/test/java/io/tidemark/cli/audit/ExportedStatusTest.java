package io.tidemark.cli.audit;

import static io.tidemark.cli.audit.AcceptedLossAuditTest.setOf;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which windows an export calls final, where the logs no longer have all events. */
@Tag("slow")
class ExportedStatusTest {
  @TempDir Path folder;
  @TempDir Path exports;

  @Test
  void itGoesOnWhenKeepHasRemovedAllOfAFormerMembersLane() throws Exception {
    BusyCluster cluster =
        new BusyCluster(4, Map.of("horizon", "1s", "partitions", "1", "keep", "30s"));
    cluster.world.runFor(10 * SECOND);
    cluster.await(cluster::allAreWhole);
    cluster.world.onHalt((node, reason, cause) -> assertThat(node).as(reason).isEqualTo(1));
    cluster.propose(0, new MemberChange.Leave(List.of(1)));
    cluster.await(() -> cluster.world.layout().state(1) == MemberState.REMOVED);
    cluster.world.machine(1).kill();
    cluster.world.machine(1).disk().wipe();
    cluster.world.runFor(75 * SECOND);
    assertThat(cluster.checkpoint(folder).toText()).contains("\nremoved ");

    assertThat(counts(export(cluster), "final").values()).hasSizeGreaterThan(25).containsOnly(15L);
  }

  @Test
  void afterAnAcceptedLossItsFinalsAreThoseFromBefore() throws Exception {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "2s", "partitions", "1"));
    cluster.world.runFor(12 * SECOND);
    cluster.world.machine(2).crash();
    cluster.world.runFor(20 * SECOND);
    NavigableMap<Long, Long> before = counts(export(cluster), "final");

    AcceptedLossAuditTest.lose(cluster, Set.of(0, 1));
    Path after = export(cluster);

    assertThat(counts(after, "incomplete")).isNotEmpty();
    assertThat(counts(after, "final").headMap(before.lastKey()).entrySet())
        .hasSizeBetween(8, 13)
        .isSubsetOf(before.entrySet());
  }

  @Test
  void theEventsOfALaneThatIsLostComeFromTheArchives() throws Exception {
    BusyCluster cluster = new BusyCluster(6, Map.of("horizon", "2s", "partitions", "6"));
    cluster.world.runFor(40 * SECOND);
    var early = new WindowSpan(Micros.BEGINNING, cluster.world.nowMicros() - 20 * SECOND);
    NavigableMap<Long, Long> before = counts(export(cluster), "final");
    AuditReport whole = audit(cluster, early, "before");
    Layout layout = cluster.world.layout();
    Set<Integer> owners = setOf(layout.owners(layout.partitionOf("m1")));

    AcceptedLossAuditTest.lose(
        cluster,
        IntStream.range(0, 6)
            .mapToObj(lane -> setOf(layout.holders(lane)))
            .filter(holders -> !holders.equals(owners))
            .findFirst()
            .orElseThrow());

    assertThat(counts(export(cluster), "final").headMap(early.toMicros()))
        .hasSizeGreaterThan(15)
        .isEqualTo(before.headMap(early.toMicros()));
    AuditReport report = audit(cluster, early, "after");
    assertThat(report.notes()).anyMatch(note -> note.contains("stored beside their finals"));
    assertThat(report.finalsCompared()).isPositive();
    assertThat(report.copies()).isEqualTo(whole.copies());
    assertThat(exports.resolve("after")).hasSameTextualContentAs(exports.resolve("before"));
    assertThat(Files.readAllLines(exports.resolve("after.records")))
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(exports.resolve("before.records")));
  }

  @Test
  void aCopyThatWasSalvagedFromSeveralPlacesIsExportedOnce() throws Exception {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "2s", "partitions", "1"));
    cluster.world.runFor(20 * SECOND);
    try {
      audit(cluster, WindowSpan.ALL, "before");
    } catch (SetupException copiedUnderLoad) {
      assertThat(copiedUnderLoad).hasMessageContaining("The export has every saved event");
    }
    cluster.world.runFor(SECOND);

    AcceptedLossAuditTest.lose(cluster, Set.of(0, 1));
    cluster.idle.addAll(Set.of(0, 1, 2));
    cluster.world.runFor(SECOND);
    AuditReport report = audit(cluster, WindowSpan.ALL, "after");

    List<String> records = Files.readAllLines(exports.resolve("after.records"));
    assertThat(records)
        .containsAll(Files.readAllLines(exports.resolve("before.records")))
        .doesNotHaveDuplicates()
        .hasSize((int) report.copies())
        .hasSize((int) report.events());
  }

  private AuditReport audit(BusyCluster cluster, WindowSpan span, String name) throws IOException {
    AuditReport report =
        cluster
            .prepareAudit(folder)
            .inShortRounds()
            .span(span)
            .results(exports.resolve(name))
            .records(exports.resolve(name + ".records"))
            .run();
    assertThat(report.findings()).isEmpty();
    return report;
  }

  private Path export(BusyCluster cluster) throws IOException {
    cluster.export(folder);
    AuditSource source = DataFolders.find(List.of(folder));
    Path out = Files.createTempDirectory(exports, "export");
    var replay = new HistoryReplay(source, WindowSpan.ALL, out).leastRoundBytes(0);
    replay.run(new ParquetExport(source, out));
    assertThat(replay.damage()).isEmpty();
    return out;
  }

  /** By window. */
  private static NavigableMap<Long, Long> counts(Path export, String status) throws SQLException {
    String sql =
        "SELECT epoch_us(window_start), count FROM '%s/finals/*.parquet' WHERE totals_status = '%s'";
    NavigableMap<Long, Long> counts = new TreeMap<>();
    try (var duck = DriverManager.getConnection("jdbc:duckdb:");
        var found = duck.createStatement().executeQuery(sql.formatted(export, status))) {
      while (found.next()) {
        counts.put(found.getLong(1), found.getLong(2));
      }
    }
    return counts;
  }
}
