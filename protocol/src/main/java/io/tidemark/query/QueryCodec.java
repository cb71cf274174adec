package io.tidemark.query;

import io.tidemark.event.Kind;
import io.tidemark.result.Grade;
import io.tidemark.result.HashRanges;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Query} as bytes, between nodes and in the binary protocol alike. */
public final class QueryCodec {
  /** A query is decoded in one piece, on a node's loop. About so many long keys fill an ask. */
  public static final int MAX_KEYS = 16_384;

  /** What a name takes in memory besides its characters, with its place in a filter's tables. */
  private static final int NAME_BYTES = 104;

  /** The same for each further range of hashes, with its place in a union. */
  private static final long RANGE_BYTES = 104;

  private static final int FINALS = 0;
  private static final int CHANGES = 1;
  private static final int WINDOW = 2;
  private static final int KEY_RESULT = 3;
  private static final int PAIRS = 4;
  private static final int FIND_EVENT = 5;
  private static final int EVENTS = 6;
  private static final int BUSIEST = 7;
  private static final int DIGEST = 8;
  private static final int LOCATE = 9;
  private static final int PAGE = 10;
  private static final int BUSIEST_UNTIL = 11;
  private static final int VANISHED = 12;
  private static final int RECENT_TOTALS = 20;
  private static final int STALE_TOTALS = 13;

  private static final int KEY_OF_VIEW = 30;
  private static final int ALERTS = 31;
  private static final int FRESH_KEYS = 32;
  private static final int RAISED = 33;
  private static final int STALE_KEYS = 34;

  private QueryCodec() {}

  public static WireWriter write(WireWriter out, Query query) {
    out.varint(query.partition());
    if (query instanceof Query.Finals finals) {
      out.int8(FINALS).int64(finals.fromMicros()).varint(finals.stage().ordinal());
      writeFilter(out, finals.keys());
    } else if (query instanceof Query.Changes changes) {
      out.int8(CHANGES).int64(changes.token());
      writeFilter(out, changes.keys());
      out.bool(changes.withPairs());
    } else if (query instanceof Query.Window window) {
      out.int8(WINDOW).int64(window.window());
    } else if (query instanceof Query.Page page) {
      writeFilter(out.int8(PAGE).int64(page.window()), page.keys());
      out.string(page.after());
    } else if (query instanceof Query.Vanished vanished) {
      out.int8(VANISHED).int64(vanished.fromMicros()).int64(vanished.untilMicros());
      writeFilter(out, vanished.keys());
      out.string(vanished.after());
    } else if (query instanceof Query.KeyResult result) {
      out.int8(KEY_RESULT).string(result.key()).int64(result.window());
    } else if (query instanceof Query.RecentTotals totals) {
      out.int8(totals.allowsStale() ? STALE_TOTALS : RECENT_TOTALS);
      out.list(totals.keys(), WireWriter::string);
      out.int64(totals.window()).varint(totals.last());
    } else if (query instanceof Query.Pairs pairs) {
      out.int8(PAIRS).string(pairs.key()).int64(pairs.window()).varint(pairs.grade().ordinal());
      out.optional(pairs.authorization()).optional(pairs.cursor()).varint(pairs.limit());
      out.bool(pairs.unpaired()).bool(pairs.events());
    } else if (query instanceof Query.FindEvent find) {
      out.int8(FIND_EVENT).string(find.key()).varint(find.kind().ordinal()).string(find.id());
      out.bool(find.sent() != null);
      if (find.sent() != null) {
        out.int64(find.sent());
      }
    } else if (query instanceof Query.Events events) {
      out.int8(EVENTS).string(events.key()).int64(events.window()).varint(events.limit());
      out.optional(events.cursor());
    } else if (query instanceof Query.Digest digest) {
      out.int8(DIGEST).int64(digest.fromMicros()).int64(digest.untilMicros());
    } else if (query instanceof Query.KeyOfView one) {
      out.int8(KEY_OF_VIEW).int64(one.view()).bytes(one.key().bytes()).int64(one.endMicros());
    } else if (query instanceof Query.Alerts alerts) {
      alerts.from().writeTo(out.int8(ALERTS).int64(alerts.view()));
    } else if (query instanceof Query.Raised raised) {
      raised.from().writeTo(out.int8(RAISED).int64(raised.view())).varint(raised.limit());
    } else if (query instanceof Query.FreshKeys fresh) {
      out.int8(fresh.allowsStale() ? STALE_KEYS : FRESH_KEYS);
      out.list(fresh.keys(), (to, key) -> key.writeTo(to));
    } else if (query instanceof Query.Locate) {
      out.int8(LOCATE);
    } else if (query instanceof Query.Busiest busiest && busiest.untilMicros() != Micros.NEVER) {
      out.int8(BUSIEST_UNTIL).varint(busiest.limit()).int64(busiest.untilMicros());
    } else {
      out.int8(BUSIEST).varint(((Query.Busiest) query).limit());
    }
    return out;
  }

