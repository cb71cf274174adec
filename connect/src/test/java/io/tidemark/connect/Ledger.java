package io.tidemark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes records, and finds what has become of them since it was opened. */
final class Ledger implements AutoCloseable {
  final Admin admin;
  private final KafkaFixture kafka;
  private final KafkaProducer<String, byte[]> producer;
  private final TidemarkClient client;
  private final long firstWindow;

  Ledger(KafkaFixture kafka, LocalCluster cluster) throws Exception {
    this.kafka = kafka;
    Map<String, Object> brokers = Map.of("bootstrap.servers", kafka.bootstrap());
    admin = Admin.create(brokers);
    producer = new KafkaProducer<>(brokers, new StringSerializer(), new ByteArraySerializer());
    client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
    firstWindow = windowOfThePresent() + Micros.SECOND;
    Thread.sleep(1_000);
  }

  /** The JSON has ' in place of ". */
  void write(String topic, int partition, String key, String json) throws Exception {
    write(topic, partition, key, json.replace('\'', '"').getBytes(UTF_8));
  }

  void write(String topic, int partition, String key, byte[] value) throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, key, value)).get();
  }

  long windowOfThePresent() {
    return client.layout().settings().windowOf(System.currentTimeMillis() * Micros.MILLI);
  }

  boolean isFinal(long window, Duration wait) throws Exception {
    return client.result("any", window, wait).get().stage() == Stage.FINAL;
  }

  /** The key's events in all windows until now, once those are final. */
  List<Event> counted(String key) throws Exception {
    List<Event> events = new ArrayList<>();
    for (long window = firstWindow, last = windowOfThePresent(); window <= last; ) {
      if (client.result(key, window, Duration.ofSeconds(5)).get().stage() == Stage.FINAL) {
        String cursor = null;
        do {
          Answer.Events page = client.events(key, window, cursor, 1_000, Duration.ZERO).get();
          events.addAll(page.events());
          cursor = page.next();
        } while (cursor != null);
        window += Micros.SECOND;
      }
    }
    return events;
  }

  List<Long> amounts(String key) throws Exception {
    return counted(key).stream().map(Event::amount).toList();
  }

  /** Those that are committed. */
  List<ConsumerRecord<String, String>> letters() {
    return committedIn("dead");
  }

  /** In the topic's first partition. */
  List<ConsumerRecord<String, String>> committedIn(String topic) {
    var only = List.of(new TopicPartition(topic, 0));
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", kafka.bootstrap(), "isolation.level", "read_committed"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(only);
      consumer.seekToBeginning(only);
      long end = consumer.endOffsets(only).get(only.get(0));
      List<ConsumerRecord<String, String>> letters = new ArrayList<>();
      while (consumer.position(only.get(0)) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(letters::add);
      }
      return letters;
    }
  }

  static String header(ConsumerRecord<?, ?> letter, String name) {
    return new String(letter.headers().lastHeader("__connect.errors." + name).value(), UTF_8);
  }

  Map<TopicPartition, OffsetAndMetadata> offsets(String name) throws Exception {
    return admin.listConsumerGroupOffsets("connect-" + name).partitionsToOffsetAndMetadata().get();
  }

  /** Of the intake named "in". It is 0 until that has any. */
  int members() throws Exception {
    boolean exists =
        admin.listGroups().all().get().stream()
            .anyMatch(group -> group.groupId().equals("connect-in"));
    return exists
        ? admin
            .describeConsumerGroups(List.of("connect-in"))
            .all()
            .get()
            .get("connect-in")
            .members()
            .size()
        : 0;
  }

  void awaitFinalOfThePresent() throws Exception {
    long window = windowOfThePresent();
    while (!isFinal(window, Duration.ofSeconds(5))) {
      Thread.sleep(100);
    }
  }

  /** Until the offsets of all that intake's partitions add up to so many records. */
  void awaitCommitted(String name, long records) throws Exception {
    while (offsets(name).values().stream().mapToLong(OffsetAndMetadata::offset).sum() != records) {
      Thread.sleep(200);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    client.close();
  }
}
