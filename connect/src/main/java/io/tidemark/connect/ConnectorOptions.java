package io.tidemark.connect;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.kafka.TidemarkOptions;
import io.tidemark.wire.Build;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;

/** The source's settings. */
final class ConnectorOptions extends TidemarkOptions {
  static final String VERSION = Build.CURRENT.version();

  /** The pause between a task's tries to connect. */
  static final long CONNECT_AGAIN_MS = 500;

  static final String TOPIC = "topic";
  static final String PROGRESS_TOPIC = "tidemark.progress.topic";
  static final String FROM = "tidemark.from";
  static final String VIEW = "tidemark.view";
  // 'totals' writes a window sooner, by about 45 ms in six regions. It is off because its records
  // lack the pairs. Choose it if no consumer needs those. See journal/switches.md.
  static final String FINAL = "tidemark.final";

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
    super(definition, values);
  }

  /** Empty for none. */
  String progressTopic() {
    return requireNonNullElse(getString(PROGRESS_TOPIC), getString(TOPIC) + "-progress");
  }
}
