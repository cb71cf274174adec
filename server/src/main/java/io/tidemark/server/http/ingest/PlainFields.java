package io.tidemark.server.http.ingest;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Field;
import io.tidemark.event.RowParts;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The added fields of the event that a {@link PlainEventReader} is at, which come in any order. */
final class PlainFields {
  /** In quotes. */
  final byte[][] names;

  final Field.Type[] types;
  final RowParts.Text[] texts;
  final long[] integers;

  private final WireWriter encoded = new WireWriter(0);

  PlainFields(List<Field> fields) {
    names = new byte[fields.size()][];
    types = new Field.Type[names.length];
    texts = new RowParts.Text[names.length];
    integers = new long[names.length];
    for (int position = 0; position < names.length; position++) {
      names[position] = ('"' + fields.get(position).name() + '"').getBytes(StandardCharsets.UTF_8);
      types[position] = fields.get(position).type();
      texts[position] = new RowParts.Text();
    }
  }

  /** {@code given} has a bit for each position that has a value. */
  void encode(long given, RowParts.Text into) {
    encoded.clear();
    for (int position = 0; given != 0; position++, given >>>= 1) {
      RowParts.Text text = texts[position];
      if ((given & 1) == 0) {
        encoded.varint(AddedFields.ABSENT);
      } else if (types[position] == Field.Type.STRING) {
        AddedFields.writeText(text.bytes, text.offset, text.length, encoded);
      } else {
        AddedFields.writeInteger(integers[position], encoded);
      }
    }
    into.set(encoded.array(), 0, encoded.size());
  }
}
