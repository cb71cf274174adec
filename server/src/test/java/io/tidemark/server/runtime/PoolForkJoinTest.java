package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PoolForkJoinTest {
  private final ExecutorService pool = Executors.newFixedThreadPool(3);

  @AfterEach
  void stop() {
    pool.shutdown();
  }

  @Test
  void partsRunAtOnce() {
    Phaser all = new Phaser(4);

    new PoolForkJoin(4, pool).run(4, part -> all.arriveAndAwaitAdvance());

    assertThat(all.getPhase()).isEqualTo(1);
  }

  @Test
  void eachPartHasRunOnceWhenItReturns() {
    int[] runs = new int[9];
    for (int round = 1; round <= 1_000; round++) {
      new PoolForkJoin(4, pool).run(runs.length, part -> runs[part]++);

      assertThat(runs).containsOnly(round);
    }
  }

  @Test
  void theCallerDoesNotWaitForThreadsThatHaveNoCore() {
    List<Runnable> late = new ArrayList<>();
    List<Integer> ran = new ArrayList<>();

    new PoolForkJoin(4, late::add).run(3, ran::add);
    late.forEach(Runnable::run);

    assertThat(late).hasSize(2);
    assertThat(ran).containsExactly(0, 1, 2);
  }

  @Test
  void aPartsFailureIsThrownOnceAllHaveEnded() {
    AtomicInteger ended = new AtomicInteger();
    RuntimeException bug = new IllegalStateException();

    assertThatThrownBy(
            () ->
                new PoolForkJoin(4, pool)
                    .run(
                        50,
                        part -> {
                          if (part == 7) {
                            throw bug;
                          }
                          ended.incrementAndGet();
                        }))
        .isSameAs(bug);
    assertThat(ended).hasValue(49);
  }
}
