package io.tidemark.input;

/** Follows the quotes of CSV, also past a fault at which the parser gives up. */
final class QuoteWatch {
  private enum Place {
    BEFORE_CELL,
    IN_QUOTES,
    AFTER_QUOTE,
    IN_TEXT
  }

  private final char separator;
  private Place place = Place.BEFORE_CELL;
  private boolean followsQuotedSeparator;

  QuoteWatch(char separator) {
    this.separator = separator;
  }

  void take(int character) {
    boolean isQuoted = isOpen();
    if (isQuoted) {
      place = character == '"' ? Place.AFTER_QUOTE : place;
    } else if (character == separator || character == '\n') {
      place = Place.BEFORE_CELL;
    } else if (character == '"' && place != Place.IN_TEXT) {
      place = Place.IN_QUOTES;
    } else if (place == Place.AFTER_QUOTE && followsQuotedSeparator) {
      // Text can't follow a closing quote. So an earlier cell lacks its own, and this one opens.
      place = Place.IN_QUOTES;
    } else if (place != Place.BEFORE_CELL || !CsvSource.isSpace(character)) {
      place = Place.IN_TEXT;
    }
    if (character != '"') {
      followsQuotedSeparator = isQuoted && character == separator;
    }
  }

  boolean isOpen() {
    return place == Place.IN_QUOTES;
  }
}
