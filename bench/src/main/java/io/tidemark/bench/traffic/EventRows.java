package io.tidemark.bench.traffic;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.views.ViewCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Events as views see them. */
public final class EventRows {
  private EventRows() {}

  /** In the order of {@link ViewCatalog#columns}. */
  public static @Nullable Object[] of(Event event, long midpointMicros, Settings settings) {
    List<@Nullable Object> fields = event.fields();
    @Nullable Object[] columns = ViewCatalog.newRow();
    columns[ViewCatalog.ID] = event.id();
    columns[ViewCatalog.KEY] = event.key();
    columns[ViewCatalog.KIND] = settings.nameOf(event.kind());
    columns[ViewCatalog.AMOUNT] = event.kind() == Kind.SIGNAL ? null : event.amount();
    columns[ViewCatalog.DEVICE] = event.device();
    columns[ViewCatalog.EVENT_TIME] = midpointMicros;
    for (int position = 0; position < fields.size(); position++) {
      columns[ViewCatalog.FIRST_FIELD + position] = fields.get(position);
    }
    return columns;
  }
}
