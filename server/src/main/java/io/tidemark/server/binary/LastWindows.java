package io.tidemark.server.binary;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.result.Heir;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import java.util.List;

/**
 * A client works out from the statements where each version ends. One of protocol 4 takes some
 * replaced versions to end a window early, and would skip that window's alerts when it resumes.
 */
final class LastWindows {
  private LastWindows() {}

  /** Whether any version of that view's name has such a window. */
  static boolean areUnknownToOlderClients(Schema schema, long viewId) {
    List<Schema.SavedView> all =
        schema
            .ended(viewId)
            .map(Schema.EndedView::view)
            .or(() -> schema.views().stream().filter(view -> view.id() == viewId).findFirst())
            .map(view -> schema.readable(view.name()).toList())
            .orElse(List.of());
    for (int i = 0; i + 1 < all.size(); i++) {
      Schema.EndedView old = schema.ended(all.get(i).id()).orElseThrow();
      if (old.rules() == MemberChange.Define.Rules.VERSIONS
          && mayEndLaterThanExpected(schema, old, all.get(i + 1))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether that view gives closing alerts with an earlier one's values, which differ from its own.
   * Such a client would take their columns from the view that it has come to.
   */
  static boolean areClosedWithOtherValues(Schema schema, long viewId) {
    return schema
        .ended(viewId)
        .flatMap(schema::clearedBy)
        .flatMap(cleared -> Heir.of(schema, cleared))
        .map(Heir::closingAs)
        .filter(
            closing ->
                !valuesOf(schema, closing)
                    .equals(valuesOf(schema, schema.ended(viewId).orElseThrow().view())))
        .isPresent();
  }

  private static List<?> valuesOf(Schema schema, Schema.SavedView view) {
    ViewOutline outline = ViewOutline.of(schema, view);
    return List.of(outline.valueNames(), outline.valueTypes());
  }

  private static boolean mayEndLaterThanExpected(
      Schema schema, Schema.EndedView ended, Schema.SavedView successor) {
    ViewOutline old = ViewOutline.of(schema, ended.view());
    ViewOutline next = ViewOutline.of(schema, successor);
    long endMicros = ended.lastEndMicros();
    // A statement is put off if it comes just as a view takes over an open step. So are those
    // behind it.
    long oldBeginMicros = ended.view().beginMicros();
    boolean mayBePutOff =
        old.sinceMicros() < oldBeginMicros
            && next.sinceMicros() != old.sinceMicros()
            && successor.beginMicros() <= oldBeginMicros + Micros.SECOND;
    return mayBePutOff
        || old.endFrom(endMicros) != endMicros
        || endMicros > next.endFrom(successor.beginMicros());
  }
}
