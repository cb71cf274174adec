package io.tidemark.result;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One key's result in the window of a view that ends at {@code endMicros}.
 *
 * @param values in the order of {@link Origin#valueNames}
 */
public record ViewResult(
    ViewKey key,
    long endMicros,
    Status status,
    AlertGrade grade,
    List<Bounds> values,
    Origin origin) {

  /**
   * The version of a view that gives a result.
   *
   * @param version counts the statements that have defined the view's name, from 1
   * @param isClosing as {@link ViewResult#isClosing}
   */
  public record Origin(int version, List<String> valueNames, boolean isClosing) {
    public WireWriter writeTo(WireWriter out) {
      return out.varint(version).list(valueNames, WireWriter::string).bool(isClosing);
    }

    public static Origin read(WireReader in) {
      return new Origin(in.natural(), in.list(WireReader::string), in.bool());
    }
  }

  public int version() {
    return origin.version();
  }

  /**
   * Whether it is the alert that clears its key because the view was dropped, or replaced by one
   * with another key. Its window is empty.
   */
  public boolean isClosing() {
    return origin.isClosing();
  }

  /** Its aggregates, each under its name, in the order of SELECT. */
  public Map<String, Bounds> named() {
    Map<String, Bounds> named = new LinkedHashMap<>();
    for (int place = 0; place < values.size(); place++) {
      named.put(origin.valueNames().get(place), values.get(place));
    }
    return named;
  }

  /** The status and the origin are left out, since many results share them. */
  public WireWriter writeTo(WireWriter out) {
    return out.bytes(key.bytes())
        .int64(endMicros)
        .varint(grade.ordinal())
        .list(values, (to, one) -> one.writeTo(to));
  }

  public static ViewResult read(WireReader in, Status status, Origin origin) {
    return new ViewResult(
        ViewKey.parse(in.bytes()),
        Micros.read(in),
        status,
        in.oneOf(AlertGrade.values()),
        in.list(Bounds::read),
        origin);
  }

  public ViewResult with(Status other) {
    return new ViewResult(key, endMicros, other, grade, values, origin);
  }

  /** About what it takes on the heap. */
  public int memoryBytes() {
    return 128 + key.bytes().length + 200 * values.size();
  }

  /** The same, with an end that is no later than that time. */
  public ViewResult cutAt(long timeMicros) {
    return new ViewResult(key, Math.min(endMicros, timeMicros), status, grade, values, origin);
  }

  public ViewResult with(Origin other) {
    return new ViewResult(key, endMicros, status, grade, values, other);
  }
}
