package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FloodAuditTest {
  @TempDir Path folder;

  @Test
  void aWindowWithManyKeysAndAHotOneIsAuditedInASmallHeap()
      throws IOException, InterruptedException {
    BusyCluster cluster = new BusyCluster(1, Map.of("partitions", "1", "window", "10s"), 64 << 20);
    cluster.await(cluster::allAreWhole);
    cluster.world.runFor(10 * SECOND - cluster.world.nowMicros() % (10 * SECOND));
    for (int first = 0; first < 1_200_000; first += 60_000) {
      EventWriter events = new EventWriter(64);
      for (int i = first; i < first + 60_000; i++) {
        Event event =
            i % 4 == 0
                ? Event.signal("s", "key-" + i)
                : i % 4 == 1
                    ? Event.signal("s" + i, "hot")
                    : Event.authorization("a" + i, "hot", 1);
        events.add(event.withSent(cluster.world.nowMicros()));
      }
      cluster.save(events);
    }
    cluster.world.runFor(15 * SECOND);
    cluster.export(folder);

    Process audit =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "audit",
                "--dir",
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(audit.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(audit.waitFor()).as(said).isZero();
    assertThat(said).containsPattern("All 3\\d\\d\\D?\\d{3} stored finals match");
  }
}
