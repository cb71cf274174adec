package io.tidemark.simulator.client;

import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Sends authorizations to one quiet key, and times each until a subscriber's total includes it, as
 * {@code bench} does. Their amounts are powers of two, so a sum tells which of them it includes.
 */
public final class ProvisionalWatcher implements Subscription.Listener {
  private static final int AUTHORIZATIONS = 12;

  private final World world;
  private final LongList lagsMicros;
  private final long[] sentAtMicros = new long[AUTHORIZATIONS];
  private long seenAmounts;

  private ProvisionalWatcher(World world, LongList lagsMicros) {
    this.world = world;
    this.lagsMicros = lagsMicros;
  }

  /**
   * Watches some keys from each of the {@code readers}, for a few seconds of the world's time.
   * Returns the lags in microseconds, in ascending order.
   */
  public static long[] measure(
      SimulatedCluster nodes, int[] readers, int keysEach, IntSupplier anyNode) {
    World world = nodes.world();
    LongList lagsMicros = new LongArrayList();
    long periodMicros = AUTHORIZATIONS * Micros.SECOND / 4;
    for (int i = 0; i < readers.length * keysEach; i++) {
      String key = "watched" + i;
      ProvisionalWatcher watcher = new ProvisionalWatcher(world, lagsMicros);
      new Subscription(
          nodes.reads(readers[i % readers.length], true),
          new Interest(Stage.TOTALS_FINAL, KeyFilter.only(List.of(key)), true),
          Position.at(world.layout().settings().windowOf(world.nowMicros())),
          watcher);
      for (int bit = 0; bit < AUTHORIZATIONS; bit++) {
        long delayMicros = world.random().nextLong(periodMicros);
        watcher.sentAtMicros[bit] = world.nowMicros() + delayMicros;
        Event event =
            Event.authorization(key + "-" + bit, key, 1L << bit)
                .withSent(watcher.sentAtMicros[bit]);
        world
            .loop()
            .schedule(
                delayMicros,
                () -> nodes.submit(anyNode.getAsInt(), List.of(event), receipts -> {}));
      }
    }
    world.runFor(periodMicros + Micros.SECOND);
    return lagsMicros.longStream().sorted().toArray();
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    for (ResultCursor result = block.cursor(); result.next(); ) {
      for (long fresh = result.sum() & ~seenAmounts; fresh != 0; fresh &= fresh - 1) {
        lagsMicros.add(world.nowMicros() - sentAtMicros[Long.numberOfTrailingZeros(fresh)]);
      }
      seenAmounts |= result.sum();
    }
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    onProvisional(block, owner);
  }

  @Override
  public void onEnd(Answer why) {
    throw new IllegalStateException("A provisional subscription was ended with " + why);
  }
}
