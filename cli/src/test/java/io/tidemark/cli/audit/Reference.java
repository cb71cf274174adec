package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code reference/results.py}. */
final class Reference {
  private Reference() {}

  static List<String> results(Path records, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("python3", "../reference/results.py"));
    command.addAll(List.of(options));
    Path out = records.resolveSibling("reference.ndjson");
    Process python =
        new ProcessBuilder(command)
            .redirectInput(records.toFile())
            .redirectOutput(out.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(python.waitFor()).isZero();
    return Files.readAllLines(out);
  }
}
