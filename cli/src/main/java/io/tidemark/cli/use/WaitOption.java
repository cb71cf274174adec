package io.tidemark.cli.use;

import io.tidemark.time.Micros;
import picocli.CommandLine.Option;

/** How long a read waits for its answer to be final. */
class WaitOption {
  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "5s",
      converter = TextFormats.DurationConverter.class,
      description = "How long to wait for a final answer. Default: ${DEFAULT-VALUE}.")
  long waitMicros;

  String waitParameter() {
    return "wait=" + Micros.format(waitMicros);
  }
}
