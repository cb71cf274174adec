package io.tidemark.client;

import io.tidemark.query.Answer;

/**
 * A read will never be final, since an operator has accepted the loss of events that it may need.
 * It is an exception so that no program takes the answer for a final one, or waits for that.
 */
public final class IncompleteException extends TidemarkException {
  private static final long serialVersionUID = 1;

  private final transient Answer answer;

  IncompleteException(Answer answer) {
    super(
        "The answer is incomplete, and will never be final: an operator has accepted a loss of events at that time. IncompleteException.answer() has what is left.");
    this.answer = answer;
  }

  /**
   * As computed from the events that are left: an {@link Answer.OneResult}, {@link
   * Answer.PairPage}, {@link Answer.ViewResults} or {@link Answer.Found}, or {@link Answer.Lost} if
   * a look-up has found nothing.
   */
  public Answer answer() {
    return answer;
  }
}
