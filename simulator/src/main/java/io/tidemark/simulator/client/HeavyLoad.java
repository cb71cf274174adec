package io.tidemark.simulator.client;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.simulator.world.Costs;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Producers whose events each stand for many (see {@link Costs}). Each sends to its own node, and
 * to the nearest other nodes while that one is down or refuses. Regions and partitions get the same
 * uneven shares of the events as under everyday.json.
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

  private final Fleet fleet;
  private final World world;
  private final Dice dice;
  private final List<List<String>> keysByPartition;
  private long sent;
  private long batchedUntil;

  public HeavyLoad(Fleet fleet, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.dice = dice;
    Layout layout = world.layout();
    keysByPartition =
        Stream.<List<String>>generate(ArrayList::new).limit(layout.partitions()).toList();
    for (int merchant = 0; merchant < KEYS_PER_NODE * fleet.size(); merchant++) {
      String key = "m" + merchant;
      keysByPartition.get(layout.partitionOf(key)).add(key);
    }
  }

  /** Until then, events are sent in batches: the same bytes, in fewer entries and messages. */
  public void batchUntil(long time) {
    batchedUntil = time;
  }

  /** Sends the next event of that node's producer. It is to be called once for each period. */
  public void sendNext(int node) {
    int periods = world.now() < batchedUntil ? PERIODS_PER_BATCH : 1;
    if ((world.now() / PERIOD_MICROS + node) % periods != 0) {
      return;
    }
    double mean =
        periods * REGION_SHARES[world.layout().cluster().region(node)] * REGION_SHARES.length;
    List<Event> batch =
        Stream.generate(this::event).limit((long) (mean + dice.random().nextDouble())).toList();
    if (!batch.isEmpty()) {
      send(world.machine(node).isUp() ? node : nearOther(node), batch);
    }
  }

  /**
   * A merchant is drawn by Zipf's law, and gives the partition. The key is any of that partition's,
   * because the check of one key's pairs takes time by the square of its events.
   */
  private Event event() {
    long merchant = (dice.roughly(1, 2 * MERCHANTS) + 1) / 2;
    String key = dice.pick(keysByPartition.get(world.layout().partitionOf("m" + merchant)));
    String id = Long.toString(sent++, Character.MAX_RADIX) + Costs.FILLER;
    Event event =
        dice.oneIn(2) ? Event.signal(id, key) : Event.authorization(id, key, dice.below(20_000));
    return event.withSent(world.now());
  }

  /** A node that can't take events refuses all of a batch. */
  private void send(int node, List<Event> batch) {
    fleet.submit(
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
                region -> cluster.regions().roundTrip(cluster.region(node), region)))
        .map(
            region ->
                IntStream.of(world.layout().nodesIn(region))
                    .filter(other -> other != node && world.machine(other).isUp())
                    .toArray())
        .filter(running -> running.length > 0)
        .findFirst()
        .map(dice::pick)
        .orElse(node);
  }
}
