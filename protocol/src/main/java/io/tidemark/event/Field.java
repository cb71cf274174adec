package io.tidemark.event;

/** A column of the table {@code events}. Its values are Strings or Longs, and null is absent. */
public record Field(String name, Type type) {
  public enum Type {
    STRING,
    BIGINT
  }

  /** The most UTF-8 that a string may have. An integer has the limit of an amount. */
  public static final int MAX_TEXT_BYTES = 256;
}
