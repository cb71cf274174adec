package io.tidemark.query;

import io.tidemark.event.Event;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner says to a {@link Query}. {@code owner} is the number of the node that computed it.
 */
public sealed interface Answer {
  /** In order of window. Windows before {@code nextMicros} that have no block had no results. */
  record Blocks(int owner, List<ResultBlock> blocks, long nextMicros) implements Answer {}

  /** That window has too many results for one answer. Read it with {@link Query.Page}. */
  record Large(long window) implements Answer {}

  /** Finals in the order of their keys. {@code next} is the last key, or null on the last page. */
  record Page(int owner, ResultBlock block, @Nullable String next) implements Answer {}

  record Changes(int owner, List<ResultBlock> blocks, long token) implements Answer {}

  record OneResult(int owner, Result result) implements Answer {}

  /** {@code next} is null on the last page. */
  record PairPage(boolean isFinal, List<Pair> pairs, @Nullable String next) implements Answer {}

  /** The copy that counts. {@code pairs} is null for a signal. */
  record Found(Event event, boolean isFinal, @Nullable PairCounts pairs) implements Answer {}

  /**
   * The owner has every event that was saved before it was asked, and found no copy of this one. It
   * looked at those stamped from {@code lookedFromMicros} on: with {@code sent}, up to a horizon
   * after that. Without {@code sent}, an older copy may have been saved.
   *
   * @param frontierMicros a copy that is still on its way can only be saved with an {@code
   *     earliest} from this time on
   * @param isFinal whether that is over a horizon after {@code sent}, so that no copy with this
   *     {@code sent} will ever be saved
   */
  record NotFound(long lookedFromMicros, long frontierMicros, boolean isFinal) implements Answer {
    /** Whether the event that was looked up never will be saved. Its own stamp can tell sooner. */
    public boolean rulesOut(Event event) {
      return isFinal || (event.stamp() != null && event.stamp().earliest() < frontierMicros);
    }
  }

  /** A list that is not final may still gain events, and lose them. */
  record Events(boolean isFinal, List<Event> events) implements Answer {}

  /**
   * Covers the windows before {@code untilMicros}: none, if the first one asked for is not final
   * yet.
   */
  record Digest(long untilMicros, long checksum) implements Answer {}

  /** The window ended over a horizon before {@code clusterStartMicros}, so it can hold no event. */
  record BeforeStart(long clusterStartMicros) implements Answer {
    public String detail() {
      return "There is no such window: it ended over a horizon before the cluster first started, at %d. Times are in microseconds."
          .formatted(clusterStartMicros);
    }
  }

  /** This node can't say now, as when it is catching up. Another owner may. */
  record Unavailable(String detail) implements Answer {}

  /**
   * This owner does not have the windows from {@code fromMicros} up to {@code untilMicros} yet. It
   * says nothing about what is in them. The two are equal while it catches up on the present
   * instead.
   *
   * @param owners as in {@link Owners}
   */
  record Missing(String detail, long fromMicros, long untilMicros, List<Integer> owners)
      implements Answer {}

  /**
   * The nodes that compute the partition now, as far as this one knows. It answers {@link
   * Query.Locate}, and any query to a node that does not compute the partition.
   */
  record Owners(List<Integer> nodes) implements Answer {}

  /** The {@code keep} setting has removed all windows before {@code oldestWindow}. */
  record Removed(long oldestWindow) implements Answer {}

  /**
   * No node has the partition's windows from {@code fromMicros} up to {@code untilMicros}, and none
   * ever will, since an operator has accepted the loss of their events. It answers {@link
   * Query.Finals} and {@link Query.Page}. It also answers a {@link Query.FindEvent} with {@code
   * sent} that needs those windows, once no copy can be saved any more. That event may have
   * counted. A look-up also gets it, for the authorization's own window, if that window's finals
   * are still served but a signal of its key's pairs there is lost.
   */
  record Lost(long fromMicros, long untilMicros) implements Answer {
    public String detail() {
      return "The windows from %d up to %d were lost with their disks, for some keys or all. The first window after them is %d."
          .formatted(fromMicros, untilMicros, untilMicros);
    }
  }

  /** The query itself is wrong, as with a forged cursor. */
  record Invalid(String detail) implements Answer {}
}
