package io.tidemark.input;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads events from text, as docs/reference/files.md describes. Text that starts like JSON is JSON,
 * and any other is CSV.
 *
 * <p>A fault of one row is returned. A fault of the whole input, such as a missing column, is an
 * {@link IllegalArgumentException} that says what to do.
 */
public final class EventReader {
  public enum Mode {
    /**
     * The input is still being written. Each row is returned as soon as its line ends, JSON goes on
     * after a broken line, and a CSV row without a line end is taken to be cut off.
     */
    LIVE,

    /** A column that no member reads is a fault, unless the user has left it out. */
    REFUSE_UNKNOWN_COLUMNS
  }

  private interface Syntax {
    RawRow.Source rowsOf(LineReader in) throws IOException;
  }

  public static final String NO_EVENTS =
      "The input is empty: it has no events. Did its export fail?";

  public static final String NO_LINE_END =
      "The row has no line end, so it may have been cut off. End it with a newline.";

  private final Syntax syntax;
  private final ColumnMap columns;
  private final RowConverter converter;
  private final RawRow.Source source;
  private final TextEncoding encoding;
  private final boolean live;
  private long rows;

  /** Reads as far as the end of the header, if there is one. The caller closes the stream. */
  public EventReader(
      InputStream bytes,
      InputMapping mapping,
      Settings settings,
      List<Field> fields,
      Set<Mode> modes)
      throws IOException {
    columns = new ColumnMap(mapping, fields);
    converter = new RowConverter(columns, mapping, settings);
    encoding = mapping.encoding();
    live = modes.contains(Mode.LIVE);
    boolean unknownIsFault = modes.contains(Mode.REFUSE_UNKNOWN_COLUMNS);
    LineReader in = new LineReader(bytes, encoding);
    int first = in.peekPastSpace();
    if (first == '{' || first == '[' || first < 0) {
      syntax = text -> new JsonSource(text, live && first == '{', columns, unknownIsFault);
    } else {
      CsvHeader header = CsvHeader.read(in, columns);
      int[] cells = header.cells(columns, unknownIsFault);
      syntax = text -> new CsvSource(text, live, columns, header, cells, converter::isKind);
    }
    source = first < 0 ? () -> null : syntax.rowsOf(in);
  }

  private EventReader(EventReader head, InputStream part, long rowsBefore) throws IOException {
    columns = head.columns;
    converter = head.converter;
    encoding = head.encoding;
    live = head.live;
    syntax = head.syntax;
    source = syntax.rowsOf(new LineReader(part, encoding));
    rows = rowsBefore;
  }

  /**
   * A reader of a later part of the same input, for another thread. The part begins with a row. Its
   * lines are counted from 1, and its rows from {@code rowsBefore} + 1.
   */
  public EventReader laterPart(InputStream part, long rowsBefore) throws IOException {
    return new EventReader(this, part, rowsBefore);
  }

  /**
   * Has a JSON member that is not known make it ask for the fields, since more may have been added.
   * It is not for a reader with {@linkplain #laterPart later parts}.
   */
  public void follow(Supplier<List<Field>> newestFields) {
    columns.follow(newestFields);
  }

  /** Null at the end, and after a row whose fault ends with {@link InputRow#REST_UNREAD}. */
  public @Nullable InputRow next() throws IOException {
    RawRow row = source.next();
    InputRow converted = row == null ? null : converter.convert(row, ++rows);
    return converted instanceof InputRow.Faulty faulty && source instanceof CsvSource csv
        ? csv.stopIfHeader(faulty)
        : converted;
  }

  /** Throws if an option names a column that the input lacks. For JSON, only its end shows that. */
  public void requireNamedColumns() {
    if (!columns.lackingNamed().isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", columns.lackingNamed()));
    }
  }

  /** Whether all of the input's columns are known before its rows have been read. */
  public boolean hasHeader() {
    return source instanceof CsvSource;
  }

  /** Whether the input so far, or an option, gives this member or field. */
  public boolean has(String member) {
    return columns.has(member);
  }

  /** The first columns that no member reads, and that the user has not left out. */
  public List<String> unknownColumns() {
    return columns.unknown();
  }
}
