package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The stretches of windows that an archive lacks, in order and apart from each other. A gap comes
 * from an owner that started in the middle of history, or from damage.
 */
public record ArchiveGaps(List<Range> ranges) {
  public static final ArchiveGaps NONE = new ArchiveGaps(List.of());

  /** The windows from {@code fromMicros} up to, but not including, {@code untilMicros}. */
  public record Range(long fromMicros, long untilMicros) {
    @Override
    public String toString() {
      return fromMicros <= Micros.BEGINNING
          ? "before " + untilMicros
          : "from " + fromMicros + " up to " + untilMicros;
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long window) {
    return skip(window) > window;
  }

  /**
   * The end of the gap that holds {@code timeMicros}, or {@code timeMicros} itself if none does.
   */
  public long skip(long timeMicros) {
    for (Range range : ranges) {
      if (range.fromMicros <= Math.max(timeMicros, Micros.BEGINNING)
          && timeMicros < range.untilMicros) {
        return range.untilMicros;
      }
    }
    return timeMicros;
  }

  /** The first missing window at or after {@code timeMicros}, or {@code NEVER}. */
  public long firstFrom(long timeMicros) {
    for (Range range : ranges) {
      if (timeMicros < range.untilMicros) {
        return Math.max(timeMicros, range.fromMicros);
      }
    }
    return Micros.NEVER;
  }

  /** The end of the last gap, or {@code BEGINNING} if there is none. */
  public long endMicros() {
    return ranges.isEmpty() ? Micros.BEGINNING : ranges.get(ranges.size() - 1).untilMicros;
  }

  public ArchiveGaps with(long fromMicros, long untilMicros) {
    if (Math.max(fromMicros, Micros.BEGINNING) >= untilMicros) {
      return this;
    }
    List<Range> apart = new ArrayList<>();
    Range joined = new Range(Math.max(fromMicros, Micros.BEGINNING), untilMicros);
    for (Range range : ranges) {
      if (range.untilMicros < joined.fromMicros || range.fromMicros > joined.untilMicros) {
        apart.add(range);
      } else {
        joined =
            new Range(
                Math.min(range.fromMicros, joined.fromMicros),
                Math.max(range.untilMicros, joined.untilMicros));
      }
    }
    apart.add(joined);
    apart.sort(Comparator.comparingLong(Range::fromMicros));
    return new ArchiveGaps(List.copyOf(apart));
  }

  public ArchiveGaps without(long fromMicros, long untilMicros) {
    ArchiveGaps left = within(Micros.BEGINNING, fromMicros);
    for (Range range : within(Math.max(fromMicros, untilMicros), Micros.NEVER).ranges) {
      left = left.with(range.fromMicros, range.untilMicros);
    }
    return left;
  }

  /** The parts of these gaps that lie between two times. */
  public ArchiveGaps within(long fromMicros, long untilMicros) {
    return new ArchiveGaps(
        ranges.stream()
            .map(
                range ->
                    new Range(
                        Math.max(range.fromMicros, fromMicros),
                        Math.min(range.untilMicros, untilMicros)))
            .filter(range -> range.fromMicros < range.untilMicros)
            .toList());
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(ranges, (to, range) -> to.int64(range.fromMicros).int64(range.untilMicros));
  }

  public static ArchiveGaps read(WireReader in) {
    List<Range> ranges = in.list(from -> new Range(from.int64(), from.int64()));
    long last = Long.MIN_VALUE;
    for (Range range : ranges) {
      if (range.fromMicros <= last
          || range.fromMicros >= range.untilMicros
          || !Micros.isTime(range.fromMicros)
          || !Micros.isTime(range.untilMicros)) {
        throw new MalformedException("An archive's gaps are out of order.");
      }
      last = range.untilMicros;
    }
    return new ArchiveGaps(ranges);
  }
}
