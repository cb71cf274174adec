package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.DiskUnavailableException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PoolWorkerTest {
  @Test
  void aJobThatTheDiskTurnedAwayIsRepeatedBeforeLaterJobs() throws Exception {
    List<String> ran = new CopyOnWriteArrayList<>();
    try (var threads = new SharedThreads(1)) {
      HaltHandler halt = (reason, cause) -> ran.add(reason);
      var worker =
          new PoolWorker(
              "journal", Runnable::run, new NettyLoop(threads.nextNodeLoop(), halt), halt);
      worker.submit(
          () -> {
            if (ran.add("first") && ran.size() == 1) {
              throw new DiskUnavailableException(new IOException("Too many open files"));
            }
            return null;
          },
          done -> {});
      worker.submit(() -> ran.add("second"), done -> {});
    }
    assertThat(ran).containsExactly("first", "first", "second");
  }

  @Test
  void aFailedSyncHaltsTheNodeAndNoLaterJobRuns() throws Exception {
    var halted = new CompletableFuture<String>();
    List<Integer> ran = new CopyOnWriteArrayList<>();
    try (var threads = new SharedThreads(1)) {
      HaltHandler halt = (reason, cause) -> halted.complete(reason);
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
