package io.tidemark.cli.operate;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.node.Node;
import io.tidemark.recovery.folder.CopiedFolder;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real tools restore a real folder, on which a node runs in simulated time. */
@Tag("slow")
class CopyToolsTest {
  private static final int NOT_INSTALLED = 127;

  enum Backup {
    OF_A_STOPPED_NODE,
    ELEVEN_SECONDS_BEFORE_THE_STOP,
    ONE_SECOND_BEFORE_THE_STOP
  }

  @TempDir private Path top;
  private World world;
  private SimulatedMachine machine;
  private Node node;

  @ParameterizedTest
  @CsvSource({
    "true,                                        false, false, false",
    "mv data other; mv other data,                false, false, false",
    "rm -r data; cp -a backup data,               true, true, true",
    "rm -r data; cp -r backup data,               true, true, true",
    "rm -r data; tar xf backup.tar,               true, true, true",
    "rm -r data; mv backup data,                  true, true, true",
    "tar xf backup.tar,                           true, true, true",
    "cp -a backup/. data,                         true, true, true",
    "cp -r backup/. data,                         true, true, true",
    "rsync -aI --delete backup/ data,             true, true, true",
    "rsync -ac --inplace --delete backup/ data,   true, true, true",
    "rsync -rc --inplace backup/ data,            true, true, false",
    "chmod -R g+r data,                           true, true, true",
    "touch data/lanes/seal-*,                     true, true, true"
  })
  void aStartNoticesARestore(String restore, boolean stopped, boolean earlier, boolean lastSecond)
      throws Exception {
    List<Boolean> noticed = new ArrayList<>();
    for (Backup backup : Backup.values()) {
      noticed.add(isNoticed(backup, restore));
    }
    assertThat(noticed).containsExactly(stopped, earlier, lastSecond);
  }

  @Test
  void aNodeThatWaitsOnAnEmptyFolderDoesNotSealABackupThatIsCopiedIntoIt() throws Exception {
    begin(top);
    machine.kill();
    run(top, "cp -r data backup; rm -r data/*");
    machine.start();
    world.runFor(SECOND);

    run(top, "sleep 0.1; cp -r backup/. data");
    Throwable halt = catchThrowable(() -> world.runFor(11 * SECOND));
    machine.kill();
    machine.start();

    assertThat(node.status().folder()).isEqualTo(CopiedFolder.State.COPY);
    assertThat(halt).hasStackTraceContaining("lanes/seal was overwritten");
  }

  private void begin(Path dir) throws Exception {
    var disk = new FolderDisk(Files.createDirectory(dir.resolve("data")));
    world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    machine = world.machine(0);
    world.boot(host -> (from, message) -> {});
    for (String emptyFile : machine.disk().paths()) {
      disk.open(emptyFile).close();
    }
    machine.kill();
    machine.install(
        host -> {
          node = Node.open(with(disk, host));
          return node::receive;
        });
    machine.start();
    world.runFor(2 * SECOND);
    assertThat(node.status().frontier()).isPositive();
  }

  private boolean isNoticed(Backup backup, String restore) throws Exception {
    Path dir = Files.createDirectory(top.resolve(backup.name()));
    begin(dir);
    if (backup == Backup.OF_A_STOPPED_NODE) {
      machine.kill();
    }
    run(dir, "cp -a data backup; tar cf backup.tar data; sleep 0.1");
    machine.start();
    world.runFor(backup == Backup.ELEVEN_SECONDS_BEFORE_THE_STOP ? 11 * SECOND : SECOND);
    machine.kill();
    run(dir, "sleep 0.1; " + restore);
    machine.start();
    return node.status().folder() != CopiedFolder.State.CURRENT;
  }

  private static Host with(FolderDisk disk, Host host) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (proxy, call, args) -> call.getName().equals("disk") ? disk : call.invoke(host, args));
  }

  private static void run(Path dir, String script) throws Exception {
    int exit = new ProcessBuilder("sh", "-ec", script).directory(dir.toFile()).start().waitFor();
    assumeTrue(exit != NOT_INSTALLED, script);
    assertThat(exit).as(script).isZero();
  }
}
