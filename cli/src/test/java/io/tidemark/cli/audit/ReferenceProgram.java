package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;

/** Runs {@code reference/results.py}. */
final class ReferenceProgram {
  private ReferenceProgram() {}

  static List<String> results(Path records, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("python3", "../reference/results.py"));
    command.addAll(List.of(options));
    Path out = records.resolveSibling("reference.ndjson");
    ProcessBuilder script =
        new ProcessBuilder(command)
            .redirectInput(records.toFile())
            .redirectOutput(out.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    Process python;
    try {
      python = script.start();
    } catch (IOException e) {
      return Assumptions.abort("python3 is not installed");
    }
    assertThat(python.waitFor()).isZero();
    return Files.readAllLines(out);
  }
}
