package io.tidemark.query;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A stream of results: for each partition, a chain of queries that any of its owners can answer.
 * Only it knows its position. Its answers are shared and pushed ({@link HedgedReads#follow}), and
 * soon stop coming while it is paused. Use it only on its loop.
 */
public final class Subscription implements Cancellable {
  /** Called on the loop. It may pause or cancel the subscription. */
  public interface Listener {
    /** Once for each partition and window that has results, in window order for each partition. */
    void onFinal(ResultBlock block, int owner);

    /**
     * Results that have changed. None comes after the final of its partition and window. A key that
     * has lost all its events there to earlier copies gets no final, and the client ends it with
     * zeros here.
     */
    default void onProvisional(ResultBlock block, int owner) {}

    /**
     * Such zeros for keys that an earlier subscription may have shown, before that window's finals.
     */
    default void onVanished(ResultBlock zeros, int owner) {
      onProvisional(zeros, owner);
    }

    /**
     * With {@link Interest#withIncomplete}: these windows of a partition will have no finals. It
     * comes before their results, and also if they have none.
     */
    default void onIncompleteWindows(int partition, IncompleteSpan windows) {}

    /** Takes the place of {@link #onFinal} in those windows. */
    default void onIncomplete(ResultBlock block, int owner) {}

    /**
     * All partitions' finals and incomplete results for the windows before {@code window} have been
     * delivered.
     */
    default void onCompleteBefore(long window) {}

    /**
     * All windows before {@link Interest#toMicros} have been delivered. Nothing follows, not even
     * {@link #onEnd}.
     */
    default void onFinished() {}

    /** An owner has answered, even if it is paused, so {@link #undeliveredBytes} may have grown. */
    default void onAnswer() {}

    /** That window's finals are about to be read in pages, and put together in one block. */
    default void onLarge(long window) {}

    /**
     * The subscription can't go on: {@link Answer.Removed}, {@link Answer.Invalid}, or {@link
     * Answer.Lost} at incomplete windows that were not asked for. That comes after all finals of
     * earlier windows. Some of later ones may have come too, so go on with {@link Position#skipTo}.
     */
    void onEnd(Answer why);
  }

  /** No partition asks further ahead of the slowest, so a listener can collect whole windows. */
  private static final int LEAD_WINDOWS = 16;

  private final Listener listener;
  private final long window;

  /** The first window that is not wanted. */
  private final long endMicros;

  private final List<FinalsPoller> finals = new ArrayList<>();
  private final List<ChangesPoller> changes = new ArrayList<>();
  private long completeBeforeMicros;

  /**
   * The chains before this one in {@link #finals} are known to be past {@link
   * #completeBeforeMicros}.
   */
  private int chainsAhead;

  private long undeliveredBytes;
  private boolean hasMetLoss;
  private boolean paused;
  private boolean cancelled;

  /** Starts at once, and calls the listener in later turns. */
  public Subscription(HedgedReads reads, Interest interest, Position from, Listener listener) {
    this(reads, interest, from, Micros.BEGINNING, listener);
  }

  /** The same for a reader that may hold provisional results of the windows before that time. */
  public Subscription(
      HedgedReads reads,
      Interest interest,
      Position from,
      long shownBeforeMicros,
      Listener listener) {
    Settings settings = reads.layout().settings();
    this.listener = listener;
    this.window = settings.windowMicros();
    this.endMicros = windowOf(settings, Math.min(interest.toMicros(), Micros.NEVER) + window - 1);
    this.completeBeforeMicros = windowOf(settings, from.window());
    filtersByPartition(reads.layout(), interest.keys())
        .forEach(
            (partition, keys) -> {
              long next = windowOf(settings, from.next(partition));
              var chain =
                  new FinalsPoller(
                      this,
                      reads,
                      new Query.Finals(partition, next, interest.stage(), keys),
                      interest.incomplete(),
                      shownBeforeMicros);
              finals.add(chain);
              if (interest.provisional()) {
                changes.add(new ChangesPoller(this, reads, chain));
              }
            });
    for (FinalsPoller chain : finals) {
      if (chain.nextMicros() < endMicros) {
        chain.ask();
      } else {
        chain.wake();
      }
    }
    changes.forEach(ChangesPoller::ask);
  }

  /** Near {@code Long.MIN_VALUE}, rounding down would overflow. No window is that old. */
  private static long windowOf(Settings settings, long timeMicros) {
    return settings.windowOf(Math.max(Micros.BEGINNING, timeMicros));
  }

  /** Stops calling the listener. At most one answer for each chain waits here meanwhile. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    if (paused) {
      paused = false;
      finals.forEach(FinalsPoller::wake);
      changes.forEach(ChangesPoller::wake);
    }
  }

  /** The memory of the blocks that have arrived, but that the listener has not been given. */
  public long undeliveredBytes() {
    return undeliveredBytes;
  }

  /** Counts the block that the listener is being given as delivered. */
  public Position position() {
    Map<Integer, Long> ahead = new TreeMap<>();
    for (FinalsPoller chain : finals) {
      if (chain.nextMicros() > completeBeforeMicros) {
        ahead.put(chain.query().partition(), chain.nextMicros());
      }
    }
    return new Position(completeBeforeMicros, ahead);
  }

  @Override
  public void cancel() {
    cancelled = true;
    finals.forEach(FinalsPoller::cancel);
    changes.forEach(ChangesPoller::cancel);
  }

  Listener listener() {
    return listener;
  }

  long endMicros() {
    return endMicros;
  }

  boolean isFlowing() {
    return !paused && !cancelled;
  }

  boolean isCancelled() {
    return cancelled;
  }

  boolean mayAskFor(long nextMicros) {
    return isFlowing()
        && nextMicros < endMicros
        && nextMicros <= completeBeforeMicros + LEAD_WINDOWS * window;
  }

  void countUndelivered(long moreBytes) {
    undeliveredBytes += moreBytes;
  }

  /** Goes over all chains once for each window, and not once for each answer. */
  void onProgress() {
    while (chainsAhead < finals.size()
        && finals.get(chainsAhead).nextMicros() > completeBeforeMicros) {
      chainsAhead++;
    }
    if (chainsAhead == finals.size() && isFlowing()) {
      chainsAhead = 0;
      long slowest = finals.stream().mapToLong(FinalsPoller::nextMicros).min().orElseThrow();
      if (slowest > completeBeforeMicros) {
        completeBeforeMicros = slowest;
        listener.onCompleteBefore(slowest);
      }
      finals.forEach(FinalsPoller::askIfIdle);
    }
    if (completeBeforeMicros >= endMicros && isFlowing()) {
      cancel();
      listener.onFinished();
    } else if (hasMetLoss && isFlowing()) {
      endIfOnlyLostWindowsAreNext();
    }
  }

  void onLost() {
    hasMetLoss = true;
    onProgress();
  }

  /**
   * Partitions may have lost different windows, so it waits for all, and names the longest loss.
   */
  private void endIfOnlyLostWindowsAreNext() {
    long untilMicros = completeBeforeMicros;
    for (FinalsPoller chain : finals) {
      if (chain.nextMicros() <= completeBeforeMicros) {
        Answer.Lost lost = chain.lost();
        if (lost == null) {
          return;
        }
        untilMicros = Math.max(untilMicros, lost.untilMicros());
      }
    }
    end(new Answer.Lost(completeBeforeMicros, untilMicros));
  }

  void onAnswer() {
    if (!cancelled) {
      listener.onAnswer();
    }
  }

  void end(Answer why) {
    cancel();
    listener.onEnd(why);
  }

  /** The partitions that can have wanted keys, each told only its own names. */
  public static Map<Integer, KeyFilter> filtersByPartition(Layout layout, KeyFilter keys) {
    Map<Integer, List<String>> named =
        keys.keys().stream().collect(Collectors.groupingBy(layout::partitionOf));
    Map<Integer, KeyFilter> filters = new TreeMap<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      if (!keys.isNamesOnly() || named.containsKey(partition)) {
        filters.put(partition, keys.withNames(named.getOrDefault(partition, List.of())));
      }
    }
    return filters;
  }
}
