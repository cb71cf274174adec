package io.tidemark.server.binary;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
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
