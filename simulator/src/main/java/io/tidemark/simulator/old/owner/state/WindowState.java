package io.tidemark.simulator.old.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.simulator.old.owner.archive.DecodedBatch;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.WindowFinals;
import io.tidemark.result.KeyFilter;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.simulator.old.window.WindowTotals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard holds of one window: its totals, and the copies whose {@code earliest} is in it. */
public final class WindowState implements WindowView {
  final long startMicros;
  final long endMicros;
  final List<PageSlot> pages = new ArrayList<>(2);

  /** Null once the window is final. */
  @Nullable WindowTotals totals;

  @Nullable WindowFinals finals;

  long digest;

  /** The page that is being filled, if any. */
  @Nullable PageSlot filling;

  /** How many pages have been opened since one was spilled before it was full. */
  int pagesInARow;

  /** The span of the authorizations that are filed here. */
  long firstEarliest = Micros.NEVER;

  long lastLatest = Micros.BEGINNING;

  long version;

  /**
   * Whether a key has got no row, for lack of memory. No later one gets any, so each row is whole.
   * The finals are then counted from the pages.
   */
  boolean lacksKeys;

  WindowState(long startMicros, long endMicros) {
    this.startMicros = startMicros;
    this.endMicros = endMicros;
  }

  @Override
  public @Nullable WindowFinals finals() {
    return finals;
  }

  @Override
  public long digest() {
    return digest;
  }

  @Override
  public WindowTotals totals() {
    return requireNonNull(totals, "The window is final.");
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public long startMicros() {
    return startMicros;
  }

  @Override
  public int pageCount() {
    return pages.size();
  }

  public boolean lacksKeys() {
    return lacksKeys;
  }

  @Override
  public boolean mayLack(KeyFilter keys) {
    return lacksKeys && (keys.shares() > 0 || !keys.keys().stream().allMatch(totals()::has));
  }

  /** Adds events of one stretch to the totals, and leaves each one's row beside it. */
  void tally(DecodedBatch batch, int from, int to, int weight, long version, boolean hasRoom) {
    boolean mayGrow = hasRoom && !lacksKeys;
    EventPage events = batch.events;
    long earliest = events.earliest[from];
    long latest = events.latest[from];
    WindowTotals totals = totals();
    int signals = 0;
    for (int i = from; i < to; i++) {
      int hash = events.keyHashes[i];
      int row =
          mayGrow
              ? totals.row(hash, events.bytes(), events.keyOffset(i), events.keyLength(i))
              : totals.keys().find(hash, events.bytes(), events.keyOffset(i), events.keyLength(i));
      if (row >= 0) {
        totals.add(row, earliest, latest, events.signal(i), batch.amounts[i], weight, version);
      } else {
        lacksKeys = true;
      }
      events.rows[i] = row;
      signals += events.signal(i);
    }
    this.version = version;
    if (signals < to - from && holds(Stamp.midpoint(earliest, latest))) {
      firstEarliest = Math.min(firstEarliest, earliest);
      lastLatest = Math.max(lastLatest, latest);
    }
  }

  @SuppressWarnings("ShortCircuitBoolean") // && would be a branch, which follows no pattern.
  boolean isTouchedBy(long earliest, long latest) {
    return earliest < endMicros & latest >= startMicros;
  }

  boolean holds(long timeMicros) {
    return timeMicros >= startMicros && timeMicros < endMicros;
  }
}
