package io.tidemark.simulator.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Pair;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts every kind of query to any owner, through any node, about windows open and closed. */
public final class QueryClient {
  private final SimulatedCluster nodes;

  private final EventGenerator generator;
  private final RandomDraws draws;

  public QueryClient(SimulatedCluster nodes, EventGenerator generator, RandomDraws draws) {
    this.nodes = nodes;

    this.generator = generator;
    this.draws = draws;
  }

  public Interest interest() {
    Stage stage = draws.oneIn(2) ? Stage.FINAL : Stage.TOTALS_FINAL;
    return new Interest(stage, generator.filter(), draws.oneIn(4));
  }

  public void askAnything() {
    Query query = anyAbout(generator.earlier());
    if (query instanceof Query.Pairs first) {
      turnPage(first, null, new ArrayList<>());
    } else if (query instanceof Query.Events first) {
      turnPage(first, new ArrayList<>());
    } else {
      ask(query, answer -> {});
    }
  }

  /** Asks that owner itself, without a wait, for anything about an event or its window. */
  void askAtOnce(int owner, Event event) {
    Query query = anyAbout(event);
    nodes
        .querySender(owner)
        .ask(
            owner,
            query,
            0,
            answer -> {
              if (answer instanceof Answer.PairPage page && page.isFinal() && page.next() == null) {
                nodes.answers().listed((Query.Pairs) query, page.pairs());
              }
            });
  }

  private Query anyAbout(Event event) {
    String key = event.key();
    int partition = nodes.world().layout().partitionOf(key);
    Settings settings = nodes.world().layout().settings();
    long window = settings.windowOf(requireNonNull(event.sent()));
    return switch (draws.below(12)) {
      case 0 -> new Query.Finals(partition, window, interest().stage(), generator.filter());
      case 1 -> new Query.Changes(partition, 0, generator.filter(), draws.oneIn(2));
      case 2 -> new Query.Window(partition, window);
      case 3 -> new Query.KeyResult(partition, key, window);
      case 4 -> new Query.Events(partition, key, window, (int) draws.roughly(1, 50));
      case 5 -> new Query.Busiest(partition, 1 + draws.below(5));
      case 6 -> find(event, draws.oneIn(2) ? event.sent() : null);
      case 7 -> new Query.Digest(partition, window, window + settings.windowMicros());
      case 8, 9 -> recentTotals(key, draws.oneIn(2) ? window : Query.RecentTotals.OPEN);
      default -> firstPage(event, window);
    };
  }

  private Query recentTotals(String key, long window) {
    Layout layout = nodes.world().layout();
    int partition = layout.partitionOf(key);
    List<String> keys =
        Stream.concat(
                Stream.of(key, "idle"),
                Stream.generate(() -> generator.earlier().key()).limit(draws.below(20)))
            .filter(one -> layout.partitionOf(one) == partition)
            .distinct()
            .toList();
    long most = layout.settings().horizonMicros() / layout.settings().windowMicros();
    return new Query.RecentTotals(
        partition, keys, window, 1 + draws.below((int) Math.max(1, Math.min(most, 40))));
  }

  /**
   * Looks for a saved event whose neighbourhood is final on every owner. It must be found, unless
   * {@code keep} has removed it.
   */
  public void findSettled(Event event, Runnable done) {
    Layout layout = nodes.world().layout();
    search(layout.owners(layout.partitionOf(event.key())), event, done);
  }

  /** An owner that has had a shorter {@code keep} may have removed it. Another is then asked. */
  private void search(int[] owners, Event event, Runnable done) {
    if (owners.length == 0) {
      done.run();
      return;
    }
    int owner = draws.pick(owners);
    int[] others = IntStream.of(owners).filter(other -> other != owner).toArray();
    search(owner, event, done, () -> search(others, event, done));
  }

  /** An owner may decline only while it replaces corrupt finals, and must then answer. */
  private void search(int owner, Event event, Runnable done, Runnable removed) {
    long askedAt = nodes.world().nowMicros();
    ask(
        owner,
        find(event, event.savedStamp().earliest()),
        answer -> {
          if (nodes.allowances().removedByOwnKeep(owner, askedAt, answer)) {
            removed.run();
          } else if (!(answer instanceof Answer.Unavailable || answer instanceof Answer.Missing)) {
            nodes.answers().searched(event, answer);
            done.run();
          } else if (nodes.allowances().wasCorrupted(owner)) {
            nodes.world().loop().schedule(Micros.SECOND, () -> search(owner, event, done, removed));
          }
        });
  }

  private Query.FindEvent find(Event event, @Nullable Long sent) {
    return new Query.FindEvent(
        nodes.world().layout().partitionOf(event.key()),
        event.key(),
        event.kind(),
        event.id(),
        sent);
  }

  private Query.Pairs firstPage(Event event, long window) {
    return new Query.Pairs(
        nodes.world().layout().partitionOf(event.key()),
        event.key(),
        window,
        draws.pick(List.of(Grade.values())),
        draws.oneIn(4) ? event.id() : null,
        null,
        (int) draws.roughly(2, 500),
        draws.oneIn(3),
        draws.oneIn(3));
  }

  /** Each page may come from another owner. A listing that is not yet final is given up. */
  private void turnPage(Query.Pairs first, @Nullable String cursor, List<Pair> pairs) {
    ask(
        first.after(cursor),
        answer -> {
          if (answer instanceof Answer.PairPage page && page.isFinal()) {
            pairs.addAll(page.pairs());
            if (page.next() == null) {
              nodes.answers().listed(first, pairs);
            } else {
              turnPage(first, page.next(), pairs);
            }
          }
        });
  }

  private void turnPage(Query.Events query, List<Event> events) {
    ask(
        query,
        answer -> {
          if (answer instanceof Answer.Events page && page.isFinal()) {
            events.addAll(page.events());
            if (page.next() == null) {
              nodes.answers().listedEvents(query, events);
            } else {
              turnPage(query.after(page.next()), events);
            }
          }
        });
  }

  private void ask(Query query, Consumer<Answer> reply) {
    int[] computing = nodes.computing(query.partition());
    boolean usual = computing.length == 0 || draws.oneIn(2);
    ask(
        draws.pick(usual ? nodes.world().layout().owners(query.partition()) : computing),
        query,
        reply);
  }

  private void ask(int owner, Query query, Consumer<Answer> reply) {
    int any = draws.pick(nodes.world().layout().members());
    int via = draws.oneIn(2) ? owner : any;
    nodes.querySender(via).ask(owner, query, draws.pick(0, 2) * Micros.SECOND, reply);
  }
}
