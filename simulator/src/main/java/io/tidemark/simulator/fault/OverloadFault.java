package io.tidemark.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a run pay for its work, and for some seconds gives it more than it can do: a flood of
 * events that each stand for thousands, while some machines lose most of their processor time.
 * Without this, no queue ever grows and no load control ever acts.
 */
public final class OverloadFault {
  private static final Logger LOG = LoggerFactory.getLogger(OverloadFault.class);
  private static final long BATCH_PERIOD_MICROS = 20 * Micros.MILLI;

  private static final int MANY_KEYS = 50;

  /** The limits that bound what is on its way to an owner, and what one task has to do. */
  private static final List<SizeLimit> FLOW_LIMITS =
      List.of(
          SizeLimit.UNCONFIRMED_BYTES,
          SizeLimit.LANE_READ_BYTES,
          SizeLimit.STREAM_CREDIT_BYTES,
          SizeLimit.RELAY_BATCH_BYTES,
          SizeLimit.FEED_MEMORY_BYTES,
          SizeLimit.CATCH_UP_SLICE_BYTES,
          SizeLimit.HISTORY_REPLY_BYTES,
          SizeLimit.SNAPSHOT_CHUNK_BYTES);

  /** History is then copied at 128 KB a second: slowly, but all of it in the time allowed. */
  private static final int COPY_MEGABYTE_BYTES = 4 << 10;

  private final SimulatedCluster nodes;
  private final World world;
  private final EventGenerator generator;
  private final RandomDraws draws;

  /** To be made before any machine starts. */
  public OverloadFault(SimulatedCluster nodes, EventGenerator generator, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.generator = generator;
    this.draws = draws;
    world.charge(new CostModel((int) draws.roughly(3_000, 10_000)));
    LOG.info("Work has {}", world.costs());
  }

  /** The sizes that must shrink, since each byte of an event stands for many. */
  public Map<SizeLimit, Integer> sizes() {
    Map<SizeLimit, Integer> sizes = new EnumMap<>(SizeLimit.class);
    FLOW_LIMITS.forEach(size -> sizes.put(size, Math.max(size.least(), scaled(size))));

    sizes.put(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND, scaled(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND));
    sizes.put(SizeLimit.COPY_MEGABYTE_BYTES, COPY_MEGABYTE_BYTES);
    return sizes;
  }

  /** The flood begins and ends within that time from now. */
  public void schedule(long durationMicros) {
    long lasts = draws.between(2 * Micros.SECOND, 4 * Micros.SECOND);
    world.loop().schedule(draws.between(0, durationMicros - lasts), () -> flood(lasts));
  }

  private void flood(long lastsMicros) {
    int batchEvents = (int) draws.between(2, 5);
    // Homes are asked for back-pressure only when most of one partition's owners fall behind.
    boolean hotKey = draws.oneIn(2);
    int keyCount = hotKey ? 1 : MANY_KEYS;
    int slowdown = (int) (hotKey ? draws.between(2, 4) : draws.between(3, 10));
    int slowedCount = hotKey ? nodes.size() : (int) draws.between(1, nodes.size());
    List<SimulatedMachine> slowed = draws.shuffled(world.machines()).subList(0, slowedCount);
    LOG.info(
        "A flood of {} events a batch for {} keys, while nodes {} are {} times slower",
        batchEvents,
        keyCount,
        slowed.stream().map(SimulatedMachine::node).toList(),
        slowdown);
    slowed.forEach(machine -> machine.setSlowdown(slowdown));
    Runnable send =
        () ->
            nodes.submit(
                draws.below(nodes.size()),
                Stream.generate(() -> generator.heavy(keyCount)).limit(batchEvents).toList(),
                receipts -> {});
    Cancellable sending = world.loop().every(BATCH_PERIOD_MICROS, send);
    Runnable end =
        () -> {
          LOG.info("The flood ends");
          sending.cancel();
          slowed.forEach(machine -> machine.setSlowdown(1));
        };
    world.loop().schedule(lastsMicros, end);
  }

  private int scaled(SizeLimit size) {
    return requireNonNull(world.costs()).tuning().get(size);
  }
}
