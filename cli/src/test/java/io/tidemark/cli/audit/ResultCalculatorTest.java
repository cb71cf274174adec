package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.result.Totals;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultCalculatorTest {
  @Test
  void aSumBeyond64BitsIsExact(@TempDir Path scratch) throws IOException {
    ResultCalculator calculator = new ResultCalculator(Settings.DEFAULTS, "m", 0, scratch, 10);
    // Each amount stands for millions of events.
    calculator.add("", false, 1L << 62, new Stamp(1, 1));
    calculator.add("", false, 1L << 62, new Stamp(2, 2));

    BigInteger sum = BigInteger.ONE.shiftLeft(63);
    assertThat(calculator.finish().orElseThrow().totals())
        .isEqualTo(Totals.of(2, sum, sum, sum, 0));
  }
}
