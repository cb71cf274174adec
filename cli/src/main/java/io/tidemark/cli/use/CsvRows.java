package io.tidemark.cli.use;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV a row at a time, and never beyond that row's end. Given the stream itself, the parser
 * would keep each row back until the next had begun.
 */
final class CsvRows {
  /** {@code line} is where it starts. One with a {@code fault} has no cells. */
  record Row(long line, List<String> cells, @Nullable String fault) {}

  private static final ObjectReader CELLS = new CsvMapper().readerFor(String[].class);

  private final BufferedReader in;
  private long linesRead;

  /** The character that ended the last line, or -1 if the input did. */
  private int lineEnd;

  CsvRows(BufferedReader in, long linesRead) {
    this.in = in;
    this.linesRead = linesRead;
  }

  /** Null at the end of the input. */
  @Nullable Row next() throws IOException {
    String line = readLine();
    if (line == null) {
      return null;
    }
    long first = ++linesRead;
    StringBuilder text = new StringBuilder(line);
    for (boolean open = endsInQuotes(line, false); open; open = endsInQuotes(line, true)) {
      line = readLine();
      if (line == null) {
        return new Row(
            first, List.of(), "A quote is never closed, so nothing from here on was sent.");
      }
      linesRead++;
      text.append('\n').append(line);
    }
    if (lineEnd < 0 && !text.toString().isBlank()) {
      return new Row(
          first,
          List.of(),
          "The row has no line end, so it may have been cut off. End it with a newline.");
    }
    try {
      String[] cells = CELLS.readValue(text.append('\n').toString());
      return new Row(first, List.of(cells), null);
    } catch (JsonProcessingException e) {
      return new Row(first, List.of(), "The row is not valid CSV. " + e.getOriginalMessage());
    }
  }

  /** As {@link BufferedReader#readLine}, which does not tell how a line ended. */
  private @Nullable String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    int next = in.read();
    if (next == '\n' && lineEnd == '\r') {
      next = in.read();
    }
    for (; next >= 0 && next != '\n' && next != '\r'; next = in.read()) {
      line.append((char) next);
    }
    lineEnd = next;
    return next < 0 && line.isEmpty() ? null : line.toString();
  }

  /** A quote opens only at the start of a cell, or as the second of a doubled pair. */
  private static boolean endsInQuotes(String line, boolean open) {
    boolean mayOpen = true;
    for (int i = 0; i < line.length(); i++) {
      char next = line.charAt(i);
      if (next == '"' && (open || mayOpen)) {
        open = !open;
        mayOpen = true;
      } else {
        mayOpen = next == ',';
      }
    }
    return open;
  }
}
