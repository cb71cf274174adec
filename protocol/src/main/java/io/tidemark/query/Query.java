package io.tidemark.query;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A question for one partition's owners. Every read is one of these, and a subscription is a chain
 * of them, so owners keep no state for readers and any owner can take over from another.
 *
 * <p>A query is asked with a wait. The owner answers as soon as the answer is final, or when the
 * wait is over with what it has then.
 */
public sealed interface Query {
  int partition();

  /**
   * Why no node of that cluster could answer it, or null. Each way in calls this, and the code
   * behind them relies on it: a query that throws on a loop stops the node.
   */
  default @Nullable String fault(Layout layout) {
    return partition() >= 0 && partition() < layout.partitions()
        ? QueryFaults.inFields(this, layout)
        : "There is no partition " + partition() + ".";
  }

  /** Whether it leaves it to the owner which final window is the newest. */
  default boolean asksForNewest() {
    return (this instanceof KeyOfView one && one.endMicros() == KeyOfView.NEWEST)
        || (this instanceof Busiest busiest && busiest.untilMicros() == Micros.NEVER);
  }

  /** Whether views answer it. One that is late makes no node a suspect for other reads. */
  default boolean isForViews() {
    return this instanceof OfView || this instanceof FreshKeys;
  }

  /** A question about one window, which is named by its start. */
  sealed interface OfWindow extends Query {
    long window();
  }

  /** A scorer's question about the present, to which a zero says that nothing has happened. */
  sealed interface OfPresent extends Query {
    boolean allowsStale();
  }

  /** A subscription's question. Each answer says what to ask next. */
  sealed interface Chained extends Query {
    KeyFilter keys();

    /** Where in the chain it is: a window, or a token. */
    long position();

    Chained with(long position, KeyFilter keys);

    /** The query that follows that answer to this one. Empty if the answer says no. */
    Optional<Chained> after(Answer answer);

    /** Grows along the chain, as far as its queries {@linkplain #isComparableTo compare}. */
    default long place() {
      return position();
    }

    default boolean isComparableTo(Chained other) {
      return true;
    }

    /** After this long without news, a follower is told that there is none. */
    long quietMicros();
  }

  /** A question about one key, which only that key's partition can answer. */
  sealed interface OfKey extends Query {
    String key();
  }

  /**
   * Results from window {@code fromMicros} on that have reached {@code stage}. Answered by {@link
   * Answer.Blocks} as soon as one window has, even if that window is empty.
   */
  record Finals(int partition, long fromMicros, Stage stage, KeyFilter keys) implements Chained {
    @Override
    public long position() {
      return fromMicros;
    }

    @Override
    public Finals with(long position, KeyFilter keys) {
      return new Finals(partition, position, stage, keys);
    }

    @Override
    public Optional<Chained> after(Answer answer) {
      return answer instanceof Answer.Blocks blocks
          ? Optional.of(with(blocks.nextMicros(), keys))
          : Optional.empty();
    }

    @Override
    public long quietMicros() {
      return HedgedRead.SLICE_MICROS;
    }
  }

  /**
   * Provisional results that have changed since {@code token}, which is 0 or comes from an earlier
   * {@link Answer.Changes}. A token that the owner does not know stands for 0: all open results.
   */
  record Changes(int partition, long token, KeyFilter keys, boolean withPairs) implements Chained {
    /**
     * A token's bits from here up name the owner's run. Its lower half counts that run's changes.
     */
    public static final int RUN_SHIFT = 44;

    @Override
    public long position() {
      return token;
    }

    @Override
    public Changes with(long position, KeyFilter keys) {
      return new Changes(partition, position, keys, withPairs);
    }

    @Override
    public Optional<Chained> after(Answer answer) {
      return answer instanceof Answer.Changes changes
          ? Optional.of(with(changes.token(), keys))
          : Optional.empty();
    }

    @Override
    public long place() {
      return (token >>> RUN_SHIFT) << Integer.SIZE | Integer.toUnsignedLong((int) token);
    }

    @Override
    public boolean isComparableTo(Chained other) {
      return token >>> RUN_SHIFT == other.position() >>> RUN_SHIFT;
    }

    /** Whether the other token is a later one of the same run. The count wraps round. */
    boolean isBefore(Chained other) {
      return isComparableTo(other) && (int) (token - other.position()) < 0;
    }

