package io.tidemark.owner.answers;

import io.tidemark.history.Ranges;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.query.Answer;
import java.util.List;

/** The answers for windows that an owner does not have. */
final class AbsentWindows {
  private AbsentWindows() {}

  /** Returns true, having answered, if the window has been removed or lies in a gap. */
  static boolean lacks(PartitionView state, PendingQuery pending, long window) {
    if (window < state.oldestMicros()) {
      pending.answer(new Answer.Removed(state.oldestMicros()));
    } else if (state.gaps().contains(window)) {
      pending.answer(missing(state.gaps(), window));
    }
    return pending.hasEnded();
  }

  static Answer missing(Ranges gaps, long window) {
    return new Answer.Missing(
        "This owner does not have window " + window + " yet. Ask another, or again soon.",
        window,
        gaps.skip(window),
        List.of());
  }
}
