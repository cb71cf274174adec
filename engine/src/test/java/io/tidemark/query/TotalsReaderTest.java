package io.tidemark.query;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TotalsReaderTest {
  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));

  @Test
  void aSlowReadDoesNotMakeLaterOnesAskForAWindowThatHasClosed() {
    // Just before a window's edge, which the owner of partition 0 has already passed.
    world.runFor(990 * MILLI);
    QuerySender owners =
        (node, query, wait, reply) -> {
          long now = world.nowMicros() + (query.partition() == 0 ? 20 * MILLI : 0);
          Answer answer =
              query instanceof Query.RecentTotals totals
                  ? at(now, totals)
                  : new Answer.Owners(List.of(0));
          return world.loop().schedule(2_500 * MILLI, () -> reply.accept(answer));
        };
    var reader = new TotalsReader(new HedgedReads(world::layout, 0, owners, world.loop()));
    List<String> many = IntStream.range(0, 100).mapToObj(n -> "m" + n).toList();
    reader.start(new TotalsRead(world.layout(), many, 1), () -> {});
    world.runFor(2_600 * MILLI);

    long open = Settings.DEFAULTS.windowOf(world.nowMicros());
    TotalsRead later = new TotalsRead(world.layout(), List.of("m1"), 1);
    reader.start(later, () -> {});
    world.runFor(5 * SECOND);

    assertThat(later.results().get(0).window()).isEqualTo(open);
  }

  private static Answer at(long nowMicros, Query.RecentTotals query) {
    long window =
        query.window() == Query.RecentTotals.OPEN
            ? Settings.DEFAULTS.windowOf(nowMicros)
            : query.window();
    var block = new ResultBlock(query.partition(), window, Stage.TOTALS_FINAL, false, new byte[0]);
    return new Answer.Blocks(0, List.of(block), window + SECOND);
  }
}
