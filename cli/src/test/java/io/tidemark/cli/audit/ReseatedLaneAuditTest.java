package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A joining node's lane has gone on without entries that only removed holders had. */
@Tag("slow")
class ReseatedLaneAuditTest {
  private static final int ADDED = 5;

  private final BusyCluster cluster = new BusyCluster(ADDED, Map.of());
  private final World world = cluster.world;

  @TempDir Path folder;

  @Test
  void theFoldersOfThoseHoldersShowNoDamage() throws IOException {
    List<Integer> holders = addNodeAndKillItAtItsFirstCommit();
    world.runFor(3 * SECOND);
    for (int node : holders) {
      world.machine(node).kill();
      world.runFor(15 * SECOND);
    }
    int staying = IntStream.range(0, ADDED).filter(n -> !holders.contains(n)).min().orElseThrow();
    cluster.propose(staying, new MemberChange.Leave(holders));
    cluster.await(() -> holders.stream().noneMatch(world.layout()::isMember));
    assertThat(world.layout().state(ADDED)).isEqualTo(MemberState.JOINING);

    world.machine(ADDED).start();
    cluster.await(() -> world.layout().state(ADDED) == MemberState.ACTIVE);
    world.runFor(20 * SECOND);

    assertThat(cluster.audit(folder).findings()).isEmpty();
  }

  /** Returns the other holders of its lane. */
  private List<Integer> addNodeAndKillItAtItsFirstCommit() {
    world.runFor(3 * SECOND);
    cluster.propose(
        0, new MemberChange.Join(List.of(new MemberChange.Joiner("added", 0, Map.of()))));
    cluster.await(() -> world.machines().size() > ADDED);
    world.machine(ADDED).start();
    for (int step = 0; step < 10_000 && !cluster.hasCommitted(ADDED); step++) {
      world.runFor(5 * MILLI);
    }
    world.machine(ADDED).kill();
    return IntStream.of(world.layout().holders(ADDED)).skip(1).boxed().toList();
  }
}
