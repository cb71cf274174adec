package io.tidemark.route;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.PartitionSections;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A reader asks a lane's new stand-in for entries before it has been able to copy any. */
@Tag("slow")
class StandInFeedTest {
  private static final int LANE = 0;

  private final RouteFixture fixture =
      new RouteFixture(1, 6, Settings.of(Map.of("away_after", "1s", "copy_delay", "1h")));
  private final World world = fixture.world;
  private final int absent = world.layout().holders(LANE)[2];
  private final int standIn = world.layout().holders(LANE, node -> node != absent)[2];
  private boolean isServed;

  @Test
  void aReaderOfRecentEntriesDoesNotMakeItCopyOldOnes() {
    askBeforeAnyCopy(10 * SECOND, StreamRequest.NOWHERE);

    assertThat(copy().has(1)).as("has the oldest entry").isFalse();
  }

  @Test
  void aReaderOfAnOldTimeIsServedAtOnce() {
    askBeforeAnyCopy(190 * SECOND, StreamRequest.NOWHERE);
  }

  @Test
  void aReaderAtAnOldEntryIsServedAtOnceWhateverTimeItNames() {
    askBeforeAnyCopy(10 * SECOND, 1);

    assertThat(copy().has(2)).isTrue();
  }

  private void askBeforeAnyCopy(long ageMicros, long after) {
    // With little memory, a leader can't send a new holder the whole lane.
    world.machines().forEach(machine -> machine.setMemoryBudget(256 << 10));
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(200 * SECOND);
    long fromMicros = world.nowMicros() - ageMicros;
    long committed = fixture.lanesOf[LANE].get(LANE).committed();
    Cancellable noCopies =
        world
            .network()
            .drop(
                (from, to, message) -> to == standIn && message[0] == MessageTopic.HISTORY.code());
    world.machine(absent).kill();
    assertThat(world.runUntil(() -> standsInBeyond(committed), 60 * SECOND)).isTrue();

    Reader reader = new Reader(fromMicros, after);
    world
        .machine(LANE)
        .host()
        .loop()
        .execute(() -> fixture.routingOf[LANE].streams().follow(reader, reader));
    world.runFor(3 * SECOND);
    assertThat(isServed).as("served from a gap").isFalse();
    assertThat(copy().has(1)).isFalse();

    noCopies.cancel();
    assertThat(world.runUntil(() -> isServed, 30 * SECOND)).as("served").isTrue();
    world.runFor(10 * SECOND);
  }

  private boolean standsInBeyond(long number) {
    return fixture.lanesOf[standIn].all().stream()
        .anyMatch(lane -> lane.id() == LANE && lane.caughtUp() && lane.committed() > number);
  }

  private Lane copy() {
    return fixture.lanesOf[standIn].get(LANE);
  }

  /** It asks only the stand-in. */
  private final class Reader implements StreamConsumer.Listener, StreamConsumer.FlowControl {
    private final StreamRequest request;

    Reader(long fromMicros, long after) {
      PartitionSet partitions = PartitionSet.of(IntStream.of(0));
      request =
          new StreamRequest(
              StreamRequest.Source.LANE, LANE, List.of(LANE), partitions, fromMicros, after);
    }

    @Override
    public int[] servers() {
      return new int[] {standIn};
    }

    @Override
    public StreamRequest request() {
      return request;
    }

    @Override
    public void take(StreamMark mark, PartitionSections events) {
      isServed = true;
    }

    @Override
    public long windowBytes(long onTheWayBytes) {
      return 512 << 10;
    }

    @Override
    public StreamCredit credit(long bytes) {
      return new StreamCredit(bytes, Micros.NEVER, Micros.BEGINNING, List.of(), 0);
    }

    @Override
    public StreamConsumer.Hedging hedging() {
      return StreamConsumer.Hedging.ALL_AT_ONCE;
    }
  }
}
