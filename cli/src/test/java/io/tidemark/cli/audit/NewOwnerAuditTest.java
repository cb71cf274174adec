package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has just been added, and has become an owner. */
@Tag("slow")
class NewOwnerAuditTest {
  private static final int ADDED = 3;

  private final BusyCluster cluster = new BusyCluster(3, Map.of());
  private final World world = cluster.world;

  @TempDir Path folder;

  private void addNode() {
    world.runFor(3 * SECOND);
    cluster.propose(
        0, new MemberChange.Join(List.of(new MemberChange.Joiner("added", 3, Map.of()))));
    cluster.await(() -> world.machines().size() > ADDED);
    world.machine(ADDED).start();
    assertThat(world.runUntil(() -> world.layout().partitionsOf(ADDED).length > 0, 60 * SECOND))
        .isTrue();
  }

  @Test
  void itIsNoFaultIfItStoppedBeforeItCouldStoreAnything() throws IOException {
    addNode();
    world.machine(ADDED).kill();
    world.runFor(40 * SECOND);

    assertThat(auditWithoutItsArchives().findings()).isEmpty();
  }

  @Test
  void itIsDamagedIfItHasRunForAWhileAndItsFinalsWereAllDeleted() throws IOException {
    addNode();
    world.runFor(20 * SECOND);

    assertThat(auditWithoutItsArchives().findings())
        .singleElement()
        .asString()
        .contains("added", "no stored finals");
  }

  /** The hold dates the change back, and delays the moment from which the node can store. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void norIsItAFaultIfItStoppedThatSoonUnderAHold(int seconds) throws IOException {
    addNodeUnderAHold();
    world.runFor(seconds * SECOND);
    world.machine(ADDED).kill();
    world.runFor(40 * SECOND);

    assertThat(auditWithoutItsArchives().findings()).isEmpty();
  }

  @Test
  void underAHoldItIsDamagedJustAsSoon() throws IOException {
    addNodeUnderAHold();
    world.runFor(20 * SECOND);

    assertThat(auditWithoutItsArchives().findings())
        .singleElement()
        .asString()
        .contains("added", "no stored finals");
  }

  private void addNodeUnderAHold() {
    world.runFor(3 * SECOND);
    cluster.keepHold(20 * SECOND);
    world.runFor(20 * SECOND);
    addNode();
  }

  private AuditReport auditWithoutItsArchives() throws IOException {
    cluster.export(folder);
    Path added = folder.resolve("node-" + ADDED);
    for (SeriesId id : Catalog.list(new FolderDisk(added))) {
      if (id.kind() == SeriesKind.ARCHIVE) {
        Files.move(added.resolve(id.folder()), added.resolve("gone-" + id.number()));
      }
    }
    return new Audit(DataFolders.find(List.of(folder))).clock(world::nowMicros).run();
  }
}
