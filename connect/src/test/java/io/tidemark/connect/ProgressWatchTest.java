package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ProgressWatchTest {
  private final Queue<Runnable> checks = new ArrayDeque<>();
  private final List<String> complaints = new ArrayList<>();
  private final ProgressWatch watch = new ProgressWatch(checks::add, complaints::add);

  @Test
  void itComplainsAtEachCheckUntilTheRecordIsWritten() {
    watch.handedOver("finals-progress");
    checks.remove().run();
    checks.remove().run();
    assertThat(complaints).hasSize(2).allMatch(text -> text.contains("'finals-progress'"));

    watch.done();
    checks.remove().run();
    assertThat(complaints).hasSize(2);
    assertThat(checks).isEmpty();
  }

  @Test
  void theCheckOfAWrittenRecordDoesNotBlameTheNext() {
    watch.handedOver("finals-progress");
    watch.done();
    watch.handedOver("finals-progress");

    checks.remove().run();
    assertThat(complaints).isEmpty();
    checks.remove().run();
    assertThat(complaints).hasSize(1);
  }
}
