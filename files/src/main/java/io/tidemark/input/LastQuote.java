package io.tidemark.input;

/** Where the last quote of the latest line stands, leaving doubled quotes out. */
final class LastQuote {
  private static final int NONE = -1;

  /** Spaces aside, as in the next two. */
  private int previous = '\n';

  private int beforeRun = NONE;
  private int beforeLast = NONE;
  private boolean runIsOdd;

  void take(int character) {
    if (previous == '\n') {
      beforeLast = NONE;
    }
    if (character == '"') {
      beforeRun = previous == '"' ? beforeRun : previous;
      runIsOdd = !runIsOdd;
    } else if (runIsOdd) {
      beforeLast = beforeRun;
      runIsOdd = false;
    }
    previous = CsvSource.isSpace(character) ? previous : character;
  }

  /** Once the line has ended: whether that quote begins a cell, which is then still open. */
  boolean opensCell(char separator) {
    return beforeLast == separator || beforeLast == '\n';
  }
}
