package io.tidemark.replay;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Writes sorted {@link ResultRows} as lines of JSON. */
final class ResultLines {
  private static final int BATCH_BYTES = 32 << 10;
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

  private record Text(ByteArrayOutputStream rows, ByteArrayOutputStream alerts) {}

  private final ResultRows decoder;
  private final List<ViewJson> formats;
  private final @Nullable OutputStream rows;
  private final @Nullable OutputStream alerts;

  ResultLines(ViewCatalog catalog, @Nullable OutputStream rows, @Nullable OutputStream alerts) {
    decoder = new ResultRows(catalog);
    formats = catalog.views().stream().map(ViewJson::new).toList();
    this.rows = rows;
    this.alerts = alerts;
  }

  boolean wants(boolean isRow, boolean isAlert) {
    return (isRow && rows != null) || (isAlert && alerts != null);
  }

  /** This thread merges and writes, while the workers make the text. */
  void write(List<ExternalSorter> results, Workers workers) throws IOException {
    workers.begin("Writing", results.stream().mapToLong(ExternalSorter::added).sum());
    ExternalSorter.Source sorted = ExternalSorter.sorted(results);
    Deque<Future<Text>> pending = new ArrayDeque<>();
    for (byte[] next = sorted.next(); next != null; ) {
      List<byte[]> batch = new ArrayList<>();
      for (int bytes = 0; next != null && bytes < BATCH_BYTES; next = sorted.next()) {
        batch.add(next);
        bytes += next.length;
      }
      pending.add(workers.submit(() -> format(batch)));
      workers.advance(batch.size());
      while (pending.size() > (next == null ? 0 : 4 * results.size())) {
        Text text = workers.await(pending.remove());
        if (rows != null) {
          text.rows().writeTo(rows);
        }
        if (alerts != null) {
          text.alerts().writeTo(alerts);
        }
      }
    }
  }

  private Text format(List<byte[]> batch) throws IOException {
    Text text = new Text(new ByteArrayOutputStream(), new ByteArrayOutputStream());
    try (JsonGenerator rowLines = JSON.createGenerator(text.rows());
        JsonGenerator alertLines = JSON.createGenerator(text.alerts())) {
      for (byte[] result : batch) {
        ResultRows.Decoded row = decoder.decode(result);
        if (row.isRow() && rows != null) {
          write(row, rowLines);
        }
        if (row.isAlert() && alerts != null) {
          write(row, alertLines);
        }
      }
    }
    return text;
  }

  private void write(ResultRows.Decoded decoded, JsonGenerator out) throws IOException {
    ViewJson format = formats.get(decoded.view());
    if (decoded instanceof ResultRows.Row row) {
      format.write(out, row.key(), row.endMicros(), row.totals());
    } else {
      format.write(out, ((ResultRows.OfEvent) decoded).result());
    }
    out.writeRaw('\n');
  }
}
