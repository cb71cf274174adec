package io.tidemark.simulator.old.owner.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A page as a job sees it: its first {@code count} copies, whose stamps all lie between {@code
 * earliest} and {@code latest}.
 *
 * @param window the one that holds each copy's {@code earliest}
 * @param lastEarliest the highest {@code earliest}
 * @param narrowestMicros the least uncertainty
 * @param page null if it is only on the disk
 * @param location null if it is only in memory
 */
public record PageView(
    long window,
    int count,
    long earliest,
    long latest,
    long lastEarliest,
    long narrowestMicros,
    CopyFlags marks,
    @Nullable EventPage page,
    @Nullable PageLocation location) {
  public boolean overlaps(long fromMicros, long toMicros) {
    return earliest <= toMicros && latest >= fromMicros;
  }

  /** False only if no stamp's midpoint is in this closed range. */
  public boolean hasMidpoints(long fromMicros, long toMicros) {
    return earliest + narrowestMicros / 2 <= toMicros
        && Stamp.midpoint(lastEarliest, latest) >= fromMicros;
  }

  PageView at(PageLocation other) {
    return new PageView(
        window, count, earliest, latest, lastEarliest, narrowestMicros, marks, page, other);
  }

  void write(WireWriter out) {
    out.varint(count).zigzag(earliest - window).zigzag(latest - window);
    out.zigzag(lastEarliest - window).zigzag(narrowestMicros);
    marks.write(count, out);
    out.int32(requireNonNull(location).checksum());
  }

  /** For a scratch file, where neither its window nor its place follows from anything else. */
  public void writeWithPlace(WireWriter out) {
    out.int64(window).bool(count > 0);
    if (count > 0) {
      if (location instanceof PageLocation.Spilled spilled) {
        out.bool(true)
            .string(spilled.path())
            .varint(spilled.offset())
            .varint(spilled.lengthBytes());
      } else {
        out.bool(false).varint(((PageLocation.Archived) requireNonNull(location)).index());
      }
      write(out);
    }
  }

  public static PageView readWithPlace(WireReader in) {
    long window = in.int64();
    if (!in.bool()) {
      return new PageView(window, 0, window, window, window, 0, new CopyFlags(0), null, null);
    } else if (!in.bool()) {
      return read(window, in.natural(), in);
    }
    String path = in.string();
    long offset = in.varint();
    int lengthBytes = in.natural();
    PageView view = read(window, 0, in);
    int checksum = requireNonNull(view.location).checksum();
    return view.at(new PageLocation.Spilled(path, offset, lengthBytes, checksum));
  }

  static PageView read(long window, int index, WireReader in) {
    int count = in.below(EventPage.MAX_EVENTS + 1);
    return new PageView(
        window,
        count,
        window + in.zigzag(),
        window + in.zigzag(),
        window + in.zigzag(),
        in.zigzag(),
        CopyFlags.read(count, in),
        null,
        new PageLocation.Archived(index, in.int32()));
  }
}
