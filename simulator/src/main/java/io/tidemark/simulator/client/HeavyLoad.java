package io.tidemark.simulator.client;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Producers whose events each stand for many (see {@link CostModel}). Each sends to its own node,
 * and to the nearest other nodes while that one is down or refuses. Regions and partitions get the
 * same uneven shares of the events as under everyday.json.
 */
public final class HeavyLoad {
  /** With one event for each entry, the lanes send about as many messages as real ones do. */
  public static final int EVENTS_PER_SECOND = 50;

  public static final long PERIOD_MICROS = Micros.SECOND / EVENTS_PER_SECOND;
  private static final long RESEND_AFTER_MICROS = 100 * Micros.MILLI;
  private static final int PERIODS_PER_BATCH = 10;
  private static final int MERCHANTS = 1_000_000;
  private static final double[] REGION_SHARES = {0.26, 0.16, 0.16, 0.16, 0.14, 0.12};
  private static final int KEYS_PER_NODE = 500;

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;
  private final List<List<String>> keysByPartition;
  private long sent;
  private long batchedUntilMicros;

  public HeavyLoad(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
    Layout layout = world.layout();
    keysByPartition =
        Stream.<List<String>>generate(ArrayList::new).limit(layout.partitions()).toList();
    for (int merchant = 0;
        merchant < KEYS_PER_NODE * Math.max(nodes.size(), nodes.gateways().size());
        merchant++) {
      String key = "m" + merchant;
      keysByPartition.get(layout.partitionOf(key)).add(key);
    }
  }

  /** Until then, events are sent in batches: the same bytes, in fewer entries and messages. */
  public void batchUntil(long timeMicros) {
    batchedUntilMicros = timeMicros;
  }

  /** Sends the next event of that node's producer. It is to be called once for each period. */
  public void sendNext(int node) {
    List<Event> batch = nextBatch(node, world.layout().cluster().region(node));
    if (!batch.isEmpty()) {
      send(world.machine(node).isUp() ? node : nearOther(node), batch);
    }
  }

  /** What one producer of a region has in this period, which may be nothing. */
  public List<Event> nextBatch(int producer, int region) {
    int periods = world.nowMicros() < batchedUntilMicros ? PERIODS_PER_BATCH : 1;
    if ((world.nowMicros() / PERIOD_MICROS + producer) % periods != 0) {
      return List.of();
    }
    double mean = periods * REGION_SHARES[region % REGION_SHARES.length] * REGION_SHARES.length;
    return Stream.generate(this::event).limit((long) (mean + draws.random().nextDouble())).toList();
  }

  /**
   * A merchant is drawn by Zipf's law, and gives the partition. The key is any of that partition's,
   * because the check of one key's pairs takes time by the square of its events.
   */
  private Event event() {
    long merchant = (draws.roughly(1, 2 * MERCHANTS) + 1) / 2;
    String key = draws.pick(keysByPartition.get(world.layout().partitionOf("m" + merchant)));
    String id = Long.toString(sent++, Character.MAX_RADIX) + CostModel.FILLER;
    Event event =
        draws.oneIn(2) ? Event.signal(id, key) : Event.authorization(id, key, draws.below(20_000));
    return event.withSent(world.nowMicros());
  }

  /** A node that can't take events refuses all of a batch. */
  private void send(int node, List<Event> batch) {
    nodes.submit(
        node,
        batch,
        receipts -> {
          if (receipts.get(0) instanceof Receipt.Refused refused
              && refused.refusal().tryAnotherNode()) {
            world.loop().schedule(RESEND_AFTER_MICROS, () -> send(nearOther(node), batch));
          }
        });
  }

  /** Any running node of the nearest region that has one. */
  private int nearOther(int node) {
    Cluster cluster = world.layout().cluster();
    return IntStream.range(0, cluster.regions().names().size())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                region -> cluster.regions().roundTripMicros(cluster.region(node), region)))
        .map(
            region ->
                IntStream.of(world.layout().nodesIn(region))
                    .filter(other -> other != node && world.machine(other).isUp())
                    .toArray())
        .filter(running -> running.length > 0)
        .findFirst()
        .map(draws::pick)
        .orElse(node);
  }
}
