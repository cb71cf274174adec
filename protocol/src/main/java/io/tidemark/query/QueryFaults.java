package io.tidemark.query;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Names;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for the fields of each kind of {@link Query}. Each method says what is wrong, or gives
 * null. Cursors, and what fits a view, are left to the owner, since only it can read them.
 */
final class QueryFaults {
  private QueryFaults() {}

  static @Nullable String inFields(Query query, Layout layout) {
    Settings settings = layout.settings();
    if (query instanceof Query.Chained chained) {
      // Any position will do: a time stands for the next window, and an unknown token for 0.
      return chained.keys().fault();
    } else if (query instanceof Query.Window window) {
      return window(window.window(), settings);
    } else if (query instanceof Query.Page page) {
      return first(
          window(page.window(), settings),
          page.keys().fault(),
          page.after().isEmpty() ? null : Names.keyFault("after", page.after()));
    } else if (query instanceof Query.Vanished vanished) {
      return first(
          window(vanished.fromMicros(), settings),
          vanished.keys().fault(),
          vanished.after().isEmpty() ? null : Names.keyFault("after", vanished.after()));
    } else if (query instanceof Query.KeyResult result) {
      return first(key(result.key(), query, layout), window(result.window(), settings));
    } else if (query instanceof Query.RecentTotals totals) {
      return totals(totals, layout);
    } else if (query instanceof Query.Pairs pairs) {
      String id = pairs.authorization();
      return first(
          key(pairs.key(), query, layout),
          window(pairs.window(), settings),
          id == null ? null : Names.idFault("authorization", id),
          limit(pairs.limit(), Integer.MAX_VALUE));
    } else if (query instanceof Query.FindEvent find) {
      return first(
          key(find.key(), query, layout),
          Names.idFault("id", find.id()),
          find.sent() == null ? null : Micros.unitFault("sent", find.sent()));
    } else if (query instanceof Query.Events events) {
      return first(
          key(events.key(), query, layout),
          window(events.window(), settings),
          limit(events.limit(), Integer.MAX_VALUE));
    } else if (query instanceof Query.Busiest busiest) {
      return first(
          limit(busiest.limit(), QueryCodec.MAX_KEYS),
          Micros.unitFault("until", busiest.untilMicros()));
    } else if (query instanceof Query.KeyOfView one) {
      return windowEnd(one.endMicros());
    } else if (query instanceof Query.Alerts alerts) {
      return windowEnd(alerts.from().endMicros());
    } else if (query instanceof Query.Raised raised) {
      return first(
          windowEnd(raised.from().endMicros()), limit(raised.limit(), Query.Raised.MAX_KEYS));
    } else if (query instanceof Query.FreshKeys fresh) {
      return fresh(fresh.keys(), layout);
    } else if (query instanceof Query.Digest || query instanceof Query.Locate) {
      return null;
    }
    return "There are no rules for a query of this kind.";
  }

  private static @Nullable String totals(Query.RecentTotals query, Layout layout) {
    Settings settings = layout.settings();
    for (String key : query.keys()) {
      String fault = key(key, query, layout);
      if (fault != null) {
        return fault;
      }
    }
    boolean isOpen = query.window() == Query.RecentTotals.OPEN;
    return first(
        Query.RecentTotals.keysFault(query.keys().size()),
        Query.RecentTotals.lastFault(query.last(), query.keys().size(), settings),
        isOpen ? null : window(query.window(), settings),
        isOpen ? null : window(query.firstWindow(settings), settings));
  }

  private static @Nullable String fresh(List<FreshKey> keys, Layout layout) {
    if (keys.isEmpty() || keys.size() > Query.FreshKeys.MAX_KEYS) {
      return "It names %d keys; give 1 to %d.".formatted(keys.size(), Query.FreshKeys.MAX_KEYS);
    }
    for (FreshKey key : keys) {
      String fault = key.inHand() == null ? null : FreshKey.eventFault(key.inHand(), layout);
      if (fault != null) {
        return fault;
      }
    }
    return null;
  }

  private static @Nullable String key(String key, Query query, Layout layout) {
    String fault = Names.keyFault("key", key);
    if (fault != null) {
      return fault;
    }
    int its = layout.partitionOf(key);
    return its == query.partition()
        ? null
        : "The key is in partition %d, not in %d.".formatted(its, query.partition());
  }

  private static @Nullable String window(long window, Settings settings) {
    return window > Micros.BEGINNING && window < Micros.NEVER && settings.windowOf(window) == window
        ? null
        : "%d is not the start of a window. Use a multiple of %d."
            .formatted(window, settings.windowMicros());
  }

  private static @Nullable String windowEnd(long endMicros) {
    return Micros.isTime(endMicros)
        ? Micros.unitFault("window_end", endMicros)
        : "'window_end' is %d, which is out of range.".formatted(endMicros);
  }

  private static @Nullable String limit(int limit, int most) {
    return limit >= 0 && limit <= most
        ? null
        : "'limit' is %d; give 1 to %d.".formatted(limit, most);
  }

  private static @Nullable String first(@Nullable String... faults) {
    return Stream.of(faults).filter(Objects::nonNull).findFirst().orElse(null);
  }
}
