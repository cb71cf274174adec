package io.tidemark.cluster;

import io.tidemark.event.Field;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The windows and the columns of a view's results. A compiled view begins with it, so that a client
 * can read this much.
 *
 * @param keyColumns indexes into {@link Field#columnsWith}, or one of the constants here
 * @param perEvent null for a view of windows
 */
public record ViewShape(
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    List<Integer> keyColumns,
    List<String> valueNames,
    List<ValueType> valueTypes,
    @Nullable EventShape perEvent) {

  /** In place of a column's index: an expression that gives strings. */
  public static final int COMPUTED_STRING = -1;

  /** The same for integers. */
  public static final int COMPUTED_INTEGER = -2;

  /**
   * Every plan begins as in {@code VIEW_PLAN} 1, so that a client of that time gets far enough to
   * be told to upgrade. This follows in version 2, where version 1 has a condition's tag of 0 to 4.
   */
  private static final int VERSION_MARK = 5;

  /** In its place, where an {@link EventShape} follows the rest. */
  private static final int PER_EVENT_MARK = 6;

  public static boolean isOfFirstVersion(WireReader plan) {
    readStart(plan);
    return plan.varint() < VERSION_MARK;
  }

  public static ViewShape read(WireReader in) {
    ViewShape start = readStart(in);
    int end = in.position();
    int mark = in.below(PER_EVENT_MARK + 1);
    if (mark < VERSION_MARK) {
      in.at(end);
      return start;
    }
    long offsetMicros = in.varint();
    List<Integer> keyColumns = in.list(from -> from.natural() + COMPUTED_INTEGER);
    List<ValueType> types = in.list(from -> from.oneOf(ValueType.values()));
    if (types.size() != start.valueNames.size()) {
      throw new MalformedException("A saved view must have one type for each of its values.");
    }
    return new ViewShape(
        start.stepMicros,
        start.sizeMicros,
        offsetMicros,
        keyColumns,
        start.valueNames,
        types,
        mark == PER_EVENT_MARK ? EventShape.read(in) : null);
  }

  private static ViewShape readStart(WireReader in) {
    long stepMicros = in.varint();
    long sizeMicros = in.varint();
    List<Integer> keyColumns = in.list(WireReader::natural);
    List<String> names = in.list(WireReader::string);
    List<ValueType> types = Collections.nCopies(names.size(), ValueType.INTEGER);
    return new ViewShape(stepMicros, sizeMicros, 0, keyColumns, names, types, null);
  }

  public WireWriter writeTo(WireWriter out) {
    out.varint(stepMicros)
        .varint(sizeMicros)
        .list(keyColumns, (to, column) -> to.varint(Math.max(0, column)))
        .list(valueNames, WireWriter::string)
        .varint(perEvent == null ? VERSION_MARK : PER_EVENT_MARK)
        .varint(offsetMicros)
        .list(keyColumns, (to, column) -> to.varint(column - COMPUTED_INTEGER))
        .list(valueTypes, (to, type) -> to.varint(type.ordinal()));
    return perEvent == null ? out : perEvent.writeTo(out);
  }

  /** The name and the type of each of a key's values. */
  public List<Field> keyFields(List<Field> added) {
    List<Field> columns = Field.columnsWith(added);
    if (keyColumns.stream().anyMatch(column -> column >= columns.size())) {
      throw new MalformedException("A saved view has a key column that the events lack.");
    }
    return keyColumns.stream().map(column -> keyField(column, columns)).toList();
  }

  private static Field keyField(int column, List<Field> columns) {
    if (column < 0) {
      return new Field(
          "(expression)", column == COMPUTED_INTEGER ? Field.Type.BIGINT : Field.Type.STRING);
    }
    Field field = columns.get(column);
    return field.type() == Field.Type.BOOLEAN ? new Field(field.name(), Field.Type.STRING) : field;
  }

  /** The first edge of a step at or after that time. */
  long endFrom(long timeMicros) {
    return timeMicros + Math.floorMod(offsetMicros - timeMicros, stepMicros);
  }
}
