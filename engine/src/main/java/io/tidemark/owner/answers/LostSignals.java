package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.lane.LostWindows;
import io.tidemark.membership.LostHistory;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.WindowRecount;
import io.tidemark.owner.state.PartitionState;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.query.Answer;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import java.util.List;

/**
 * Finds the keys whose final pairs had a signal that is now lost. A window's finals may have been
 * stored before a loss, and the later window in which that signal lay computed after it. Lists and
 * look-ups join the events again, so they would give fewer pairs than they gave as final.
 *
 * <p>The reverse holds after the lost times: a stored window may still have a lost signal that a
 * later window's finals were computed without.
 */
final class LostSignals {
  private final PartitionState state;
  private final Settings settings;
  private final LostHistory lostHistory;

  LostSignals(PartitionState state, LostHistory lostHistory) {
    this.state = state;
    this.settings = state.settings;
    this.lostHistory = lostHistory;
  }

  /**
   * For a job: whether the key's events no longer give its final count of pairs. It reads nothing
   * unless a stamp that ends at {@code latestMicros} can pair with a lost signal.
   */
  ShardJobs.Reading<Boolean> werePairedWith(
      String key, long window, long latestMicros, long joinBytes) {
    if (!state.answersFromFinals(window)
        || !(reachesLoss(window, latestMicros) || followsLoss(window))) {
      return archive -> false;
    }
    ShardJobs.Reading<WindowFinals> finals = WindowAnswers.finalsOf(state, window);
    PageScope scope = state.scopeOf(window);
    return archive -> {
      List<Result> stored =
          requireNonNull(finals.from(archive))
              .filter(archive, KeyFilter.only(List.of(key)), Long.MAX_VALUE)
              .orElseThrow()
              .toList();
      return !new WindowRecount(settings, archive, window, scope.pages(archive))
          .of(key, joinBytes)
          .pairs()
          .equals(stored.isEmpty() ? PairCounts.ZERO : stored.get(0).pairs());
    };
  }

  /** A withheld window is either whole or a gap, so only a doubtful one can lack a signal. */
  private boolean reachesLoss(long window, long latestMicros) {
    LostWindows lost = lostHistory.windows();
    long end = window + settings.windowMicros();
    long reach = latestMicros + settings.withinMicros();
    return lost.unpaired().firstFrom(end) <= reach
        && lost.doubtful().without(lost.withheld()).firstFrom(end) <= reach;
  }

  private boolean followsLoss(long window) {
    LostWindows lost = lostHistory.windows();
    Ranges times = lost.withheld().with(lost.doubtful());
    return !times.contains(window)
        && times.firstFrom(window - state.influence.neighboursMicros()) < window;
  }

  Answer missing(long window) {
    return new Answer.Missing(
        "An operator has accepted the loss of a signal that pairs with this key's events of window %d."
            .formatted(window),
        window,
        window + settings.windowMicros(),
        List.of());
  }
}