  public static Query read(WireReader in) {
    int partition = in.natural();
    int type = in.int8();
    return switch (type) {
      case FINALS ->
          new Query.Finals(partition, in.int64(), in.oneOf(Stage.values()), readFilter(in));
      case CHANGES -> new Query.Changes(partition, in.int64(), readFilter(in), in.bool());
      case WINDOW -> new Query.Window(partition, in.int64());
      case PAGE -> new Query.Page(partition, in.int64(), readFilter(in), in.string());
      case VANISHED ->
          new Query.Vanished(partition, in.int64(), in.int64(), readFilter(in), in.string());
      case KEY_RESULT -> new Query.KeyResult(partition, in.string(), in.int64());
      case RECENT_TOTALS ->
          new Query.RecentTotals(partition, readKeys(in), in.int64(), in.natural());
      case STALE_TOTALS ->
          new Query.RecentTotals(partition, readKeys(in), in.int64(), in.natural(), true);
      case PAIRS ->
          new Query.Pairs(
              partition,
              in.string(),
              in.int64(),
              in.oneOf(Grade.values()),
              in.optional(),
              in.optional(),
              in.natural(),
              in.bool(),
              in.bool());
      case FIND_EVENT ->
          new Query.FindEvent(
              partition,
              in.string(),
              in.oneOf(Kind.values()),
              in.string(),
              in.bool() ? in.int64() : null);
      case EVENTS ->
          new Query.Events(partition, in.string(), in.int64(), in.natural(), in.optional());
      case KEY_OF_VIEW ->
          new Query.KeyOfView(partition, in.int64(), ViewKey.parse(in.bytes()), Micros.read(in));
      case ALERTS -> new Query.Alerts(partition, in.int64(), AlertPosition.read(in));
      case RAISED -> new Query.Raised(partition, in.int64(), AlertPosition.read(in), in.natural());
      case FRESH_KEYS -> new Query.FreshKeys(partition, in.list(FreshKey::read));
      case STALE_KEYS -> new Query.FreshKeys(partition, in.list(FreshKey::read), true);
      case LOCATE -> new Query.Locate(partition);
      case BUSIEST -> new Query.Busiest(partition, in.natural());
      case BUSIEST_UNTIL -> new Query.Busiest(partition, in.natural(), in.int64());
      case DIGEST -> new Query.Digest(partition, in.int64(), in.int64());
      default -> throw new MalformedException("There is no query of type " + type + ".");
    };
  }

  private static void writeFilter(WireWriter out, KeyFilter filter) {
    out.varint(filter.share()).varint(filter.shares()).list(filter.keys(), WireWriter::string);
    if (filter.shares() == 0) {
      filter.ranges().writeTo(out);
    }
  }

  private static KeyFilter readFilter(WireReader in) {
    int share = in.natural();
    int shares = in.natural();
    List<String> keys = readKeys(in);
    return shares == 0
        ? KeyFilter.of(HashRanges.read(in), keys)
        : new KeyFilter(share, shares, keys);
  }

  private static List<String> readKeys(WireReader in) {
    int count = in.count();
    if (count > MAX_KEYS) {
      throw new MalformedException(
          "It names %d keys of one partition; the limit is %d. Name fewer keys."
              .formatted(count, MAX_KEYS));
    }
    List<String> keys = new ArrayList<>(count);
    while (keys.size() < count) {
      keys.add(in.string());
    }
    return keys;
  }

  /** The most that a query's keys, ids and cursor take in memory. */
  public static long nameBytes(Query query) {
    if (query instanceof Query.Chained chained) {
      return bytesOf(chained.keys());
    } else if (query instanceof Query.Page page) {
      return bytesOf(page.keys()) + bytesOf(page.after());
    } else if (query instanceof Query.Vanished vanished) {
      return bytesOf(vanished.keys()) + bytesOf(vanished.after());
    } else if (query instanceof Query.RecentTotals totals) {
      return bytesOf(totals.keys());
    } else if (query instanceof Query.Pairs pairs) {
      return bytesOf(pairs.key()) + bytesOf(pairs.authorization()) + bytesOf(pairs.cursor());
    } else if (query instanceof Query.FindEvent find) {
      return bytesOf(find.key()) + bytesOf(find.id());
    } else if (query instanceof Query.Events events) {
      return bytesOf(events.key()) + bytesOf(events.cursor());
    } else if (query instanceof Query.FreshKeys fresh) {
      return fresh.keys().stream().mapToLong(FreshKey::memoryBytes).sum();
    }
    return query instanceof Query.OfKey one ? bytesOf(one.key()) : 0;
  }

  private static long bytesOf(KeyFilter filter) {
    return bytesOf(filter.keys()) + RANGE_BYTES * Math.max(0, filter.ranges().count() - 1);
  }

  private static long bytesOf(List<String> keys) {
    long bytes = 0;
    for (String key : keys) {
      bytes += bytesOf(key);
    }
    return bytes;
  }

  private static long bytesOf(@Nullable String name) {
    return name == null ? 0 : NAME_BYTES + 2L * name.length();
  }
}
