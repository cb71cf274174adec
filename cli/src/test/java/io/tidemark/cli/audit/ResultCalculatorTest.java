package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.result.Totals;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class ResultCalculatorTest {
  @Test
  void aSumBeyond64BitsIsExact() {
    ResultCalculator calculator = new ResultCalculator(Settings.DEFAULTS, 0);
    // Each amount stands for millions of events.
    calculator.add(false, 1L << 62, 1, 1);
    calculator.add(false, 1L << 62, 2, 2);

    BigInteger sum = BigInteger.ONE.shiftLeft(63);
    assertThat(calculator.finish("m").totals()).isEqualTo(Totals.of(2, sum, sum, sum, 0));
  }
}
