package io.tidemark.result;

import java.util.Locale;

/** How surely HAVING holds, least first. */
public enum AlertGrade {
  NONE,
  POSSIBLE,
  LIKELY,
  CERTAIN;

  private final String code = name().toLowerCase(Locale.ROOT);

  /** The contract's name. */
  public String code() {
    return code;
  }
}
