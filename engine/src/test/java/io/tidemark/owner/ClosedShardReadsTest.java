package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.MemoryBudget;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory for long reads belongs to the node, and outlives each of its shards. */
class ClosedShardReadsTest {
  @Test
  void aShardThatClosesDuringALongReadGivesItsMemoryBack() {
    List<Event> events =
        IntStream.range(0, 20_000)
            .mapToObj(n -> Event.signal("s", "m".repeat(40) + n).withStamp(new Stamp(ms(1), ms(1))))
            .toList();
    var fixture = new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 8 << 20, events);
    fixture.settle(ms(60_000));
    fixture.settle(ms(120_000));
    Runnable goOn = fixture.machine.disk().stall("owner-long_query-0");
    List<Answer> answers = fixture.askLater(new Query.Window(0, ms(0)), 0);
    fixture.world.runFor(Micros.SECOND);
    MemoryBudget memory = fixture.machine.host().memory();
    assertThat(memory.heldBytes(MemoryBudget.Use.WORK)).isPositive();

    fixture.machine.host().loop().execute(((ShardGroup) fixture.feed().sink)::close);
    fixture.world.runFor(Micros.SECOND);
    goOn.run();
    fixture.world.runFor(Micros.SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Unavailable.class);
    assertThat(memory.heldBytes(MemoryBudget.Use.WORK)).isZero();
  }
}
