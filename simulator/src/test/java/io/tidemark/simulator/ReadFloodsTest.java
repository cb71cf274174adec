package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Schema;
import io.tidemark.event.Refusal;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Slow nodes with one core bear a light load of events, and then get a flood of reads too. */
@Tag("slow")
class ReadFloodsTest {
  private static final long RATE = 10_000;
  private static final int MAX_OPEN_ASKS = 10_000;
  private static final String SQL =
      """
      CREATE VIEW counts AS SELECT key, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' MINUTE))
      GROUP BY key, window_start, window_end HAVING n > 1000""";

  private final Burst burst = new Burst(1, 3, false);
  private final World world = burst.world;
  private int openAsks;
  private int answeredReads;

  /** The node that passes them on is quick, so its own turns between clients play no part. */
  @Test
  void queriesThatAnotherNodePassesOnCostTheOwnerNoLane() {
    world.machine(0).setSlowdown(0.2);
    crowd(world.machine(1), 4);
    var query =
        new Query.Finals(0, world.nowMicros(), Stage.FINAL, KeyFilter.only(List.of("absent")));
    assertThatTheLoadAloneIsBorne();
    QuerySender viaNode = burst.nodes.querySender(0);

    world
        .loop()
        .every(
            MILLI,
            () -> {
              for (int asks = 0; asks < 12 && openAsks < MAX_OPEN_ASKS; asks++) {
                openAsks++;
                viaNode.ask(1, query, 0, answer -> openAsks--);
              }
            });
    Burst.Outcome flooded = burst.offer(RATE, 4);

    KnownBug.expectFailure("flood-costs-lane", () -> assertThat(flooded.takeovers()).isZero());
  }

  @Test
  void wideFreshReadsDelayNoFinal() {
    ViewOutline view = createViewOnNodesSlowerBy(8);

    for (int node = 0; node < 3; node++) {
      var reader = new FreshReader(burst.nodes.reads(node, false));
      IntStream.range(0, 70).forEach(client -> readAgainAndAgain(reader, view));
    }
    Burst.Outcome flooded = burst.offer(RATE, 6);

    assertThat(flooded.lagsMillis()).allMatch(lag -> lag < 1_000);
  }

  @Test
  void aboutAsManyFreshReadsAreAnsweredInAFloodAsAtCapacity() {
    ViewOutline view = createViewOnNodesSlowerBy(3);
    List<FreshReader> readers = readerOnEachNode();
    readers.forEach(
        reader -> IntStream.range(0, 4).forEach(client -> readAgainAndAgain(reader, view)));
    burst.offer(RATE, 4);
    answeredReads = 0;
    burst.offer(RATE, 4);
    int perSecond = answeredReads / 4;

    offerReads(10 * perSecond, readers, view);
    burst.offer(RATE, 2);
    answeredReads = 0;
    burst.offer(RATE, 8);

    assertThat(answeredReads / 8).isGreaterThan(perSecond * 3 / 4);
  }

  /** The events alone take about three quarters of what these nodes can save. */
  @Test
  void aFloodOfFreshReadsGetsNoEventRefused() {
    long busyRate = 170_000;
    ViewOutline view = createViewOnNodesSlowerBy(3);
    List<FreshReader> readers = readerOnEachNode();
    burst.offer(busyRate, 6);
    assertThat(burst.count(Refusal.OVERLOADED)).isZero();

    offerReads(1_500, readers, view);
    burst.offer(busyRate, 6);

    long refused = burst.count(Refusal.OVERLOADED);
    KnownBug.expectFailure("fresh-read-flood-refuses-events", () -> assertThat(refused).isZero());
  }

  private List<FreshReader> readerOnEachNode() {
    return IntStream.range(0, 3)
        .mapToObj(node -> new FreshReader(burst.nodes.reads(node, false)))
        .toList();
  }

  private void offerReads(int perSecond, List<FreshReader> readers, ViewOutline view) {
    world
        .loop()
        .every(
            SECOND / perSecond, () -> read(readers.get(world.random().nextInt(3)), view, () -> {}));
  }

  private ViewOutline createViewOnNodesSlowerBy(int slowdown) {
    var change = SqlChange.compile(SQL, Schema.EMPTY, world.layout().settings(), 0).orElseThrow();
    burst.nodes.call(0, node -> node.propose(change, outcome -> {}));
    world.machines().forEach(machine -> crowd(machine, slowdown));
    assertThatTheLoadAloneIsBorne();
    return ViewOutline.find(world.layout().schema(), "counts").orElseThrow();
  }

  private void readAgainAndAgain(FreshReader reader, ViewOutline view) {
    read(reader, view, () -> readAgainAndAgain(reader, view));
  }

  private void read(FreshReader reader, ViewOutline view, Runnable then) {
    List<FreshRead.Wanted> keys =
        world
            .random()
            .ints(256, 0, 20_000)
            .mapToObj(key -> new FreshRead.Wanted(view, ViewKey.of(List.of("m" + key))))
            .toList();
    FreshRead read = new FreshRead(world.layout(), keys, null);
    reader.start(
        read,
        () -> {
          answeredReads += read.failure() == null ? 1 : 0;
          then.run();
        });
  }

  private static void crowd(SimulatedMachine machine, int slowdown) {
    machine.setCores(1);
    machine.setSlowdown(slowdown);
  }

  private void assertThatTheLoadAloneIsBorne() {
    burst.offer(RATE, 5);
    Burst.Outcome calm = burst.offer(RATE, 3);
    assertThat(calm.takeovers()).isZero();
    assertThat(calm.lagsMillis()).allMatch(lag -> lag < 1_000);
  }
}
