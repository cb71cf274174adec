package io.tidemark.cluster;

import io.tidemark.event.Field;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.List;

/**
 * The windows and the columns of a view's results. A compiled view begins with it, so that a client
 * can read this much.
 *
 * @param keyColumns indexes into {@link Field#columnsWith}, or one of the constants here
 */
public record ViewShape(
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    List<Integer> keyColumns,
    List<String> valueNames,
    List<ValueType> valueTypes) {

  /** In place of a column's index: an expression that gives strings. */
  public static final int COMPUTED_STRING = -1;

  /** The same for integers. */
  public static final int COMPUTED_INTEGER = -2;

  /** The plans of {@code VIEW_PLAN} 1 begin with their step, which is never this. */
  private static final int VERSION_MARK = 0;

  public static boolean isOfFirstVersion(WireReader plan) {
    return plan.varint() != VERSION_MARK;
  }

  public static ViewShape read(WireReader in) {
    long first = in.varint();
    boolean isMarked = first == VERSION_MARK;
    long stepMicros = isMarked ? in.varint() : first;
    long sizeMicros = in.varint();
    long offsetMicros = isMarked ? in.varint() : 0;
    List<Integer> keyColumns = in.list(from -> from.natural() + (isMarked ? COMPUTED_INTEGER : 0));
    List<String> names = in.list(WireReader::string);
    List<ValueType> types =
        isMarked
            ? in.list(from -> from.oneOf(ValueType.values()))
            : Collections.nCopies(names.size(), ValueType.INTEGER);
    if (types.size() != names.size()) {
      throw new MalformedException("A saved view must have one type for each of its values.");
    }
    return new ViewShape(stepMicros, sizeMicros, offsetMicros, keyColumns, names, types);
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(VERSION_MARK)
        .varint(stepMicros)
        .varint(sizeMicros)
        .varint(offsetMicros)
        .list(keyColumns, (to, column) -> to.varint(column - COMPUTED_INTEGER))
        .list(valueNames, WireWriter::string)
        .list(valueTypes, (to, type) -> to.varint(type.ordinal()));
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
