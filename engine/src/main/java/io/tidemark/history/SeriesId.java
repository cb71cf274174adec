package io.tidemark.history;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a series by its kind, and by the number of its lane or partition. */
public record SeriesId(SeriesKind kind, int number) implements Comparable<SeriesId> {
  /** The folder in which every series has a folder of its own. */
  public static final String ROOT = "history";

  private static final Pattern NAME = Pattern.compile("(.+)-(0|[1-9]\\d{0,8})");
  private static final Comparator<SeriesId> ORDER =
      Comparator.comparing(SeriesId::kind).thenComparingInt(SeriesId::number);

  public static SeriesId lane(int lane) {
    return new SeriesId(SeriesKind.LANE, lane);
  }

  public static SeriesId archive(int partition) {
    return new SeriesId(SeriesKind.ARCHIVE, partition);
  }

  /** Reads what {@link #toString} gives. */
  public static Optional<SeriesId> parse(String name) {
    Matcher match = NAME.matcher(name);
    return Arrays.stream(SeriesKind.values())
        .filter(kind -> match.matches() && kind.label.equals(match.group(1)))
        .map(kind -> new SeriesId(kind, Integer.parseInt(match.group(2))))
        .findFirst();
  }

  public static SeriesId read(WireReader in) {
    return new SeriesId(in.oneOf(SeriesKind.values()), in.natural());
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(kind.ordinal()).varint(number);
  }

  /** Such as {@code history/lane-3}. */
  public String folder() {
    return ROOT + "/" + this;
  }

  @Override
  public int compareTo(SeriesId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return kind.label + "-" + number;
  }
}
