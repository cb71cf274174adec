package io.tidemark.node;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How old each part of the history is in running time, which no wall clock can change.
 *
 * <p>It is a list of marks. Each says that all windows before some time had been stored a known
 * running time ago. Old marks are thinned out, so that 13 months take about 50 KB. Whatever is lost
 * or thinned only makes history look younger than it is.
 */
final class HistoryAges {
  /** History looks younger than it is by at most one part in this many. */
  private static final int RESOLUTION = 32;

  /**
   * Nor by more than this, or by the finer part if that is longer. A 32nd of a year is too late.
   */
  private static final long HOUR_MICROS = 3_600 * Micros.SECOND;

  private static final int FINE_RESOLUTION = 1024;

  /** A peer's monotonic clock may run a little faster than ours, so its ages are cut by a part. */
  private static final int PEER_DISCOUNT = 500;

  private record Mark(long madeAtMicros, long storedBeforeMicros) {}

  /** The oldest first. Both parts of a mark grow along the list. */
  private List<Mark> marks = new ArrayList<>();

  private long runningMicros;

  /** What {@link #writeTo} wrote on this node, before a restart. */
  static HistoryAges read(WireReader in) {
    HistoryAges ages = new HistoryAges();
    ages.merge(in, false);
    return ages;
  }

  /** Counts some running time, at the end of which all windows before a time had been stored. */
  void advance(long elapsedMicros, long storedBeforeMicros) {
    runningMicros += elapsedMicros;
    marks.add(new Mark(runningMicros, storedBeforeMicros));
    thin();
  }

  /** All windows before this time were stored at least so much running time ago. */
  long olderThan(long ageMicros) {
    long time = Micros.BEGINNING;
    for (Mark mark : marks) {
      if (runningMicros - mark.madeAtMicros() >= ageMicros) {
        time = mark.storedBeforeMicros();
      }
    }
    return time;
  }

  WireWriter writeTo(WireWriter out) {
    out.varint(marks.size());
    long previous = 0;
    for (Mark mark : marks) {
      out.varint((runningMicros - mark.madeAtMicros()) / Micros.MILLI)
          .zigzag(mark.storedBeforeMicros() - previous);
      previous = mark.storedBeforeMicros();
    }
    return out;
  }

  /** Adds what {@link #writeTo} wrote, here before a restart or on a peer. */
  void merge(WireReader in, boolean fromPeer) {
    List<Mark> read = new ArrayList<>();
    long storedBefore = 0;
    for (int left = in.count(); left > 0; left--) {
      long ageMillis = in.varint();
      storedBefore += in.zigzag();
      if (ageMillis < 0
          || ageMillis > Micros.NEVER / Micros.MILLI
          || !Micros.isTime(storedBefore)) {
        throw new MalformedException("An age of the history is out of range.");
      }
      long age = ageMillis * Micros.MILLI;
      read.add(new Mark(runningMicros - age + (fromPeer ? age / PEER_DISCOUNT : 0), storedBefore));
    }
    marks.addAll(read);
    marks.sort(Comparator.comparingLong(Mark::madeAtMicros));
    thin();
  }

  private void thin() {
    List<Mark> kept = new ArrayList<>(marks.size());
    for (Mark mark : marks) {
      int last = kept.size() - 1;
      if (mark.storedBeforeMicros()
          <= (last < 0 ? Micros.BEGINNING : kept.get(last).storedBeforeMicros())) {
        continue;
      }
      long age = runningMicros - mark.madeAtMicros();
      long allowedGap = Math.min(age / RESOLUTION, Math.max(HOUR_MICROS, age / FINE_RESOLUTION));
      if (last > 0 && mark.madeAtMicros() - kept.get(last - 1).madeAtMicros() <= allowedGap) {
        kept.remove(last);
      }
      kept.add(mark);
    }
    marks = kept;
  }
}
