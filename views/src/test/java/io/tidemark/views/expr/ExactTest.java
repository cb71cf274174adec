package io.tidemark.views.expr;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExactTest {
  private final Random random = new Random(1);

  /** Of any size up to 130 bits, and often just beside a power of two. */
  private BigInteger whole() {
    int bits = random.nextInt(130);
    BigInteger size =
        random.nextBoolean()
            ? new BigInteger(bits, random)
            : BigInteger.ONE.shiftLeft(bits).add(BigInteger.valueOf(random.nextInt(3) - 1));
    return random.nextBoolean() ? size : size.negate();
  }

  @Test
  void aQuotientIsInLowestTermsAndALongIfItCanBe() {
    for (int i = 0; i < 100_000; i++) {
      BigInteger above = whole();
      BigInteger below = whole();
      if (below.signum() != 0) {
        Object number = Exact.of(above, below);
        BigInteger common = above.gcd(below).multiply(BigInteger.valueOf(below.signum()));
        assertThat(Exact.numerator(number)).isEqualTo(above.divide(common));
        assertThat(Exact.denominator(number)).isEqualTo(below.divide(common));
        assertThat(number instanceof Long)
            .isEqualTo(below.equals(common) && above.divide(common).bitLength() < Long.SIZE);
        assertThat(Exact.add(Exact.subtract(7L, number), number)).isEqualTo(7L);
      }
    }
  }

  /**
   * The root of a square whose root ends in half a millionth rounds up, and that of any less down.
   */
  @Test
  void aRootIsRightOnBothSidesOfWhereItRounds() {
    BigInteger scale = BigInteger.valueOf(4 * Exact.MILLION * Exact.MILLION);
    for (int i = 0; i < 100_000; i++) {
      BigInteger millionths = new BigInteger(1 + random.nextInt(60), random);
      BigInteger square = millionths.shiftLeft(1).add(BigInteger.ONE).pow(2);
      assertThat(Exact.multiply(Exact.root(Exact.of(square, scale)), Exact.MILLION))
          .isEqualTo(millionths.longValue() + 1);
      assertThat(
              Exact.multiply(
                  Exact.root(Exact.of(square.subtract(BigInteger.ONE), scale)), Exact.MILLION))
          .isEqualTo(millionths.longValue());
    }
  }
}
