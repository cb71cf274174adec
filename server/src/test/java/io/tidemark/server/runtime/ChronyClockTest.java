package io.tidemark.server.runtime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every chronyd here runs with {@code -x}, and so never touches the system's clock. */
class ChronyClockTest {
  private static final Path CHRONYD = Path.of("/usr/sbin/chronyd");

  @TempDir private Path folder;
  private final List<Process> daemons = new ArrayList<>();

  @AfterEach
  void stop() {
    daemons.forEach(daemon -> daemon.destroyForcibly().onExit().join());
  }

  @Test
  void theBoundIsOffsetPlusDispersionPlusHalfTheDelay() throws IOException {
    String tracking =
        "A9FEA97B,169.254.169.123,4,1700000000.1,-0.000250000,0.0,0.0,1.5,0.0,0.02,0.004000000,0.001000000,16.1,";

    assertThat(ChronyTracking.parse(tracking + "Normal").boundMicros())
        .isEqualTo(250 + 1_000 + 2_000);
    assertThatThrownBy(() -> ChronyTracking.parse(tracking + "Not synchronised"))
        .hasMessageContaining("not synchronised");
  }

  @Test
  void aHardwareClockWithoutADelayIsNoticed() throws IOException {
    String tracking =
        "50484330,PHC0,%d,1700000000.1,0.0,0.0,0.0,1.5,0.0,0.02,%s,0.000003,1.0,Normal";

    assertThat(ChronyTracking.parse(tracking.formatted(1, "0.000000001")).takesReferenceAsExact())
        .isTrue();
    assertThat(ChronyTracking.parse(tracking.formatted(1, "0.000100000")).takesReferenceAsExact())
        .isFalse();
    assertThat(ChronyTracking.parse(tracking.formatted(3, "0.000000001")).takesReferenceAsExact())
        .isFalse();
  }

  @Test
  void theIntervalReachesTheTimeThatARealChronydBelieves() throws Exception {
    assumeTrue(Files.isExecutable(CHRONYD), "chrony is not installed");
    int ntpPort = freePort();
    int commandPort = freePort();
    var clock = new ChronyClock("-h", "127.0.0.1", "-p", String.valueOf(commandPort));
    clock.poll();
    assertThat(clock.read()).as("without a daemon").isNull();

    // The source seems 30 ms ahead of the system clock.
    chronyd(
        "source",
        "local stratum 1",
        "bindaddress 127.0.0.1",
        "port " + ntpPort,
        "allow 127.0.0.1",
        "cmdport 0");
    chronyd(
        "follower",
        "server 127.0.0.1 port " + ntpPort + " minpoll -4 maxpoll -4 offset 0.030",
        "port 0",
        "cmdport " + commandPort);
    for (int tries = 0; tries < 600 && clock.read() == null; tries++) {
      Thread.sleep(100);
      clock.poll();
    }

    long before = SystemTime.micros();
    Stamp stamp = clock.read();
    assertThat(stamp.latest()).isGreaterThanOrEqualTo(before + 30 * Micros.MILLI);
    assertThat(stamp.earliest()).isLessThanOrEqualTo(SystemTime.micros());

    stop();
    Thread.sleep(300);
    clock.poll();
    assertThat(clock.read().uncertainty())
        .as("after the daemon has gone")
        .isGreaterThan(stamp.uncertainty());
  }

  @Test
  void aStepWidensTheIntervalThoughARealChronydHasNotNoticedIt() throws Exception {
    assumeTrue(Files.isExecutable(CHRONYD), "chrony is not installed");
    int ntpPort = freePort();
    String commandPort = String.valueOf(freePort());
    chronyd(
        "source",
        "local stratum 1",
        "bindaddress 127.0.0.1",
        "port " + ntpPort,
        "allow 127.0.0.1",
        "cmdport 0");
    chronyd(
        "follower",
        "server 127.0.0.1 port " + ntpPort + " minpoll -1 maxpoll -1",
        "port 0",
        "cmdport " + commandPort);
    var stepMicros = new AtomicLong();
    var clock =
        new ChronyClock(
            List::of,
            () -> SystemTime.micros() + stepMicros.get(),
            "-h",
            "127.0.0.1",
            "-p",
            commandPort);
    for (int tries = 0; tries < 600 && clock.read() == null; tries++) {
      Thread.sleep(100);
      clock.poll();
    }

    // Without answers, chronyd may have stopped in a slew of 400 ppm, beside the crystal's drift.
    long narrowest =
        LongStream.range(0, 20).map(any -> clock.read().uncertainty()).min().orElseThrow();
    Thread.sleep(2_000);
    assertThat(clock.read().uncertainty() - narrowest).isGreaterThan(2 * 2 * 500);

    stepMicros.set(-5 * Micros.SECOND);
    for (int poll = 0; poll < 3; poll++) {
      clock.poll();
      long before = SystemTime.micros();
      assertThat(clock.read().latest()).isGreaterThanOrEqualTo(before);
    }
  }

  @Test
  void sourcesThatMerelyDisagreeHaveNotStartedOver() {
    String source = "192.0.2.1,%d,0,0,0.000,2000.000,0.000000000,4000.000000000\n";

    assertThat(ChronySources.haveStartedOver(source.formatted(0) + source.formatted(2))).isTrue();
    assertThat(ChronySources.haveStartedOver(source.formatted(0) + source.formatted(6))).isFalse();
  }

