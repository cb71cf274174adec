package io.tidemark.connect;

import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.connect.cli.ConnectDistributed;

/** Runs a broker or a worker of any version, until the test's process ends. */
public final class KafkaProcess {
  private KafkaProcess() {}

  public static void main(String[] args) throws Exception {
    ProcessHandle.current()
        .parent()
        .orElseThrow()
        .onExit()
        .thenRun(() -> Runtime.getRuntime().halt(0));
    String[] properties = {args[0] + ".properties"};
    if (!args[0].endsWith("broker")) {
      ConnectDistributed.main(properties);
      return;
    }
    String[] format = {
      "format", "--ignore-formatted", "-t", "q1Sh-9_ISia_zwGINzRvyQ", "-c", properties[0]
    };
    try {
      kafka.tools.StorageTool.execute(format, System.out);
    } catch (NoSuchMethodError old) {
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      var tool =
          new ProcessBuilder(
              java, "-cp", System.getProperty("java.class.path"), "kafka.tools.StorageTool");
      tool.command().addAll(List.of(format));
      tool.inheritIO().start().waitFor();
    }
    kafka.Kafka.main(properties);
  }
}
