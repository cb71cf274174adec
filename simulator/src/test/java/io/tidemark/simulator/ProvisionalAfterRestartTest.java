package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.testkit.world.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All nodes lose power, and one stays down. The lanes that it holds wait for it. */
@Tag("slow")
class ProvisionalAfterRestartTest extends LossStories {
  @Test
  void aProvisionalResultHasTheEventsThatWereSavedBeforeOrIsRefused() {
    boot(6, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("window", "10s"));
    world.runFor(21 * SECOND - world.nowMicros() % (10 * SECOND));
    int down = otherHolders(0)[0];
    long window = save(0, "paid", 1200);
    world.runFor(SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().stream().filter(one -> one.node() != down).forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);

    int[] owners = IntStream.of(ownersOfKey()).filter(owner -> owner != down).toArray();
    for (int owner : owners) {
      assertThat(result(owner, window)).isInstanceOf(Answer.Unavailable.class);
      assertThat(ask(owner, totals(window, false))).isInstanceOf(Answer.Unavailable.class);
      assertThat(ask(owner, totals(window + 20 * SECOND, false))).isInstanceOf(Answer.Blocks.class);
      assertThat(ask(owner, totals(window, true))).isInstanceOf(Answer.Blocks.class);
      var changes = new Query.Changes(world.layout().partitionOf(KEY), 0, KeyFilter.ALL, false);
      assertThat(((Answer.Changes) ask(owner, changes)).fromMicros()).isGreaterThan(window);
    }

    world.machine(down).start();
    world.runFor(5 * SECOND);
    for (int owner : owners) {
      assertThat(((Answer.OneResult) result(owner, window)).result().totals().sum())
          .isEqualTo(1200);
    }
  }

  private Query totals(long window, boolean allowsStale) {
    int partition = world.layout().partitionOf(KEY);
    return new Query.RecentTotals(partition, List.of(KEY), window, 1, allowsStale);
  }
}
