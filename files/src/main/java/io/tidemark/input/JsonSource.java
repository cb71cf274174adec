package io.tidemark.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON objects, one after another or in an array. */
final class JsonSource implements RawRow.Source {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int MAX_REMEMBERED_NAMES = 10_000;

  private final LineReader in;
  private final ColumnMap columns;
  private final boolean unknownIsFault;
  private final Map<String, Integer> cellByName = new HashMap<>();

  /** Whether each line has a parser of its own, so that a broken one harms no other. */
  private final boolean byLine;

  /** For each cell, the number of the last object that gave it. */
  private long[] givenIn;

  private long objects;
  private @Nullable JsonParser parser;
  private long linesBefore;

  JsonSource(LineReader in, boolean byLine, ColumnMap columns, boolean unknownIsFault)
      throws IOException {
    this.in = in;
    this.byLine = byLine;
    this.columns = columns;
    this.unknownIsFault = unknownIsFault;
    givenIn = new long[columns.newCells().length];
    linesBefore = in.linesRead();
    parser = byLine ? null : JSON.createParser(in.rest());
  }

  @Override
  public @Nullable RawRow next() throws IOException {
    while (true) {
      if (parser == null) {
        linesBefore = in.linesRead();
        String line = byLine ? in.readLine() : null;
        if (line == null) {
          return null;
        }
        parser = JSON.createParser(line);
      }
      RawRow row = nextOf(parser);
      if (row != null) {
        return row;
      }
      parser = null;
    }
  }

  private @Nullable RawRow nextOf(JsonParser json) throws IOException {
    long line = 0;
    try {
      JsonToken token = json.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && json.getParsingContext().getParent().inRoot())) {
        token = json.nextToken();
      }
      if (token == null) {
        return null;
      }
      line = linesBefore + json.currentTokenLocation().getLineNr();
      if (token == JsonToken.START_OBJECT) {
        return readObject(json, line);
      }
      json.skipChildren();
      return new RawRow(
          line, columns.newCells(), "An event must be a JSON object with 'id', 'key' and 'kind'.");
    } catch (JsonProcessingException e) {
      parser = null;
      String why =
          e instanceof JsonEOFException
              ? "It ends too early."
              : withoutAdviceForProgrammers(e) + ".";
      return new RawRow(
          line > 0 ? line : linesBefore + json.currentLocation().getLineNr(),
          columns.newCells(),
          "This is not valid JSON. "
              + why
              + (byLine ? " Put one event on each line." : InputRow.REST_UNREAD));
    }
  }

  private static String withoutAdviceForProgrammers(JsonProcessingException e) {
    return e.getOriginalMessage().replaceFirst(": enable `.*", "");
  }

  private RawRow readObject(JsonParser json, long line) throws IOException {
    @Nullable String[] cells = columns.newCells();
    String fault = null;
    objects++;
    for (String name; (name = json.nextFieldName()) != null; json.skipChildren()) {
      JsonToken value = json.nextToken();
      int cell = cellOf(name);
      if (cell == ColumnMap.UNKNOWN && columns.learnFields()) {
        cellByName.clear();
        cell = cellOf(name);
        cells = Arrays.copyOf(cells, columns.newCells().length);
        givenIn = Arrays.copyOf(givenIn, cells.length);
      }
      if (cell == ColumnMap.UNKNOWN && unknownIsFault) {
        fault = ColumnMap.unknownFault(List.of(name));
      } else if (cell >= 0 && givenIn[cell] == objects) {
        fault = ColumnMap.quoted(name) + " is given more than once.";
      } else if (cell >= 0 && value.isStructStart()) {
        fault = ColumnMap.quoted(name) + " must be a string or a number.";
      } else if (cell >= 0) {
        givenIn[cell] = objects;
        cells[cell] = value == JsonToken.VALUE_NULL ? null : json.getText();
      }
    }
    return new RawRow(line, cells, fault);
  }

  private int cellOf(String name) {
    Integer cell = cellByName.get(name);
    if (cell == null) {
      cell = columns.register(name);
      if (cellByName.size() < MAX_REMEMBERED_NAMES) {
        cellByName.put(name, cell);
      }
    }
    return cell;
  }
}