    /** A copy of all totals must soon know that it is still current. */
    @Override
    public long quietMicros() {
      return (keys.isAll() && !withPairs ? 100 : 500) * Micros.MILLI;
    }
  }

  /** One window as it stands, with pairs. Answered by {@link Answer.Blocks} with exactly one. */
  record Window(int partition, long window) implements OfWindow {}

  /**
   * A window's finals whose keys come after {@code after}, which is empty at first. Answered by
   * {@link Answer.Page}, or by {@link Answer.Blocks} with none if the window is not final yet.
   */
  record Page(int partition, long window, KeyFilter keys, String after) implements Query {}

  /**
   * The keys that have copies in a final window, none of which counts. They have no final there,
   * but may have had provisional results. Answered by {@link Answer.Page}, with zeros for those of
   * one window in that span. No window before that one has any.
   *
   * @param after as in {@link Page}. If it is not empty, only the first window is looked at
   */
  record Vanished(int partition, long fromMicros, long untilMicros, KeyFilter keys, String after)
      implements Query {
    /** Finals wait no longer for the answer, since they may outlast the events that it needs. */
    public static final long WAIT_MICROS = 10 * Micros.SECOND;
  }

  /** Answered by {@link Answer.OneResult}. */
  record KeyResult(int partition, String key, long window) implements OfWindow, OfKey {}

  /**
   * Some keys' totals in the {@code last} windows up to and including {@code window}, which may be
   * {@link #OPEN}. Answered at once by {@link Answer.Blocks}, with a block without pairs for each
   * window. A key that a block lacks was idle.
   */
  record RecentTotals(int partition, List<String> keys, long window, int last, boolean allowsStale)
      implements OfWindow, OfPresent {
    /** The answer to any {@link OfPresent} that does not allow what it says. */
    public static final Answer STALE =
        new Answer.Unavailable(
            "Some lanes may be saving events out of its reach, so its results may lack those. Ask in another region, or allow stale results.");

    /** Stands for the window that holds the present, by the clock of the node that answers. */
    public static final long OPEN = Micros.NEVER;

    public static final int MAX_KEYS = 1_000;

    /** The most that the number of keys times {@code last} may be. */
    public static final int MAX_RESULTS = 100_000;

    public RecentTotals(int partition, List<String> keys, long window, int last) {
      this(partition, keys, window, last, false);
    }

    /** What is wrong with a read of so many keys, or null. */
    public static @Nullable String keysFault(int keys) {
      return keys < 1 || keys > MAX_KEYS
          ? "The read names %d keys; give 1 to %d.".formatted(keys, MAX_KEYS)
          : null;
    }

    /** What is wrong with a read of so many windows, or null. */
    public static @Nullable String lastFault(long last, int keys, Settings settings) {
      long most = Math.max(1, -Math.floorDiv(-settings.horizonMicros(), settings.windowMicros()));
      if (last < 1 || last > most) {
        return "'last' is %d; give 1 to %d, the windows in a horizon.".formatted(last, most);
      }
      return last * keys > MAX_RESULTS
          ? "%d keys in %d windows are over the limit of %d results. Ask for fewer."
              .formatted(keys, last, MAX_RESULTS)
          : null;
    }

    public long firstWindow(Settings settings) {
      return window - (last - 1) * settings.windowMicros();
    }

    public RecentTotals upTo(long newestWindow) {
      return new RecentTotals(partition, keys, newestWindow, last, allowsStale);
    }
  }

  /**
   * Answered by {@link Answer.PairPage}.
   *
   * @param authorization null for all
   * @param cursor null for the first page
   * @param unpaired lists the authorizations that have no signal, with that grade or better, in
   *     place of the pairs
   * @param events whether each pair comes with its events
   */
  record Pairs(
      int partition,
      String key,
      long window,
      Grade grade,
      @Nullable String authorization,
      @Nullable String cursor,
      int limit,
      boolean unpaired,
      boolean events)
      implements OfWindow, OfKey {
    public Pairs(
        int partition,
        String key,
        long window,
        Grade grade,
        @Nullable String authorization,
        @Nullable String cursor,
        int limit) {
      this(partition, key, window, grade, authorization, cursor, limit, false, false);
    }

    /** The query for the page after the one whose {@code next} that is. */
    public Pairs after(@Nullable String next) {
      return new Pairs(partition, key, window, grade, authorization, next, limit, unpaired, events);
    }
  }

