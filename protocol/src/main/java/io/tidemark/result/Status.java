package io.tidemark.result;

import java.util.Locale;

/** How far an answer, or one part of a result, can be relied on. The least comes first. */
public enum Status {
  /** More events may still come. */
  PROVISIONAL,
  /**
   * No more events will come, but an operator has accepted the loss of some that may have belonged
   * here. It is computed from those that are left, and never becomes final.
   */
  INCOMPLETE,
  FINAL;

  public static Status of(boolean isFinal) {
    return isFinal ? FINAL : PROVISIONAL;
  }

  /** The reverse of {@link #text}. */
  public static Status parse(String text) {
    return valueOf(text.toUpperCase(Locale.ROOT));
  }

  /** As the HTTP interface spells it. */
  public String text() {
    return switch (this) {
      case PROVISIONAL -> "provisional";
      case INCOMPLETE -> "incomplete";
      case FINAL -> "final";
    };
  }

  /** The status of an answer that is made of two parts. */
  public Status and(Status other) {
    return compareTo(other) <= 0 ? this : other;
  }

  /** Of the part of a result that becomes final at the stage {@code part}. */
  static Status ofPart(Stage part, Stage stage, Stage settled) {
    if (stage.compareTo(part) >= 0) {
      return FINAL;
    }
    return settled.compareTo(part) >= 0 ? INCOMPLETE : PROVISIONAL;
  }
}
