package io.tidemark.views.expr;

import java.math.BigInteger;

/** A number that is no long. It is in lowest terms, and its denominator is positive. */
record Fraction(BigInteger numerator, BigInteger denominator) {
  @Override
  public String toString() {
    return numerator + "/" + denominator;
  }
}
