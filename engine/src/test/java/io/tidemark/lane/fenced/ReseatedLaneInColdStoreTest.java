package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.history.cold.ColdStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Removed holders have uploaded entries of a joining node's lane that no member has. */
@Tag("slow")
class ReseatedLaneInColdStoreTest extends JoinerFixture {
  ReseatedLaneInColdStoreTest() {
    super(Settings.DEFAULTS.with(Map.of("cold", "file:/any", "horizon", "1s")));
  }

  @Test
  void theReseatedLaneTakesTheirPlace() {
    List<Integer> holders = pauseItAtItsFirstCommit();
    world.runFor(3 * SECOND);
    assertThat(copyOn(holders.get(1)).committed()).isGreaterThan(copyOn(JOINER).last().number());
    lose(cutOff(holders));
    assertThat(world.store().objects().keySet())
        .anyMatch(name -> name.contains("/lane-" + JOINER + "/manifests/"));

    world.machine(JOINER).resume();
    awaitJoinWithoutLoss();
    long joinedMicros = world.nowMicros();
    world.runFor(40 * SECOND);

    for (int node : world.layout().members()) {
      ColdStatus cold = nodes[node].status().cold().orElseThrow();
      assertThat(cold.problems()).isEmpty();
      assertThat(cold.storedBeforeMicros()).isGreaterThan(joinedMicros);
    }
  }
}
