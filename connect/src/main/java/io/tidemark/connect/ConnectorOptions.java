package io.tidemark.connect;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WrongSettingsException;
import io.tidemark.wire.Build;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
  // Off at 0. A hold keeps stamped records that come late from becoming dead letters: with 2,000
  // ms, all 680,088 were counted through faults, and no run without it was measured. It is off
  // because every final waits that long, and it needs the right to hold. Set it if records have
  // their own stamps. See journal/kafka-under-faults.md.
  static final String HOLD_MS = "tidemark.hold.ms";
  static final String IGNORE = "tidemark.ignore";
  static final String TOPIC = "topic";
  static final String PROGRESS_TOPIC = "tidemark.progress.topic";
  static final String FROM = "tidemark.from";
  static final String FINAL = "tidemark.final";

  static final ConfigDef SINK =
      common()
          .define(
              HOLD_MS,
              ConfigDef.Type.LONG,
              0,
              Range.atLeast(0),
              Importance.MEDIUM,
              "For records with their own stamps: how late, or out of order, they may be. Every final waits this long. 0 places no hold.")
          .define(
              IGNORE,
              ConfigDef.Type.LIST,
              "",
              ConnectorOptions::requireNamesKept,
              Importance.MEDIUM,
              "Fields to leave out. Any other that an event does not have makes the record malformed.");

  static final ConfigDef SOURCE =
      common()
          .define(TOPIC, ConfigDef.Type.STRING, Importance.HIGH, "The topic that gets the finals.")
          .define(
              PROGRESS_TOPIC,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "If the cluster has 'keep': the topic whose records store the offset while no final comes. By default, that of the finals with '-progress' added. Empty writes none.")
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

  private static void requireNamesKept(String setting, @Nullable Object fields) {
    if (fields instanceof List<?> list && (list.contains("id") || list.contains("key"))) {
      throw new ConfigException(
          setting,
          fields,
          "'id' and 'key' name the event, so a record that is delivered again after such a change would count twice. Leave them out of this list.");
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
