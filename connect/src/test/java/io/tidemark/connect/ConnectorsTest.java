package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.Main;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Events go from a topic through a real cluster and back into a topic, past a killed worker. */
@Tag("slow")
class ConnectorsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path dir;
  private KafkaFixture kafka;
  private KafkaProducer<String, String> producer;
  private KafkaConsumer<String, String> consumer;

  private final Map<String, Long> sentCents = new TreeMap<>();
  private final Map<String, Long> finalCents = new TreeMap<>();
  private final List<String> finals = new ArrayList<>();
  private final Map<String, String> deadLetters = new TreeMap<>();
  private final List<String> alerts = new ArrayList<>();
  private int sent;

  @Test
  void everyRecordCountsOnceAndEveryFinalIsWrittenOnce() throws Exception {
    // The long horizon and hold leave room for a restart on a busy machine.
    var spec =
        new LocalSpec(dir.resolve("cluster"))
            .nodes(3)
            .perProcess(3)
            .settings(Map.of("horizon", "5m"));
    try (var fixture = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec)) {
      kafka = fixture;
      kafka.createTopic("events", 2);
      kafka.createTopic("finals", 1);
      kafka.createTopic("dead", 1);
      kafka.createTopic("alerts", 1);
      kafka.createTopic("alerts-progress", 1);
      kafka.startWorker();
      addConnectors(cluster.awaitReady());
      try (var out = openProducer();
          var in = openConsumer()) {
        producer = out;
        consumer = in;
        runThroughACrash();
        List<String> expected = alertsOf(cluster);
        await("every alert", () -> alerts.size() >= expected.size());
        assertThat(alerts).hasSizeGreaterThan(10).startsWith(expected.toArray(String[]::new));
      }
    }

    assertThat(finals).isSorted().doesNotHaveDuplicates();
    assertThat(finalCents).isEqualTo(sentCents);
    assertThat(deadLetters).containsOnlyKeys("no-amount", "too-large", "too-wide", "too-old");
    assertThat(deadLetters.get("no-amount")).startsWith("malformed:");
    assertThat(deadLetters.get("too-large")).startsWith("malformed:");
    assertThat(deadLetters.get("too-wide")).startsWith("too-uncertain:");
    assertThat(deadLetters.get("too-old")).startsWith("past-horizon:");
  }

  /** All so far, as the command gives them. */
  private static List<String> alertsOf(LocalCluster cluster) throws IOException {
    var out = new StringWriter();
    Main.commandLine()
        .setOut(new PrintWriter(out))
        .execute(
            "views",
            "alerts",
            "busy",
            "--from=0",
            "--to=" + now(),
            "--json",
            "--dir=" + cluster.dir());
    List<String> all = new ArrayList<>();
    for (String line : out.toString().lines().toList()) {
      all.add(summaryOf(line));
    }
    return all;
  }

  private static String summaryOf(String alert) throws IOException {
    JsonNode json = new ObjectMapper().readTree(alert);
    return Stream.of("view", "key", "window_start", "window_end", "status", "grade", "values")
        .map(name -> json.required(name).toString())
        .collect(Collectors.joining(" "));
  }

  private void runThroughACrash() throws Exception {
    await("the first finals, and so the hold", () -> produce(false) && !finals.isEmpty());
    produce("no-amount", "{'kind': 'authorization'}");
    produce("too-large", "{'kind': 'authorization', 'amount': 18446744073709551621}");
    produce("too-wide", "{'kind': 'signal', 'earliest': %d, 'latest': %d}", now() - 600_000, now());
    produce("too-old", "{'kind': 'signal', 'sent': %d}", now() - 600 * Micros.SECOND);
    await("finals of stamped events", () -> produce(true) && finalCents.containsKey("stamped"));

    kafka.killWorker(0);
    int before = sent;
    await("a backlog", () -> produce(true) && sent > before + 400);
    kafka.startWorker();

    await("every cent", () -> total(finalCents) >= total(sentCents) && deadLetters.size() >= 4);
    // Whatever the restart may have doubled lies before this one.
    produce("~last", "{'kind': 'authorization', 'amount': 1}");
    sentCents.put("~last", 1L);
    await("the last final", () -> finalCents.containsKey("~last"));
  }

  /** Records without ids, so that the connector has to make stable ones. */
  private boolean produce(boolean withStamps) {
    for (int i = 0; i < 20; i++) {
      long cents = ++sent;
      boolean stamped = withStamps && i % 4 == 0;
      String key = stamped ? "stamped" : "m" + i;
      String stamp =
          stamped
              ? ", 'earliest': %d, 'latest': %d".formatted(now() - 500_000, now() - 400_000)
              : "";
      produce(key, "{'kind': 'authorization', 'amount': %d, 'vpn': true%s}", cents, stamp);
      sentCents.merge(key, cents, Long::sum);
    }
    return true;
  }

  private void produce(String key, String json, Object... values) {
    producer.send(new ProducerRecord<>("events", key, json.formatted(values).replace('\'', '"')));
  }

  private void addConnectors(LocalCluster cluster) throws Exception {
    var sink =
        Map.of(
            "connector.class", TidemarkSinkConnector.class.getName(),
            "topics", "events",
            "tidemark.nodes", cluster.address(0),
            "tidemark.hold.ms", "5000",
            "tidemark.max.pause.ms", "70000",
            "errors.deadletterqueue.topic.name", "dead");
    var source =
        Map.of(
            "connector.class",
            TidemarkSourceConnector.class.getName(),
            "topic",
            "finals",
            "tidemark.nodes",
            cluster.address(1),
            "exactly.once.support",
            "required");
    await("the worker", () -> kafka.tryToAdd("in", sink) && kafka.tryToAdd("out", source));
    String view =
        """
        ALTER TABLE events ADD vpn BOOLEAN;
        CREATE VIEW busy AS SELECT id, COUNT(*) AS n, SUM(amount) / 2 + 0.25 AS fraction,
          SUM(amount) FILTER (WHERE NOT vpn) AS nothing
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        WHERE key = 'm1' AND vpn GROUP BY id, window_start, window_end HAVING n > 0
        """;
    new MembersClient(cluster.addresses(), null, null)
        .runSql(view.getBytes(StandardCharsets.UTF_8), "busy", new PrintWriter(new StringWriter()));
    var ofView = new TreeMap<>(source);
    ofView.putAll(Map.of("topic", "alerts", "tidemark.view", "busy"));
    await("the source of alerts", () -> kafka.tryToAdd("alerts", ofView));
    kafka.awaitTask("in", "RUNNING");
  }

  private void await(String what, Callable<Boolean> done) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!done.call()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError(
            "Gave up on %s.%nSent %s%nFinal %s%nDead %s%n%s"
                .formatted(what, sentCents, finalCents, deadLetters, kafka.workerLog()));
      }
      Thread.sleep(50);
      if (consumer != null) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(10))) {
          take(record);
        }
      }
    }
  }

  private void take(ConsumerRecord<String, String> record) throws IOException {
    if (record.topic().equals("alerts")) {
      alerts.add(summaryOf(record.value()));
      return;
    }
    if (record.topic().equals("dead")) {
      byte[] why = record.headers().lastHeader("__connect.errors.exception.message").value();
      deadLetters.put(record.key(), new String(why, StandardCharsets.UTF_8));
      return;
    }
    JsonNode result = new ObjectMapper().readTree(record.value());
    finals.add(result.get("window") + " " + record.key());
    finalCents.merge(record.key(), result.at("/totals/sum").asLong(), Long::sum);
  }

  private KafkaProducer<String, String> openProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.bootstrap()),
        new StringSerializer(),
        new StringSerializer());
  }

  private KafkaConsumer<String, String> openConsumer() {
    var opened =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                kafka.bootstrap(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    opened.assign(
        Stream.of("finals", "dead", "alerts").map(topic -> new TopicPartition(topic, 0)).toList());
    return opened;
  }

  private static long total(Map<String, Long> cents) {
    return cents.values().stream().mapToLong(Long::longValue).sum();
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
