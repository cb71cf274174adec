package io.tidemark.event;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** What became of one copy. */
public sealed interface Receipt {
  record Saved(Stamp stamp) implements Receipt {}

  record Refused(Refusal refusal, String detail) implements Receipt {}

  /**
   * It may or may not have been saved. Sending it again with the same {@code sent} is always safe.
   *
   * @param sent the event's, as the client gives it back; null in a node's own receipt, and for an
   *     event that went with only its own stamp
   */
  record Unknown(String detail, @Nullable Long sent) implements Receipt {
    public Unknown(String detail) {
      this(detail, null);
    }
  }
}
