package io.tidemark.read;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.TableHash;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.window.CopiedTotals;
import io.tidemark.window.HashedResults;
import io.tidemark.window.KeyNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * One partition's recent totals, as its owners' changes and finals have told them. It answers only
 * what it knows to be whole: an open window from a run of changes without a hole, and any other
 * from its finals.
 */
final class TotalsCopy {
  /** The last changes that covered some windows. */
  private record News(int owner, long completeBeforeMicros, long heardAtMicros) {}

  private final int partition;
  private final Settings settings;
  private final TableHash hash;
  private final TreeMap<Long, CopiedTotals> open = new TreeMap<>();

  /** By the first window of each. It holds up to the next one's. */
  private final TreeMap<Long, News> news = new TreeMap<>();

  private final TreeMap<Long, HashedResults> finals = new TreeMap<>();

  /** The windows whose finals have come, also if there were none, and the incomplete among them. */
  private Ranges settled = Ranges.NONE;

  private Ranges incomplete = Ranges.NONE;
  private int ownerOfFinals;
  private long memoryBytes;

  TotalsCopy(int partition, Settings settings, TableHash hash) {
    this.partition = partition;
    this.settings = settings;
    this.hash = hash;
  }

  /** Unless they {@code follow} the last changes, they have all open results. */
  void take(Answer.Changes changes, boolean follow, long nowMicros) {
    if (!follow) {
      news.clear();
      drop(open, CopiedTotals::memoryBytes);
    }
    // A window that was once left out has missed changes for good.
    long from =
        news.isEmpty() ? changes.fromMicros() : Math.max(news.lastKey(), changes.fromMicros());
    news.put(from, new News(changes.owner(), changes.completeBeforeMicros(), nowMicros));
    for (ResultBlock block : changes.blocks()) {
      if (block.window() >= from) {
        CopiedTotals totals = open.get(block.window());
        memoryBytes -= totals == null ? 0 : totals.memoryBytes();
        totals = open.computeIfAbsent(block.window(), first -> new CopiedTotals(hash));
        totals.update(block);
        memoryBytes += totals.memoryBytes();
      }
    }
  }

  /** Takes the answer to a {@link Query.Finals} for all keys. */
  void take(long fromMicros, Answer.Blocks answer) {
    ownerOfFinals = answer.owner();
    settled = settled.with(fromMicros, answer.nextMicros());
    if (answer.incomplete() != null) {
      incomplete = incomplete.with(fromMicros, answer.nextMicros());
    }
    for (ResultBlock block : answer.blocks()) {
      if (!finals.containsKey(block.window())) {
        HashedResults table = new HashedResults(block, hash);
        finals.put(block.window(), table);
        memoryBytes += table.memoryBytes();
      }
    }
  }

  /** Forgets all but the last so many windows' finals, and open windows without news since then. */
  void trim(int windows, long heardSinceMicros) {
    if (!settled.isEmpty()) {
      long from = settled.end() - windows * settings.windowMicros();
      settled = settled.within(from, Micros.NEVER);
      incomplete = incomplete.within(from, Micros.NEVER);
      drop(finals.headMap(from), HashedResults::memoryBytes);
    }
    while (news.size() > 1 && news.firstEntry().getValue().heardAtMicros() < heardSinceMicros) {
      news.pollFirstEntry();
      drop(open.headMap(news.firstKey()), CopiedTotals::memoryBytes);
    }
  }

  private <T> void drop(Map<Long, T> windows, ToLongFunction<T> bytes) {
    memoryBytes -= windows.values().stream().mapToLong(bytes).sum();
    windows.clear();
  }

  /** Empty unless it has every window: its finals, or news of it since that time. */
  Optional<Answer> answer(Query.RecentTotals query, long heardSinceMicros) {
    KeyNames keys = new KeyNames(query.keys(), hash);
    List<ResultBlock> blocks = new ArrayList<>(query.last());
    int owner = ownerOfFinals;
    long end = query.window() + settings.windowMicros();
    for (long window = query.firstWindow(settings);
        window < end;
        window += settings.windowMicros()) {
      if (settled.contains(window)) {
        blocks.add(settledBlock(window, keys));
        continue;
      }
      Map.Entry<Long, News> last = news.floorEntry(window);
      if (last == null || last.getValue().heardAtMicros() < heardSinceMicros) {
        return Optional.empty();
      }
      owner = last.getValue().owner();
      blocks.add(openBlock(window, keys).completeBefore(last.getValue().completeBeforeMicros()));
    }
    return Optional.of(new Answer.Blocks(owner, blocks, end));
  }

  private ResultBlock settledBlock(long window, KeyNames keys) {
    HashedResults table = finals.get(window);
    byte[] totals = table == null ? new byte[0] : table.encodeTotals(keys);
    ResultBlock block = new ResultBlock(partition, window, Stage.TOTALS_FINAL, false, totals);
    return incomplete.contains(window) ? block.finalUpTo(Stage.PROVISIONAL) : block;
  }

  private ResultBlock openBlock(long window, KeyNames keys) {
    CopiedTotals table = open.get(window);
    byte[] totals = table == null ? new byte[0] : table.encodeTotals(keys);
    return new ResultBlock(partition, window, Stage.PROVISIONAL, false, totals);
  }

  long memoryBytes() {
    return memoryBytes;
  }
}
