package io.tidemark.owner.state;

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
import io.tidemark.testkit.world.ShuffledForkJoin;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlyPairsTest {
  private static final long HALF_WAY = Micros.SECOND / 2;

  /** A join gets a thread for each 5,000 events. */
  private record WithThreads(Host real, ForkJoin forkJoin) implements ForwardingHost {
    @Override
    public Tuning tuning() {
      return size -> size == SizeLimit.FORK_JOIN_EVENTS ? 5_000 : size.usual();
    }
  }

  @ParameterizedTest
  @CsvSource({"5000, 8, true", "20000, 8, false", "20000, 2, true"})
  void aRateThatCouldFillItsOneThreadIsLeftToSeveral(int events, int threads, boolean begins)
      throws IOException {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(started -> (from, message) -> {});
    Host host = new WithThreads(world.machine(0).host(), new ShuffledForkJoin(threads, 1));
    Catalog catalog = Catalog.open(new SimulatedDisk(1), SeriesId.archive(0));
    EarlyPairs early =
        new EarlyPairs(
            new ShardContext(host, catalog, host.loop(), new OwnerMemory(host.memory())));
    TestPartition partition = new TestPartition(Settings.DEFAULTS, host.tableHash());
    partition.take(
        IntStream.range(0, events)
            .mapToObj(i -> Event.signal("e" + i, "m").withStamp(new Stamp(i, i)))
            .toList());
    partition.state.settleBefore(HALF_WAY);

    assertThat(early.dueJob(partition.state, partition.state.windows.open(0)) != null)
        .isEqualTo(begins);
  }
}
