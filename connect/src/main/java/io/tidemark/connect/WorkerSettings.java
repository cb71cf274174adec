package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;

/** Refuses the settings of a worker and its consumer with which the sink would lose records. */
class WorkerSettings {
  static final String DEAD_LETTER_TOPIC = "errors.deadletterqueue.topic.name";

  private static final String REBALANCE_DELAY = "scheduled.rebalance.max.delay.ms";
  private static final String SESSION_TIMEOUT = "session.timeout.ms";

  /** For a task to start, join its group and begin on the backlog. */
  private static final long RESTART_MS = 15_000;

  /** A time for which no task reads a partition. */
  private record Outage(String cause, long millis, String remedy) {
    String describe() {
      return "%s can stop the sink for %d ms (%s).".formatted(cause, millis, remedy);
    }
  }

  private final AbstractConfig worker;
  private final AbstractConfig connector;

  WorkerSettings(AbstractConfig worker, AbstractConfig connector) {
    this.worker = worker;
    this.connector = connector;
  }

  /** The consumer's settings, put together as the worker does it, but for its client id. */
  Map<String, Object> consumer() {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", worker.getList("bootstrap.servers"));
    settings.put("enable.auto.commit", "false");
    settings.put("auto.offset.reset", "earliest");
    settings.putAll(worker.originalsWithPrefix("consumer."));
    settings.putAll(connector.originalsWithPrefix("consumer.override."));
    settings.remove("client.id");
    return settings;
  }

  boolean hasDeadLetterTopic() {
    return !text(connector, DEAD_LETTER_TOPIC).isEmpty();
  }

  /** A converter has the settings of whoever names it: the connector, or else the worker. */
  String fixedSchema(String converter) {
    return text(
        text(connector, converter).isEmpty() ? worker : connector, converter + ".schema.content");
  }

  /** Names every setting that must change. A connector can't change them by itself. */
  void requireSafe() {
    List<String> faults = new ArrayList<>();
    check(faults, "isolation.level", "read_committed", "aborted transactions would count");
    check(faults, "group.protocol", "classic", "the worker can fail a task in any rebalance");
    check(faults, "enable.auto.commit", "false", "offsets would pass records that are not saved");
    check(faults, "auto.offset.reset", "earliest", "a new partition is not read from its start");
    if (text(connector, "errors.tolerance").equalsIgnoreCase("all") && !hasDeadLetterTopic()) {
      faults.add(
          "With errors.tolerance=all, the worker drops records that it can't convert. Set %s."
              .formatted(DEAD_LETTER_TOPIC));
    }
    if (!fixedSchema("value.converter").isEmpty()) {
      faults.add(
          "With value.converter.schema.content, the converter changes amounts and drops times. Remove it, and set value.converter.schemas.enable=false.");
    }
    if (!faults.isEmpty()) {
      throw new ConnectException(String.join(" ", faults));
    }
  }

  private void check(List<String> faults, String name, String needed, String harm) {
    String value = consumerValue(name);
    if (!value.equalsIgnoreCase(needed)) {
      faults.add(
          "With %s=%s, %s. Set consumer.override.%s=%s."
              .formatted(name, value, harm, name, needed));
    }
  }

  /** A record that has waited for longer than the horizon can never count. */
  void requireOutagesWithin(long horizonMicros) {
    long holdMs = ConnectorOptions.holdMs(connector);
    long roomMs = horizonMicros / Micros.MILLI - holdMs - RESTART_MS;
    List<Outage> tooLong = outages().stream().filter(each -> each.millis() > roomMs).toList();
    if (!tooLong.isEmpty()) {
      long longestMs = tooLong.stream().mapToLong(Outage::millis).max().orElseThrow();
      throw new ConnectException(
          ("The sink could lose records, since none counts once it is older than the cluster's horizon, %s."
                  + " After %s=%d and %d ms for a restart, that leaves %d ms for an outage. %s"
                  + " Change those settings, or use a cluster with horizon=%ds or more.")
              .formatted(
                  Micros.format(horizonMicros),
                  ConnectorOptions.HOLD_MS,
                  holdMs,
                  RESTART_MS,
                  Math.max(0, roomMs),
                  tooLong.stream().map(Outage::describe).collect(Collectors.joining(" ")),
                  (longestMs + holdMs + RESTART_MS + 999) / 1_000));
    }
  }

  private List<Outage> outages() {
    return List.of(
        new Outage(
            "A dead worker",
            takeoverMs(),
            "on every worker, set %s=0 and keep %s short"
                .formatted(REBALANCE_DELAY, SESSION_TIMEOUT)),
        consumerOutage("A dead consumer", SESSION_TIMEOUT),
        consumerOutage("A call that Kafka does not answer", "default.api.timeout.ms"),
        new Outage(
            "A pause or an open transaction",
            connector.getInt(ConnectorOptions.MAX_PAUSE_MS),
            "lower %s if none lasts that long".formatted(ConnectorOptions.MAX_PAUSE_MS)));
  }

  private Outage consumerOutage(String cause, String name) {
    return new Outage(
        cause, Long.parseLong(consumerValue(name)), "lower consumer.override." + name);
  }

  /** A standalone worker has no group, and the eager protocol moves tasks without a delay. */
  private long takeoverMs() {
    if (!worker.values().containsKey(REBALANCE_DELAY)) {
      return 0;
    }
    boolean isEager = worker.getString("connect.protocol").equalsIgnoreCase("eager");
    long delayMs = isEager ? 0 : worker.getInt(REBALANCE_DELAY);
    return delayMs + worker.getInt(SESSION_TIMEOUT);
  }

  private String consumerValue(String name) {
    Object usual = requireNonNull(ConsumerConfig.configDef().defaultValues().get(name));
    return Objects.toString(consumer().get(name), usual.toString()).trim();
  }

  private static String text(AbstractConfig config, String name) {
    return Objects.toString(config.originals().get(name), "").trim();
  }
}
