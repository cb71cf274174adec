package io.tidemark.input;

import io.tidemark.event.Event;
import org.jspecify.annotations.Nullable;

/** What one row of CSV, or one JSON object, turned out to be. */
public sealed interface InputRow {
  /** Ends the fault of a row at which the reading stopped. */
  String REST_UNREAD = " The rest was not read.";

  /** The line on which it starts, counted from 1. */
  long line();

  @Nullable String id();

  record Sound(long line, Event event) implements InputRow {
    @Override
    public String id() {
      return event.id();
    }
  }

  record Faulty(long line, @Nullable String id, String fault) implements InputRow {}
}
