package io.tidemark.result;

import io.tidemark.event.Field;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The event that a result is about, in a view that gives one for each event.
 *
 * @param kind as the cluster's settings spell it
 * @param texts the view's values that are strings, by name, in the order of SELECT. Null is NULL
 */
public record JudgedEvent(
    String id, String key, String kind, Stamp stamp, Map<String, @Nullable String> texts) {
  /** Of the values of a {@link #place}. */
  public static final List<Field.Type> PLACE_TYPES =
      List.of(Field.Type.BIGINT, Field.Type.STRING, Field.Type.STRING, Field.Type.STRING);

  /**
   * Its place among the results of its view. No two events that count share one, since no stamp is
   * wider than a horizon.
   */
  public ViewKey place() {
    return ViewKey.of(List.of(stamp.latest(), key, kind, id));
  }

  /** It leaves out what its {@link #place} has. */
  void writeTo(WireWriter out) {
    out.varint(stamp.uncertainty()).varint(texts.size());
    texts.forEach((name, text) -> out.string(name).optional(text));
  }

  static JudgedEvent read(ViewKey place, WireReader in) {
    List<Object> values = place.values();
    long widthMicros = in.varint();
    if (values.size() != PLACE_TYPES.size()
        || !(values.get(0) instanceof Long latest)
        || !(values.get(1) instanceof String key)
        || !(values.get(2) instanceof String kind)
        || !(values.get(3) instanceof String id)
        || latest - widthMicros > latest) {
      throw new MalformedException("A result for one event does not name an event.");
    }
    Map<String, @Nullable String> texts = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      texts.put(in.string(), in.optional());
    }
    return new JudgedEvent(id, key, kind, new Stamp(latest - widthMicros, latest), texts);
  }
}
