package io.tidemark.views;

/**
 * A sum or a count of distinct values, over the rows that pass the filter and whose operand is not
 * null. {@code COUNT(*)} is the sum of 1.
 */
public record Aggregate(Function function, Condition.Operand operand, Condition filter) {
  public enum Function {
    SUM,
    COUNT_DISTINCT
  }
}
