package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Timing;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.pairs.CountFromPages;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.query.Query;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts keys' pairs in windows that have no finals yet. A count is a pass over the window's
 * events, for one key as for thousands. So a token has one count of a window at a time, which its
 * <em>leader</em> starts. Reads that come meanwhile sleep, and all share the next. None is given a
 * count that began before it came.
 */
final class SharedCounts {
  private static final int MOST_KEYS = 4_096;

  /** About what a key takes in a count. */
  private static final long KEY_BYTES = 512;

  /**
   * While reads of an open window keep coming, each count is followed by a rest that many times as
   * long.
   */
  private static final int REST_TIMES = 3;

  private static final long LONGEST_REST_MICROS = Timing.BATCH_MICROS;

  /** A key's result as it stood at that frontier. */
  record Counted(long frontier, Totals totals, PairCounts pairs, long lastLatest) {}

  private record Subject(String token, long window) {}

  private static final class Readers {
    final Subject subject;
    final Set<PendingQuery> sleeping = new LinkedHashSet<>();

    /** Null during a rest. */
    @Nullable PendingQuery leader;

    Readers(Subject subject) {
      this.subject = subject;
    }
  }

  private final QueryTurns turns;
  private final QueryJobs jobs;
  private final PartitionView state;
  private final Loop loop;
  private final Map<Subject, Readers> bySubject = new HashMap<>();

  SharedCounts(QueryTurns turns, QueryJobs jobs, PartitionView state, Loop loop) {
    this.turns = turns;
    this.jobs = jobs;
    this.state = state;
    this.loop = loop;
  }

  /**
   * Either calls {@code done}, or queues the question again, perhaps with its {@link
   * PendingQuery#counted}.
   */
  void count(PendingQuery pending, long window, Consumer<Counted> done) {
    Subject subject = new Subject(pending.token, window);
    boolean isFirst = !bySubject.containsKey(subject);
    Readers readers = bySubject.computeIfAbsent(subject, Readers::new);
    if (isFirst) {
      appoint(readers, pending);
    }
    if (readers.leader == pending) {
      lead(readers, pending, done);
    } else {
      readers.sleeping.add(pending);
      pending.sleep = () -> readers.sleeping.remove(pending);
    }
  }

  private void appoint(Readers readers, PendingQuery leader) {
    readers.leader = leader;
    Runnable onEnd = leader.onEnd;
    leader.onEnd =
        () -> {
          onEnd.run();
          if (readers.leader == leader) {
            rest(readers, 0);
          }
        };
  }

  private void lead(Readers readers, PendingQuery leader, Consumer<Counted> done) {
    long window = readers.subject.window();
    Map<String, Integer> places = new LinkedHashMap<>(Map.of(keyOf(leader), 0));
    List<PendingQuery> sharing = new ArrayList<>();
    for (PendingQuery other : readers.sleeping) {
      if (places.size() < MOST_KEYS) {
        places.putIfAbsent(keyOf(other), places.size());
        sharing.add(other);
      }
    }
    PageScope scope = state.scopeOf(window);
    long bytes = (places.size() - 1) * KEY_BYTES;
    if (jobs.putOffIfLong(leader, bytes, scope.knownEvents())) {
      return;
    }
    List<String> keys = List.copyOf(places.keySet());
    List<Totals> running =
        state.lacksTotals(window)
            ? null
            : keys.stream().map(requireNonNull(state.windows().get(window)).totals()::of).toList();
    long frontier = state.frontier();
    long joinBytes = jobs.joinBytes(leader);
    long beganMicros = loop.nowMicros();
    jobs.read(
        leader,
        bytes,
        scope.known(),
        archive ->
            new CountFromPages(state.settings(), archive, window, scope.pages(archive))
                .of(keys, running == null, joinBytes),
        results -> {
          IntFunction<Counted> at =
              place -> {
                CountFromPages.OfKey result = results.get(place);
                Totals totals = running == null ? result.totals() : running.get(place);
                return new Counted(frontier, totals, result.pairs(), result.lastLatest());
              };
          boolean isBusy =
              !readers.sleeping.isEmpty() && state.stageOfOpen(window) == Stage.PROVISIONAL;
          rest(readers, isBusy ? REST_TIMES * (loop.nowMicros() - beganMicros) : 0);
          for (PendingQuery other : sharing) {
            if (readers.sleeping.contains(other)) {
              other.counted = at.apply(requireNonNull(places.get(keyOf(other))));
              turns.enqueue(other);
            }
          }
          done.accept(at.apply(0));
        });
  }

  private void rest(Readers readers, long micros) {
    readers.leader = null;
    loop.schedule(Math.min(micros, LONGEST_REST_MICROS), () -> goOn(readers));
  }

  /** A count stops if its leader goes, so that is the reader which will stay longest. */
  private void goOn(Readers readers) {
    Optional<PendingQuery> next =
        readers.sleeping.stream()
            .reduce((one, later) -> one.waitMicros > later.waitMicros ? one : later);
    if (next.isPresent()) {
      appoint(readers, next.get());
      turns.enqueue(next.get());
    } else {
      bySubject.remove(readers.subject);
    }
  }

  private static String keyOf(PendingQuery pending) {
    return ((Query.KeyResult) pending.query).key();
  }
}
