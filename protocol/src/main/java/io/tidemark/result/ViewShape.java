package io.tidemark.result;

import io.tidemark.event.Field;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * The windows and the columns of a view's results. A compiled view begins with it, so that a client
 * can read this much.
 *
 * @param keyColumns indexes into {@link Field#columnsWith}
 */
public record ViewShape(
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    List<Integer> keyColumns,
    List<String> valueNames) {

  /** The plans of {@code VIEW_PLAN} 1 begin with their step, which is never this. */
  private static final int VERSION_MARK = 0;

  public static ViewShape read(WireReader in) {
    long first = in.varint();
    return first == VERSION_MARK
        ? new ViewShape(
            in.varint(),
            in.varint(),
            in.varint(),
            in.list(WireReader::natural),
            in.list(WireReader::string))
        : new ViewShape(
            first, in.varint(), 0, in.list(WireReader::natural), in.list(WireReader::string));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(VERSION_MARK)
        .varint(stepMicros)
        .varint(sizeMicros)
        .varint(offsetMicros)
        .list(keyColumns, (to, column) -> to.varint(column))
        .list(valueNames, WireWriter::string);
  }

  public ViewOutline outline(String name, long id, long sinceMicros, List<Field> added) {
    List<Field> columns = Field.columnsWith(added);
    if (keyColumns.stream().anyMatch(column -> column >= columns.size())) {
      throw new MalformedException("A saved view has a key column that the events lack.");
    }
    List<Field> key = keyColumns.stream().map(columns::get).toList();
    return new ViewOutline(
        name, id, sinceMicros, stepMicros, sizeMicros, offsetMicros, key, valueNames);
  }
}
