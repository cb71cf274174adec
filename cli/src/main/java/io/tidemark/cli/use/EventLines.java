package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.server.http.ingest.EventFields;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads NDJSON or CSV, and judges each line's shape as a node judges an event sent by HTTP. */
final class EventLines {
  /** Has an {@code event}, or else a {@code fault}. {@code id} may be null. */
  record Line(long number, @Nullable String id, @Nullable Event event, @Nullable String fault) {}

  private static final Set<String> NUMBERS = Set.of("amount", "sent", "earliest", "latest");
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private final Settings settings;
  private final Set<String> ignored;
  private final Consumer<Line> taker;

  EventLines(Settings settings, Set<String> ignored, Consumer<Line> taker) {
    this.settings = settings;
    this.ignored = ignored;
    this.taker = taker;
  }

  /** Input that does not start like JSON is CSV. */
  void read(BufferedReader in) throws IOException {
    long skipped = 0;
    int first;
    do {
      in.mark(1);
      first = in.read();
      skipped += first == '\n' ? 1 : 0;
    } while (first == BYTE_ORDER_MARK || Character.isWhitespace(first));
    in.reset();
    if (first == '{' || first == '[' || first == -1) {
      readJson(in, skipped);
    } else {
      readCsv(in, skipped);
    }
  }

  private void readJson(BufferedReader in, long number) throws IOException {
    for (String text; (text = in.readLine()) != null; ) {
      number++;
      if (!text.isBlank()) {
        taker.accept(judge(number, NodeHttp.JSON.createParser(text)));
      }
    }
  }

  private void readCsv(BufferedReader in, long skipped) throws IOException {
    CsvRows rows = new CsvRows(in, skipped);
    List<String> header = requireNonNull(rows.next()).cells().stream().map(String::strip).toList();
    if (!header.containsAll(List.of("id", "key", "kind"))) {
      throw new IllegalArgumentException(
          "The input is neither JSON objects, one to a line, nor CSV whose first line names the"
              + " columns id, key and kind. Nothing was sent.");
    }
    refuseUnknownColumns(header);
    for (CsvRows.Row row; (row = rows.next()) != null; ) {
      List<String> cells = row.cells();
      boolean blank = String.join("", cells).isBlank();
      if (row.fault() != null) {
        taker.accept(new Line(row.line(), null, null, row.fault()));
      } else if (cells.size() > header.size() || (cells.size() < header.size() && !blank)) {
        String fault =
            cells.size() > header.size()
                ? "The row has %s cells, and the header only %s. Quote cells with commas."
                : "The row has only %s cells, and the header %s. Was it cut off? Give every cell, even if empty.";
        taker.accept(
            new Line(row.line(), null, null, fault.formatted(cells.size(), header.size())));
      } else if (!blank) {
        taker.accept(judge(row.line(), toJson(header, cells).traverse()));
      }
    }
  }

  private void refuseUnknownColumns(List<String> header) {
    List<String> used = header.stream().filter(column -> !ignored.contains(column)).toList();
    List<String> unknown = used.stream().filter(column -> !Event.MEMBERS.contains(column)).toList();
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "Events have no %s; their members are %s. Nothing was sent. To send the rows without, add --ignore '%s'."
              .formatted(
                  "'" + String.join("' or '", unknown) + "'",
                  String.join(", ", Event.MEMBERS),
                  String.join("' --ignore '", unknown)));
    }
    if (Set.copyOf(used).size() < used.size()) {
      throw new IllegalArgumentException("The header names a column twice. Nothing was sent.");
    }
  }

  private static ObjectNode toJson(List<String> header, List<String> cells) {
    ObjectNode json = NodeHttp.JSON.createObjectNode();
    for (int i = 0; i < cells.size(); i++) {
      if (NUMBERS.contains(header.get(i)) && cells.get(i).strip().matches("-?\\d{1,18}")) {
        json.put(header.get(i), Long.parseLong(cells.get(i).strip()));
      } else if (!cells.get(i).isEmpty()) {
        json.put(header.get(i), cells.get(i));
      }
    }
    return json;
  }

  private Line judge(long number, JsonParser json) throws IOException {
    try (json) {
      json.nextToken();
      EventFields fields = EventFields.read(json, settings, ignored);
      String fault = json.nextToken() == null ? fields.fault() : "Put one event on each line.";
      return new Line(number, fields.id(), fault == null ? fields.toEvent() : null, fault);
    } catch (JsonProcessingException e) {
      return new Line(number, null, null, "The line is not valid JSON. Put one event on each.");
    }
  }
}
