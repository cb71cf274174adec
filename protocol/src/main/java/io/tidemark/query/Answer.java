package io.tidemark.query;

import io.tidemark.event.Event;
import io.tidemark.result.FreshResult;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Status;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an owner says to a {@link Query}. {@code owner} is the number of the node that computed it.
 */
public sealed interface Answer {
  /** An answer that has one status as a whole. */
  sealed interface WithStatus extends Answer {
    Status status();

    /** As {@link Result#completeBeforeMicros}. */
    long completeBeforeMicros();

    /** The same content, with another status and frontier. */
    WithStatus with(Status status, long completeBeforeMicros);

    default boolean isFinal() {
      return status() == Status.FINAL;
    }
  }

  /**
   * In order of window. Windows before {@code nextMicros} that have no block had no results.
   *
   * @param incomplete null, unless it answers {@link Query.Finals} and none of its windows will
   *     reach the stage that was asked for. It then includes them all, and may go on beyond them
   */
  record Blocks(
      int owner, List<ResultBlock> blocks, long nextMicros, @Nullable IncompleteSpan incomplete)
      implements Answer {
    public Blocks(int owner, List<ResultBlock> blocks, long nextMicros) {
      this(owner, blocks, nextMicros, null);
    }
  }

  /** That window has too many results for one answer. Read it with {@link Query.Page}. */
  record Large(long window) implements Answer {}

  /** Finals in the order of their keys. {@code next} is the last key, or null on the last page. */
  record Page(int owner, ResultBlock block, @Nullable String next) implements Answer {}

  /**
   * Provisional results, and the token to ask with next.
   *
   * @param fromMicros it has every change of the windows from this one on, and perhaps not of
   *     earlier ones
   * @param completeBeforeMicros as in {@link Result}, also for the results that have not changed
   */
  record Changes(
      int owner, List<ResultBlock> blocks, long token, long fromMicros, long completeBeforeMicros)
      implements Answer {
    public Changes(int owner, List<ResultBlock> blocks, long token) {
      this(owner, blocks, token, Micros.NEVER, 0);
    }

    public Changes withBlocks(List<ResultBlock> others) {
      return new Changes(owner, others, token, fromMicros, completeBeforeMicros);
    }
  }

  record OneResult(int owner, Result result) implements Answer {}

  /** {@code next} is null on the last page. */
  record PairPage(Status status, List<Pair> pairs, @Nullable String next, long completeBeforeMicros)
      implements WithStatus {
    public PairPage {
      completeBeforeMicros = ifProvisional(status, completeBeforeMicros);
    }

    public PairPage(boolean isFinal, List<Pair> pairs, @Nullable String next) {
      this(Status.of(isFinal), pairs, next, 0);
    }

    public boolean hasEvents() {
      return !pairs.isEmpty() && pairs.get(0).authorizationEvent() != null;
    }

    @Override
    public PairPage with(Status status, long completeBeforeMicros) {
      return new PairPage(status, pairs, next, completeBeforeMicros);
    }
  }

  /** The copy that counts. {@code pairs} is null for a signal. */
  record Found(Event event, Status status, @Nullable PairCounts pairs, long completeBeforeMicros)
      implements WithStatus {
    public Found {
      completeBeforeMicros = ifProvisional(status, completeBeforeMicros);
    }

    public Found(Event event, boolean isFinal, @Nullable PairCounts pairs) {
      this(event, Status.of(isFinal), pairs, 0);
    }

    @Override
    public Found with(Status status, long completeBeforeMicros) {
      return new Found(event, status, pairs, completeBeforeMicros);
    }
  }

  /**
   * The owner has every event that was saved before it was asked, and found no copy of this one. It
   * looked at those stamped from {@code lookedFromMicros} on: with {@code sent}, up to a horizon
   * after that. Without {@code sent}, an older copy may have been saved.
   *
   * @param frontierMicros a copy that is still on its way can only be saved with an {@code
   *     earliest} from this time on
   * @param isFinal whether that is over a horizon after {@code sent}, so that no copy with this
   *     {@code sent} will ever be saved
   * @param mayBeLost whether some of those times are incomplete, so that a copy may have been saved
   *     and lost. Where such an answer would be final, it is {@link Lost} instead
   */
  record NotFound(long lookedFromMicros, long frontierMicros, boolean isFinal, boolean mayBeLost)
      implements Answer {
    public NotFound(long lookedFromMicros, long frontierMicros, boolean isFinal) {
      this(lookedFromMicros, frontierMicros, isFinal, false);
    }

    /** Whether the event that was looked up never will be saved. Its own stamp can tell sooner. */
    public boolean rulesOut(Event event) {
      return isFinal
          || (!mayBeLost && event.stamp() != null && event.stamp().earliest() < frontierMicros);
    }
  }

