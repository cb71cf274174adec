package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ParallelWorkersTest implements Worker {
  private final List<Runnable> running = new ArrayList<>();

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done) {
    running.add(() -> done.accept(null));
  }

  @Test
  void laterJobsPassOneThatTakesLong() {
    var workers = new ParallelWorkers(2, () -> this);
    List<String> ended = new ArrayList<>();
    for (String name : List.of("long", "a", "b", "c")) {
      workers.submit(() -> name, result -> ended.add(name));
    }

    for (int job = 0; job < 3; job++) {
      assertThat(running).hasSize(2);
      running.remove(1).run();
    }

    assertThat(ended).containsExactly("a", "b", "c");
    assertThat(running).hasSize(1);
  }
}
