package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.AlertPosition;
import io.tidemark.result.ViewOutline;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * The offset of a source of alerts. It goes by the view's name, and says which view of that name it
 * is for, so that a source whose view was replaced does not take itself for new.
 */
final class AlertOffsets {
  private static final String VIEW = "view";
  private static final String POSITION = "position";

  private AlertOffsets() {}

  static Map<String, ?> partition(ViewOutline view) {
    return Map.of("alerts", view.name().toLowerCase(Locale.ROOT));
  }

  static Map<String, ?> offset(ViewOutline view, AlertPosition position) {
    return Map.of(VIEW, identity(view), POSITION, position.format());
  }

  static AlertPosition position(Map<String, ?> offset) {
    return AlertPosition.parse((String) requireNonNull(offset.get(POSITION)));
  }

  /**
   * Where the source goes on in that view, which is {@code start} if it has only read one that was
   * replaced. Empty for a new source. Release 0.2.0 kept an offset under each view's identity.
   */
  static Optional<AlertPosition> read(
      OffsetStorageReader reader, ViewOutline view, AlertPosition start) {
    return Optional.ofNullable(reader.offset(partition(view)))
        .or(() -> Optional.ofNullable(reader.offset(Map.of(VIEW, identity(view)))))
        .map(
            offset ->
                offset.getOrDefault(VIEW, identity(view)).equals(identity(view))
                    ? position(offset)
                    : start);
  }

  private static String identity(ViewOutline view) {
    return view.id() + " since " + view.sinceMicros();
  }
}
