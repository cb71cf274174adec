package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallSchedulerTest implements Loop {
  private static final int CALL_MICROS = 100;

  private final Queue<Runnable> turns = new ArrayDeque<>();
  private final List<Integer> served = new ArrayList<>();

  @Test
  void aBurstIsServedInSlicesAndAnotherTokenDoesNotWaitForIt() {
    var scheduler = new CallScheduler(this);
    IntStream.range(0, 1_000)
        .forEach(n -> scheduler.submit(new Caller("flood", Set.of()), () -> served.add(n)));
    scheduler.submit(new Caller("modest", Set.of()), () -> served.add(-1));

    turns.remove().run();
    assertThat(served)
        .hasSize((int) (CallScheduler.SLICE_MICROS / CALL_MICROS))
        .startsWith(0, -1, 1);

    while (!turns.isEmpty()) {
      turns.remove().run();
    }
    assertThat(served.subList(1, served.size())).hasSize(1_000).isSorted();
  }

  @Override
  public long nowMicros() {
    return (long) CALL_MICROS * served.size();
  }

  @Override
  public void execute(Runnable task) {
    turns.add(task);
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    turns.add(task);
    return Cancellable.NOTHING;
  }
}
