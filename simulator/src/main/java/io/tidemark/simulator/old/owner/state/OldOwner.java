package io.tidemark.simulator.old.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.event.*;
import io.tidemark.host.Counters;
import io.tidemark.host.TableHash;
import io.tidemark.result.*;
import io.tidemark.simulator.old.owner.archive.*;
import io.tidemark.simulator.old.owner.pairs.WindowJoin;
import io.tidemark.time.Micros;
import java.io.UncheckedIOException;
import java.util.*;

/** The owner that kept rows, with all in memory. The simulator holds each final against its own. */
public final class OldOwner {
  private final Map<List<Object>, Result> finals = new HashMap<>();

  public OldOwner(Settings settings, List<Event> saved) {
    PartitionState state = new PartitionState(settings, 0, new TableHash(1));
    EventWriter rows = new EventWriter(1 << 16);
    saved.forEach(rows::add);
    new Deduplicator(state, (reading, done) -> {}, new Counters(), () -> {})
        .take(rows.batch(), Micros.BEGINNING);
    WindowJoin join = new WindowJoin(settings, state.hash);
    for (WindowState window : state.windows.values()) {
      try {
        var pairs =
            join.count(
                window.totals(), state.scopeOf(window.startMicros), Archive.none(state.hash));
        byte[] bytes = window.totals().encode(KeyFilter.ALL, pairs);
        for (Result result :
            new ResultBlock(0, window.startMicros, Stage.FINAL, true, bytes).toList()) {
          finals.put(List.of(result.key(), result.window()), result);
        }
      } catch (DamagedException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public Result result(String key, long window) {
    return finals.getOrDefault(
        List.of(key, window), new Result(key, window, Stage.FINAL, Totals.ZERO, PairCounts.ZERO));
  }
}
