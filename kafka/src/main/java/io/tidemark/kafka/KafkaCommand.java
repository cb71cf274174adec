package io.tidemark.kafka;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one task of the intake, without a worker. It has a process and jars of its own. */
@Command(
    name = "tidemark kafka",
    sortOptions = false,
    description =
        "Reads Kafka's topics into a cluster until it is stopped. Each record counts once, or becomes one dead letter. Processes of one name share the partitions, and take over from each other.",
    footer = {
      "%nExamples:",
      "  tidemark kafka --url http://127.0.0.1:7400 --brokers kafka:9092 \\",
      "    --topics events --dead-letters events-refused",
      "  tidemark kafka --config events-in.properties",
      "%nThe settings are in docs/reference/kafka.md."
    })
public final class KafkaCommand implements Callable<Integer> {
  private static final long STOP_SECONDS = 30;

  @Option(names = "--brokers", paramLabel = "HOST:PORT,...", description = "A few of Kafka's.")
  private @Nullable String brokers;

  @Option(names = "--topics", paramLabel = "TOPIC,...", description = "Those to read.")
  private @Nullable String topics;

  @Option(
      names = "--dead-letters",
      paramLabel = "TOPIC",
      description = "Gets the records that are refused. Without it, a refusal ends the command.")
  private @Nullable String letters;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Offsets and holds go by it, as by a connector's. Default: tidemark.")
  private @Nullable String name;

  @Option(
      names = "--url",
      paramLabel = "URL,...",
      description = "A few of the cluster's nodes. Default: $TIDEMARK_URL.")
  private @Nullable String nodes;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "One that may hold. Default: $TIDEMARK_TOKEN, which other users can't see.")
  private @Nullable String token;

  @Option(names = "--ca", paramLabel = "FILE", description = "Who signed the nodes' certificates.")
  private @Nullable String authority;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Settings, as a connector has them. The other options override these.")
  private @Nullable Path config;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "One such setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  private volatile boolean isStopping;

  public static void main(String[] args) {
    logByDefault("defaultLogLevel", "warn");
    logByDefault("showDateTime", "true");
    logByDefault("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.exit(new CommandLine(new KafkaCommand()).execute(args));
  }

  private static void logByDefault(String setting, String value) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + setting, value);
  }

  @Override
  public Integer call() {
    var stopped = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndAwait(stopped)));
    try (KafkaIntake intake = KafkaIntake.start(new IntakeOptions(values()))) {
      for (boolean isAnnounced = false; !isStopping; intake.step()) {
        if (!isAnnounced && intake.isReady()) {
          isAnnounced = true;
          System.err.println("The intake runs. Records that are written from now on count.");
        }
      }
      return 0;
    } catch (IOException e) {
      System.err.println("tidemark kafka: A file can't be read. " + e);
      return 1;
    } catch (KafkaException e) {
      System.err.println("tidemark kafka: " + messageOf(e));
      return e instanceof ConfigException ? 2 : 1;
    } finally {
      stopped.countDown();
    }
  }

  /** Kafka's clients hide what is wrong with a setting behind a message of their own. */
  private static String messageOf(KafkaException failure) {
    List<String> messages = new ArrayList<>();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String message = cause.getMessage();
      if (message != null && messages.stream().noneMatch(said -> said.contains(message))) {
        messages.add(message);
      }
    }
    return String.join(" ", messages);
  }

  private void stopAndAwait(CountDownLatch stopped) {
    isStopping = true;
    try {
      if (!stopped.await(STOP_SECONDS, TimeUnit.SECONDS)) {
        System.err.println("tidemark kafka: The next run gets some records again.");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Map<String, String> values() throws IOException {
    Map<String, String> values = new HashMap<>();
    values.put(IntakeOptions.NAME, "tidemark");
    override(values, TidemarkOptions.NODES, System.getenv("TIDEMARK_URL"));
    override(values, TidemarkOptions.TOKEN, System.getenv("TIDEMARK_TOKEN"));
    if (config != null) {
      var file = new Properties();
      try (Reader in = Files.newBufferedReader(config)) {
        file.load(in);
      }
      file.stringPropertyNames().forEach(key -> values.put(key, file.getProperty(key)));
    }
    values.putAll(settings);
    override(values, IntakeOptions.BROKERS, brokers);
    override(values, IntakeOptions.TOPICS, topics);
    override(values, IntakeOptions.LETTER_TOPIC, letters);
    override(values, IntakeOptions.NAME, name);
    override(values, TidemarkOptions.NODES, nodes);
    override(values, TidemarkOptions.AUTHORITY, authority);
    override(values, TidemarkOptions.TOKEN, token);
    if (!values.containsKey(IntakeOptions.BROKERS)) {
      throw new ConfigException("Give --brokers, or set %s.".formatted(IntakeOptions.BROKERS));
    }
    if (!values.containsKey(TidemarkOptions.NODES)) {
      throw new ConfigException("Say which cluster: --url http://HOST:PORT.");
    }
    return values;
  }

  private static void override(Map<String, String> values, String key, @Nullable String given) {
    if (given != null) {
      values.put(key, given);
    }
  }
}
