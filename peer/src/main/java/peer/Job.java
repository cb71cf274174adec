package peer;

import static org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;

import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The Flink process. For each byte on its input it prints the number of late events so far. */
public final class Job {
  static final LongAdder LATE = new LongAdder();

  public static void main(String[] args) throws Exception {
    Options options = new Options(args);
    var env = StreamExecutionEnvironment.createLocalEnvironment(options.number("parallelism"), config(options));

    var source = KafkaSource.<byte[]>builder()
        .setBootstrapServers(options.bootstrap()).setTopics("events").setDeserializer(new Bytes())
        .setProperty("max.poll.records", "10000")
        .setProperty("max.partition.fetch.bytes", "4194304")
        .setProperty("receive.buffer.bytes", "-1")
        .setProperty("commit.offsets.on.checkpoint", "false")
        .build();
    // Tracked per partition. Each partition has one producer, so clock offsets are the only disorder.
    Duration disorder = Duration.ofMillis(options.workload.outOfOrdernessMs());
    var watermarks = WatermarkStrategy.<byte[]>forBoundedOutOfOrderness(disorder)
        .withTimestampAssigner((event, ignored) -> Wire.time(event));
    DataStream<byte[]> events = env.fromSource(source, watermarks, "events");

    DataStream<byte[]> results = switch (options.text("job")) {
      case "window" -> Stock.totals(events);
      case "join" -> Stock.pairs(events, options.number("join-ms"));
      case "views" -> SqlViews.rows(env, events, Files.readString(options.file("sql", "peer")));
      default -> events.keyBy(event -> Wire.merchant(event) % Windows.SHARDS)
          .process(new Windows(options.job("both"), options.number("join-ms"), options.flag("dedupe")));
    };

    var sink = KafkaSink.<byte[]>builder()
        .setBootstrapServers(options.bootstrap())
        .setRecordSerializer(KafkaRecordSerializationSchema.<byte[]>builder()
            .setTopic("results").setValueSerializationSchema(new Bytes()).build())
        .setProperty("acks", "all")
        .setProperty("batch.size", "262144")
        .setProperty("send.buffer.bytes", "-1")
        .setProperty("linger.ms", options.text("linger-ms"))
        .setProperty("retry.backoff.ms", "10")
        .setProperty("retry.backoff.max.ms", "100")
        .setProperty("transaction.timeout.ms", "120000")
        .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE);
    if (options.flag("exactly-once")) {
      sink.setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE).setTransactionalIdPrefix("peer")
          .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING);
    }
    results.sinkTo(sink.build());

    JobClient job = env.executeAsync();
    while (job.getJobStatus().get() == JobStatus.INITIALIZING) Thread.sleep(50);
    while (System.in.read() >= 0) System.out.println(LATE.sum());
    Runtime.getRuntime().halt(0);
  }

  private static Configuration config(Options options) {
    Map<String, String> c = new HashMap<>();
    c.put("pipeline.object-reuse", "true");
    c.put("pipeline.generic-types", "false"); // never fall back to Kryo
    c.put("pipeline.auto-watermark-interval", "10ms");
    c.put("pipeline.max-parallelism", "" + 16 * options.number("parallelism"));
    c.put("execution.buffer-timeout.interval", options.text("buffer-ms") + "ms");
    c.put("execution.checkpointing.mode", "EXACTLY_ONCE");
    c.put("execution.checkpointing.interval", options.text("checkpoint-ms") + "ms");
    c.put("execution.checkpointing.dir", new java.io.File("checkpoints").toURI().toString());
    c.put("state.backend.type", "hashmap");
    c.put("taskmanager.memory.network.min", "256m");
    c.put("taskmanager.memory.network.max", "256m");
    if (options.job("views")) c.put("taskmanager.memory.managed.size", "1g"); // the windows' buffers
    c.put("rest.bind-port", "" + (options.number("port") + 6));
    c.put("blob.server.port", "" + (options.number("port") + 7));
    for (String key : "rest.address rest.bind-address jobmanager.bind-host taskmanager.bind-host".split(" ")) {
      c.put(key, "127.0.0.1");
    }
    return Configuration.fromMap(c);
  }

  private static final class Bytes implements KafkaRecordDeserializationSchema<byte[]>, SerializationSchema<byte[]> {
    @Override
    public byte[] serialize(byte[] result) { return result; }

    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<byte[]> out) {
      out.collect(record.value());
    }

    @Override
    public TypeInformation<byte[]> getProducedType() { return BYTE_PRIMITIVE_ARRAY_TYPE_INFO; }
  }
}
