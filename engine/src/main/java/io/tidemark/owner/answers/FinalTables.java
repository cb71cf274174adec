package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.WindowView;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.window.HashedResults;
import io.tidemark.window.KeyNames;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The finals of the last horizon's windows, as tables in which keys are looked up on the shard's
 * loop. A window gets its table when it is first read, and loses it when nobody reads it any more.
 */
final class FinalTables {
  /** The table of a larger block is made by a job, since it takes over a millisecond. */
  private static final int MOST_BYTES_ON_LOOP = 512 << 10;

  /** What a table takes, with the shortest keys. */
  private static final int MOST_TIMES_ITS_BLOCK = 3;

  private static final class Kept {
    final HashedResults table;
    boolean wasRead = true;

    Kept(HashedResults table) {
      this.table = table;
    }
  }

  private final ShardContext context;
  private final PartitionView state;
  private final MemoryBudget.Account account;
  private final TreeMap<Long, Kept> byWindow = new TreeMap<>();
  private boolean sweepIsDue;

  FinalTables(ShardContext context, PartitionView state) {
    this.context = context;
    this.state = state;
    this.account = context.host.memory().open(MemoryBudget.Use.WORK);
  }

  /** For a window that is answered from its finals. Null if only a job can read those. */
  @Nullable HashedResults find(long window) {
    Kept kept = byWindow.get(window);
    if (kept != null) {
      kept.wasRead = true;
      return kept.table;
    } else if (window < state.inMemoryFromMicros()) {
      return null;
    }
    WindowView view = state.windows().get(window);
    WindowFinals finals =
        view == null ? WindowFinals.none(state.partition(), window) : requireNonNull(view.finals());
    if (finals.oneBlock().isEmpty()
        || finals.sizeBytes() > Math.min(MOST_BYTES_ON_LOOP, limitBytes() / MOST_TIMES_ITS_BLOCK)) {
      return null;
    }
    HashedResults table = new HashedResults(finals.oneBlock().get(), context.host.tableHash());
    keep(window, table);
    return table;
  }

  KeyNames namesOf(List<String> keys) {
    return new KeyNames(keys, context.host.tableHash());
  }

  /** For a job that reads those keys, in windows up to that one. */
  Maker maker(long newestWindow, List<String> keys) {
    return new Maker(KeyFilter.only(keys), isRecent(newestWindow) ? roomBytes() : 0);
  }

  /** Makes tables in a job. Those that it makes first get the room. */
  final class Maker {
    final KeyFilter wanted;
    private final Map<Long, HashedResults> made = new TreeMap<>();
    private long roomBytes;

    private Maker(KeyFilter wanted, long roomBytes) {
      this.wanted = wanted;
      this.roomBytes = roomBytes;
    }

    /** It has all the window's keys if there is room to keep it, and otherwise the wanted ones. */
    HashedResults tableOf(WindowFinals finals, Archive archive) throws DamagedException {
      Optional<ResultBlock> all =
          finals.filter(archive, KeyFilter.ALL, roomBytes / MOST_TIMES_ITS_BLOCK);
      if (all.isEmpty()) {
        return new HashedResults(
            finals.filter(archive, wanted, Long.MAX_VALUE).orElseThrow(), archive.hash());
      }
      HashedResults table = new HashedResults(all.get(), archive.hash());
      made.put(finals.window(), table);
      roomBytes -= table.memoryBytes();
      return table;
    }

    /** On the loop, once the job is over. */
    void keepAll() {
      made.forEach(FinalTables.this::keep);
    }
  }

  /** The oldest windows give way, since fewer reads reach back to them. */
  private void keep(long window, HashedResults table) {
    if (byWindow.putIfAbsent(window, new Kept(table)) == null) {
      account.add(table.memoryBytes());
    }
    while (!byWindow.isEmpty() && (roomBytes() < 0 || !isRecent(byWindow.firstKey()))) {
      account.add(-byWindow.pollFirstEntry().getValue().table.memoryBytes());
    }
    sweepLater();
  }

  private boolean isRecent(long window) {
    return window
        >= state.finalBeforeMicros()
            - state.settings().horizonMicros()
            - state.settings().windowMicros();
  }

  private long roomBytes() {
    return limitBytes() - account.bytes();
  }

  private long limitBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 4);
  }

  private void sweepLater() {
    if (!sweepIsDue && !byWindow.isEmpty()) {
      sweepIsDue = true;
      context.loop.schedule(Timing.EXPIRY_MICROS, this::sweep);
    }
  }

  private void sweep() {
    sweepIsDue = false;
    for (Iterator<Kept> all = byWindow.values().iterator(); all.hasNext(); ) {
      Kept kept = all.next();
      if (!kept.wasRead) {
        all.remove();
        account.add(-kept.table.memoryBytes());
      }
      kept.wasRead = false;
    }
    sweepLater();
  }

  void close() {
    byWindow.clear();
    account.close();
  }
}
