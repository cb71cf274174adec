package io.tidemark.cluster;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What readers must know of a view that gives a result for each event, and not for each key and
 * window. A result comes with the step that holds its event's {@code latest}.
 *
 * @param rangeMicros how far its aggregates look back, or 0 if it has no OVER
 * @param textNames its values that are no numbers, in the order of SELECT
 */
public record EventShape(long rangeMicros, List<String> textNames) {
  public boolean hasFrame() {
    return rangeMicros > 0;
  }

  static EventShape read(WireReader in) {
    return new EventShape(in.varint(), in.list(WireReader::string));
  }

  WireWriter writeTo(WireWriter out) {
    return out.varint(rangeMicros).list(textNames, WireWriter::string);
  }
}
