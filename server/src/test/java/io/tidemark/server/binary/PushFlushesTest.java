package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PushFlushesTest implements Loop {
  private static final long FLUSH_MICROS = 20;

  private final Queue<Runnable> turns = new ArrayDeque<>();
  private final List<Integer> flushed = new ArrayList<>();
  private final PushFlushes flushes = new PushFlushes(this);
  private long otherWorkMicros;

  @Test
  void aFewLeaveAtOnce() {
    pushTo(3);
    turns.remove().run();

    assertThat(flushed).containsExactly(0, 1, 2);
    assertThat(turns).isEmpty();
  }

  @Test
  void aCrowdLeavesInSlicesOnceNoMorePushesCome() {
    pushTo(200);
    pushAgainForAMillisecond();
    assertThat(flushed).isEmpty();

    turns.remove().run();
    assertThat(flushed).hasSize(50);

    while (!turns.isEmpty()) {
      turns.remove().run();
    }
    assertThat(flushed).hasSize(200).isSorted();
  }

  @Test
  void endlessPushesDoNotHoldItForEver() {
    pushTo(200);
    while (otherWorkMicros < PushFlushes.LONGEST_WAIT_MICROS) {
      pushAgainForAMillisecond();
    }

    assertThat(flushed).startsWith(0, 1, 2);
  }

  private void pushTo(int connections) {
    IntStream.range(0, connections).forEach(one -> flushes.add(() -> flushed.add(one)));
  }

  private void pushAgainForAMillisecond() {
    IntStream.rangeClosed(0, PushFlushes.FEW_PUSHES).forEach(push -> flushes.countPush());
    otherWorkMicros += 1_000;
    turns.remove().run();
  }

  @Override
  public long nowMicros() {
    return otherWorkMicros + FLUSH_MICROS * flushed.size();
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
