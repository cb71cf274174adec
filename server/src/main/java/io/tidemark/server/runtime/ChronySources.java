package io.tidemark.server.runtime;

import java.util.List;
import java.util.stream.Stream;

/** One answer of {@code chronyc -c sources}. */
record ChronySources(List<Source> all) {
  static final ChronySources UNKNOWN = new ChronySources(List.of());

  private static final int STATE = 1, NAME = 2, AGE = 6;

  /** The column of {@code chronyc -c sourcestats} that says how many samples a source has. */
  private static final int SAMPLES = 1;

  /** With fewer, a source has no estimate. chronyd keeps at least so many, unless it drops all. */
  private static final int LEAST_SAMPLES = 3;

  /**
   * @param isInUse whether it has a part in chronyd's estimate
   * @param ageSeconds that of its last sample, by the system clock
   */
  record Source(String name, boolean isInUse, long ageSeconds) {}

  static ChronySources parse(String answer) {
    return new ChronySources(
        rowsWithNumber(answer, AGE)
            .map(row -> new Source(row[NAME], row[STATE].matches("[*+]"), Long.parseLong(row[AGE])))
            .toList());
  }

  /** Whether that answer to {@code sourcestats} shows that chronyd has dropped all its samples. */
  static boolean haveStartedOver(String statistics) {
    return rowsWithNumber(statistics, SAMPLES)
        .allMatch(row -> Long.parseLong(row[SAMPLES]) < LEAST_SAMPLES);
  }

  /** The names of those with a new sample since that answer, of a second or more ago. */
  List<String> measuredSince(ChronySources before) {
    return all.stream()
        .filter(
            now ->
                before.all.stream()
                    .filter(old -> old.name.equals(now.name))
                    .anyMatch(old -> now.ageSeconds == 0 || now.ageSeconds < old.ageSeconds))
        .map(Source::name)
        .toList();
  }

  /** Ages are rounded either way. */
  boolean mayHaveMeasuredWithin(long micros) {
    return all.stream().anyMatch(source -> source.ageSeconds <= micros / 1_000_000 + 1);
  }

  private static Stream<String[]> rowsWithNumber(String answer, int column) {
    return answer
        .lines()
        .map(line -> line.split(",", -1))
        .filter(row -> row.length > column && row[column].matches("\\d{1,18}"));
  }
}
