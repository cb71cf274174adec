package io.tidemark.server.binary;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewWindows;
import java.util.List;

/**
 * A client works out from the statements where each version ends. One of protocol 4 takes some
 * replaced versions to end a window early, and would skip that window's alerts when it resumes.
 */
final class LastWindows {
  private LastWindows() {}

  /** Whether any version of that view's name has such a window. */
  static boolean areUnknownToOlderClients(Schema schema, long viewId) {
    List<ViewWindows> all =
        schema
            .ended(viewId)
            .map(Schema.EndedView::view)
            .or(() -> schema.views().stream().filter(view -> view.id() == viewId).findFirst())
            .map(view -> ViewWindows.allOf(schema, view.name()))
            .orElse(List.of());
    for (int i = 0; i + 1 < all.size(); i++) {
      ViewOutline old = all.get(i).view();
      ViewOutline next = all.get(i + 1).view();
      long endMicros = all.get(i).lastEndMicros();
      boolean isCutShort = old.endFrom(endMicros) != endMicros;
      boolean endsAfterNextsFirstEdge =
          next.sinceMicros() != old.sinceMicros() && endMicros > next.endFrom(next.sinceMicros());
      if ((isCutShort || endsAfterNextsFirstEdge)
          && schema.ended(old.id()).orElseThrow().rules() == MemberChange.Define.Rules.VERSIONS) {
        return true;
      }
    }
    return false;
  }
}
