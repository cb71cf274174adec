package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Disk;
import io.tidemark.host.SizeLimit;
import io.tidemark.server.runtime.FolderDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something vanishes from one node's disk, before each of the audit's calls to it in turn. */
@Tag("slow")
class DeletedMeanwhileTest {
  @TempDir Path folder;
  @TempDir Path bin;

  @ParameterizedTest
  @ValueSource(strings = {"", "lanes/cluster", "history"})
  void theAuditComesToAVerdict(String path) throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    cluster.world.runFor(7 * SECOND);
    auditWhileItVanishes(cluster, path);
  }

  @Test
  void soItDoesBetweenTwoPartsOfAWindowsFinals() throws IOException {
    BusyCluster cluster = new BusyCluster(3, Map.of("horizon", "1s", "partitions", "1"));
    cluster
        .world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(
                    size ->
                        size == SizeLimit.FINALS_PART_BYTES
                            ? 40 + 20 * machine.node()
                            : size.usual()));
    cluster.await(cluster::allAreWhole);
    EventWriter events = new EventWriter(64);
    for (int key = 0; key < 30; key++) {
      events.add(Event.authorization("a", "k" + key, key).withSent(cluster.world.nowMicros()));
    }
    cluster.save(events);
    cluster.world.runFor(4 * SECOND);
    AuditReport untouched = cluster.audit(folder);
    assertThat(untouched.findings()).isEmpty();
    assertThat(untouched.finalsCompared()).isGreaterThan(3 * 30);

    auditWhileItVanishes(cluster, "history");
  }

  private void auditWhileItVanishes(BusyCluster cluster, String path) throws IOException {
    cluster.export(folder);
    Path victim = folder.toRealPath().resolve("node-1");
    Path aside = bin.resolve("aside");
    for (int call = 1; ; call++) {
      AtomicInteger callsLeft = new AtomicInteger(Integer.MAX_VALUE);
      DataFolders folders =
          DataFolders.find(
              List.of(folder),
              root ->
                  watched(
                      FolderDisk.forReading(root),
                      () -> {
                        if (root.equals(victim) && callsLeft.decrementAndGet() == 0) {
                          Files.move(victim.resolve(path), aside);
                        }
                      }));
      callsLeft.set(call);
      AuditReport report = new Audit(folders).clock(cluster.world::nowMicros).run();
      if (!Files.exists(aside)) {
        assertThat(call).isGreaterThan(10);
        return;
      }
      assertThat(report.differences()).as("call %d", call).isZero();
      assertThat(report.finalsCompared()).isPositive();
      if (path.isEmpty()) {
        assertThat(report.findings()).as("call %d", call).isEmpty();
      }
      Files.move(aside, victim.resolve(path));
    }
  }

  private interface Action {
    void run() throws IOException;
  }

  private static Disk watched(Disk disk, Action beforeEachCall) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (proxy, method, arguments) -> {
              beforeEachCall.run();
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
