package io.tidemark.result;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * One key's result in the window of a view that ends at {@code endMicros}.
 *
 * @param values in the order of {@link ViewOutline#valueNames}
 */
public record ViewResult(
    ViewKey key, long endMicros, Status status, AlertGrade grade, List<Bounds> values) {

  /** The status is left out, since all results of one answer share it. */
  public WireWriter writeTo(WireWriter out) {
    return out.bytes(key.bytes())
        .int64(endMicros)
        .varint(grade.ordinal())
        .list(values, (to, one) -> one.writeTo(to));
  }

  public static ViewResult read(WireReader in, Status status) {
    return new ViewResult(
        ViewKey.parse(in.bytes()),
        Micros.read(in),
        status,
        in.oneOf(AlertGrade.values()),
        in.list(Bounds::read));
  }

  public ViewResult with(Status other) {
    return new ViewResult(key, endMicros, other, grade, values);
  }

  /** About what it takes on the heap. */
  public int memoryBytes() {
    return 128 + key.bytes().length + 200 * values.size();
  }

  /** The same, with an end that is no later than that time. */
  public ViewResult cutAt(long timeMicros) {
    return new ViewResult(key, Math.min(endMicros, timeMicros), status, grade, values);
  }
}
