package io.tidemark.input;

import io.tidemark.event.Event;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads amounts and integer fields exactly. It never rounds, and never guesses a scale. */
final class CellNumbers {
  private static final int THOUSANDS_GROUP = 3;

  /**
   * Such as 1,200.00 or 1.200,00. The two marks differ, so there is no doubt which is the point.
   */
  private static final Pattern GROUPED =
      Pattern.compile(
          "[+-]?[1-9]\\d{0,2}(?<mark>[.,'\\h])\\d{3}(?:\\k<mark>\\d{3}){0,5}(?!\\k<mark>)(?<point>[.,])\\d+");

  private CellNumbers() {}

  static long amount(String text, @Nullable Integer scale) throws BadCell {
    int point = pointOf("amount", text);
    if (scale == null && needsScale(text, point)) {
      throw new BadCell(
          "amount",
          text,
          "Give whole cents, or say how many decimal places to move: --scale 2 reads 12.50 as 1250,"
              + " and 45 as 4500.");
    }
    return scaled("amount", text, point, scale == null ? 0 : scale);
  }

  static long integer(String column, String text) throws BadCell {
    int point = pointOf(column, text);
    if (needsScale(text, point)) {
      throw new BadCell(
          column, text, "Give a whole number, and money in cents. --scale moves only 'amount'.");
    }
    return scaled(column, text, point, 0);
  }

  /**
   * Without a scale, the only decimals allowed are ".0", which is how a whole number comes out of a
   * floating-point column. 12.00 is how money is written, and may mean 1200.
   */
  private static boolean needsScale(String text, int point) {
    return point < text.length() && !text.endsWith(".0");
  }

  /** Where the decimal point or comma is, or else the length. */
  private static int pointOf(String column, String text) throws BadCell {
    int point = text.length();
    int digits = 0;
    for (int i = signLength(text); i < text.length() && digits >= 0; i++) {
      char c = text.charAt(i);
      if ((c == '.' || c == ',') && point == text.length()) {
        point = i;
      } else {
        digits = c >= '0' && c <= '9' ? digits + 1 : -1;
      }
    }
    if (digits > 0) {
      return point;
    }
    Matcher grouped = GROUPED.matcher(text);
    if (!grouped.matches()) {
      throw new BadCell(
          column,
          text,
          "Write a plain number, such as -1250, with no currency sign, thousands separator or"
              + " exponent.");
    }
    return grouped.start("point");
  }

  private static long scaled(String column, String text, int point, int scale) throws BadCell {
    int decimals = Math.max(0, text.length() - point - 1);
    boolean mayBeThousands =
        decimals == THOUSANDS_GROUP
            && text.substring(0, point).chars().anyMatch(c -> c >= '1' && c <= '9');
    if (mayBeThousands && (scale < THOUSANDS_GROUP || text.charAt(point) == ',')) {
      throw new BadCell(
          column,
          text,
          "That may be thousands or decimals. Write it with no thousands separator, and at most %s decimals."
              .formatted(scale));
    }
    for (int i = point + 1 + scale; i < text.length(); i++) {
      if (text.charAt(i) != '0') {
        throw new BadCell(
            column, text, "It may have %s decimals, and nothing is rounded.".formatted(scale));
      }
    }
    long size = 0;
    for (int i = signLength(text); i <= point + scale; i++) {
      char c = i < text.length() ? text.charAt(i) : '0';
      if (i != point && c >= '0' && c <= '9') {
        size = 10 * size + (c - '0');
      }
      if (size >= Event.AMOUNT_LIMIT) {
        throw new BadCell(column, text, "As a whole number, it must be below 10^11 in size.");
      }
    }
    return text.charAt(0) == '-' ? -size : size;
  }

  private static int signLength(String text) {
    return text.charAt(0) == '-' || text.charAt(0) == '+' ? 1 : 0;
  }
}
