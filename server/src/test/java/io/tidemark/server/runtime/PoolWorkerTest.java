package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PoolWorkerTest {
  @Test
  void aFailedSyncHaltsTheNodeAndNoLaterJobRuns() throws Exception {
    var halted = new CompletableFuture<String>();
    List<Integer> ran = new CopyOnWriteArrayList<>();
    try (var threads = new Threads(1)) {
      Halt halt = (reason, cause) -> halted.complete(reason);
      var worker =
          new PoolWorker(
              "journal", Runnable::run, new NettyLoop(threads.nextNodeLoop(), halt), halt);

      worker.submit(() -> ran.add(1), done -> {});
      worker.submit(
          () -> {
            throw new IOException("sync failed");
          },
          done -> {});
      worker.submit(() -> ran.add(3), done -> {});
    }

    assertThat(halted.getNow("")).contains("journal", "sync failed");
    assertThat(ran).containsExactly(1);
  }
}
