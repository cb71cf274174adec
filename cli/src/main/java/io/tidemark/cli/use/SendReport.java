package io.tidemark.cli.use;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.input.EventReader;
import io.tidemark.input.InputRow;
import io.tidemark.server.http.ingest.ReceiptJson;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells what became of each line that {@code send} read, in the order of the input. */
final class SendReport {
  private static final int MAX_EXPLAINED = 20;

  private final ClusterOptions options;
  private final Settings settings;
  private final ProgressLogger progress;
  private final Map<String, Long> notSaved = new TreeMap<>();
  private @Nullable ExternalSorter unsorted;
  private @Nullable IOException sortFailure;
  private long checkedRows;
  private long lines;
  private long saved;
  private long savedEarlier;

  /** Only the first is safe for all lines: a later one may be over two horizons after a copy. */
  private long firstSent = Micros.NEVER;

  private boolean isUnremembered;
  private @Nullable String lastKey;
  private long lastWindow;
  private long longestDelayMicros;

  SendReport(ClusterOptions options, Settings settings) {
    this.options = options;
    this.settings = settings;
    this.progress = new ProgressLogger(options.err());
  }

  void addMalformed(String place, InputRow.Faulty row) {
    add(place, row, SendableRows.refusalFor(row.fault()));
  }

  /** Ends the check of a file, whose bad rows have been added. Returns whether it may be sent. */
  boolean finishCheck(long rows, long repeats) {
    checkedRows = rows;
    if (lines > 0) {
      options
          .err()
          .printf(
              "Nothing was sent, because %s of %s rows can't be. Mend them, and send the file again.%n",
              TextFormats.count(lines), TextFormats.count(rows));
    } else if (repeats > 0) {
      options
          .err()
          .printf(
              "%s of %s rows repeat an earlier one, so %s events will count.%n",
              TextFormats.count(repeats),
              TextFormats.count(rows),
              TextFormats.count(rows - repeats));
    }
    return lines == 0;
  }

  boolean mayHaveSaved() {
    return saved > 0 || notSaved.containsKey("unknown");
  }

  boolean hasFaults() {
    return saved < lines;
  }

  /** For rows that will come out of order. Their receipts are then printed at the end. */
  void sortReceiptsIn(ExternalSorter sorter) {
    unsorted = sorter;
  }

  /** An event without a time of its own has been given this {@code sent}, or a later one. */
  void noteSent(long sent) {
    firstSent = Math.min(firstSent, sent);
  }

  /** A file has gone out that the cluster will not know, so it is repeated like a pipe. */
  void noteUnremembered() {
    isUnremembered = true;
  }

  void add(String place, InputRow row, Receipt receipt) {
    add(new CheckedFile.Row(lines, false, place, row), receipt);
  }

  /** For a row that an earlier run has saved. Its stamp is known only if it was looked up. */
  void addEarlier(CheckedFile.Row row, @Nullable Stamp stamp) {
    savedEarlier++;
    if (stamp != null) {
      add(row, new Receipt.Saved(stamp));
      return;
    }
    lines++;
    saved++;
    if (options.json) {
      var json = NodeHttp.JSON.createObjectNode().put("id", row.content().id());
      printReceipt(row.number(), json.put("status", "saved-earlier").toString());
    }
  }

  void add(CheckedFile.Row numbered, Receipt receipt) {
    InputRow row = numbered.content();
    lines++;
    if (receipt instanceof Receipt.Saved done) {
      saved++;
      Event event = ((InputRow.Sound) row).event();
      if (event.stamp() == null && event.sent() != null) {
        longestDelayMicros = Math.max(longestDelayMicros, done.stamp().earliest() - event.sent());
      }
      lastKey = event.key();
      lastWindow = done.stamp().window(settings.windowMicros());
    } else if (receipt instanceof Receipt.Refused refused) {
      explain(numbered, refused.refusal().code(), refused.detail());
    } else {
      explain(numbered, "unknown", ((Receipt.Unknown) receipt).detail());
    }
    if (options.json) {
      var text = new StringWriter();
      try (JsonGenerator json = NodeHttp.JSON.createGenerator(text)) {
        ReceiptJson.write(json, row.id(), receipt, settings);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      printReceipt(numbered.number(), text.toString());
    }
    progress.tick(lines, "events");
  }

  /** Returns whether every event was saved. */
  boolean finish() throws IOException {
    long rows = Math.max(lines, checkedRows);
    PrintWriter out = options.json ? options.err() : options.out();
    out.printf(
        "Saved %s of %s events.%s%n",
        TextFormats.count(saved - savedEarlier),
        TextFormats.count(rows),
        savedEarlier == 0
            ? ""
            : " An earlier run had saved " + TextFormats.count(savedEarlier) + ".");
    if (rows > lines) {
      notSaved.put("not sent", rows - lines);
    }
    notSaved.forEach((code, count) -> out.printf("  %9s  %s%n", TextFormats.count(count), code));
    if (rows == 0) {
      options.err().println(EventReader.NO_EVENTS);
    }
    if (longestDelayMicros > Math.max(Micros.SECOND, settings.windowMicros())) {
      options
          .err()
          .printf(
              "Events were filed when they arrived, up to %s after their 'sent'. --time files them at their own time.%n",
              TextFormats.millis(longestDelayMicros));
    }
    boolean isRemembered = checkedRows > 0 && !isUnremembered;
    if (isRemembered && notSaved.keySet().equals(Set.of(Refusal.FRONTIER_PASSED.code()))) {
      out.println("The times of the rest are in closed windows, so no repeat can save them.");
    } else if (isRemembered && lines > savedEarlier && saved < rows) {
      out.println("To save the rest, send the same again, without --again.");
    } else if (isRemembered && firstSent != Micros.NEVER) {
      out.printf(
          "For 7 days a repeat counts nothing twice. After that, add --sent %s%n", firstSent);
    } else if (firstSent != Micros.NEVER) {
      out.printf("To send this input again and count nothing twice, add --sent %s%n", firstSent);
    }
    if (lastKey != null && !options.json) {
      out.printf(
          "Read the last one's window: ./tidemark get %s --window %s '%s'%n",
          options.asArguments(), lastWindow, lastKey.replace("'", "'\\''"));
    }
    if (unsorted != null) {
      ExternalSorter.Source receipts = unsorted.sorted();
      for (byte[] receipt; (receipt = receipts.next()) != null; ) {
        var in = new SortKey.Fields(receipt);
        in.tail().skip(Long.BYTES);
        options.out().println(in.text());
      }
    }
    if (sortFailure != null) {
      throw sortFailure;
    }
    return saved == rows;
  }

  private void printReceipt(long number, String json) {
    if (unsorted == null) {
      options.out().println(json);
    } else if (sortFailure == null) {
      try {
        unsorted.add(new SortKey().number(number).text(json));
      } catch (IOException e) {
        sortFailure = e;
      }
    }
  }

  private void explain(CheckedFile.Row row, String code, String detail) {
    notSaved.merge(code, 1L, Long::sum);
    boolean endsInput = detail.endsWith(InputRow.REST_UNREAD);
    if (!options.json && (lines - saved <= MAX_EXPLAINED || endsInput)) {
      options
          .err()
          .printf(
              "%s%s %s: %s: %s%n",
              row.place(),
              row.place().isEmpty() ? "Line" : "line",
              row.content().line(),
              code,
              detail);
    } else if (!options.json && lines - saved == MAX_EXPLAINED + 1) {
      options.err().println("There are more. With --json, every receipt is printed.");
    }
  }
}
