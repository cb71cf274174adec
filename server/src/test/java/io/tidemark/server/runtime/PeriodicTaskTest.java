package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
  @Test
  void chronyIsPolledAgainAfterALackOfDescriptors() throws InterruptedException {
    var searches = new CountDownLatch(3);
    var clock =
        new ChronyClock(
            () -> {
              searches.countDown();
              if (searches.getCount() > 0) {
                throw new UncheckedIOException(new IOException("Too many open files"));
              }
              return List.of();
            },
            SystemTime::micros);

    try (var threads = new SharedThreads(1)) {
      PeriodicTask.start(threads.background(), 1, "Asking chronyd", clock::poll);

      assertThat(searches.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
