package io.tidemark.views.sql;

import org.jspecify.annotations.Nullable;

/** The type of an expression. */
enum SqlType {
  BIGINT,
  DECIMAL,
  STRING,
  BOOLEAN,
  /** In microseconds since 1970. */
  TIMESTAMP,
  /** Of the literal NULL, which goes with any other. */
  NULL;

  boolean isNumber() {
    return this == BIGINT || this == DECIMAL || this == NULL;
  }

  /** What a value of either is, or null if they don't go together. */
  @Nullable SqlType with(SqlType other) {
    if (this == other || this == NULL || other == NULL) {
      return this == NULL ? other : this;
    }
    return isNumber() && other.isNumber() ? DECIMAL : null;
  }
}
