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
    long stepMicros, long sizeMicros, List<Integer> keyColumns, List<String> valueNames) {

  public static ViewShape read(WireReader in) {
    return new ViewShape(
        in.varint(), in.varint(), in.list(WireReader::natural), in.list(WireReader::string));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(stepMicros)
        .varint(sizeMicros)
        .list(keyColumns, (to, column) -> to.varint(column))
        .list(valueNames, WireWriter::string);
  }

  public ViewOutline outline(String name, long id, long sinceMicros, List<Field> added) {
    List<Field> columns = Field.columnsWith(added);
    if (keyColumns.stream().anyMatch(column -> column >= columns.size())) {
      throw new MalformedException("A saved view has a key column that the events lack.");
    }
    List<Field> key = keyColumns.stream().map(columns::get).toList();
    return new ViewOutline(name, id, sinceMicros, stepMicros, sizeMicros, key, valueNames);
  }
}
