package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The stretches of windows that an archive lacks, in order and apart from each other. A gap comes
 * from an owner that started in the middle of history, or from damage.
 */
public record Gaps(List<Range> ranges) {
  public static final Gaps NONE = new Gaps(List.of());

  /** The windows from {@code from} up to, but not including, {@code until}. */
  public record Range(long from, long until) {
    @Override
    public String toString() {
      return from <= Micros.BEGINNING ? "before " + until : "from " + from + " up to " + until;
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long window) {
    return skip(window) > window;
  }

  /** The end of the gap that holds {@code time}, or {@code time} itself if none does. */
  public long skip(long time) {
    for (Range range : ranges) {
      if (range.from <= Math.max(time, Micros.BEGINNING) && time < range.until) {
        return range.until;
      }
    }
    return time;
  }

  /** The first missing window at or after {@code time}, or {@code NEVER}. */
  public long firstFrom(long time) {
    for (Range range : ranges) {
      if (time < range.until) {
        return Math.max(time, range.from);
      }
    }
    return Micros.NEVER;
  }

  /** The end of the last gap, or {@code BEGINNING} if there is none. */
  public long end() {
    return ranges.isEmpty() ? Micros.BEGINNING : ranges.get(ranges.size() - 1).until;
  }

  public Gaps with(long from, long until) {
    if (Math.max(from, Micros.BEGINNING) >= until) {
      return this;
    }
    List<Range> apart = new ArrayList<>();
    Range joined = new Range(Math.max(from, Micros.BEGINNING), until);
    for (Range range : ranges) {
      if (range.until < joined.from || range.from > joined.until) {
        apart.add(range);
      } else {
        joined = new Range(Math.min(range.from, joined.from), Math.max(range.until, joined.until));
      }
    }
    apart.add(joined);
    apart.sort(Comparator.comparingLong(Range::from));
    return new Gaps(List.copyOf(apart));
  }

  public Gaps without(long from, long until) {
    Gaps left = within(Micros.BEGINNING, from);
    for (Range range : within(Math.max(from, until), Micros.NEVER).ranges) {
      left = left.with(range.from, range.until);
    }
    return left;
  }

  /** The parts of these gaps that lie between two times. */
  public Gaps within(long from, long until) {
    return new Gaps(
        ranges.stream()
            .map(range -> new Range(Math.max(range.from, from), Math.min(range.until, until)))
            .filter(range -> range.from < range.until)
            .toList());
  }

  public Writer writeTo(Writer out) {
    return out.list(ranges, (to, range) -> to.int64(range.from).int64(range.until));
  }

  public static Gaps read(Reader in) {
    List<Range> ranges = in.list(from -> new Range(from.int64(), from.int64()));
    long last = Long.MIN_VALUE;
    for (Range range : ranges) {
      if (range.from <= last
          || range.from >= range.until
          || !Micros.isTime(range.from)
          || !Micros.isTime(range.until)) {
        throw new MalformedException("An archive's gaps are out of order.");
      }
      last = range.until;
    }
    return new Gaps(ranges);
  }
}
