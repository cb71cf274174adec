package io.tidemark.simulator.fault;

import io.tidemark.host.Size;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.client.Merchants;
import io.tidemark.simulator.world.Costs;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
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
public final class Overload {
  private static final Logger LOG = LoggerFactory.getLogger(Overload.class);
  private static final long BATCH_PERIOD_MICROS = 20 * Micros.MILLI;

  private static final int MANY_KEYS = 50;

  /** The limits that bound what is on its way to an owner, and what one task has to do. */
  private static final List<Size> FLOW_LIMITS =
      List.of(
          Size.UNCONFIRMED_BYTES,
          Size.LANE_READ_BYTES,
          Size.STREAM_CREDIT_BYTES,
          Size.RELAY_ROUND_BYTES,
          Size.OWNER_BACKLOG_BYTES,
          Size.CATCH_UP_SLICE_BYTES,
          Size.HISTORY_REPLY_BYTES,
          Size.ARCHIVE_COPY_BYTES);

  /** History is then copied at 128 KB a second: slowly, but all of it in the time allowed. */
  private static final int COPY_MEGABYTE_BYTES = 4 << 10;

  private final Fleet fleet;
  private final World world;
  private final Merchants merchants;
  private final Dice dice;

  /** To be made before any machine starts. */
  public Overload(Fleet fleet, Merchants merchants, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.merchants = merchants;
    this.dice = dice;
    world.charge(new Costs((int) dice.roughly(3_000, 10_000)));
    LOG.info("Work has {}", world.costs());
  }

  /** The sizes that must shrink, since each byte of an event stands for many. */
  public Map<Size, Integer> sizes() {
    Map<Size, Integer> sizes = new EnumMap<>(Size.class);
    FLOW_LIMITS.forEach(size -> sizes.put(size, Math.max(size.least(), scaled(size))));
    sizes.put(Size.LONG_OWNER_QUEUE_BYTES, scaled(Size.LONG_OWNER_QUEUE_BYTES));
    sizes.put(Size.LEAST_INTAKE_BYTES_PER_SECOND, scaled(Size.LEAST_INTAKE_BYTES_PER_SECOND));
    sizes.put(Size.COPY_MEGABYTE_BYTES, COPY_MEGABYTE_BYTES);
    return sizes;
  }

  /** The flood begins and ends within that time from now. */
  public void schedule(long durationMicros) {
    long lasts = dice.between(2 * Micros.SECOND, 4 * Micros.SECOND);
    world.loop().schedule(dice.between(0, durationMicros - lasts), () -> flood(lasts));
  }

  private void flood(long lastsMicros) {
    int batchEvents = (int) dice.between(2, 5);
    // Homes are asked for relief only when most of one partition's owners fall behind.
    boolean hotKey = dice.oneIn(2);
    int keyCount = hotKey ? 1 : MANY_KEYS;
    int slowdown = (int) (hotKey ? dice.between(2, 4) : dice.between(3, 10));
    int slowedCount = hotKey ? fleet.size() : (int) dice.between(1, fleet.size());
    List<Machine> slowed = dice.shuffled(world.machines()).subList(0, slowedCount);
    LOG.info(
        "A flood of {} events a batch for {} keys, while nodes {} are {} times slower",
        batchEvents,
        keyCount,
        slowed.stream().map(Machine::node).toList(),
        slowdown);
    slowed.forEach(machine -> machine.setSlowdown(slowdown));
    Runnable send =
        () ->
            fleet.submit(
                dice.below(fleet.size()),
                Stream.generate(() -> merchants.heavy(keyCount)).limit(batchEvents).toList(),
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

  private int scaled(Size size) {
    return world.costs().tuning().get(size);
  }
}
