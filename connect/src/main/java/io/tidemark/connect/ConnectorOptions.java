package io.tidemark.connect;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WrongSettingsException;
import io.tidemark.wire.Build;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connectors' settings. */
final class ConnectorOptions extends AbstractConfig {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorOptions.class);

  static final String VERSION = Build.CURRENT.version();

  /** The pause between a task's tries to connect. */
  static final long CONNECT_AGAIN_MS = 500;

  static final String NODES = "tidemark.nodes";
  static final String REGION = "tidemark.region";
  static final String TOKEN = "tidemark.token";
  static final String AUTHORITY = "tidemark.authority";
  // 'arrival' spares finals the wait for a hold. It is off because it files a backlog in the
  // windows in which the sink catches up. Choose it only if the records' own times mean nothing.
  // See journal/event-time-behind-kafka.md.
  static final String TIME = "tidemark.time";
  static final String MAX_PAUSE_MS = "tidemark.max.pause.ms";
  static final String HOLD_MS = "tidemark.hold.ms";
  // It takes records that have further fields. It is empty so that a misspelt field is not dropped
  // unnoticed. Name the fields that no result needs. See journal/switches.md.
  static final String IGNORE = "tidemark.ignore";
  static final String TOPIC = "topic";
  static final String PROGRESS_TOPIC = "tidemark.progress.topic";
  static final String FROM = "tidemark.from";
  static final String VIEW = "tidemark.view";
  // 'totals' writes a window sooner, by about 45 ms in six regions. It is off because its records
  // lack the pairs. Choose it if no consumer needs those. See journal/switches.md.
  static final String FINAL = "tidemark.final";

  private static final int DEFAULT_HOLD_MS = 5_000;

  /** By default Kafka lets a transaction stay open for 60 s, and looks for such every 10 s. */
  private static final int DEFAULT_MAX_PAUSE_MS = 70_000;

  static final ConfigDef SINK =
      common()
          .define(
              TIME,
              ConfigDef.Type.STRING,
              "record",
              ValidString.in("record", "arrival"),
              Importance.HIGH,
              "The window of a record without 'earliest' and 'latest'. 'record': that of its 'sent', or else of its Kafka timestamp. 'arrival': that in which a node takes it, however long it has waited.")
          .define(
              HOLD_MS,
              ConfigDef.Type.INT,
              null,
              Importance.MEDIUM,
              "How late, or out of order, records may reach Kafka. Every final waits this long. By default 5000, or with arrival time 0, which places no hold.")
          .define(
              MAX_PAUSE_MS,
              ConfigDef.Type.INT,
              DEFAULT_MAX_PAUSE_MS,
              Range.atLeast(0),
              Importance.MEDIUM,
              "The longest pause of the connector, or open transaction, that must lose no record. The sink starts only if the cluster's horizon covers it.")
          .define(
              IGNORE,
              ConfigDef.Type.LIST,
              "",
              ConnectorOptions::requireEventKept,
              Importance.MEDIUM,
              "Fields to leave out. Any other that an event does not have makes the record malformed.");

  static final ConfigDef SOURCE =
      common()
          .define(
              TOPIC,
              ConfigDef.Type.STRING,
              Importance.HIGH,
              "The topic that gets the finals, or the alerts.")
          .define(
              VIEW,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "A view, whose alerts are written in place of the finals.")
          .define(
              PROGRESS_TOPIC,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "For alerts, or if the cluster has 'keep': the topic whose records store the offset while no final comes. By default, that of the finals with '-progress' added. Empty writes none.")
          .define(
              FROM,
              ConfigDef.Type.LONG,
              0,
              Range.atLeast(0),
              Importance.MEDIUM,
              "The first window, in microseconds since the Unix epoch. 0 starts with the oldest that is kept.")
          .define(
              FINAL,
              ConfigDef.Type.STRING,
              "pairs",
              ValidString.in("pairs", "totals"),
              Importance.MEDIUM,
              "'pairs' writes whole results; 'totals' writes the totals alone, and sooner.");

  ConnectorOptions(ConfigDef definition, Map<String, String> values) {
    super(definition, values, false);
  }

  /** Empty for none. */
  String progressTopic() {
    return requireNonNullElse(getString(PROGRESS_TOPIC), getString(TOPIC) + "-progress");
  }

  static FilingTime time(AbstractConfig sink) {
    return sink.getString(TIME).equals("arrival") ? FilingTime.ARRIVAL : FilingTime.RECORD;
  }

  static int holdMs(AbstractConfig sink) {
    boolean needsHold = time(sink) == FilingTime.RECORD;
    int holdMs = requireNonNullElse(sink.getInt(HOLD_MS), needsHold ? DEFAULT_HOLD_MS : 0);
    if (holdMs < (needsHold ? 1 : 0)) {
      throw new ConfigException(
          HOLD_MS,
          holdMs,
          "Only a hold lets a record count at its own time. Set it above 0, or to 0 with %s=arrival."
              .formatted(TIME));
    }
    return holdMs;
  }

  private static void requireEventKept(String setting, @Nullable Object fields) {
    if (fields instanceof List<?> list && !Collections.disjoint(list, EventRecords.ALWAYS_READ)) {
      throw new ConfigException(
          setting,
          fields,
          "Without any of %s a record is another event, and could count twice. Leave them out of this list."
              .formatted(EventRecords.ALWAYS_READ));
    }
  }

  private static ConfigDef common() {
    return new ConfigDef()
        .define(
            NODES,
            ConfigDef.Type.LIST,
            Importance.HIGH,
            "Addresses of a few nodes, such as http://127.0.0.1:7400.")
        .define(
            REGION,
            ConfigDef.Type.STRING,
            null,
            Importance.MEDIUM,
            "The worker's region. By default, that of the first node that answers.")
        .define(
            TOKEN,
            ConfigDef.Type.PASSWORD,
            null,
            Importance.MEDIUM,
            "A token, if the cluster has them.")
        .define(
            AUTHORITY,
            ConfigDef.Type.STRING,
            null,
            Importance.MEDIUM,
            "A PEM file with the authority that signed the nodes' certificates.");
  }

  /**
   * Null while no node answers. A worker never restarts a task that has failed, so this throws only
   * for wrong settings.
   */
  @Nullable TidemarkClient tryToConnect() {
    ClientConfig config = clientConfig();
    try {
      return TidemarkClient.connect(config);
    } catch (WrongSettingsException | IllegalArgumentException e) {
      throw new ConnectException(e.getMessage(), e);
    } catch (IOException e) {
      LOG.warn("The task waits for its cluster. {}", e.getMessage());
      return null;
    }
  }

  private ClientConfig clientConfig() {
    ClientConfig config =
        new ClientConfig(getList(NODES))
            .region(getString(REGION))
            .token(getPassword(TOKEN) == null ? null : getPassword(TOKEN).value())
            .deadline(Duration.ofSeconds(5));
    try {
      return getString(AUTHORITY) == null ? config : config.trust(Path.of(getString(AUTHORITY)));
    } catch (IOException e) {
      throw new ConnectException(e.getMessage(), e);
    }
  }
}
