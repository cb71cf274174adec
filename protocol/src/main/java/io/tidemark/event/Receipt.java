package io.tidemark.event;

import io.tidemark.time.Stamp;

/** What became of one copy. */
public sealed interface Receipt {
  record Saved(Stamp stamp) implements Receipt {}

  record Refused(Refusal refusal, String detail) implements Receipt {}

  /** It may or may not have been saved. Sending it again is always safe. */
  record Unknown(String detail) implements Receipt {}
}
