package io.tidemark.result;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One key's result in the window of a view that ends at {@code endMicros}. Or one event's, whose
 * {@code latest} lies in the step with that end. The key is then only its {@link
 * JudgedEvent#place}.
 *
 * @param values in the order of {@link Origin#valueNames}
 * @param event null in a view of windows
 */
public record ViewResult(
    ViewKey key,
    long endMicros,
    Status status,
    AlertGrade grade,
    List<Bounds> values,
    Origin origin,
    @Nullable JudgedEvent event) {
  private static final AlertGrade[] GRADES = AlertGrade.values();

  /** Of a view of windows. */
  public ViewResult(
      ViewKey key,
      long endMicros,
      Status status,
      AlertGrade grade,
      List<Bounds> values,
      Origin origin) {
    this(key, endMicros, status, grade, values, origin, null);
  }

  /** Of a view that gives a result for each event. */
  public ViewResult(
      JudgedEvent event,
      long endMicros,
      Status status,
      AlertGrade grade,
      List<Bounds> values,
      Origin origin) {
    this(event.place(), endMicros, status, grade, values, origin, event);
  }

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

  /** The values of its key, or else its event's {@code key} alone. */
  public List<Object> ownKey() {
    return event == null ? key.values() : List.of(event.key());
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
    out.bytes(key.bytes())
        .int64(endMicros)
        .varint(grade.ordinal() + (event == null ? 0 : GRADES.length))
        .list(values, (to, one) -> one.writeTo(to));
    if (event != null) {
      event.writeTo(out);
    }
    return out;
  }

  public static ViewResult read(WireReader in, Status status, Origin origin) {
    ViewKey key = ViewKey.parse(in.bytes());
    long endMicros = Micros.read(in);
    int form = in.below(2 * GRADES.length);
    return new ViewResult(
        key,
        endMicros,
        status,
        GRADES[form % GRADES.length],
        in.list(Bounds::read),
        origin,
        form < GRADES.length ? null : JudgedEvent.read(key, in));
  }

  public ViewResult with(Status other) {
    return new ViewResult(key, endMicros, other, grade, values, origin, event);
  }

  /** About what one with so many values takes on the heap, beside its key. */
  public static int memoryBytes(int values) {
    return 128 + 200 * values;
  }

  /** About what it takes on the heap. */
  public int memoryBytes() {
    int bytes = memoryBytes(values.size()) + key.bytes().length;
    if (event != null) {
      bytes += 256 + 2 * key.bytes().length;
      for (String text : event.texts().values()) {
        bytes += 160 + (text == null ? 0 : 2 * text.length());
      }
    }
    return bytes;
  }

  /** The same, with an end that is no later than that time. */
  public ViewResult cutAt(long timeMicros) {
    return new ViewResult(
        key, Math.min(endMicros, timeMicros), status, grade, values, origin, event);
  }

  public ViewResult with(ViewKey other) {
    return new ViewResult(other, endMicros, status, grade, values, origin, event);
  }

  public ViewResult with(Origin other) {
    return new ViewResult(key, endMicros, status, grade, values, other, event);
  }
}
