package io.tidemark.cli.audit;

import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of several shares of an audit. Together they check every window of every partition once.
 *
 * <p>If both ends of the audit are given, each share has a slice of the time, and so reads only its
 * slice of the lanes. Otherwise they could not agree on the slices while the history grows, so each
 * has some of the partitions.
 *
 * @param number from 0, as the parts of a benchmark
 */
public record AuditPart(int number, int count) {
  public static final AuditPart WHOLE = new AuditPart(0, 1);

  /** Reads {@code I/N}. */
  static AuditPart parse(String text) {
    Matcher match = Pattern.compile("(\\d{1,6})/(\\d{1,6})").matcher(text);
    int number = match.matches() ? Integer.parseInt(match.group(1)) : -1;
    if (number < 0 || number >= Integer.parseInt(match.group(2))) {
      throw new SetupException(
          "--part must be I/N with I from 0 to N - 1, such as 3/8, and not " + text + ".");
    }
    return new AuditPart(number, Integer.parseInt(match.group(2)));
  }

  boolean has(int partition, WindowSpan whole) {
    return isByTime(whole) || partition % count == number;
  }

  WindowSpan of(WindowSpan whole) {
    return isByTime(whole) ? new WindowSpan(edge(whole, number), edge(whole, number + 1)) : whole;
  }

  private static boolean isByTime(WindowSpan whole) {
    return whole.fromMicros() != Micros.BEGINNING && whole.toMicros() != Micros.NEVER;
  }

  private long edge(WindowSpan whole, int slices) {
    long length = whole.toMicros() - whole.fromMicros();
    return whole.fromMicros() + length / count * slices + length % count * slices / count;
  }
}
