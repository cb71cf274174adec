package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Result;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the plugin in the folder {@code -Dold.plugin} and this one in turn, on a real worker. It
 * prints how late finals are under a light load, and how many records of a backlog a second of the
 * worker's CPU takes. No build runs it: see journal/kafka-intake.md.
 */
@Tag("slow")
class IntakeBenchmark {
  private static final int KEYS = 200;
  private static final int BACKLOG = 500_000;
  private static final int WINDOWS = 15;

  private final Random random = new Random();
  private final long[] cents = new long[KEYS];
  private long written;

  @RepeatedTest(6)
  void run(RepetitionInfo round, @TempDir Path dir) throws Exception {
    boolean isOld = round.getCurrentRepetition() % 2 == 1;
    KafkaRelease release = KafkaRelease.fetch("4.4.0", dir.resolve("release"));
    if (isOld) {
      Path old = Path.of(System.getProperty("old.plugin"));
      Files.createSymbolicLink(release.plugins().resolve("tidemark"), old);
    } else {
      release.installTidemark();
    }
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "", release);
        var cluster = LocalCluster.start(spec).awaitReady();
        var ledger = new Ledger(kafka, cluster);
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap(), "batch.size", 1 << 17),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic("events", 4);
      kafka.compileFully();
      kafka.startWorker();
      kafka.add("in", Payments.sink(cluster, "events"));
      kafka.awaitTask("in", "RUNNING");
      long first = ledger.windowOfThePresent();
      List<Long> delaysMs = delaysUnderALightLoad(ledger, producer);
      readABacklog(kafka, ledger, producer);
      Duration cpu = readABacklog(kafka, ledger, producer);

      assertThat(finalCents(cluster, ledger, first)).isEqualTo(cents);
      System.out.printf(
          "%s: finals after %d ms at the median and %d at worst; %d records for each CPU second%n",
          isOld ? "old" : "new",
          delaysMs.get(WINDOWS / 2),
          delaysMs.get(WINDOWS - 1),
          BACKLOG * 1_000L / cpu.toMillis());
    }
  }

  /** From each window's end, at 2,000 records a second, once the task's first waits are over. */
  private List<Long> delaysUnderALightLoad(Ledger ledger, KafkaProducer<String, String> producer)
      throws Exception {
    var timer = Executors.newSingleThreadScheduledExecutor();
    timer.scheduleAtFixedRate(() -> write(producer, 20), 0, 10, TimeUnit.MILLISECONDS);
    List<Long> delaysMs = new ArrayList<>();
    for (long window = ledger.windowOfThePresent() + 10 * Micros.SECOND;
        delaysMs.size() < WINDOWS; ) {
      if (ledger.isFinal(window, Duration.ofSeconds(20))) {
        window += Micros.SECOND;
        delaysMs.add(System.currentTimeMillis() - window / Micros.MILLI);
      }
    }
    timer.shutdown();
    assertThat(timer.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    return delaysMs.stream().sorted().toList();
  }

  /** Returns the worker's CPU time. */
  private Duration readABacklog(
      KafkaFixture kafka, Ledger ledger, KafkaProducer<String, String> producer) throws Exception {
    kafka.setPaused("in", true);
    write(producer, BACKLOG);
    producer.flush();
    Duration before = kafka.workerCpu();
    kafka.setPaused("in", false);
    ledger.awaitCommitted("in", written);
    return kafka.workerCpu().minus(before);
  }

  /** The busiest key gets about a sixth. */
  private void write(KafkaProducer<String, String> producer, int count) {
    for (int i = 0; i < count; i++, written++) {
      int key = (int) (KEYS * Math.pow(random.nextDouble(), 3));
      int amount = random.nextInt(100_000);
      cents[key] += amount;
      String value =
          "{\"kind\": \"authorization\", \"amount\": " + amount + ", \"device\": \"till-7\"}";
      producer.send(new ProducerRecord<>("events", "m" + key, value));
    }
  }

  private static long[] finalCents(LocalCluster cluster, Ledger ledger, long first)
      throws Exception {
    long last = ledger.windowOfThePresent();
    while (!ledger.isFinal(last, Duration.ofSeconds(5))) {
      Thread.sleep(100);
    }
    long[] sums = new long[KEYS];
    try (var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      for (long window = first; window <= last; window += Micros.SECOND) {
        List<CompletableFuture<Result>> results = new ArrayList<>();
        for (int key = 0; key < KEYS; key++) {
          results.add(client.result("m" + key, window, Duration.ofSeconds(10)));
        }
        for (int key = 0; key < KEYS; key++) {
          sums[key] += results.get(key).get().totals().sum();
        }
      }
    }
    return sums;
  }
}
