package io.tidemark.views.sql;

import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.impl.Token;

/** A statement is wrong, or outside the subset. The message says where, and what is allowed. */
public final class SqlFault extends IllegalArgumentException {
  private final int line;
  private final int column;

  SqlFault(int line, int column, String detail) {
    super("Line %s, column %s: %s".formatted(line, column, detail));
    this.line = line;
    this.column = column;
  }

  SqlFault(SqlNode at, String detail) {
    this(at.getParserPosition().getLineNum(), at.getParserPosition().getColumnNum(), detail);
  }

  SqlFault(Token at, String detail) {
    this(at.beginLine, at.beginColumn, detail);
  }

  /** Counted from 1. */
  public int line() {
    return line;
  }

  /** Counted from 1. */
  public int column() {
    return column;
  }
}
