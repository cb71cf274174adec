package io.tidemark.connect;

import io.tidemark.kafka.IntakeOptions;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceConnector;

/**
 * Reads topics into Tidemark. To a worker it is a source, as MirrorMaker's connector is, because
 * its tasks have consumers of their own.
 */
public final class TidemarkSinkConnector extends SourceConnector {
  /** By Kafka's defaults, a dead worker is missed after 10 s, and then awaited for 5 minutes. */
  private static final String DEAD_WORKER_MS = "310000";

  private Map<String, String> values = Map.of();

  /** No connector can see its worker's settings, so it must not depend on them. */
  static IntakeOptions optionsOf(Map<String, String> given) {
    for (String converter : List.of(IntakeOptions.KEY_CONVERTER, IntakeOptions.VALUE_CONVERTER)) {
      if (Objects.toString(given.get(converter), "").isBlank()) {
        throw new ConfigException(
            "Set %s and %s on the connector, with their settings. It can't see those of the worker."
                .formatted(IntakeOptions.KEY_CONVERTER, IntakeOptions.VALUE_CONVERTER));
      }
    }
    Map<String, String> values = new HashMap<>(given);
    values.putIfAbsent(IntakeOptions.MAX_PAUSE_MS, DEAD_WORKER_MS);
    return new IntakeOptions(values);
  }

  /** Its tasks judge the settings, so that a worker stops those that have the earlier ones. */
  @Override
  public void start(Map<String, String> values) {
    this.values = values;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return Collections.nCopies(maxTasks, values);
  }

  @Override
  public Class<? extends Task> taskClass() {
    return EventsTask.class;
  }

  @Override
  public ConfigDef config() {
    return IntakeOptions.DEFINITION;
  }

  @Override
  public boolean alterOffsets(
      Map<String, String> config, Map<Map<String, ?>, Map<String, ?>> offsets) {
    throw new ConnectException(
        "This connector's offsets are those of its consumer group, connect-NAME. Move them on with kafka-consumer-groups.sh. To read records again, give the connector another name.");
  }

  @Override
  public String version() {
    return ConnectorOptions.VERSION;
  }

  @Override
  public void stop() {}
}
