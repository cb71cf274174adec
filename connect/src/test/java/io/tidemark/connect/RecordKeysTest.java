package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.connect.converters.IntegerConverter;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.StringConverter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker reads records' own keys with Kafka's converters and transforms. */
@Tag("slow")
@Timeout(280)
class RecordKeysTest {
  private static final String TRANSFORMS = "org.apache.kafka.connect.transforms.";
  private static final String TILL =
      "{'schema': {'type': 'struct', 'fields': [{'field': 'device', 'type': 'int32'},"
          + " {'field': 'till', 'type': 'int8'}]}, 'payload': %s}";

  /** A payment, and the key that the worker makes for it. Its JSON has ' in place of ". */
  private record Payment(String sink, String written, String more, String key, boolean counts) {}

  private static final List<Payment> PAYMENTS =
      List.of(
          refused("json", "4111 1111 1111 1111", "4111"),
          refused("json", "'m1' 'm2'", "m1"),
          refused("json", "89014103211118510720", "-3219617157429247360"),
          counted("json", " 4111111111111111\n", "4111111111111111"),
          counted("json", "'4112 1111'", "4112 1111"),
          new Payment("json", "4113 1111", ", 'key': '4113'", "4113", true),
          new Payment("replaced", "4114 1111", ", 'device': 'm3'", "m3", true),
          refused("typed", "{'schema': {'type': 'int32'}, 'payload': 4294967338}", "42"),
          refused("typed", "{'schema': {'type': 'int64'}, 'payload': 'm4'}", "0"),
          refused("typed", "{'schema': null, 'payload': 18446744073709551659}", "43"),
          counted("typed", "{'schema': {'type': 'int32'}, 'payload': 44}", "44"),
          refused("member", TILL.formatted("{'device': 1, 'device': 45, 'till': 1}"), "45"),
          refused("member", TILL.formatted("{'device': 46.7, 'till': 1}"), "46"),
          counted("member", TILL.formatted("{'device': 47, 'till': 300, 'shop': 1}"), "47"),
          refused("member", device("'double'", "{'device': 'shop'}"), "0.0"),
          refused("member", device("'double'", "{'device': 'NaN'}"), "0.0"),
          refused("member", device("'boolean'", "{'device': 'shop'}"), "false"),
          refused("member", device("'float'", "{'device': 16777217}"), "1.6777216E7"),
          counted("member", device("'boolean'", "{'device': true}"), "true"),
          counted("member", device("'float'", "{'device': 0.1}"), "0.1"),
          refused("member", device("'int32', 'default': 50", "{'DEVICE': 7}"), "50"),
          refused("member", device("'int32', 'default': 51.7", "{}"), "51"),
          counted("member", device("'int32', 'default': 52", "{}"), "52"),
          counted(
              "member", device("'int32', 'default': 53", "{'device': null, 'shop': null}"), "53"),
          counted("member", device("'int32', 'default': 0.5", "{'device': 54, 'shop': 1}"), "54"),
          refused("typed", "{'schema': {'type': 'int8', 'default': 311}, 'payload': null}", "55"),
          refused("fixed", "4294967344", "48"),
          counted("fixed", "49", "49"),
          counted("text", "4115 1111 1111 1111", "4115 1111 1111 1111"),
          counted("text", "89014103211118510720", "89014103211118510720"),
          counted("binary", "1 23", "824193587"));

  private static final Map<String, Map<String, String>> SINKS =
      Map.of(
          "json", keys(JsonConverter.class, false, "cast"),
          "replaced", keys(JsonConverter.class, false, "replace,extract"),
          "typed", keys(JsonConverter.class, true, "cast"),
          "member", keys(JsonConverter.class, true, "extract,cast"),
          "fixed", withFixedSchema("{\"type\": \"int32\"}"),
          "text", keys(StringConverter.class, false, "cast"),
          "binary", keys(IntegerConverter.class, false, "cast"));

  @Test
  void onlyAKeyThatTheConverterHasCutOrForcedIsMalformed(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      for (String name : SINKS.keySet()) {
        kafka.createTopic(name, 1);
      }
      kafka.createTopic("dead", 1);
      kafka.startWorker();
      produce(kafka);
      long first = client.layout().settings().windowOf(System.currentTimeMillis() * Micros.MILLI);

      for (var keys : SINKS.entrySet()) {
        Map<String, String> sink = new HashMap<>(Payments.sink(cluster, keys.getKey()));
        // The records are older than the sink.
        sink.put("tidemark.time", "arrival");
        sink.putAll(keys.getValue());
        kafka.add(keys.getKey(), sink);
      }
      for (String name : SINKS.keySet()) {
        long end = PAYMENTS.stream().filter(one -> one.sink().equals(name)).count();
        while (!kafka.offsets(name).contains("\"kafka_offset\":" + end)) {
          Thread.sleep(200);
        }
      }

      Map<String, Long> expected = new TreeMap<>();
      Map<String, Long> counts = new TreeMap<>();
      long last = System.currentTimeMillis() * Micros.MILLI;
      for (Payment payment : PAYMENTS) {
        expected.put(payment.key(), payment.counts() ? 1L : 0L);
        counts.put(payment.key(), count(client, payment.key(), first, last));
      }
      assertThat(counts).isEqualTo(expected);
      assertThat(kafka.endOffset("dead"))
          .isEqualTo(PAYMENTS.stream().filter(one -> !one.counts()).count());
    }
  }

  private static String device(String type, String payload) {
    return "{'schema': {'type': 'struct', 'fields': [{'field': 'device', 'type': %s}]}, 'payload': %s}"
        .formatted(type, payload);
  }

  private static Payment counted(String sink, String written, String key) {
    return new Payment(sink, written, "", key, true);
  }

  private static Payment refused(String sink, String written, String key) {
    return new Payment(sink, written, "", key, false);
  }

  private static Map<String, String> keys(Class<?> converter, boolean typed, String transforms) {
    return Map.of(
        "key.converter",
        converter.getName(),
        "key.converter.schemas.enable",
        String.valueOf(typed),
        "transforms",
        transforms,
        "transforms.cast.type",
        TRANSFORMS + "Cast$Key",
        "transforms.cast.spec",
        "string",
        "transforms.extract.type",
        TRANSFORMS + "ExtractField$Key",
        "transforms.extract.field",
        "device",
        "transforms.replace.type",
        TRANSFORMS + "ValueToKey",
        "transforms.replace.fields",
        "device");
  }

  private static Map<String, String> withFixedSchema(String schema) {
    Map<String, String> settings = new HashMap<>(keys(JsonConverter.class, true, "cast"));
    settings.put("key.converter.schema.content", schema);
    return settings;
  }

  private static void produce(KafkaFixture kafka) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.bootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      for (Payment one : PAYMENTS) {
        String key = one.written().replace('\'', '"');
        String value = "{'kind': 'authorization', 'amount': 1" + one.more() + "}";
        producer.send(new ProducerRecord<>(one.sink(), key, value.replace('\'', '"'))).get();
      }
    }
  }

  private static long count(TidemarkClient client, String key, long first, long last)
      throws Exception {
    long count = 0;
    for (long window = first; window <= last; window += Micros.SECOND) {
      Result result;
      do {
        result = client.result(key, window, Duration.ofSeconds(10)).get();
      } while (result.stage() != Stage.FINAL);
      count += result.totals().count();
    }
    return count;
  }
}
