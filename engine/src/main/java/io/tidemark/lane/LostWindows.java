package io.tidemark.lane;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries.Kind;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What owners must not say, now that forced lanes have gone on without their newest entries.
 *
 * @param withheld the windows that are never computed again, since they may have been final with
 *     events that are now lost
 * @param unpaired the very frontier of each lane's survivors. No lost event has an earlier {@code
 *     earliest}, so a window that ends by then is computed unless its pairs reach that far
 * @param doubtful other windows that may have lost events. Surviving events may lie there, so they
 *     become final. But a key without any is not said to have had none
 */
public record LostWindows(Ranges withheld, Ranges unpaired, Ranges doubtful) {
  public static final LostWindows NONE = new LostWindows(Ranges.NONE, Ranges.NONE, Ranges.NONE);

  /**
   * No event follows the frontier of a closed lane, so it is left out, also where an earlier
   * release has saved it. Owners would otherwise wait for the window of {@code NEVER}.
   */
  public LostWindows {
    if (unpaired.contains(Micros.NEVER)) {
      unpaired = unpaired.without(Ranges.of(Micros.NEVER, Micros.NEVER + 1));
    }
  }

  /** Of the lost tails among them. */
  public static LostWindows of(List<MissingEntries> all) {
    return new LostWindows(
        timesOf(Kind.WITHHELD, all), timesOf(Kind.UNPAIRED, all), timesOf(Kind.DOUBTFUL, all));
  }

  private static Ranges timesOf(Kind kind, List<MissingEntries> all) {
    return new Ranges(
        all.stream()
            .filter(tail -> tail.kind() == kind)
            .map(tail -> new Range(tail.fromMicros(), tail.untilMicros() + 1))
            .toList());
  }

  /** The reverse of {@link #of}, for a lane that has kept so many entries. */
  public List<MissingEntries> asTails(long keptEntries) {
    return Stream.of(
            tails(Kind.WITHHELD, withheld, keptEntries),
            tails(Kind.UNPAIRED, unpaired, keptEntries),
            tails(Kind.DOUBTFUL, doubtful, keptEntries))
        .flatMap(tails -> tails)
        .toList();
  }

  private static Stream<MissingEntries> tails(Kind kind, Ranges times, long keptEntries) {
    return times.list().stream()
        .map(
            range ->
                new MissingEntries(
                    keptEntries + 1, keptEntries + 1, range.from(), range.until() - 1, kind));
  }

  public static LostWindows read(WireReader in) {
    return new LostWindows(Ranges.read(in), Ranges.read(in), Ranges.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    return doubtful.writeTo(unpaired.writeTo(withheld.writeTo(out)));
  }

  public boolean isEmpty() {
    return withheld.isEmpty() && unpaired.isEmpty() && doubtful.isEmpty();
  }

  public boolean includes(LostWindows other) {
    return other.isEmpty() || with(other).equals(this);
  }

  public LostWindows with(LostWindows more) {
    return new LostWindows(
        withheld.with(more.withheld), unpaired.with(more.unpaired), doubtful.with(more.doubtful));
  }

  /** The windows that no owner may be left with, if their stamps are as wide as is allowed. */
  public Ranges mostWithheld(Settings settings) {
    long reachMicros = 2 * settings.maxUncertaintyMicros() + settings.withinMicros();
    Ranges windows = withheld;
    for (Range times : unpaired.list()) {
      long first = Math.max(Micros.BEGINNING, settings.windowOf(times.from() - reachMicros));
      windows = windows.with(first, Math.max(first, settings.windowOf(times.until() - 1)));
    }
    return windows;
  }
}
