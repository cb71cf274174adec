package io.tidemark.recovery.loss;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.List;

/** Committed entries of a lane that no disk has any more. */
public record LostEntries(int lane, MissingEntries entries) {
  static final Comparator<LostEntries> ORDER =
      Comparator.comparingInt(LostEntries::lane)
          .thenComparingLong(lost -> lost.entries.after())
          .thenComparingLong(lost -> lost.entries.upTo())
          .thenComparingLong(lost -> lost.entries.fromMicros())
          .thenComparingLong(lost -> lost.entries.untilMicros());

  static LostEntries read(WireReader in) {
    return new LostEntries(in.natural(), MissingEntries.read(in));
  }

  WireWriter writeTo(WireWriter out) {
    return entries.writeTo(out.varint(lane));
  }

  /** Whether it names no entry. Entries that were cut off have only their times. */
  boolean hasOnlyTimes() {
    return entries.after() == entries.upTo();
  }

  /** The windows whose results depend on their events. */
  static Ranges windows(List<LostEntries> all, Settings settings) {
    return Windows.affectedBy(times(all), settings).pairs();
  }

  /** Where the {@code earliest} of their events lay. */
  static Ranges times(List<LostEntries> all) {
    return MissingEntries.times(
        all.stream()
            .map(LostEntries::entries)
            .filter(one -> one.untilMicros() > Micros.BEGINNING)
            .toList());
  }
}
