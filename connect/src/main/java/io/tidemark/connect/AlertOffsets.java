package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Schema;
import io.tidemark.query.AlertPosition;
import io.tidemark.result.ViewOutline;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/** The offset of a source of alerts: an {@link AlertPosition}, under the view's name. */
final class AlertOffsets {
  private static final String POSITION = "position";
  private static final String BEGAN = "began";

  /** Releases before 0.4.0 named the position's view beside it, and 0.2.0 in its partition. */
  private static final String VIEW = "view";

  private AlertOffsets() {}

  static Map<String, ?> partition(String name) {
    return Map.of("alerts", name.toLowerCase(Locale.ROOT));
  }

  static Map<String, ?> offset(AlertPosition position) {
    return Map.of(POSITION, position.format());
  }

  /** That of a new source, which says where and when it began. */
  static Map<String, ?> unread(AlertPosition position, long beganMicros) {
    return Map.of(POSITION, position.format(), BEGAN, beganMicros);
  }

  static boolean isUnread(@Nullable Map<String, ?> offset) {
    return offset != null && offset.containsKey(BEGAN);
  }

  static long beganMicros(Map<String, ?> unread) {
    return ((Number) requireNonNull(unread.get(BEGAN))).longValue();
  }

  static AlertPosition position(Map<String, ?> offset) {
    return AlertPosition.parse((String) requireNonNull(offset.get(POSITION)));
  }

  /**
   * Where the source goes on. Empty for a new one.
   *
   * @throws ConnectException if alerts after that are gone
   */
  static Optional<AlertPosition> read(OffsetStorageReader reader, Schema schema, String name) {
    Optional<AlertPosition> stored = stored(reader, schema, name);
    if (stored.filter(position -> position.isInForgottenView(schema, name)).isPresent()) {
      throw dropped(name);
    }
    return stored;
  }

  private static Optional<AlertPosition> stored(
      OffsetStorageReader reader, Schema schema, String name) {
    Map<String, Object> byName = reader.offset(partition(name));
    if (byName != null && !byName.containsKey(VIEW)) {
      return Optional.of(position(byName));
    }
    List<Schema.SavedView> views =
        Stream.concat(schema.forgotten().stream().map(Schema.EndedView::view), schema.readable())
            .filter(view -> view.isNamed(name))
            .toList();
    for (int i = views.size() - 1; i >= 0; i--) {
      ViewOutline view = ViewOutline.of(schema, views.get(i));
      String identity = view.id() + " since " + view.sinceMicros();
      var offset = byName != null ? byName : reader.offset(Map.of(VIEW, identity));
      if (offset != null && offset.getOrDefault(VIEW, identity).equals(identity)) {
        if (schema.readable().noneMatch(one -> one.id() == view.id())) {
          throw dropped(name);
        }
        return Optional.of(behindLastWindow(position(offset), view).in(view.id()));
      }
    }
    if (byName != null) {
      throw dropped(name);
    }
    return Optional.empty();
  }

  /**
   * Such an offset may name the view's next edge, and a later version may have alerts before it.
   */
  private static AlertPosition behindLastWindow(AlertPosition position, ViewOutline view) {
    long endMicros = position.endMicros();
    return position.after() == null && view.endFrom(endMicros) == endMicros
        ? AlertPosition.before(endMicros - view.stepMicros() + 1)
        : position;
  }

  /**
   * For a source with neither an offset nor a start. Release 0.2.0 stored no offset before its
   * first record, so it may have been waiting for an earlier view's alerts. It can't just write
   * those, since they never clear, or are gone.
   */
  static void requireWholeHistory(String name, Schema schema) {
    if (Stream.concat(schema.ended().stream(), schema.forgotten().stream())
        .anyMatch(old -> old.view().isNamed(name) && old.ending() == Schema.Ending.LEAVES_RAISED)) {
      throw new ConnectException(
          "This source has no offset, and a release before 0.4.0 has replaced or dropped a view '%s'. Set %s to the first window_end that you want. For all of the present view, that is %d."
              .formatted(
                  name,
                  ConnectorOptions.FROM,
                  ViewOutline.newest(schema, name).orElseThrow().firstEndMicros()));
    }
  }

  /** Nothing can tell any more whether the view had alerts that the source had not read. */
  private static ConnectException dropped(String name) {
    return new ConnectException(
        "The view '%s' that this source read was dropped or lost, with any alerts that were not written yet. To go on with a new view of that name, reset this connector's offsets."
            .formatted(name));
  }
}
