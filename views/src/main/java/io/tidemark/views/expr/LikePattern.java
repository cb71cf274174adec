package io.tidemark.views.expr;

import java.util.Arrays;

/**
 * The pattern of a LIKE. It goes back only to its last {@code %}, so a match takes at most the
 * square of the text's length in steps, whatever the pattern.
 */
public final class LikePattern {
  /** In place of a code point: {@code _}. */
  public static final int ANY_ONE = -1;

  /** In place of a code point: {@code %}. */
  public static final int ANY_RUN = -2;

  private final int[] parts;

  public LikePattern(int[] parts) {
    this.parts = parts.clone();
  }

  public int[] parts() {
    return parts.clone();
  }

  boolean matches(String text) {
    int part = 0;
    int afterRun = -1;
    int runEnd = 0;
    for (int at = 0; at < text.length(); ) {
      int next = text.codePointAt(at);
      if (part < parts.length && parts[part] == ANY_RUN) {
        afterRun = ++part;
        runEnd = at;
      } else if (part < parts.length && (parts[part] == next || parts[part] == ANY_ONE)) {
        part++;
        at += Character.charCount(next);
      } else if (afterRun < 0) {
        return false;
      } else {
        runEnd += Character.charCount(text.codePointAt(runEnd));
        at = runEnd;
        part = afterRun;
      }
    }
    while (part < parts.length && parts[part] == ANY_RUN) {
      part++;
    }
    return part == parts.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LikePattern pattern && Arrays.equals(parts, pattern.parts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(parts);
  }
}
