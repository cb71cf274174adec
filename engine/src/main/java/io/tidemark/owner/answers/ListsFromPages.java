package io.tidemark.owner.answers;

import io.tidemark.event.Event;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.pairs.CountFromPages;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.query.Answer;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Lists the results of open windows that {@linkplain PartitionView#lacksTotals lack totals}. */
final class ListsFromPages {
  private static final long MOST_ROW_BYTES = Event.MAX_KEY_BYTES + 128;

  /** However small the budget, an answer may have this much. */
  private static final long MIN_ANSWER_BYTES = 4 << 20;

  private static final Answer TOO_MANY_KEYS =
      new Answer.Unavailable(
          "An open window has more keys than this owner can list within memory_mb. Ask for single keys, or wait until it is final.");

  private ListsFromPages() {}

  /** Gives {@code done} a block for each window, unless it answers or puts off the query. */
  static void list(
      QueryJobs jobs,
      QueryLimits limits,
      PendingQuery pending,
      PartitionView state,
      List<Long> starts,
      CountFromPages.Wanted wanted,
      Consumer<List<ResultBlock>> done) {
    List<Stage> stages = starts.stream().map(state::stageOfOpen).toList();
    List<PageScope> scopes = starts.stream().map(state::scopeOf).toList();
    long events = scopes.stream().mapToLong(PageScope::knownEvents).sum();
    boolean knowsAll = scopes.stream().allMatch(PageScope::isAllKnown);
    long rows =
        wanted.keys().isNamesOnly()
            ? (long) wanted.keys().keys().size() * starts.size()
            : knowsAll ? events : Integer.MAX_VALUE;
    long mostBytes =
        Math.min(rows * MOST_ROW_BYTES, Math.max(MIN_ANSWER_BYTES, limits.longReadBytes() / 4));
    // The parts of a block are copied once more, into one array.
    if (jobs.putOffIfLong(pending, 2 * mostBytes, events)) {
      return;
    }
    long joinBytes = jobs.joinBytes(pending);
    jobs.<Optional<List<ResultBlock>>>read(
        pending,
        2 * mostBytes,
        scopes.stream().flatMap(scope -> scope.known().stream()).toList(),
        archive -> {
          List<ResultBlock> blocks = new ArrayList<>();
          long leftBytes = mostBytes;
          for (int i = 0; i < starts.size(); i++) {
            Optional<byte[]> bytes =
                new CountFromPages(
                        state.settings(), archive, starts.get(i), scopes.get(i).pages(archive))
                    .ofMany(wanted, joinBytes, leftBytes);
            if (bytes.isEmpty()) {
              return Optional.empty();
            }
            leftBytes -= bytes.get().length;
            blocks.add(
                new ResultBlock(
                    state.partition(), starts.get(i), stages.get(i), wanted.pairs(), bytes.get()));
          }
          return Optional.of(blocks);
        },
        blocks -> blocks.ifPresentOrElse(done, () -> pending.answer(TOO_MANY_KEYS)));
  }
}
