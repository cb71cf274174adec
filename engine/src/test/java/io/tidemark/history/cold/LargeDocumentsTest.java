package io.tidemark.history.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Counters;
import io.tidemark.testkit.world.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LargeDocumentsTest {
  /** Each reader starts once the one before it has stopped, since the store is for one thread. */
  @Test
  @Timeout(60)
  void onlyEightAreInMemoryAtOnce() throws InterruptedException {
    var store = new ColdStore(new SimulatedStore(1), new Counters(), 0).enter(7);
    byte[] large = ColdStore.sealed(new byte[300 << 10]);
    store.put("large", large, large.length);
    var decoding = new Semaphore(0);
    var gate = new Semaphore(0);
    List<Thread> readers = new ArrayList<>();

    for (int reader = 0; reader < 9; reader++) {
      Thread thread =
          new Thread(
              () ->
                  store.document(
                      "large",
                      in -> {
                        decoding.release();
                        gate.acquireUninterruptibly();
                        return in.remaining();
                      }));
      readers.add(thread);
      thread.setDaemon(true);
      thread.start();
      while (thread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }

    assertThat(decoding.drainPermits()).isEqualTo(8);
    gate.release(readers.size());
    for (Thread reader : readers) {
      reader.join();
    }
    assertThat(decoding.availablePermits()).isOne();
  }
}
