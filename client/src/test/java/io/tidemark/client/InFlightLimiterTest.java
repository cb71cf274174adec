package io.tidemark.client;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One node, which answers after 10 ms, and batches that join the line again when refused. */
class InFlightLimiterTest {
  private static final int BYTES = 4096;
  private static final Receipt.Refused DOWN = new Receipt.Refused(Refusal.UNAVAILABLE, "Down.");

  private final ManualLoop loop = new ManualLoop();
  private final InFlightLimiter limiter = new InFlightLimiter(new int[] {0}, loop);
  private final List<Refusal> givenUp = new ArrayList<>();
  private Receipt.Refused refusal = DOWN;
  private long savesEvery;
  private long savedAt;
  private int tries;
  private int saved;

  @Test
  void triesDoNotGrowWithTheBacklog() {
    savesEvery = Long.MAX_VALUE;
    offerEachMilli(10 * SECOND);
    tries = 0;
    offerEachMilli(SECOND);
    assertThat(tries).isBetween(10, 100);
  }

  @Test
  void aNodeThatStaysOverloadedIsSeldomAskedUntilItSavesAgain() {
    refusal = new Receipt.Refused(Refusal.OVERLOADED, "Full.");
    savesEvery = Long.MAX_VALUE;
    offerEachMilli(5 * SECOND);
    tries = 0;
    offerEachMilli(5 * SECOND);
    assertThat(tries).isBetween(5, 15);

    savesEvery = 0;
    loop.runFor(SECOND);
    assertThat(saved).isEqualTo(10_000);
  }

  @Test
  void aBacklogLeavesQuicklyOnceTheNodeIsWell() {
    savesEvery = Long.MAX_VALUE;
    offerEachMilli(10 * SECOND);
    savesEvery = 0;
    loop.runFor(SECOND / 2);
    assertThat(saved).isEqualTo(10_000);
  }

  @Test
  void aBatchThatWaitsTooLongIsToldWhetherTheClusterIsSlowOrDown() {
    savesEvery = 100 * MILLI;
    offerEachMilli(25 * SECOND);
    assertThat(givenUp).isNotEmpty().containsOnly(Refusal.OVERLOADED);
    savesEvery = Long.MAX_VALUE;
    offerEachMilli(3 * SECOND);
    assertThat(givenUp).last().isEqualTo(Refusal.UNAVAILABLE);
  }

  private void offerEachMilli(long micros) {
    for (long left = micros; left > 0; left -= MILLI) {
      limiter.join(new Batch(loop.nowMicros() + 20 * SECOND));
      loop.runFor(MILLI);
    }
  }

  private final class Batch implements InFlightLimiter.Waiter {
    private final long deadline;

    Batch(long deadline) {
      this.deadline = deadline;
    }

    @Override
    public long deadlineMicros() {
      return deadline;
    }

    @Override
    public long lastCallMicros() {
      return deadline;
    }

    @Override
    public void onTurn() {
      long sentAt = loop.nowMicros();
      tries++;
      limiter.sent(0, BYTES);
      loop.schedule(10 * MILLI, () -> answer(sentAt));
    }

    private void answer(long sentAt) {
      if (loop.nowMicros() - savedAt >= savesEvery) {
        savedAt = loop.nowMicros();
        saved++;
        limiter.saved(0, BYTES);
      } else {
        limiter.failed(0, sentAt, refusal);
        loop.schedule(100 * MILLI, () -> limiter.join(this));
      }
      limiter.ended(0, BYTES);
    }

    @Override
    public void onTooLate(Receipt.Refused why) {
      givenUp.add(why.refusal());
    }
  }

  static final class ManualLoop implements Loop {
    /** The low bits of a key keep tasks of one moment in order. */
    private static final int ORDER_BITS = 24;

    private final TreeMap<Long, Runnable> tasks = new TreeMap<>();
    private long now;
    private int made;

    void runFor(long micros) {
      long end = now + micros;
      while (!tasks.isEmpty() && tasks.firstKey() >> ORDER_BITS <= end) {
        Map.Entry<Long, Runnable> next = tasks.pollFirstEntry();
        now = next.getKey() >> ORDER_BITS;
        next.getValue().run();
      }
      now = end;
    }

    @Override
    public long nowMicros() {
      return now;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      long key = now + delayMicros << ORDER_BITS | made++;
      tasks.put(key, task);
      return () -> tasks.remove(key);
    }
  }
}
