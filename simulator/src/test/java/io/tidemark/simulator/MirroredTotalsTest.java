package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Mirrors;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.result.KeyTotals;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedScorer;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scorer in a region without owners, on twelve nodes. */
@Tag("slow")
class MirroredTotalsTest {
  private static final long SECOND = Micros.SECOND;
  private static final long GAP = 20 * Micros.MILLI;
  private static final String KEY = "shop";

  private final World world =
      new World(
          1, Cluster.standard(12, Settings.of(Map.of("survive", "auto", "owner_regions", "auto"))));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private final int partition = world.layout().partitionOf(KEY);
  private final List<Long> sentAt = new ArrayList<>();
  private long slowestMicros;
  private long stalestMicros;
  private int followMessages;

  @BeforeEach
  void boot() {
    nodes.boot(1 << 20);
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(3 * SECOND);
    world
        .network()
        .drop(
            (from, to, message) -> {
              boolean ownsNothing =
                  Mirrors.withoutOwner(
                              world.layout(), world.layout().cluster().region(to), partition)
                          .length
                      > 0;
              followMessages += ownsNothing && message[0] == MessageTopic.QUERY.code() ? 1 : 0;
              return false;
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itIsAnsweredAtHomeAndNothingIsSentOnceItStops(int which) {
    world.runFor(SECOND);
    assertThat(followMessages).isZero();
    TotalsReader reader = SimulatedScorer.readerBeside(nodes, mirror(which));
    readFor(reader, 2);

    assertQuickAndFresh(reader);

    assertThat(followMessages).isPositive();
    world.runFor(12 * SECOND);
    followMessages = 0;
    world.runFor(3 * SECOND);
    assertThat(followMessages).isZero();
    nodes.checkResults();
  }

  @Test
  void aMirrorThatIsCutOffSendsItsReadersOnAndADeadOneIsReplaced() {
    int mirror = mirror(0);
    TotalsReader reader = SimulatedScorer.readerBeside(nodes, mirror);
    readFor(reader, 2);

    world.network().isolate(mirror);
    readFor(reader, 3);
    assertThat(stalestMicros).isLessThan(500 * Micros.MILLI);

    world.machine(mirror).kill();
    readFor(reader, 3);
    assertQuickAndFresh(reader);
  }

  @Test
  void aHoldMakesEveryAnswerStaleAndNoneSlow() {
    TotalsReader reader = SimulatedScorer.readerBeside(nodes, mirror(0));
    nodes.call(
        0, node -> assertThat(node.hold("slow", node.promisedMicros() + SECOND, "token")).isNull());
    readFor(reader, 4);

    assertQuickAndFresh(reader);
  }

  @Test
  void theOpenWindowAloneIsAnsweredAtHomeAcrossItsEdges() {
    TotalsReader reader = SimulatedScorer.readerBeside(nodes, mirror(2));
    for (int step = 0; step < 2_000; step++) {
      long now = world.nowMicros();
      slowestMicros = step == 400 ? 0 : slowestMicros;
      reader.start(
          new TotalsRead(world.layout(), List.of(KEY), 1),
          () -> slowestMicros = Math.max(slowestMicros, world.nowMicros() - now));
      world.runFor(5 * Micros.MILLI);
    }
    assertThat(slowestMicros).isBetween(1L, 5 * Micros.MILLI);
  }

  private void assertQuickAndFresh(TotalsReader reader) {
    readFor(reader, 5);
    assertThat(slowestMicros).isBetween(1L, 5 * Micros.MILLI);
    assertThat(stalestMicros).isLessThan(500 * Micros.MILLI);
  }

  private int mirror(int which) {
    return IntStream.range(0, 6)
        .mapToObj(region -> Mirrors.withoutOwner(world.layout(), region, partition))
        .filter(mirrors -> mirrors.length > 0)
        .toList()
        .get(which)[0];
  }

  /** Each event has a key of its own. A read is as stale as the oldest that it lacks. */
  private void readFor(TotalsReader reader, int seconds) {
    slowestMicros = 0;
    stalestMicros = 0;
    int[] homes = IntStream.range(0, 12).filter(node -> node != mirror(0)).toArray();
    for (long step = 0; step < seconds * SECOND / GAP; step++) {
      int number = sentAt.size();
      long now = world.nowMicros();
      sentAt.add(now);
      nodes.submit(
          homes[number % homes.length],
          List.of(Event.signal("s", keyOf(number)).withSent(now)),
          receipts -> {});
      int first = Math.max(0, number - 40);
      TotalsRead read =
          new TotalsRead(
              world.layout(),
              IntStream.rangeClosed(first, number).mapToObj(this::keyOf).toList(),
              3);
      reader.start(
          read,
          () -> {
            assertThat(read.failure()).isNull();
            slowestMicros = Math.max(slowestMicros, world.nowMicros() - now);
            List<String> seen =
                read.results().stream()
                    .filter(one -> one.totals().signals() > 0)
                    .map(KeyTotals::key)
                    .toList();
            IntStream.rangeClosed(first, number)
                .filter(n -> !seen.contains(keyOf(n)))
                .findFirst()
                .ifPresent(n -> stalestMicros = Math.max(stalestMicros, now - sentAt.get(n)));
          });
      world.runFor(GAP);
    }
  }

  private String keyOf(int number) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> number + "-" + n)
        .filter(key -> world.layout().partitionOf(key) == partition)
        .findFirst()
        .orElseThrow();
  }
}
