package io.tidemark.result;

import io.tidemark.cluster.MemberChange.Define.Rules;
import io.tidemark.cluster.Schema;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where the keys go that are raised in an ended view's last window.
 *
 * @param view the id of the view whose alerts follow from them
 * @param endMicros of those alerts: that view's first window, or its closing
 * @param closingAs null unless they get closing alerts. Those have the version and the values of
 *     its newest revision
 */
public record Heir(long view, long endMicros, Schema.@Nullable SavedView closingAs) {
  /** Empty if that view has no windows, raises no keys, or leaves them raised. */
  public static Optional<Heir> of(Schema schema, Schema.EndedView old) {
    if (!old.hasWindows()) {
      return Optional.empty();
    }
    List<Schema.SavedView> line =
        schema.readable(old.view().name()).filter(one -> one.id() >= old.view().id()).toList();
    for (Schema.SavedView one : line) {
      Schema.EndedView ended = schema.ended(one.id()).orElse(null);
      if (ended == null || (one.id() != old.view().id() && ended.hasWindows())) {
        ViewWindows windows = ViewWindows.of(schema, ViewOutline.of(schema, one));
        return Optional.of(new Heir(one.id(), windows.firstEndMicros(), null));
      } else if (ended.ending() == Schema.Ending.CLEARS) {
        Schema.SavedView closingAs =
            ended.rules() == Rules.VERSIONS ? upToLastWindow(old, schema) : one;
        return Optional.of(new Heir(one.id(), ended.closingMicros(), closingAs));
      } else if (ended.ending() != Schema.Ending.HANDS_OVER) {
        break;
      }
    }
    return Optional.empty();
  }

  /** Without the revisions that came too late to grade a window. */
  private static Schema.SavedView upToLastWindow(Schema.EndedView old, Schema schema) {
    Schema.SavedView view = old.view();
    long edgeMicros = ViewOutline.of(schema, view).endFrom(old.lastEndMicros());
    return new Schema.SavedView(
        view.id(),
        view.sinceMicros(),
        view.fromMicros(),
        view.revisions().stream().filter(one -> one.fromMicros() < edgeMicros).toList());
  }
}
