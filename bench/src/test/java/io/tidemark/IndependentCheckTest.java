package io.tidemark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The short run of {@code check/}: real processes fail under load, and each promise is judged. */
class IndependentCheckTest {
  @Test
  @Tag("slow")
  void everyPromiseIsKept() throws Exception {
    Process check = new ProcessBuilder("../check/run", "--short").redirectErrorStream(true).start();
    // Only a hang takes this long. The check stops its cluster when it is told to end.
    CompletableFuture.delayedExecutor(20, TimeUnit.MINUTES).execute(check::destroy);
    try (var output = check.inputReader(UTF_8)) {
      output.lines().forEach(System.out::println);
    }
    assertEquals(0, check.waitFor(), "check/run --short failed; its output is above");
  }
}
