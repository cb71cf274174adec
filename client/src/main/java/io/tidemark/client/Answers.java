package io.tidemark.client;

import io.tidemark.query.Answer;
import io.tidemark.result.Status;

/** What the client makes of the answers that are failures. */
final class Answers {
  private Answers() {}

  static <T extends Answer> T expect(Class<T> type, Answer answer) {
    if (answer instanceof Answer.Unavailable unavailable) {
      throw new UnavailableException(unavailable.detail());
    }
    if (answer instanceof Answer.Invalid invalid) {
      throw new TidemarkException(invalid.detail());
    }
    if (answer instanceof Answer.BeforeStart before) {
      throw new TidemarkException(before.detail());
    }
    if (isIncomplete(answer)) {
      throw new IncompleteException(answer);
    }
    if (answer instanceof Answer.Removed removed) {
      throw new TidemarkException(
          "That time has been removed. After it, the cluster keeps only the windows from "
              + removed.oldestWindow()
              + " on.");
    }
    return type.cast(answer);
  }

  private static boolean isIncomplete(Answer answer) {
    return answer instanceof Answer.Lost
        || (answer instanceof Answer.WithStatus whole && whole.status() == Status.INCOMPLETE)
        || (answer instanceof Answer.OneResult one
            && one.result().stage() != one.result().settled());
  }
}
