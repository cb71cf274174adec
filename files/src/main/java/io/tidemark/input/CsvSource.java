package io.tidemark.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows below a CSV header. */
final class CsvSource implements RawRow.Source {
  private static final char NO_BREAK_SPACE = 0xA0;

  private static final String OTHER_HEADER =
      "This is a header with other columns, or in another order." + InputRow.REST_UNREAD;

  private final LineReader in;
  private final boolean live;
  private final ColumnMap columns;
  private final CsvHeader header;
  private final int[] cellByColumn;
  private final int cellsRead;
  private final RowBuilder builder = new RowBuilder();

  /** It sees only a pipe, since a file is not read by lines. */
  private final QuoteWatch quotes;

  private Iterator<RawRow> rows;
  private boolean stopped;

  /** How many lines came before the present parser's first. */
  private long linesBefore;

  /** {@code in} is somewhere below the header. */
  CsvSource(LineReader in, boolean live, ColumnMap columns, CsvHeader header, int[] cellByColumn)
      throws IOException {
    this.in = in;
    this.live = live;
    this.columns = columns;
    this.header = header;
    this.cellByColumn = cellByColumn;
    cellsRead = (int) IntStream.of(cellByColumn).filter(cell -> cell >= 0).count();
    quotes = new QuoteWatch(header.separator());
    in.watch(quotes);
    rows = parse(live ? in : in.rest());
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
      long line = builder.line();
      String fault =
          "The row is not valid CSV: a quote is never closed, text follows a closing quote, or a"
              + " cell has over a million characters.";
      boolean goesOn = live && skipRowOfOneLine(line);
      rows = goesOn ? parse(in) : Collections.emptyIterator();
      return new RawRow(line, columns.newCells(), fault + (goesOn ? "" : InputRow.REST_UNREAD));
    }
  }

  /**
   * For when the latest row is no event. A pipe goes on after that, unless the row has half of the
   * columns' names: it is then another file's header, and the rows below it mean something else.
   */
  InputRow.Faulty stopIfHeader(InputRow.Faulty row) {
    long named =
        builder.texts.stream()
            .mapToInt(header::columnNamed)
            .filter(at -> at >= 0)
            .distinct()
            .count();
    long names = header.names().stream().filter(name -> !name.isEmpty()).count();
    if (2 * named < names || row.fault().endsWith(InputRow.REST_UNREAD)) {
      return row;
    }
    stopped = true;
    return new InputRow.Faulty(row.line(), row.id(), OTHER_HEADER);
  }

  /** Returns false if the next lines may be a cell's text, which must not be taken for events. */
  private boolean skipRowOfOneLine(long line) throws IOException {
    in.skipRestOfLine();
    return in.linesRead() + (in.hasEnded() ? 1 : 0) == line && !quotes.isOpen();
  }

  private Iterator<RawRow> parse(Reader text) {
    linesBefore = in.linesRead();
    return CsvReader.builder()
        .fieldSeparator(header.separator())
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(LineReader.MAX_LINE_LENGTH)
        .build(builder, text)
        .iterator();
  }

  /** Makes strings only of the cells that are read. */
  private final class RowBuilder extends AbstractBaseCsvCallbackHandler<RawRow> {
    private @Nullable String[] cells = {};
    private @Nullable String fault;
    private boolean blank;

    /** Of a pipe: the cells that have text, even if they are not read. */
    private final List<String> texts = new ArrayList<>();

    /** Where only one cell is read: how many of the others have their own column's name. */
    private int namedUnread;

    long line() {
      return linesBefore + getStartingLineNumber();
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
      cells = columns.newCells();
      fault = null;
      blank = true;
      namedUnread = 0;
      texts.clear();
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
      if (from == to) {
        return;
      }
      blank = false;
      if (live) {
        texts.add(new String(text, from, to - from));
      }
      int cell = column < cellByColumn.length ? cellByColumn[column] : ColumnMap.IGNORED;
      if (cell == ColumnMap.UNKNOWN) {
        fault = "Cell %s has a value, but the header has no name for it.".formatted(column + 1);
      } else if (cell >= 0 && !quoted && text[from] == '"') {
        fault = "Cell %s has a space before its quote. Take the space out.".formatted(column + 1);
      } else if (cell >= 0) {
        cells[cell] = new String(text, from, to - from);
      } else if (cellsRead == 1
          && header.columnNamed(new String(text, from, to - from)) == column) {
        namedUnread++;
      }
    }

    @Override
    protected @Nullable RawRow buildRecord() {
      boolean isHeader = !blank && isHeader();
      if (blank || (isHeader && repeatsHeader())) {
        return null;
      } else if (isHeader) {
        stopped = true;
        fault = OTHER_HEADER;
      } else if (quotes.isOpen()) {
        // The parser takes a quote after a space for text, and so ends its cell with the line.
        stopped = true;
        fault = "A cell has a space before its quote. Take the space out." + InputRow.REST_UNREAD;
      } else if (getFieldCount() != cellByColumn.length) {
        String wording =
            getFieldCount() > cellByColumn.length
                ? "The row has %s cells, and the header only %s. Quote cells that hold a separator."
                : "The row has only %s cells, and the header %s. Was it cut off? Give every cell,"
                    + " even if empty.";
        fault = wording.formatted(getFieldCount(), cellByColumn.length);
      } else if (live && in.hasEnded()) {
        fault = "The row has no line end, so it may have been cut off. End it with a newline.";
      }
      return new RawRow(line(), cells, fault);
    }

    /** Whether most cells that are read have a column's name, as in files that were joined. */
    private boolean isHeader() {
      int named = 0;
      int others = 0;
      for (int column = 0; column < cellByColumn.length && 2 * others < cellsRead; column++) {
        if (cellByColumn[column] >= 0 && header.columnNamed(cells[cellByColumn[column]]) >= 0) {
          named++;
        } else if (cellByColumn[column] >= 0) {
          others++;
        }
      }
      return named + namedUnread > 1 && 2 * named > cellsRead;
    }

    private boolean repeatsHeader() {
      return IntStream.range(0, cellByColumn.length)
          .filter(column -> cellByColumn[column] >= 0)
          .allMatch(column -> header.columnNamed(cells[cellByColumn[column]]) == column);
    }
  }

  static boolean isSpace(int c) {
    return c == ' ' || c == '\t' || c == NO_BREAK_SPACE;
  }
}
