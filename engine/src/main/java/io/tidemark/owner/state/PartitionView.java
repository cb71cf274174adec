package io.tidemark.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.Stage;
import java.util.List;
import java.util.NavigableMap;

/**
 * All that queries may read of a partition's state. Use it on the partition's loop. A job may be
 * given the scopes, copies and finals that it returns, and nothing else.
 */
public interface PartitionView {
  Settings settings();

  InfluenceBounds influence();

  int partition();

  /** Rises with every delivery of events. */
  long version();

  // How far it has come.

  /** As {@link PartitionMarks#frontier}. */
  long frontier();

  /**
   * The totals of earlier windows are final, and need not be counted from pages. It may go back.
   */
  long totalsFinalBeforeMicros();

  /** As {@link PartitionMarks#finalBeforeMicros}. */
  long finalBeforeMicros();

  /** As {@link PartitionMarks#storedBeforeMicros}. */
  long storedBeforeMicros();

  // What it has, and where.

  /**
   * Earlier windows were removed by this node's present {@code keep}, or on every member. A window
   * counts as removed as soon as a neighbour is, whose events its pairs may need.
   */
  long oldestMicros();

  /** No query needs the pages of earlier windows. */
  long neededFromMicros();

  /** Of earlier copies, this partition state may have been given only some, or none. */
  long fedFromMicros();

  /** As {@link PartitionMarks#exactFromMicros}. */
  long exactFromMicros();

  /** As {@link PartitionMarks#expiredBeforeMicros}. */
  long expiredBeforeMicros();

  /** The results of earlier windows must be read from the archive. */
  long inMemoryFromMicros();

  /** The windows that neither the archive nor this state can answer for. */
  Ranges gaps();

  // Windows.

  /**
   * By their starts. From {@link #inMemoryFromMicros} on, it has every window that an event
   * touches, but for some that {@link #lacksTotals}.
   */
  NavigableMap<Long, WindowView> windows();

  /**
   * Whether what this state holds of a window may go into an answer. If not, it was fed that window
   * only for its ids, and may take a repeat for a first copy. However far the frontier has come,
   * only the archive can then say what counts there.
   */
  boolean isExactFor(long window);

  /** Whether a window is answered for by its finals, and not by its running totals. */
  boolean answersFromFinals(long window);

  /** What to call the results of a window that has no finals yet. */
  Stage stageOfOpen(long window);

  /**
   * Whether every copy that bears on a window's pairs is here. That it is final is not enough: a
   * restart keeps its finals, but may lose the next window's signals until they are fed again.
   */
  boolean hasAllThatDecides(long startMicros);

  /** Whether only its pages can tell the totals of a window that has no finals yet. */
  boolean lacksTotals(long startMicros);

  /** No window from this one on {@link #lacksTotals}. */
  long lacksTotalsUntilMicros();

  // Events.

  /**
   * The pages that may hold a stamp that touches the time from {@code fromMicros} to {@code
   * toMicros}.
   */
  PageScope scope(long fromMicros, long toMicros);

  /** The pages that may bear on a window's pairs. */
  PageScope scopeOf(long window);

  /** What the pages of these views take that have since been evicted, and so are in no budget. */
  long evictedBytes(List<PageView> views);

  /**
   * The remembered copies of an event. It leaves out only repeats that lie between two others
   * within two horizons, so whatever {@code sent} names, it names one of these too, or one that has
   * expired.
   */
  KnownCopies copiesOf(Event event);
}
