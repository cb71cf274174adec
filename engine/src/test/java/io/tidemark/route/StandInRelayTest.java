package io.tidemark.route;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.lane.PartitionSections;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The readers of a late row ask a node that does not usually relay it. */
@Tag("slow")
class StandInRelayTest {
  private static final int ROW = 0;

  private final RouteFixture fixture = new RouteFixture(1, 12, Settings.DEFAULTS);
  private final World world = fixture.world;
  private final Layout layout = world.layout();
  private final int owner = layout.owners(0)[0];
  private final PartitionSet owned = PartitionSet.of(IntStream.of(layout.partitionsOf(owner)));
  private final int usual = layout.relays(owner, ROW, owned)[0];
  private final int standIn = layout.relays(owner, ROW, owned)[1];

  @BeforeEach
  void start() {
    world.runFor(20 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"6000, 7000, 0", "12000, 13500, 0", "6000, 12000, 1"})
  void readersShareItsMergeIfTheyAreAboutAsLateAndMissNothingIfNot(
      long firstMillis, long secondMillis, long ownMerges) {
    long before = rereads();
    Reader witness = new Reader(usual, 14 * SECOND);
    Reader first = new Reader(standIn, firstMillis * MILLI);
    Reader second = new Reader(standIn, secondMillis * MILLI);
    runAtOwner(() -> List.of(witness, first, second).forEach(Reader::follow));

    assertThat(rereads() - before).isEqualTo(ownMerges);
    long until = world.nowMicros() - SECOND;
    for (Reader reader : List.of(first, second)) {
      assertThat(reader.frontierMicros).isGreaterThan(until);
      assertThat(reader.idsBetween(reader.fromMicros, until))
          .isNotEmpty()
          .isEqualTo(witness.idsBetween(reader.fromMicros, until));
    }
  }

  @Test
  void aReaderThatLeavesDoesNotMakeTheOthersStartAgain() {
    Reader stays = new Reader(standIn, 12 * SECOND);
    Reader leaves = new Reader(standIn, 12 * SECOND);
    runAtOwner(
        () -> {
          stays.follow();
          leaves.follow().close();
        });

    assertThat(stays.frontierMicros).isGreaterThan(world.nowMicros() - SECOND);
    assertThat(stays.streams).isEqualTo(1);
  }

  private long rereads() {
    return world.machine(standIn).host().counters().get(Counter.FEED_REREADS);
  }

  private void runAtOwner(Runnable task) {
    world.machine(owner).host().loop().execute(task);
    world.runFor(3 * SECOND);
  }

  /** Like an owner, it has no use for an event that comes behind its frontier. */
  private final class Reader implements StreamConsumer.Listener, StreamConsumer.FlowControl {
    private final int relay;
    private final long fromMicros;
    private final Map<String, Long> earliestOf = new HashMap<>();
    private long frontierMicros;
    private int streams;

    Reader(int relay, long lateMicros) {
      this.relay = relay;
      frontierMicros = fromMicros = world.nowMicros() - lateMicros;
    }

    StreamConsumer follow() {
      return fixture.routingOf[owner].streams().follow(this, this);
    }

    List<String> idsBetween(long from, long until) {
      return earliestOf.entrySet().stream()
          .filter(event -> from <= event.getValue() && event.getValue() < until)
          .map(Map.Entry::getKey)
          .sorted()
          .toList();
    }

    @Override
    public int[] servers() {
      return new int[] {relay};
    }

    @Override
    public StreamRequest request() {
      List<Integer> lanes = IntStream.of(layout.row(ROW)).boxed().toList();
      return new StreamRequest(StreamRequest.Source.ROW, ROW, lanes, owned, frontierMicros, 0);
    }

    @Override
    public boolean starts(StreamMark first) {
      streams++;
      return true;
    }

    @Override
    public void take(StreamMark mark, PartitionSections events) {
      while (events.next()) {
        for (Event event : events.events().toEvents()) {
          if (event.savedStamp().earliest() >= frontierMicros) {
            earliestOf.put(event.id(), event.savedStamp().earliest());
          }
        }
      }
      frontierMicros = Math.max(frontierMicros, mark.frontier().micros());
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
      return StreamConsumer.Hedging.IN_TURN;
    }
  }
}