  /** Answered by {@link Answer.Found} or {@link Answer.NotFound}. {@code sent} may be null. */
  record FindEvent(int partition, String key, Kind kind, String id, @Nullable Long sent)
      implements OfKey {
    /** The owner is well, and would come to this look-up only once its reader has given up. */
    public static final Answer BUSY =
        new Answer.Unavailable(
            "The owners have more look-ups of this token than they can answer in time. Keep fewer open, or give a longer wait.");

    /** How long after the wait an owner may take to make sure that the event is absent. */
    public static final long CONFIRMATION_MICROS = 2 * Micros.SECOND;

    /**
     * How much longer it may take at a slower {@code pace}. Each step of that adds about 200 ms to
     * a barrier's way, and this allows twice as much.
     */
    public static long extraMicros(Settings settings) {
      return (settings.pace() - 1) * 400L * Micros.MILLI;
    }
  }

  /**
   * A page of a key's counted events that are filed in a window, by {@code earliest}, {@code
   * latest}, id and kind. Answered by {@link Answer.Events}. {@code cursor} is null for the first.
   */
  record Events(int partition, String key, long window, int limit, @Nullable String cursor)
      implements OfWindow, OfKey {
    public Events(int partition, String key, long window, int limit) {
      this(partition, key, window, limit, null);
    }

    /** The query for the page after the one whose {@code next} that is. */
    public Events after(String next) {
      return new Events(partition, key, window, limit, next);
    }
  }

  /**
   * The keys with the most events in the newest final window that ends by {@code untilMicros}, as
   * {@link Answer.Blocks}. It has no block if no final window is kept.
   */
  record Busiest(int partition, int limit, long untilMicros) implements Query {
    public Busiest(int partition, int limit) {
      this(partition, limit, Micros.NEVER);
    }
  }

  /**
   * A checksum of the final results from window {@code fromMicros} up to {@code untilMicros}, by
   * which owners compare them. Answered at once by {@link Answer.Digest}, which may cover fewer
   * windows.
   */
  record Digest(int partition, long fromMicros, long untilMicros) implements Query {}

  /** A question about a view, which is named by its {@link io.tidemark.result.ViewOutline#id}. */
  sealed interface OfView extends Query {
    long view();
  }

  /** One key in the window that ends at that time. Answered by {@link Answer.ViewResults}. */
  record KeyOfView(int partition, long view, ViewKey key, long endMicros) implements OfView {
    /** In place of an end: that of the newest final window, or of the first if none is final. */
    public static final long NEWEST = Micros.NEVER;

    /**
     * In place of an end: the closing alert that the key has or would have, with the version and
     * the values of the last window. That window may be an earlier view's.
     */
    public static final long CLOSING = Micros.NEVER - 1;
  }

  /**
   * The alerts from a place on. Answered by {@link Answer.ViewResults} as soon as one window is
   * final, even if that has none. All have this view's versions and columns, also if it has no
   * window and closes an earlier one's keys. {@link KeyOfView#CLOSING} then has that one's.
   */
  record Alerts(int partition, long view, AlertPosition from) implements OfView {}

  /**
   * The keys that have a grade in the window with that place's end, from that place on. Answered by
   * {@link Answer.ViewResults} once the window is final. It may have fewer than {@code limit}.
   */
  record Raised(int partition, long view, AlertPosition from, int limit) implements OfView {
    public static final int MAX_KEYS = 10_000;
  }

  /** Keys of any views in their open windows. Answered at once by {@link Answer.FreshResults}. */
  record FreshKeys(int partition, List<FreshKey> keys, boolean allowsStale) implements OfPresent {
    public static final int MAX_KEYS = 1_024;

    /** The owner is well, and asking it again would only add to its queue. */
    public static final Answer BUSY =
        new Answer.Unavailable(
            "The owners have more fresh reads of this token than they can answer in time. Read fewer.");

    public FreshKeys(int partition, List<FreshKey> keys) {
      this(partition, keys, false);
    }
  }

  /** Who computes the partition now. Any node answers at once, with {@link Answer.Owners}. */
  record Locate(int partition) implements Query {}
}
