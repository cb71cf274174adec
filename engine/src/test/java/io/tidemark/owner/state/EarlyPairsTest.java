package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.testkit.world.ShuffledForkJoin;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyPairsTest {
  /** A join gets a thread for each 5,000 events. */
  private record WithThreads(Host real, ForkJoin forkJoin) implements ForwardingHost {
    @Override
    public Tuning tuning() {
      return size -> size == SizeLimit.FORK_JOIN_EVENTS ? 5_000 : size.usual();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aHotKeysPairsAreFinishedWithoutAJob(int threads) throws IOException {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(started -> (from, message) -> {});
    Host host = new WithThreads(world.machine(0).host(), new ShuffledForkJoin(threads, 1));
    Catalog catalog = Catalog.open(new SimulatedDisk(1), SeriesId.archive(0));
    EarlyPairs early =
        new EarlyPairs(
            new ShardContext(host, catalog, host.loop(), new OwnerMemory(host.memory())));
    TestPartition partition = new TestPartition(Settings.DEFAULTS, host.tableHash());
    partition.take(IntStream.range(0, 42_000).mapToObj(EarlyPairsTest::event).toList());
    PartitionState state = partition.state;
    WindowState window = state.windows.open(0);

    for (long frontier : new long[] {500_000, 750_000, 900_000}) {
      state.settleBefore(frontier);
      assertThat(requireNonNull(early.dueJob(state, window)).from(partition.archive)).isTrue();
    }
    state.settleBefore(Micros.SECOND);
    assertThat(requireNonNull(early.closingJob(state, window)).from(partition.archive)).isTrue();
    assertThat(early.closingJob(state, window)).isNull();
    state.settleBefore(1_025_000);
    WindowTotals.PairWriter pairs = requireNonNull(early.finishAtOnce(state, window, 1_010_000));

    WindowTotals.PairWriter expected =
        new WindowJoin(state.settings, state.hash)
            .count(window.totals(), state.scopeOf(0).known(), partition.archive, Long.MAX_VALUE);
    assertThat(window.totals().encode(KeyFilter.ALL, pairs))
        .isEqualTo(window.totals().encode(KeyFilter.ALL, expected));
  }

  private static Event event(int number) {
    String id = "e" + number;
    Event event = number % 2 == 0 ? Event.signal(id, "m") : Event.authorization(id, "m", 1);
    return event.withStamp(new Stamp(25L * number, 25L * number));
  }
}
