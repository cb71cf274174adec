package io.tidemark.result;

import io.tidemark.cluster.Schema;
import java.util.List;
import java.util.Optional;

/**
 * Where the keys go that are raised in an ended view's last window.
 *
 * @param view the id of the view whose alerts follow from them
 * @param endMicros of those alerts: that view's first window, or its closing
 */
public record Heir(long view, long endMicros, boolean isClosing) {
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
        return Optional.of(new Heir(one.id(), ViewOutline.of(schema, one).firstEndMicros(), false));
      } else if (ended.ending() == Schema.Ending.CLEARS) {
        return Optional.of(new Heir(one.id(), ended.closingMicros(), true));
      } else if (ended.ending() != Schema.Ending.HANDS_OVER) {
        break;
      }
    }
    return Optional.empty();
  }
}
