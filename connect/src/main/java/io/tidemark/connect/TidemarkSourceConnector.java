package io.tidemark.connect;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/** Writes Tidemark's finals, or a view's alerts, to a topic, in order of window and then key. */
public final class TidemarkSourceConnector extends SourceConnector {
  private Map<String, String> values = Map.of();

  @Override
  public void start(Map<String, String> values) {
    this.values = values;
  }

  /** One task, so that the finals have one order and one offset. */
  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return List.of(values);
  }

  /** Finals never change, and an offset names exactly one. */
  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> values) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public Class<? extends Task> taskClass() {
    String view = values.get(ConnectorOptions.VIEW);
    return view == null || view.isBlank() ? FinalsTask.class : AlertsTask.class;
  }

  @Override
  public ConfigDef config() {
    return ConnectorOptions.SOURCE;
  }

  @Override
  public String version() {
    return ConnectorOptions.VERSION;
  }

  @Override
  public void stop() {}
}
