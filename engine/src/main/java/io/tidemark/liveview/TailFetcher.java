package io.tidemark.liveview;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills {@link Tails}. It asks each partition's nearest owner, and the next too if that refuses or
 * is late. Used on the node's loop.
 */
final class TailFetcher {
  private record Route(int node, int partition) {}

  private static final class Fetch {
    final long id;
    final Tails tails;
    final boolean allowsStale;
    final Consumer<@Nullable String> done;

    /** These are by source. */
    final List<List<Integer>> asked = new ArrayList<>();

    final int[] refusals;
    final long[] lateAtMicros;

    Fetch(long id, Tails tails, boolean allowsStale, Consumer<@Nullable String> done) {
      this.id = id;
      this.tails = tails;
      this.allowsStale = allowsStale;
      this.done = done;
      refusals = new int[tails.from.count()];
      lateAtMicros = new long[refusals.length];
      while (asked.size() < refusals.length) {
        asked.add(new ArrayList<>(1));
      }
    }
  }

  private final ViewContext context;
  private final Host host;
  private final Map<Long, Fetch> open = new LinkedHashMap<>();
  private final Map<Integer, List<TailMessages.Want>> outbox = new TreeMap<>();

  /** Until when each owner that has been late is asked last. */
  private final Map<Route, Long> suspects = new HashMap<>();

  private boolean isWatching;
  private long nextId;

  TailFetcher(ViewContext context) {
    this.context = context;
    this.host = context.host;
    // A reply that was meant for an earlier run of this node must match nothing.
    nextId = context.order.factor();
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** Calls back once, in a later turn: with null, or with the reason why it has failed. */
  void fetch(Tails tails, boolean allowsStale, Consumer<@Nullable String> done) {
    Fetch fetch = new Fetch(nextId++, tails, allowsStale, done);
    open.put(fetch.id, fetch);
    for (int source = 0; source < tails.from.count(); source++) {
      askNext(fetch, source);
    }
    watch();
  }

  /** Returns false if it has asked all owners. */
  private boolean askNext(Fetch fetch, int source) {
    int partition = fetch.tails.from.partition(source);
    long now = host.loop().nowMicros();
    Integer next = null;
    for (Integer node : context.ownersOf(partition)) {
      if (!fetch.asked.get(source).contains(node)) {
        boolean isSuspect = suspects.getOrDefault(new Route(node, partition), now) > now;
        next = next == null || !isSuspect ? node : next;
        if (!isSuspect) {
          break;
        }
      }
    }
    if (next == null) {
      return false;
    }
    fetch.asked.get(source).add(next);
    fetch.lateAtMicros[source] =
        now
            + host.layout().cluster().roundTripMicros(host.self(), next)
            + host.layout().settings().paced(Timing.HEARTBEAT_MICROS);
    if (outbox.isEmpty()) {
      host.loop().execute(this::send);
    }
    outbox
        .computeIfAbsent(next, unused -> new ArrayList<>())
        .add(fetch.tails.want(fetch.id, source, fetch.allowsStale));
    return true;
  }

  private void send() {
    outbox.forEach(
        (node, wants) -> {
          // Lanes and feeds share the link. An ask that is left out is soon late.
          if (host.network().backlogBytes(node) <= host.busyLinkBytes()) {
            host.network().send(node, TailMessages.ask(wants));
          }
        });
    outbox.clear();
  }

  void take(int node, List<TailMessages.Outcome> outcomes) {
    for (TailMessages.Outcome outcome : outcomes) {
      if (!suspects.isEmpty()) {
        suspects.remove(new Route(node, outcome.partition()));
      }
      Fetch fetch = open.get(outcome.fetch());
      int source = fetch == null ? -1 : fetch.tails.from.indexOf(outcome.partition());
      if (fetch == null || source < 0 || fetch.tails.has(source)) {
        continue;
      }
      if (outcome.refusal() == null) {
        fetch.tails.take(source, outcome);
        if (fetch.tails.isWhole()) {
          end(fetch, null);
        }
        continue;
      }
      fetch.refusals[source]++;
      if (!askNext(fetch, source) && fetch.refusals[source] >= fetch.asked.get(source).size()) {
        String name = host.layout().cluster().name(node);
        end(
            fetch,
            lacks(outcome.partition()) + ", and %s says: %s".formatted(name, outcome.refusal()));
      }
    }
  }

  private static String lacks(int partition) {
    return "This owner lacks the newest events of partition " + partition;
  }

  private void end(Fetch fetch, @Nullable String failure) {
    open.remove(fetch.id);
    fetch.done.accept(failure);
  }

  private void watch() {
    if (!isWatching && !open.isEmpty()) {
      isWatching = true;
      host.loop().schedule(Timing.BATCH_MICROS, this::turnFromLateOwners);
    }
  }

  private void turnFromLateOwners() {
    isWatching = false;
    long now = host.loop().nowMicros();
    long lastMicros = host.layout().settings().paced(Timing.SILENCE_MICROS);
    suspects.values().removeIf(untilMicros -> untilMicros <= now);
    for (Fetch fetch : List.copyOf(open.values())) {
      for (int source = 0; source < fetch.refusals.length; source++) {
        if (fetch.tails.has(source) || now < fetch.lateAtMicros[source]) {
          continue;
        }
        List<Integer> asked = fetch.asked.get(source);
        int partition = fetch.tails.from.partition(source);
        suspects.put(new Route(asked.get(asked.size() - 1), partition), now + Timing.EXPIRY_MICROS);
        if (!askNext(fetch, source) && now > fetch.lateAtMicros[source] + lastMicros) {
          end(fetch, lacks(partition) + ", whose owners do not answer.");
          break;
        }
      }
    }
    watch();
  }
}