  /**
   * A provisional list may still gain events, and lose them. {@code next} is null on the last page.
   */
  record Events(Status status, List<Event> events, @Nullable String next, long completeBeforeMicros)
      implements WithStatus {
    public Events {
      completeBeforeMicros = ifProvisional(status, completeBeforeMicros);
    }

    public Events(boolean isFinal, List<Event> events) {
      this(Status.of(isFinal), events, null, 0);
    }

    @Override
    public Events with(Status status, long completeBeforeMicros) {
      return new Events(status, events, next, completeBeforeMicros);
    }
  }

  /**
   * Results of a view, which all have the one status. For {@link Query.Alerts}, so have all windows
   * up to {@code next}, and a provisional answer says that there is nothing yet.
   */
  record ViewResults(
      Status status, List<ViewResult> results, AlertPosition next, long completeBeforeMicros)
      implements WithStatus {
    public ViewResults {
      completeBeforeMicros = ifProvisional(status, completeBeforeMicros);
    }

    @Override
    public ViewResults with(Status status, long completeBeforeMicros) {
      return new ViewResults(
          status,
          results.stream().map(one -> one.with(status)).toList(),
          next,
          completeBeforeMicros);
    }
  }

  /**
   * One for each of the keys, in their order. It is empty for a key that this owner can't answer,
   * and which is to be asked for again without the others. If it can answer none, it says why.
   */
  record FreshResults(List<Optional<FreshResult>> results) implements Answer {}

  /**
   * Covers the windows before {@code untilMicros}: none, if the first one asked for is not final
   * yet.
   */
  record Digest(long untilMicros, long checksum) implements Answer {}

  /** The window ended over a horizon before {@code clusterStartMicros}, so it can hold no event. */
  record BeforeStart(long clusterStartMicros) implements Answer {
    public String detail() {
      return "There is no such window: it ended before the cluster first started, at %d. Times are in microseconds."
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

  /**
   * The {@code keep} setting has removed what was asked for. Reads can go on at {@code
   * oldestWindow}. Earlier history may still be there, as from a backup.
   */
  record Removed(long oldestWindow) implements Answer {}

  /**
   * The windows from {@code fromMicros} up to {@code untilMicros} are {@link Status#INCOMPLETE},
   * and there is nothing to give in their place. It answers a look-up that has found no copy when
   * none can be saved any more: that event may have been saved and lost. It also ends a {@link
   * Subscription} that has not asked for incomplete results.
   */
  record Lost(long fromMicros, long untilMicros) implements Answer {
    public String detail() {
      return "The windows from %d up to %d are incomplete: an operator has accepted a loss of events there."
          .formatted(fromMicros, untilMicros);
    }
  }

  /** The query itself is wrong, as with a forged cursor. */
  record Invalid(String detail) implements Answer {}

  /** Settled answers are equal whichever owner gives them, so they name no owner's frontier. */
  private static long ifProvisional(Status status, long frontierMicros) {
    return status == Status.PROVISIONAL ? frontierMicros : Micros.NEVER;
  }

  /** With each of its saved events changed in that way. */
  default Answer withEvents(UnaryOperator<Event> change) {
    if (this instanceof Found found) {
      return new Found(
          change.apply(found.event()), found.status(), found.pairs(), found.completeBeforeMicros());
    } else if (this instanceof Events list) {
      return new Events(
          list.status(),
          list.events().stream().map(change).toList(),
          list.next(),
          list.completeBeforeMicros());
    } else if (this instanceof PairPage page && page.hasEvents()) {
      List<Pair> pairs = page.pairs().stream().map(pair -> pair.withEvents(change)).toList();
      return new PairPage(page.status(), pairs, page.next(), page.completeBeforeMicros());
    }
    return this;
  }
}
