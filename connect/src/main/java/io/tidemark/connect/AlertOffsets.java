package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.query.AlertPosition;
import io.tidemark.result.ViewOutline;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * The offset of a source of alerts. It goes by the view's name, and says which view of that name it
 * is for, so that a source whose view was replaced does not take itself for new.
 */
final class AlertOffsets {
  private static final String VIEW = "view";
  private static final String POSITION = "position";

  private static final String BEGAN = "began";

  record Place(ViewOutline view, AlertPosition position) {}

  private AlertOffsets() {}

  static Map<String, ?> partition(ViewOutline view) {
    return Map.of("alerts", view.name().toLowerCase(Locale.ROOT));
  }

  static Map<String, ?> offset(ViewOutline view, AlertPosition position) {
    return Map.of(VIEW, identity(view), POSITION, position.format());
  }

  /** That of a new source, which says where and when it began. */
  static Map<String, ?> unread(ViewOutline view, AlertPosition position, long beganMicros) {
    return Map.of(VIEW, identity(view), POSITION, position.format(), BEGAN, beganMicros);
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
   * Where the source goes on. Empty for a new one. Release 0.2.0 kept an offset under each view's
   * identity.
   *
   * @param views those that have had the name since it was last free, oldest first
   * @param start where it begins in a view of which it has read nothing
   * @throws ConnectException if the offset is for none of those views
   */
  static Optional<Place> read(
      OffsetStorageReader reader,
      List<ViewOutline> views,
      Function<ViewOutline, AlertPosition> start) {
    ViewOutline oldest = views.get(0);
    Map<String, Object> stored = reader.offset(partition(oldest));
    for (int i = views.size() - 1; i >= 0; i--) {
      ViewOutline view = views.get(i);
      var offset = stored != null ? stored : reader.offset(Map.of(VIEW, identity(view)));
      if (offset != null && offset.getOrDefault(VIEW, identity(view)).equals(identity(view))) {
        boolean startsLater = isUnread(offset) && start.apply(view).compareTo(position(offset)) > 0;
        return Optional.of(new Place(view, startsLater ? start.apply(view) : position(offset)));
      }
    }
    if (stored != null) {
      throw dropped(oldest.name());
    }
    return Optional.empty();
  }

  /** Once {@link #read} has found none. Only the cluster's history names a dropped view. */
  static void requireNoneOfDroppedView(OffsetStorageReader reader, Layout now, String name) {
    Layout then = new Layout(now.founding());
    Set<String> identities = new HashSet<>();
    for (Proposal change : now.history()) {
      then = then.after(change);
      ViewOutline.find(then.schema(), name).map(AlertOffsets::identity).ifPresent(identities::add);
    }
    if (identities.stream().anyMatch(each -> reader.offset(Map.of(VIEW, each)) != null)) {
      throw dropped(name);
    }
  }

  /** Nothing can tell any more whether the view had alerts that the source had not read. */
  static ConnectException dropped(String name) {
    return new ConnectException(
        "The view '%s' that this source read was dropped or lost, with any alerts that were not written yet. To go on with a new view of that name, reset this connector's offsets."
            .formatted(name));
  }

  private static String identity(ViewOutline view) {
    return view.id() + " since " + view.sinceMicros();
  }
}
