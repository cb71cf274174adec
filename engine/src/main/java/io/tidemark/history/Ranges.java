package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An immutable set of positions.
 *
 * @param list its ranges, oldest first. None is empty, and they neither touch nor overlap, so equal
 *     sets have equal lists. The constructor takes any ranges, and brings them into that form
 */
public record Ranges(List<Range> list) {
  public static final Ranges NONE = new Ranges(List.of());

  public Ranges {
    list = merged(list);
  }

  public static Ranges of(Range... ranges) {
    return new Ranges(List.of(ranges));
  }

  public static Ranges of(long from, long until) {
    return of(new Range(from, until));
  }

  public static Ranges read(WireReader in) {
    return new Ranges(in.list(Range::read));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(list, (to, range) -> range.writeTo(to));
  }

  public boolean isEmpty() {
    return list.isEmpty();
  }

  public boolean contains(long position) {
    return skip(position) > position;
  }

  /** How many positions it has. */
  public long size() {
    return list.stream().mapToLong(Range::size).sum();
  }

  /** The end of the range that holds the position, or the position itself if none does. */
  public long skip(long position) {
    for (Range range : list) {
      if (range.contains(position)) {
        return range.until();
      }
    }
    return position;
  }

  /** Its first position at or after that one, or {@link Micros#NEVER}. */
  public long firstFrom(long position) {
    for (Range range : list) {
      if (position < range.until()) {
        return Math.max(position, range.from());
      }
    }
    return Micros.NEVER;
  }

  /** The end of its last range, or {@link Micros#BEGINNING} if it is empty. */
  public long end() {
    return newest().map(Range::until).orElse(Micros.BEGINNING);
  }

  public Optional<Range> newest() {
    return isEmpty() ? Optional.empty() : Optional.of(list.get(list.size() - 1));
  }

  public List<Range> newestFirst() {
    List<Range> reversed = new ArrayList<>(list);
    Collections.reverse(reversed);
    return reversed;
  }

  public Ranges with(Ranges more) {
    return more.isEmpty()
        ? this
        : new Ranges(Stream.concat(list.stream(), more.list.stream()).toList());
  }

  public Ranges with(Range more) {
    return with(of(more));
  }

  public Ranges with(long from, long until) {
    return with(of(from, until));
  }

  public Ranges widenedBy(long margin) {
    return new Ranges(
        list.stream().map(one -> new Range(one.from() - margin, one.until() + margin)).toList());
  }

  public Ranges without(Ranges dropped) {
    if (isEmpty() || dropped.isEmpty()) {
      return this;
    }
    List<Range> left = new ArrayList<>();
    for (Range range : list) {
      long from = range.from();
      for (Range hole : dropped.list) {
        if (hole.overlaps(range)) {
          left.add(new Range(from, hole.from()));
          from = hole.until();
        }
      }
      left.add(new Range(from, range.until()));
    }
    return new Ranges(left);
  }

  public Ranges without(Range dropped) {
    return without(of(dropped));
  }

  /** Its positions that also lie within the bounds. */
  public Ranges within(Range bounds) {
    return isEmpty() ? this : new Ranges(list.stream().map(one -> one.within(bounds)).toList());
  }

  public Ranges within(Ranges others) {
    return without(without(others));
  }

  public Ranges within(long from, long until) {
    return within(new Range(from, until));
  }

  private static List<Range> merged(Collection<Range> ranges) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.removeIf(Range::isEmpty);
    sorted.sort(Comparator.comparingLong(Range::from));
    List<Range> apart = new ArrayList<>();
    for (Range range : sorted) {
      int last = apart.size() - 1;
      if (last < 0 || apart.get(last).until() < range.from()) {
        apart.add(range);
      } else if (apart.get(last).until() < range.until()) {
        apart.set(last, new Range(apart.get(last).from(), range.until()));
      }
    }
    return List.copyOf(apart);
  }

  @Override
  public String toString() {
    return list.toString();
  }
}
