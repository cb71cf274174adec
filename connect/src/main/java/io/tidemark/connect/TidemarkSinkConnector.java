package io.tidemark.connect;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Sends a topic's records to Tidemark as events. */
public final class TidemarkSinkConnector extends SinkConnector {
  private Map<String, String> values = Map.of();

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
    return ConnectorOptions.SINK;
  }

  @Override
  public String version() {
    return ConnectorOptions.VERSION;
  }

  @Override
  public void stop() {}
}
