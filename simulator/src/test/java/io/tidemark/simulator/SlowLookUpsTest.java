package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A healthy cluster denies an absent event, though its links are as slow as its pace allows for.
 */
@Tag("slow")
class SlowLookUpsTest {
  @ParameterizedTest
  @CsvSource({"1, 200", "10, 400"})
  void anAbsentEventIsDenied(int pace, long delayMillis) {
    var cluster = new BareCluster(Settings.of(Map.of("pace", String.valueOf(pace))), 0, 1, 2);
    World world = cluster.world;
    cluster.running().forEach(node -> world.network().slowSending(node, delayMillis * MILLI));
    world.runFor(30 * SECOND);
    var host = world.machine(0).host();
    var reads = HedgedReads.at(0, host::layout, cluster.node(0).querySender(), host.loop());
    var find = new Query.FindEvent(world.layout().partitionOf("k"), "k", Kind.SIGNAL, "s", null);

    for (int i = 0; i < 10; i++) {
      List<Answer> got = new ArrayList<>();
      cluster.on(0, node -> reads.ask(find, 0, got::add));
      assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
      assertThat(got.get(0)).isInstanceOf(Answer.NotFound.class);
      world.runFor(3_137 * MILLI);
    }
  }
}
