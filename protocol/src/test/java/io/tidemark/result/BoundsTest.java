package io.tidemark.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class BoundsTest {
  @Test
  void wholeNumbersOfAnySizeAreGivenAsIntegers() {
    BigInteger huge = BigInteger.TEN.pow(30);
    var bounds =
        new Bounds(new BigDecimal("1200.00"), new BigDecimal("-3"), new BigDecimal("1e30"));

    assertThat(bounds.value()).isEqualTo(1200);
    assertThat(bounds.low()).isEqualTo(-3);
    assertThat(bounds.high()).isEqualTo(huge);
    assertThat(bounds).isEqualTo(new Bounds(bounds.value(), bounds.low(), huge));
    assertThat(bounds).hasToString("Bounds[value=1200, low=-3, high=" + huge + "]");
  }

  @Test
  void neitherNullNorAFractionPassesForAnInteger() {
    var bounds = new Bounds(null, new BigDecimal("0.5"), BigDecimal.ONE);

    assertThatThrownBy(bounds::value)
        .isInstanceOf(ArithmeticException.class)
        .hasMessageContainingAll("NULL", "decimalValue()");
    assertThatThrownBy(bounds::low)
        .isInstanceOf(ArithmeticException.class)
        .hasMessageContainingAll("0.5", "decimalLow()");
    assertThat(bounds.high()).isOne();
  }
}