  @Test
  void anEditOfAnyFileThatTheConfigurationNamesIsNoticed() throws IOException {
    Path parts = Files.createDirectory(folder.resolve("chrony.d"));
    Path more = Files.createDirectory(folder.resolve("more"));
    Path single = Files.writeString(folder.resolve("single"), "");
    Path nested = Files.writeString(more.resolve("a.inc"), "Include " + single);
    Path part = Files.writeString(parts.resolve("a.conf"), "  include " + more + "/*.inc");
    Path config =
        Files.writeString(
            folder.resolve("chrony.conf"), "confdir " + folder.resolve("absent") + " " + parts);
    Instant started = Instant.now().plusSeconds(600);
    ChronyFiles.requireUnchangedSince(started, config);

    for (Path edited : List.of(config, parts, part, more, nested, single, folder)) {
      Files.setLastModifiedTime(edited, FileTime.from(started.plusSeconds(60)));
      assertThatThrownBy(() -> ChronyFiles.requireUnchangedSince(started, config))
          .hasMessageContaining(edited + " has changed");
      Files.setLastModifiedTime(edited, FileTime.fromMillis(0));
    }
    assertThatThrownBy(
            () -> ChronyFiles.requireUnchangedSince(Instant.now().minusSeconds(60), config))
        .as("though each file's time of modification was set back")
        .hasMessageContaining("has changed");
  }

  @Test
  void aDaemonThatIsItsOwnReferenceGivesNoBound() throws Exception {
    assumeTrue(Files.isExecutable(CHRONYD), "chrony is not installed");
    String port = String.valueOf(freePort());
    chronyd("alone", "local stratum 10", "port 0", "cmdport " + port);
    var tracking = new ProcessBuilder("chronyc", "-c", "-h", "127.0.0.1", "-p", port, "tracking");
    String said = "";
    for (int tries = 0; tries < 600 && !said.contains("Normal"); tries++) {
      Thread.sleep(100);
      said = new String(tracking.start().getInputStream().readAllBytes(), US_ASCII);
    }
    assertThat(said).contains("Normal");

    var clock = new ChronyClock("-h", "127.0.0.1", "-p", port);
    clock.poll();

    assertThat(clock.read()).isNull();
  }

  @Test
  void narrowingWaitsForADaemonThatSlewsGently() throws Exception {
    assumeTrue(Files.isExecutable(CHRONYD), "chrony is not installed");
    var clock =
        new ChronyClock(
            this::ourDaemons, SystemTime::micros, "-h", "127.0.0.1", "-p", "" + freePort());
    clock.poll();
    assertThat(clock.keepsDrift()).as("without a daemon").isFalse();

    chronyd("default", "port 0", "cmdport " + freePort());
    assertThat(ChronySlewRate.objection(ourDaemons(), new CommandShell()))
        .get()
        .asString()
        .contains("83333 ppm");
    stop();

    Path part = Files.createDirectory(folder.resolve("conf.d")).resolve("slew.conf");
    Files.writeString(part, "maxslewrate 400\n");
    Path config =
        Files.write(
            folder.resolve("chrony.conf"),
            List.of(
                "port 0",
                "cmdport " + freePort(),
                "bindcmdaddress /",
                "pidfile " + folder.resolve("file.pid"),
                "confdir " + part.getParent()));
    start("file", List.of("-f", config.toString()));
    var later =
        new ChronyClock(
            this::ourDaemons, SystemTime::micros, "-h", "127.0.0.1", "-p", "" + freePort());
    later.poll();
    assertThat(later.keepsDrift()).isTrue();

    Files.setLastModifiedTime(part, FileTime.from(Instant.now().plusSeconds(60)));
    assertThat(ChronySlewRate.objection(ourDaemons(), new CommandShell()))
        .get()
        .asString()
        .contains("has changed");
    stop();
    chronyd("quick", "port 0", "cmdport " + freePort(), "maxslewrate 1000");
    assertThat(ChronySlewRate.objection(ourDaemons(), new CommandShell()))
        .get()
        .asString()
        .contains("1000 ppm");
    later.poll();
    assertThat(later.keepsDrift()).as("after a restart with another rate").isFalse();
  }

  /** Other programs on this machine may run a chronyd too. */
  private List<ProcessHandle> ourDaemons() {
    return ChronySlewRate.daemons().stream()
        .filter(found -> daemons.stream().anyMatch(ours -> ours.pid() == found.pid()))
        .toList();
  }

  private void chronyd(String name, String... directives) throws IOException {
    List<String> all =
        new ArrayList<>(List.of("bindcmdaddress /", "pidfile " + folder.resolve(name + ".pid")));
    all.addAll(List.of(directives));
    start(name, all);
  }

  private void start(String name, List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                CHRONYD.toString(), "-x", "-d", "-U", "-4", "-u", System.getProperty("user.name")));
    command.addAll(arguments);
    daemons.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(name + ".log").toFile())
            .start());
  }

  private static int freePort() throws IOException {
    try (var socket = new DatagramSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
