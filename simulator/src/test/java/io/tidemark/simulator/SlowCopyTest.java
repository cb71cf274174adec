package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An emptied node copies a long history of tiny files from far away. Times are simulated. */
@Tag("slow")
class SlowCopyTest {
  private static final int EMPTIED = 2;

  private final World world =
      new World(1, Cluster.standard(3, Settings.of(Map.of("window", "250ms"))));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private final RecoveryCheck recovery = new RecoveryCheck(nodes);

  @Test
  void withRepliesOfTheRealSizeItTakesSeconds() {
    long startMicros = emptyOneNode(SizeLimit.HISTORY_REPLY_BYTES.usual());

    recovery.awaitWholeLogs();

    assertThat(world.nowMicros() - startMicros).isLessThan(5 * SECOND);
  }

  @Test
  void withTinyRepliesItOverrunsTheLimitAndEnds() {
    long startMicros = emptyOneNode(SizeLimit.HISTORY_REPLY_BYTES.least());

    recovery.awaitWholeLogs();

    assertThat(world.nowMicros() - startMicros).isGreaterThan(30 * SECOND);
  }

  @Test
  void aCopyThatStopsIsStillAViolation() {
    long startMicros = emptyOneNode(SizeLimit.HISTORY_REPLY_BYTES.least());
    world
        .loop()
        .schedule(
            20 * SECOND,
            () ->
                world
                    .network()
                    .drop((from, to, message) -> message[0] == MessageTopic.HISTORY.code()));

    assertThatThrownBy(recovery::awaitWholeLogs)
        .hasMessageContaining("to show its logs whole: [2]");
    assertThat(world.nowMicros() - startMicros).isEqualTo(30 * SECOND);
  }

  private long emptyOneNode(int replyBytes) {
    Map<SizeLimit, Integer> sizes =
        Map.of(
            SizeLimit.HISTORY_REPLY_BYTES,
            replyBytes,
            SizeLimit.JOURNAL_SEGMENT_RECORDS,
            16,
            SizeLimit.LANE_READ_BYTES,
            1);
    world
        .machines()
        .forEach(machine -> machine.setTuning(size -> sizes.getOrDefault(size, size.usual())));
    nodes.boot(1 << 12);
    Cancellable sending =
        world
            .loop()
            .every(
                SECOND / 10,
                () ->
                    nodes.submit(
                        0,
                        List.of(
                            Event.signal("s" + world.nowMicros(), "m").withSent(world.nowMicros())),
                        receipts -> {}));
    world.runFor(120 * SECOND);
    sending.cancel();
    nodes.allowances().damaged(EMPTIED);
    world.machine(EMPTIED).crash();
    world.machine(EMPTIED).disk().wipe();
    world.machine(EMPTIED).start();
    recovery.awaitReady();
    return world.nowMicros();
  }
}
