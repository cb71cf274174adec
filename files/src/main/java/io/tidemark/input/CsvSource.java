package io.tidemark.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows below a CSV header. The reading ends at a row after which the lines may mean something
 * else: the text of a broken cell, or the rows of another header.
 */
final class CsvSource implements RawRow.Source {
  private static final char NO_BREAK_SPACE = 0xA0;

  private static final String OTHER_HEADER =
      "The cell %s is a column's name, so this may be a header with other columns, or in another"
          + " order. Send such files apart. If it is an event, rename that column.";

  private final LineReader in;
  private final boolean live;
  private final ColumnMap columns;
  private final CsvHeader header;
  private final int[] cellByColumn;
  private final Predicate<String> isKind;
  private final RowBuilder builder = new RowBuilder();
  private final long linesBefore;
  private final Iterator<RawRow> rows;
  private boolean stopped;

  /** {@code in} is somewhere below the header. */
  CsvSource(
      LineReader in,
      boolean live,
      ColumnMap columns,
      CsvHeader header,
      int[] cellByColumn,
      Predicate<String> isKind)
      throws IOException {
    this.in = in;
    this.live = live;
    this.columns = columns;
    this.header = header;
    this.cellByColumn = cellByColumn;
    this.isKind = isKind;
    linesBefore = in.linesRead();
    rows =
        CsvReader.builder()
            .fieldSeparator(header.separator())
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(LineReader.MAX_LINE_LENGTH)
            .build(builder, live ? in : in.rest())
            .iterator();
  }

  @Override
  public @Nullable RawRow next() throws IOException {
    try {
      return !stopped && rows.hasNext() ? rows.next() : null;
    } catch (CsvParseException e) {
      // The parser wraps whatever else is thrown while it runs.
      if (e.getCause() != null && !(e.getCause() instanceof CsvParseException)) {
        throw e;
      }
      return new RawRow(
          builder.line(),
          columns.newCells(),
          stop(
              "The row is not valid CSV: a quote is never closed, text follows a closing quote, or"
                  + " a cell has over a million characters."));
    }
  }

  /** For when the latest row is no event. In a pipe, its other cells may then show a header. */
  InputRow.Faulty stopIfHeader(InputRow.Faulty row) {
    return stopped || builder.otherName == null
        ? row
        : new InputRow.Faulty(row.line(), row.id(), stopAtHeader(builder.otherName));
  }

  private String stopAtHeader(String cell) {
    return stop(OTHER_HEADER.formatted(ColumnMap.quoted(cell)));
  }

  private String stop(String fault) {
    stopped = true;
    return fault + InputRow.REST_UNREAD;
  }

  /** Makes few strings of the cells that are not read. */
  private final class RowBuilder extends AbstractBaseCsvCallbackHandler<RawRow> {
    private @Nullable String[] cells = {};
    private @Nullable String fault;
    private boolean blank;
    private boolean repeatsHeader;

    /** A cell that has a column's name: one that ends the reading, and of a pipe any other. */
    private @Nullable String tellingName;

    private @Nullable String otherName;

    /** The parser takes a quote after a space for text, and so may end its cell too early. */
    private int spacedQuoteCell;

    long line() {
      return linesBefore + getStartingLineNumber();
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
      cells = columns.newCells();
      fault = null;
      blank = true;
      repeatsHeader = true;
      tellingName = null;
      otherName = null;
      spacedQuoteCell = 0;
    }

    @Override
    protected void handleField(int column, char[] text, int offset, int length, boolean quoted) {
      int from = offset;
      int to = offset + length;
      while (!quoted && from < to && isSpace(text[from])) {
        from++;
      }
      while (!quoted && from < to && isSpace(text[to - 1])) {
        to--;
      }
      int cell = column < cellByColumn.length ? cellByColumn[column] : ColumnMap.IGNORED;
      boolean startsWithQuote = !quoted && from < to && text[from] == '"';
      if (cell >= 0 || live || repeatsHeader || startsWithQuote) {
        String value = new String(text, from, to - from);
        repeatsHeader = repeatsHeader && header.hasAt(column, value);
        if (startsWithQuote && (cell >= 0 || value.chars().filter(c -> c == '"').count() % 2 > 0)) {
          spacedQuoteCell = column + 1;
        } else if (!value.isEmpty()) {
          take(column, cell, value);
        }
      }
      blank &= from == to;
      if (from < to && cell == ColumnMap.UNKNOWN) {
        fault = "Cell %s has a value, but the header has no name for it.".formatted(column + 1);
      }
    }

    private void take(int column, int cell, String value) {
      // A column may well be called Authorization.
      boolean isName = header.has(value) && !isKind.test(value);
      if (cell >= 0) {
        cells[cell] = value;
      }
      if (isName && cell >= 0 && !isFreeText(column, cell, value)) {
        tellingName = value;
      } else if (isName && live) {
        otherName = value;
      }
    }

    /** Such as the country ID, where some other cell would make a header malformed. */
    private boolean isFreeText(int column, int cell, String value) {
      return !columns.isBuiltIn(cell) && columns.hasTypedColumn() && !header.hasAt(column, value);
    }

    @Override
    protected @Nullable RawRow buildRecord() {
      boolean fits = getFieldCount() == cellByColumn.length;
      if (blank || (repeatsHeader && fits)) {
        return null;
      } else if (tellingName != null) {
        fault = stopAtHeader(tellingName);
      } else if (spacedQuoteCell > 0) {
        fault =
            stop(
                "Cell %s has a space before its quote. Take the space out."
                    .formatted(spacedQuoteCell));
      } else if (!fits) {
        String wording =
            getFieldCount() > cellByColumn.length
                ? "The row has %s cells, and the header only %s. Quote cells that hold a separator."
                : "The row has only %s cells, and the header %s. Was it cut off? Give every cell,"
                    + " even if empty.";
        String misfit = wording.formatted(getFieldCount(), cellByColumn.length);
        // Nothing of such a file is used, so its later faults may as well be named.
        fault = live ? stop(misfit) : misfit;
      } else if (live && in.hasEnded()) {
        fault = EventReader.NO_LINE_END;
      }
      return new RawRow(line(), cells, fault);
    }
  }

  private static boolean isSpace(int c) {
    return c == ' ' || c == '\t' || c == NO_BREAK_SPACE;
  }
}
