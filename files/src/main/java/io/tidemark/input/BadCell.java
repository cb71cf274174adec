package io.tidemark.input;

/** A cell's text can't be what its column holds. */
final class BadCell extends Exception {
  BadCell(String column, String text, String remedy) {
    super("'%s' is %s. %s".formatted(column, ColumnMap.quoted(text), remedy), null, false, false);
  }
}
