package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.server.http.ingest.ReceiptJson;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells what became of each line that {@code send} read, in the order of the input. */
final class SendReport {
  private static final int MAX_EXPLAINED = 20;

  private final ClusterOptions options;
  private final Settings settings;
  private final ProgressLogger progress;
  private final Map<String, Long> notSaved = new TreeMap<>();
  private long lines;
  private long saved;
  private @Nullable String lastKey;
  private long lastWindow;

  SendReport(ClusterOptions options, Settings settings) {
    this.options = options;
    this.settings = settings;
    this.progress = new ProgressLogger(options.err());
  }

  void add(EventLines.Line line, Receipt receipt) throws IOException {
    lines++;
    if (receipt instanceof Receipt.Saved done) {
      saved++;
      lastKey = requireNonNull(line.event()).key();
      lastWindow = done.stamp().window(settings.windowMicros());
    } else if (receipt instanceof Receipt.Refused refused) {
      explain(line, refused.refusal().code(), refused.detail());
    } else {
      explain(line, "unknown", ((Receipt.Unknown) receipt).detail());
    }
    if (options.json) {
      var text = new StringWriter();
      try (JsonGenerator json = NodeHttp.JSON.createGenerator(text)) {
        ReceiptJson.write(json, line.id(), receipt, settings);
      }
      options.out().println(text);
    }
    progress.tick(lines, "events");
  }

  /**
   * Returns whether every event was saved.
   *
   * @param firstSent {@code NEVER} if every event had a time of its own. Only the first is safe for
   *     all lines: a later one may be over two horizons after a copy that was saved.
   */
  boolean finish(long firstSent) {
    PrintWriter out = options.json ? options.err() : options.out();
    out.printf("Saved %s of %s events.%n", TextFormats.count(saved), TextFormats.count(lines));
    notSaved.forEach((code, count) -> out.printf("  %9s  %s%n", TextFormats.count(count), code));
    if (firstSent != Micros.NEVER) {
      out.printf("To send this input again and count nothing twice, add --sent %s%n", firstSent);
    }
    if (lastKey != null && !options.json) {
      out.printf(
          "Read the last one's window: ./tidemark get %s --window %s '%s'%n",
          options.asArguments(), lastWindow, lastKey.replace("'", "'\\''"));
    }
    return saved == lines;
  }

  private void explain(EventLines.Line line, String code, String detail) {
    notSaved.merge(code, 1L, Long::sum);
    if (!options.json && lines - saved <= MAX_EXPLAINED) {
      options.err().printf("Line %s: %s: %s%n", line.number(), code, detail);
    } else if (!options.json && lines - saved == MAX_EXPLAINED + 1) {
      options.err().println("There are more. With --json, every receipt is printed.");
    }
  }
}
