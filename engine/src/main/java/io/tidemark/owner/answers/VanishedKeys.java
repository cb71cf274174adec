package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Names;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One job that answers {@link Query.Vanished}. Pages keep the copies that do not count, and their
 * marks say so without a read. So only windows with such copies cost anything.
 */
final class VanishedKeys {
  /** A key with its place in the set, and its row. */
  static final int KEY_BYTES = 1 << 10;

  /** On the partition's loop. */
  record Answers(
      QueryWaits waits, QueryJobs jobs, QueryLimits limits, PartitionView state, int self) {
    void answer(PendingQuery pending, Query.Vanished query) {
      long from = query.fromMicros();
      if (AbsentWindows.lacks(state, pending, from)) {
        return;
      } else if (!state.answersFromFinals(from)) {
        if (!waits.putOffUntil(pending, waits.finalBefore, from + 1)) {
          pending.answer(new Answer.Blocks(self, List.of(), from));
        }
        return;
      }
      Settings settings = state.settings();
      int mostWindows = query.after().isEmpty() ? limits.size(SizeLimit.ANSWER_WINDOWS) : 1;
      long until =
          Math.min(
              query.untilMicros(),
              Math.min(state.finalBeforeMicros(), state.gaps().firstFrom(from)));
      long last = settings.windowOf(Math.max(from + 1, until) - 1);
      long end = last + settings.windowMicros();
      PageScope all = state.scope(from, end - 1);
      long keptFrom = Math.min(end, Math.max(all.keptFromMicros(), state.exactFromMicros()));
      PageScope scope = new PageScope(all.fromMicros(), keptFrom, end, all.kept());
      int pageBytes = limits.size(SizeLimit.ANSWER_BYTES);
      if (!jobs.putOffIfLong(pending, pageBytes, scope.knownEvents())) {
        int mostKeys = Math.max(1, pageBytes / VanishedKeys.KEY_BYTES);
        jobs.read(
            pending,
            pageBytes,
            scope.known(),
            archive ->
                new VanishedKeys(settings, query, scope, mostKeys).find(archive, mostWindows, self),
            pending::answer);
      }
    }
  }

  private final Settings settings;
  private final Query.Vanished query;
  private final PageScope scope;
  private final int mostKeys;
  private final NavigableSet<String> keys = new TreeSet<>(Names.ORDER);

  VanishedKeys(Settings settings, Query.Vanished query, PageScope scope, int mostKeys) {
    this.settings = settings;
    this.query = query;
    this.scope = scope;
    this.mostKeys = mostKeys;
  }

  /** Stops at the first window whose pages it has to read, or else after so many. */
  Answer find(Archive archive, int mostWindows, int owner) throws IOException {
    long last = scope.untilMicros() - settings.windowMicros();
    long window = query.fromMicros();
    List<PageView> pages = touching(archive, window);
    for (int seen = 1;
        seen < mostWindows && window < last && pages.stream().noneMatch(VanishedKeys::hasRepeats);
        seen++) {
      long following = window + settings.windowMicros();
      window = pages.isEmpty() ? Math.min(last, skipEmpty(archive, following)) : following;
      pages = touching(archive, window);
    }
    for (PageView page : pages) {
      if (hasRepeats(page)) {
        forEachKey(archive, page, window, false, this::keepIfLow);
      }
    }
    String next = keys.size() < mostKeys ? null : keys.last();
    for (PageView page : pages) {
      if (!keys.isEmpty()) {
        forEachKey(archive, page, window, true, keys::remove);
      }
    }
    ResultWriter rows = new ResultWriter(64);
    for (String key : keys) {
      byte[] name = WireWriter.utf8(key);
      rows.totals(name, 0, name.length, Totals.ZERO);
      rows.pairs(0, 0, 0, 0);
    }
    return new Answer.Page(
        owner, new ResultBlock(query.partition(), window, Stage.FINAL, true, rows.toBytes()), next);
  }

  /** Passes one stretch of windows that have no pages. */
  private long skipEmpty(Archive archive, long fromMicros) throws IOException {
    long until =
        fromMicros < scope.keptFromMicros()
            ? Math.min(archive.firstFrom(fromMicros).endMicros(), scope.keptFromMicros())
            : scope.untilMicros();
    return scope.within(fromMicros, until).firstWithPages(archive);
  }

  private List<PageView> touching(Archive archive, long window) throws IOException {
    long end = window + settings.windowMicros();
    long first = settings.windowOf(window - settings.maxUncertaintyMicros());
    return scope.within(Math.max(first, scope.fromMicros()), end).pages(archive).stream()
        .filter(page -> page.overlaps(window, end - 1))
        .toList();
  }

  private static boolean hasRepeats(PageView page) {
    return !IntStream.range(0, page.count()).allMatch(page.marks()::counts);
  }

  private void keepIfLow(String key) {
    if (Names.ORDER.compare(key, query.after()) > 0 && keys.add(key) && keys.size() > mostKeys) {
      keys.pollLast();
    }
  }

  private void forEachKey(
      Archive archive, PageView page, long window, boolean counted, Consumer<String> visitor)
      throws IOException {
    var events = archive.load(page).events;
    var names = events.keys();
    for (int i = 0; i < page.count(); i++) {
      if (page.marks().counts(i) == counted
          && events.earliest()[i] < window + settings.windowMicros()
          && events.latest()[i] >= window
          && query.keys().accepts(names.bytes(), names.start(i), names.length(i))) {
        visitor.accept(
            new String(names.bytes(), names.start(i), names.length(i), StandardCharsets.UTF_8));
      }
    }
  }
}
