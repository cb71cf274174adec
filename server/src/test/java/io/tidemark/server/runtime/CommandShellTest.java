package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CommandShellTest {
  private static final List<String> PARENT = List.of("sh", "-c", "echo $PPID");

  private final CommandShell shell = new CommandShell();

  @Test
  void wordsStayText() throws IOException {
    String word = "it's $(date) `x` \"a\"\n; *\\";

    assertThat(shell.run(List.of("printf", "%s", word)))
        .isEqualTo(new CommandShell.Outcome(0, word));
    assertThat(shell.run(List.of("no-such-program")).exitCode()).isEqualTo(127);
  }

  /** After an update of its runtime, Java could start none. */
  @Test
  void javaStartsNoFurtherProcessWhileTheShellLives() throws IOException {
    String parent = shell.run(PARENT).output();
    assertThat(shell.run(PARENT).output())
        .isEqualTo(parent)
        .isNotEqualTo(String.valueOf(ProcessHandle.current().pid()));
  }

  @Test
  @Tag("slow")
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aShellThatIsPausedIsReplaced() throws IOException {
    var impatient = new CommandShell(2_000);

    assertThatThrownBy(() -> impatient.run(List.of("sh", "-c", "kill -STOP $PPID")))
        .hasMessageContaining("has failed");

    assertThat(impatient.run(List.of("echo", "next")).output()).isEqualTo("next");
  }

  /** Tokens are read again on the background thread, and chronyc may wait for seconds. */
  @Test
  void aSilentTimeDaemonDelaysNoOtherPeriodicTask() throws InterruptedException {
    var ran = new CountDownLatch(1);
    try (var threads = new SharedThreads(1)) {
      var unused = threads.clock().submit(() -> ran.await(1, TimeUnit.HOURS));
      threads.background().execute(ran::countDown);

      assertThat(ran.await(60, TimeUnit.SECONDS)).isTrue();
    }
  }
}
