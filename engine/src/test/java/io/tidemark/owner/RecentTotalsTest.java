package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.MemoryBudget;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Status;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Micros;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentTotalsTest {
  private final List<Event> events = steady(40, 3);
  private final Oracle oracle = new Oracle(Settings.DEFAULTS, events);
  private final OwnerFixture fixture = new OwnerFixture(events);

  /** With little memory there are neither tables nor running totals. */
  @ParameterizedTest
  @ValueSource(ints = {64 << 20, 8 << 10})
  void storedRecentAndOpenWindowsComeInOneAnswer(int memoryBytes) {
    fixture.machine.setMemoryBudget(memoryBytes);
    fixture.settle(ms(35_500), ms(40_000));

    for (int read = 0; read < 2; read++) {
      List<ResultBlock> blocks = fixture.ask(upTo(39, 30), Answer.Blocks.class).blocks();
      assertThat(blocks).hasSize(30);
      for (int second = 10; second < 40; second++) {
        ResultBlock block = blocks.get(second - 10);
        assertThat(block.toList())
            .map(Result::totals)
            .containsExactly(oracle.totals(KEY, ms(1_000L * second)));
        assertThat(block.totalsStatus()).isEqualTo(Status.of(second < 35));
        assertThat(block.completeBeforeMicros()).isEqualTo(second < 35 ? Micros.NEVER : ms(35_500));
      }
    }
  }

  @Test
  void tablesAreChargedAndGoWhenNobodyReadsThem() {
    fixture.settle(ms(40_000));
    MemoryBudget budget = fixture.machine.host().memory();

    fixture.ask(upTo(39, 30), Answer.Blocks.class);
    assertThat(budget.heldBytes(MemoryBudget.Use.WORK)).isPositive();

    fixture.world.runFor(11 * Micros.SECOND);
    assertThat(budget.heldBytes(MemoryBudget.Use.WORK)).isZero();
  }

  @Test
  void anOwnerThatIsCatchingUpGivesOnlyFinals() {
    fixture.caughtUp = false;
    fixture.settle(ms(20_000));

    assertThat(fixture.ask(upTo(19, 3), 0)).isInstanceOf(Answer.Blocks.class);
    assertThat(fixture.ask(upTo(20, 3), 0)).isInstanceOf(Answer.Unavailable.class);
  }

  private Query upTo(int second, int last) {
    return new Query.RecentTotals(
        fixture.partitionOf(KEY), List.of("idle", KEY), ms(1_000L * second), last);
  }
}
