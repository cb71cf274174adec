package io.tidemark.replay;

import io.tidemark.cluster.Settings;
import io.tidemark.input.EventReader;
import io.tidemark.input.InputRow;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** One attempt to read an input: its copies of events, and what was wrong with it. */
final class LoadedInput {
  private static final int MAX_FAULTS = 10;
  private static final String NO_TIME =
      "The event has no time. Name a column with --time, or give 'earliest' and 'latest'.";
  private static final Predicate<String> PACKED_DATE =
      Pattern.compile("20\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(\\d{4}|\\d{6})?")
          .asMatchPredicate();

  /** A time in 2001. */
  private static final long REAL_MICROS = 1_000_000_000 * Micros.SECOND;

  private final EventReader head;
  private final ViewCatalog catalog;
  private final Shuffle copies;

  /** Only frames need a limit to the width of stamps. */
  private final long widestMicros;

  private final LongSummaryStatistics midpoints = new LongSummaryStatistics();

  /** Those from a second on. Exports write 0 or -1 for an unknown time, which shows no unit. */
  private final LongSummaryStatistics telling = new LongSummaryStatistics();

  /** {@code head} has begun to read the input. */
  LoadedInput(EventReader head, ViewCatalog catalog, Settings settings, ReplayResources resources) {
    widestMicros =
        catalog.views().stream().anyMatch(View::hasFrame)
            ? settings.maxUncertaintyMicros()
            : Long.MAX_VALUE;
    this.head = head;
    this.catalog = catalog;
    copies = new Shuffle(resources);
    if (head.hasHeader()) {
      requireUsedColumns();
    }
  }

  /** Several threads may each load a part at once. */
  void load(int thread, EventReader reader) throws IOException {
    var times = new LongSummaryStatistics();
    var tellingTimes = new LongSummaryStatistics();
    Shuffle.Inlet inlet = copies.inlet(thread);
    var encoded = new SortKey();
    List<String> found = new ArrayList<>();
    for (InputRow row; found.size() < MAX_FAULTS && (row = reader.next()) != null; ) {
      if (row instanceof InputRow.Sound wide
          && wide.event().stamp() != null
          && wide.event().stamp().uncertainty() > widestMicros) {
        found.add(
            "Line %d: With OVER, a stamp may be %s wide, as on a cluster. To allow more, add --set max_uncertainty=LENGTH."
                .formatted(row.line(), Micros.format(widestMicros)));
      } else if (row instanceof InputRow.Sound sound && sound.event().stamp() != null) {
        long midpointMicros = sound.event().stamp().midpoint();
        times.accept(midpointMicros);
        if (midpointMicros >= Micros.SECOND) {
          tellingTimes.accept(midpointMicros);
        }
        inlet.add(CopyRows.encode(sound, encoded));
      } else {
        found.add(
            "Line "
                + row.line()
                + ": "
                + (row instanceof InputRow.Faulty bad ? bad.fault() : NO_TIME));
      }
    }
    if (!found.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", found));
    }
    synchronized (midpoints) {
      midpoints.combine(times);
      telling.combine(tellingTimes);
    }
  }

  /** Once all is loaded, judges what only the whole input can show. */
  ReplayReport.Input describe() {
    if (midpoints.getCount() == 0) {
      throw new IllegalArgumentException(EventReader.NO_EVENTS);
    }
    Optional<String> unit = mistakenUnit(telling.getMin(), telling.getMax());
    if (unit.isPresent()) {
      throw new IllegalArgumentException(
          "Times such as %s look like %s. Give microseconds or ISO 8601, or describe them with --time-format."
              .formatted(telling.getMin(), unit.get()));
    }
    head.requireNamedColumns();
    requireUsedColumns();
    return new ReplayReport.Input(
        midpoints.getCount(),
        midpoints.getMin(),
        midpoints.getMax(),
        head.unknownColumns(),
        absentColumns());
  }

  Shuffle copies() {
    return copies;
  }

  /** Made-up times may start near 0 and pass through any range, so one time alone shows nothing. */
  private static Optional<String> mistakenUnit(long first, long last) {
    if (LongStream.of(first, last).mapToObj(Long::toString).allMatch(PACKED_DATE)) {
      return Optional.of("dates without their dashes");
    }
    return Micros.mistakenUnit(first)
        .filter(unit -> last >= REAL_MICROS || Micros.mistakenUnit(last).isPresent());
  }

  /**
   * An input may lack an optional column. But if it also has an unknown one, that may be the same.
   */
  private void requireUsedColumns() {
    if (!absentColumns().isEmpty() && !head.unknownColumns().isEmpty()) {
      throw new IllegalArgumentException(
          ("The views use %s, which the input lacks. It has %s, which events lack. Rename with"
                  + " --column %s=HEADER, or if none is meant, name them with --ignore.")
              .formatted(
                  String.join(", ", absentColumns()),
                  String.join(", ", head.unknownColumns()),
                  absentColumns().get(0)));
    }
  }

  private List<String> absentColumns() {
    return catalog.views().stream()
        .map(View::usedColumns)
        .flatMap(used -> used.stream().sorted())
        .distinct()
        .map(column -> catalog.columns().get(column).name())
        .filter(name -> !head.has(name))
        .toList();
  }
}
