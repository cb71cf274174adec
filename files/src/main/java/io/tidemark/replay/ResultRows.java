package io.tidemark.replay;

import io.tidemark.event.Field;
import io.tidemark.sort.SortKey;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewTotals;
import java.util.ArrayList;
import java.util.List;

/** Results as rows that sort by window, view and key. */
final class ResultRows {
  record Row(
      long endMicros,
      int view,
      List<Object> key,
      boolean isRow,
      boolean isAlert,
      ViewTotals totals) {}

  private final List<View> views;
  private final List<List<Field>> keyFields;

  ResultRows(ViewCatalog catalog) {
    views = catalog.views();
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

  Row decode(byte[] result) {
    var in = new SortKey.Fields(result);
    long endMicros = in.number();
    int index = in.tail().int8();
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
