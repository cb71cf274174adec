package io.tidemark.replay;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Field;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewResult;
import io.tidemark.sort.SortKey;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewTotals;
import java.util.ArrayList;
import java.util.List;

/** Results as rows that sort by window, view and key. */
final class ResultRows {
  sealed interface Decoded {
    int view();

    boolean isRow();

    boolean isAlert();
  }

  record Row(
      long endMicros, int view, List<Object> key, boolean isRow, boolean isAlert, ViewTotals totals)
      implements Decoded {}

  record OfEvent(int view, ViewResult result) implements Decoded {
    @Override
    public boolean isRow() {
      return true;
    }

    @Override
    public boolean isAlert() {
      return result.grade() != AlertGrade.NONE;
    }
  }

  private final List<View> views;
  private final List<ViewResult.Origin> origins;
  private final List<List<Field>> keyFields;

  ResultRows(ViewCatalog catalog) {
    views = catalog.views();
    origins = views.stream().map(ResultRows::originOf).toList();
    keyFields = catalog.keyFields();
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

  /** They sort as the events' places do. */
  static SortKey encode(int view, ViewResult result, SortKey out) {
    JudgedEvent event = requireNonNull(result.event());
    out.clear().number(result.endMicros()).tail().int8(view);
    result.writeTo(
        out.number(event.stamp().latest())
            .text(event.key())
            .text(event.kind())
            .text(event.id())
            .tail());
    return out;
  }

  /** That of a view which has only ever had this version. */
  static ViewResult.Origin originOf(View view) {
    return new ViewResult.Origin(1, view.valueNames(), false);
  }

  Decoded decode(byte[] result) {
    var in = new SortKey.Fields(result);
    long endMicros = in.number();
    int index = in.tail().int8();
    if (views.get(index).isPerEvent()) {
      in.number();
      in.skipText();
      in.skipText();
      in.skipText();
      return new OfEvent(index, ViewResult.read(in.tail(), Status.FINAL, origins.get(index)));
    }
    List<Object> key = new ArrayList<>(4);
    for (Field column : keyFields.get(index)) {
      key.add(CopyRows.readValue(column, in));
    }
    boolean isRow = in.flag();
    boolean isAlert = in.flag();
    ViewTotals totals = new ViewTotals(views.get(index));
    totals.addMeasures(in.tail());
    return new Row(endMicros, index, key, isRow, isAlert, totals);
  }
}
