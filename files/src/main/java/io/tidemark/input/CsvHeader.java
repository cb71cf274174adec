package io.tidemark.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The line of a CSV input that names its columns, and the separator that it uses. */
record CsvHeader(long line, char separator, List<String> names) {
  /** A line with this many cells may be an event, so it is never passed over as a title. */
  private static final int MIN_CELLS_OF_A_ROW = 3;

  private static final int MAX_TITLE_LINES = 20;

  /** Reads up to the end of the header, past any title above it. */
  static CsvHeader read(LineReader in, ColumnMap columns) throws IOException {
    for (int titles = 0; titles <= MAX_TITLE_LINES; titles++) {
      long line = in.linesRead() + 1;
      String text = in.readLine();
      if (text == null) {
        break;
      } else if (text.indexOf(0) >= 0) {
        throw new IllegalArgumentException(
            "The input is not text in this encoding. If it is UTF-16, add --encoding UTF-16. If it is"
                + " compressed or a workbook, save it as CSV.");
      }
      CsvHeader best =
          Stream.of(',', ';', '\t', '|')
              .map(separator -> new CsvHeader(line, separator, split(text, separator)))
              .max(
                  Comparator.comparingLong((CsvHeader header) -> header.known(columns))
                      .thenComparingLong(CsvHeader::named))
              .orElseThrow();
      if (best.named() >= MIN_CELLS_OF_A_ROW || best.known(columns) > 0) {
        return best;
      }
    }
    throw new IllegalArgumentException(
        "The input is not JSON, and has no CSV header: a line that names the columns, with commas,"
            + " semicolons, tabs or bars between them.");
  }

  /** Registers the columns, and returns the cell of each. One without a name is unknown. */
  int[] cells(ColumnMap columns, boolean unknownIsFault) {
    int[] cells = new int[names.size()];
    boolean[] taken = new boolean[columns.newCells().length];
    for (int i = 0; i < cells.length; i++) {
      // pandas and R write their row numbers first, under no name.
      int unnamed = i == 0 ? ColumnMap.IGNORED : ColumnMap.UNKNOWN;
      cells[i] =
          names.get(i).isEmpty()
              ? unnamed
              : Math.max(ColumnMap.IGNORED, columns.register(names.get(i)));
      if (cells[i] >= 0 && taken[cells[i]]) {
        throw fault("It names " + ColumnMap.quoted(names.get(i)) + " twice.");
      } else if (cells[i] >= 0) {
        taken[cells[i]] = true;
      }
    }
    if (!columns.lacking().isEmpty()) {
      throw fault(String.join("\n", columns.lacking()));
    } else if (unknownIsFault && !columns.unknown().isEmpty()) {
      throw fault(ColumnMap.unknownFault(columns.unknown()));
    }
    return cells;
  }

  /** Whether a cell of a row has the name of any column. */
  boolean has(String cell) {
    String name = unmarked(cell);
    for (int column = 0; column < names.size(); column++) {
      if (names.get(column).equalsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }

  boolean hasAt(int column, String cell) {
    return column < names.size() && names.get(column).equalsIgnoreCase(unmarked(cell));
  }

  /** The parser takes quotes after a byte order mark for text. */
  private static String unmarked(String cell) {
    return cell.startsWith("\uFEFF") ? cell.substring(1).replace("\"", "") : cell;
  }

  private IllegalArgumentException fault(String what) {
    return new IllegalArgumentException(
        "Line %s is the header, with %s.\n%s"
            .formatted(line, ColumnMap.quoted(names.stream().limit(50).toList(), ", "), what));
  }

  private long known(ColumnMap columns) {
    return names.stream().filter(columns::reads).count();
  }

  private long named() {
    return names.stream().filter(name -> !name.isEmpty()).count();
  }

  private static List<String> split(String text, char separator) {
    try {
      return CsvReader.builder()
          .fieldSeparator(separator)
          .trimWhitespacesAroundQuotes(true)
          .ofSingleCsvRecord(text)
          .getFields()
          .stream()
          .map(String::strip)
          .toList();
    } catch (CsvParseException e) {
      return List.of();
    }
  }
}
