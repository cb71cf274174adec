package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SlicedQueueTest implements Loop {
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private long nowMicros;

  @Test
  void aSliceIsAsLongAsTheLoopWasAwayWithinItsBounds() {
    var queue = new SlicedQueue<String>(this, 1_000, 5_000);
    for (int task = 0; task < 1_000; task++) {
      queue.submit("line", () -> nowMicros += 100);
    }

    assertThat(sliceAfter(50_000)).as("the first").isEqualTo(1_000);
    assertThat(sliceAfter(200)).isEqualTo(1_000);
    assertThat(sliceAfter(3_000)).isEqualTo(3_000);
    assertThat(sliceAfter(50_000)).isEqualTo(5_000);
  }

  private long sliceAfter(long awayMicros) {
    nowMicros += awayMicros;
    long beganMicros = nowMicros;
    turns.remove().run();
    return nowMicros - beganMicros;
  }

  @Override
  public long nowMicros() {
    return nowMicros;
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
