package io.tidemark.history;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Permits;
import io.tidemark.host.SizeLimit;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Twelve simulated nodes in six regions that run nothing but {@link History}. */
final class HistoryCluster {
  static final int REPLY_BYTES = 4 << 10;
  static final int OLD_BYTES_PER_SECOND = 8 << 10;
  static final int RECENT_BYTES_PER_SECOND = 32 << 10;

  final World world;
  final Set<Integer> away = new HashSet<>();
  final Set<Integer> gone = new HashSet<>();
  final Set<Integer> nearlyFull = new HashSet<>();
  int[] proper = {0, 1, 2};
  int[] current = proper;
  long recentFromMicros = Micros.NEVER;

  /** What a node that starts finds on its disk. */
  long removedBeforeMicros = Micros.BEGINNING;

  Ranges lost = Ranges.NONE;
  Epoch epoch = Epoch.FIRST;

  private final Map<Integer, TestNode> nodes = new HashMap<>();

  HistoryCluster(String keep) {
    this(keep, 8);
  }

  HistoryCluster(String keep, int copyRate) {
    this(
        Map.of(
            "copy_delay",
            "30s",
            "copy_mb_per_s",
            String.valueOf(copyRate),
            "keep",
            keep,
            "replicas",
            "3"));
  }

  HistoryCluster(Map<String, String> settings) {
    world = new World(1, Cluster.standard(12, Settings.of(settings)));
    world.machines().forEach(machine -> machine.setTuning(HistoryCluster::size));
    world.network().drop((from, to, message) -> away.contains(from) || away.contains(to));
    world.bootEmpty(
        host -> {
          TestNode node = new TestNode(host);
          nodes.put(host.self(), node);
          return (from, message) ->
              node.history.receive(from, new WireReader(message, 1, message.length - 1));
        });
  }

  private static int size(SizeLimit limit) {
    return switch (limit) {
      case HISTORY_REPLY_BYTES -> REPLY_BYTES;
      case COPY_MEGABYTE_BYTES -> OLD_BYTES_PER_SECOND / 8;
      case LANE_COPY_BYTES_PER_SECOND -> RECENT_BYTES_PER_SECOND;
      case COLD_PIECE_BYTES -> 8 << 10;
      case COLD_OBJECT_BYTES -> 2 << 10;
      case COLD_PAGE_REFS -> 2;
      default -> limit.usual();
    };
  }

  TestNode node(int number) {
    return nodes.get(number);
  }

  TestNode restart(int number) {
    world.machine(number).kill();
    world.machine(number).start();
    return node(number);
  }

  void runSeconds(double seconds) {
    world.runFor((long) (seconds * Micros.SECOND));
  }

  long messagesSent() {
    return nodes.keySet().stream()
        .mapToLong(node -> world.network().traffic(node).messages())
        .sum();
  }

  final class TestNode implements SeriesRules {
    final Host host;
    final SimulatedDisk disk;
    final History history;

    long neededFromMicros = Micros.NEVER;
    int changes;

    TestNode(Host host) throws IOException {
      this.host = host;
      disk = world.machine(host.self()).disk();
      SampleCluster cluster = new SampleCluster(epoch);
      history = History.open(host, () -> cluster, () -> Permits.ALL);
      history.enter(SampleCluster.IDENTITY);
      history.restoreRemoved(removedBeforeMicros);
      history.register(SeriesKind.LANE, this);
      history.register(SeriesKind.ARCHIVE, this);
      history.start(
          new NodeConditions(
              away::contains,
              gone::contains,
              () -> disk.freeBytes() == 0 || nearlyFull.contains(host.self())));
    }

    /** As {@code Retention} does, once the cluster and this node agree that keep has passed it. */
    void expireBefore(SeriesKind kind, long micros) {
      history.markRemovedBefore(kind, micros);
      history.removeBefore(kind, micros);
    }

    Catalog lane() {
      return history.catalog(SampleSeries.LANE);
    }

    Catalog archive() {
      return history.catalog(SampleSeries.ARCHIVE);
    }

    @Override
    public int[] properNodes(int series) {
      return proper;
    }

    @Override
    public int[] currentNodes(int series) {
      return current;
    }

    @Override
    public long recentFromMicros(int series) {
      return recentFromMicros;
    }

    @Override
    public long neededFromMicros(int series) {
      return neededFromMicros;
    }

    @Override
    public Ranges lost(int series) {
      return lost;
    }

    /** Owners from 100 on have a bug. */
    @Override
    public Computed computed(int series, HistoryRecord record) {
      int owner = record.body()[0];
      Range window = new Range(record.position(), record.position() + Micros.SECOND);
      return new Computed(window, owner, owner < 100 ? 1 : 2);
    }

    @Override
    public void onChange(int series) {
      changes++;
    }
  }
}
