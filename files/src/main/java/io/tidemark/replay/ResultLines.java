package io.tidemark.replay;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.event.Field;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewJson;
import io.tidemark.views.ViewTotals;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Results as rows that sort by window, view and key, and from there as lines of JSON. */
final class ResultLines {
  private static final int BATCH_BYTES = 32 << 10;
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

  private record Text(ByteArrayOutputStream rows, ByteArrayOutputStream alerts) {}

  private final List<View> views;
  private final List<ViewJson> formats;
  private final List<Field> columns;
  private final @Nullable OutputStream rows;
  private final @Nullable OutputStream alerts;

  ResultLines(ViewCatalog catalog, @Nullable OutputStream rows, @Nullable OutputStream alerts) {
    views = catalog.views();
    formats = views.stream().map(ViewJson::new).toList();
    columns = catalog.columns();
    this.rows = rows;
    this.alerts = alerts;
  }

  boolean wants(boolean isRow, boolean isAlert) {
    return (isRow && rows != null) || (isAlert && alerts != null);
  }

  static SortKey encode(
      long endMicros,
      StepRows key,
      boolean isRow,
      boolean isAlert,
      ViewTotals totals,
      SortKey out) {
    key.writeViewAndKey(out.clear().number(endMicros));
    totals.writeMeasures(out.flag(isRow).flag(isAlert).tail());
    return out;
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
    ViewTotals[] totalsByView = new ViewTotals[views.size()];
    try (JsonGenerator rowLines = JSON.createGenerator(text.rows());
        JsonGenerator alertLines = JSON.createGenerator(text.alerts())) {
      for (byte[] result : batch) {
        var in = new SortKey.Fields(result);
        long endMicros = in.number();
        int index = in.tail().int8();
        List<Object> key = new ArrayList<>(4);
        for (int column : views.get(index).keyColumns()) {
          key.add(CopyRows.readValue(columns.get(column), in));
        }
        boolean isRow = in.flag();
        boolean isAlert = in.flag();
        if (totalsByView[index] == null) {
          totalsByView[index] = new ViewTotals(views.get(index).aggregates().size());
        }
        ViewTotals totals = totalsByView[index];
        totals.clearMeasures();
        totals.addMeasures(in.tail());
        if (isRow && rows != null) {
          formats.get(index).write(rowLines, key, endMicros, totals);
          rowLines.writeRaw('\n');
        }
        if (isAlert && alerts != null) {
          formats.get(index).write(alertLines, key, endMicros, totals);
          alertLines.writeRaw('\n');
        }
      }
    }
    return text;
  }
}
