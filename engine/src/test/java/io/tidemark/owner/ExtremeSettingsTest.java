package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.History;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Host;
import io.tidemark.lane.Frontier;
import io.tidemark.route.FeedSink;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An owner under settings that are far from the defaults. */
class ExtremeSettingsTest {
  private static final int PARTITIONS = 64;
  private static final Settings MANY = Settings.of(Map.of("partitions", "" + PARTITIONS));

  private int ownerTasks;

  @Test
  void frontiersDoNotPileUpBeforeABusyThread() {
    OwnerFixture fixture = new OwnerFixture(1, MANY, 64 << 20, List.of(), this::countingTasks);
    fixture.settle(ms(0));
    FeedSink sink = fixture.feed().sink;

    ownerTasks = 0;
    for (int second = 1; second <= 100; second++) {
      sink.frontier(new Frontier(ms(1_000 * second)));
    }
    assertThat(ownerTasks).isEqualTo(PARTITIONS);

    fixture.world.runFor(Micros.SECOND);
    assertThat(sink.workedBeforeMicros()).isEqualTo(ms(100_000));
  }

  @Test
  void partitionsThatAreRecomputedTogetherDoNotEachOpenTheFeedsAgain() {
    OwnerFixture fixture = new OwnerFixture(1, MANY, 64 << 20, List.of());
    fixture.settle(ms(5_000));
    fixture.machine.kill();
    fixture.progress.columnStored(0, ms(3_600_000));
    fixture.machine.start();
    fixture.settle(ms(3_600_000));
    assertThat(fixture.owner.missingHistory()).hasSize(PARTITIONS);

    fixture.fillGaps(ms(3_600_000));
    assertThat(fixture.feedsOpened).isLessThan(10);
  }

  /** Each archive with a gap asks this at each tick. The margin is over a hundredfold. */
  @Test
  void listingTheLanesDoesNotVisitEveryArchive() throws IOException {
    History history = History.open(new OwnerFixture(List.of()).machine.host());
    history.catalog(SeriesId.lane(0));
    IntStream.range(0, 40_000).forEach(partition -> history.catalog(SeriesId.archive(partition)));

    long lanes = cpuNanos(() -> history.numbers(SeriesKind.LANE));
    long archives = cpuNanos(() -> history.numbers(SeriesKind.ARCHIVE));
    assertThat(lanes * 20).isLessThan(archives);
  }

  /** The least of many tries. */
  private static long cpuNanos(Runnable work) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < 100; i++) {
      long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      work.run();
      least =
          Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
    }
    return least;
  }

  @Test
  void aLongWindowMayTakeLongToCount() {
    Settings settings = Settings.of(Map.of("window", "10s", "partitions", "1"));
    OwnerFixture fixture =
        new OwnerFixture(1, settings, 64 << 20, List.of(authorization("a", 1, 1_000, 1_000)));
    fixture.settle(ms(5_000));

    fixture.machine.disk().stall("owner-count-0");
    fixture.settle(ms(19_000));
    assertThat(fixture.feed().sink.workedBeforeMicros()).isEqualTo(ms(19_000));
    fixture.settle(ms(22_000));
    assertThat(fixture.feed().sink.workedBeforeMicros()).isLessThan(ms(21_000));
  }

  /** Work that lags the feed for long is taken for overload. */
  @Test
  void waitingOutALongWithinIsNoBacklog() {
    Settings settings = Settings.of(Map.of("within", "20s", "partitions", "1"));
    List<Event> events =
        IntStream.range(0, 40)
            .mapToObj(i -> authorization("a" + i, 1, 1_000 * i, 1_000 * i))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, settings, 64 << 20, events);
    fixture.settle(ms(30_000));

    fixture.machine.disk().stall("owner-count-0");
    fixture.settle(ms(31_000));
    assertThat(fixture.feed().sink.workedBeforeMicros()).isEqualTo(ms(31_000));
  }

  private Host countingTasks(Host host) {
    return proxy(
        Host.class,
        (self, method, args) -> {
          Object result = method.invoke(host, args);
          return method.getName().equals("ownerLoop") ? countingTasks((Loop) result) : result;
        });
  }

  private Loop countingTasks(Loop loop) {
    return proxy(
        Loop.class,
        (self, method, args) -> {
          ownerTasks += method.getName().equals("execute") ? 1 : 0;
          return method.invoke(loop, args);
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
