package io.tidemark.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.tidemark.cli.Main;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Shows a JVM what nodes and gateways do: it runs three nodes and a gateway with TLS, in a folder
 * of their own. Events and subscribers stay in the calling JVM, so that none of their code is
 * saved.
 */
final class CacheTraining {
  private static final List<String> NODES = List.of("virginia-0", "us-west-0", "london-0");
  private static final String GATEWAY = "virginia-g0";

  /** So many finals reach the subscribers before it ends. Each of two stages has one a second. */
  private static final int FINALS = 6;

  private static final int BATCH_EVENTS = 100;
  private static final long BATCH_MILLIS = 5;
  private static final int KEYS = 100_000;

  /** For the finals, and again for saving the cache. Each takes seconds on an idle machine. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path dir;
  private final Path config;
  private final Path log;
  private final SplittableRandom random = new SplittableRandom(1);
  private long events;

  private CacheTraining(Path dir) {
    this.dir = dir;
    this.config = dir.resolve(ClusterFile.NAME);
    this.log = dir.resolve("log");
  }

  /** The JVM that is trained. It takes the cluster file, and ends with its standard input. */
  public static void main(String[] args) {
    List<String> nodes = new ArrayList<>(List.of("node", "--config", args[0]));
    NODES.forEach(name -> nodes.addAll(List.of("--name", name)));
    new Thread(() -> Main.main(nodes.toArray(String[]::new))).start();
    Main.main(new String[] {"gateway", "--config", args[0], "--name", GATEWAY});
  }

  static void run(List<String> flags) throws IOException, InterruptedException {
    var training = new CacheTraining(Files.createTempDirectory("tidemark-cache"));
    try {
      training.train(flags);
    } finally {
      Folders.delete(training.dir);
    }
  }

  private void train(List<String> flags) throws IOException, InterruptedException {
    int port = Ports.findFree(2 * NODES.size() + 1);
    command("init", "--port=" + port, "--clock-bound=20ms", "--gateways=127.0.0.1@virginia");
    Process jvm = start(flags);
    try {
      command("found", "--token=" + token());
      load();
      jvm.getOutputStream().close();
      if (!jvm.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS) || jvm.exitValue() != 0) {
        throw failure("Java did not save it.");
      }
    } finally {
      jvm.descendants().forEach(ProcessHandle::destroyForcibly);
      jvm.destroyForcibly().waitFor();
    }
  }

  private Process start(List<String> flags) throws IOException {
    List<String> command = new ArrayList<>(flags);
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-Dtidemark.tethered=true", CacheTraining.class.getName(), config.toString()));
    var jvm =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    // They are meant for this machine's real node, whose notes and agents it must not touch.
    jvm.environment()
        .keySet()
        .removeIf(name -> name.matches("TIDEMARK_.*|_?JAVA_(TOOL_)?OPTIONS|JDK_JAVA_OPTIONS"));
    return jvm.start();
  }

  /** What it says goes to the log, since its advice is not for the reader of this command. */
  private void command(String verb, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(verb, "--dir=" + dir));
    arguments.addAll(List.of(options));
    PrintStream usual = System.err;
    int exit;
    try (var said = new PrintStream(Files.newOutputStream(log, CREATE, APPEND), true, UTF_8)) {
      System.setErr(said);
      var writer = new PrintWriter(said, true, UTF_8);
      exit =
          Main.commandLine()
              .setOut(writer)
              .setErr(writer)
              .execute(arguments.toArray(String[]::new));
    } finally {
      System.setErr(usual);
    }
    if (exit != 0) {
      throw failure("`" + verb + "` failed.");
    }
  }

  private void load() throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.read(config);
    var finals = new CountDownLatch(FINALS);
    try (var direct = connect(IntStream.range(0, NODES.size()).mapToObj(file::clientUrl).toList());
        var byGateway = connect(List.of(GatewaysFile.read(config).get(0).client().url(true)))) {
      for (Stage stage : List.of(Stage.TOTALS_FINAL, Stage.FINAL)) {
        var interest = new Interest(stage, new KeyFilter(0, 2, List.of()), false);
        direct.subscribe(interest, Position.at(nowMicros()), new FinalsCounter(finals));
      }
      long deadline = System.nanoTime() + PATIENCE.toNanos();
      while (!finals.await(BATCH_MILLIS, TimeUnit.MILLISECONDS)) {
        if (System.nanoTime() - deadline > 0) {
          throw failure("Its cluster gave no finals.");
        }
        direct.trySend(random.nextInt(NODES.size()), batch(), BATCH_EVENTS, receipts -> {});
        byGateway.trySendToGateway(0, batch(), BATCH_EVENTS, receipts -> {});
      }
    }
  }

  private TidemarkClient connect(List<String> seeds) throws IOException {
    return TidemarkClient.connect(
        new ClientConfig(seeds)
            .token(token())
            .trust(dir.resolve("tls/ca.pem"))
            .maxBytesInFlight(1 << 20));
  }

  private String token() {
    return new Credentials(dir).token(Permission.ADMINISTER);
  }

  /** A few keys are busy, and most are quiet. */
  private byte[] batch() {
    var run = new EventWriter(64 * BATCH_EVENTS);
    for (int n = 0; n < BATCH_EVENTS; n++) {
      String id = "e" + events++;
      String key = "m" + (int) Math.pow(KEYS, random.nextDouble());
      Event event =
          random.nextBoolean()
              ? Event.authorization(id, key, random.nextLong(-1_000, 50_000))
              : Event.signal(id, key);
      run.add(event.withDevice("d" + random.nextInt(KEYS)).withSent(nowMicros()));
    }
    return run.toBytes();
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  private SetupException failure(String what) throws IOException {
    return new SetupException(
        "There is no cache, so starts take longer. %s Its log:%n%s"
            .formatted(what, Files.readString(log)));
  }

  /** Counts windows that have results. */
  private static final class FinalsCounter implements Subscription.Listener {
    private final CountDownLatch finals;
    private long newestWindow = Micros.BEGINNING;

    FinalsCounter(CountDownLatch finals) {
      this.finals = finals;
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {
      if (block.window() > newestWindow) {
        newestWindow = block.window();
        finals.countDown();
      }
    }

    @Override
    public void onEnd(Answer why) {}
  }
}
