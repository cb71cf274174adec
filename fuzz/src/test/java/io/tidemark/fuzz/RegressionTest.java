package io.tidemark.fuzz;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** Replays each target's seeds, and the inputs in {@code findings/TARGET} that once broke it. */
@Tag("slow")
class RegressionTest {
  @TestFactory
  List<DynamicTest> noInputBreaksItsTarget() throws Exception {
    List<DynamicTest> tests = new ArrayList<>();
    for (Fuzz.Listed listed : Fuzz.TARGETS) {
      FuzzTarget target = listed.maker().get();
      for (byte[] seed : target.seeds()) {
        tests.add(dynamicTest(listed.name() + " seed", () -> Fuzz.check(target, seed)));
      }
      Path findings = Path.of("findings", listed.name());
      try (Stream<Path> files = Files.exists(findings) ? Files.list(findings) : Stream.empty()) {
        files
            .sorted()
            .forEach(
                file ->
                    tests.add(
                        dynamicTest(
                            file.toString(), () -> Fuzz.check(target, Files.readAllBytes(file)))));
      }
    }
    return tests;
  }
}
