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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills {@link Tails}. It asks each partition's nearest owner, and the next too if that refuses or
 * is late alone. If all are late, asking more would only add to the cause. Used on the node's loop.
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

    /** How many replies this node had had when it began. */
    long repliesBefore;

    /** How many sources have given their tails before they were late. */
    int timely;

    long longestTripMicros;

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
  private long replies;

  TailFetcher(ViewContext context) {
    this.context = context;
    this.host = context.host;
    // A reply that was meant for an earlier run of this node must match nothing.
    nextId = context.order.factor();
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** To the farthest owner that the oldest fetch has asked, or 0. */
  long longestTripMicros() {
    return open.isEmpty() ? 0 : open.values().iterator().next().longestTripMicros;
  }

  /** Whether the oldest fetch is late, and no owner has replied to any since it began. */
  boolean isStalled() {
    if (open.isEmpty()) {
      return false;
    }
    Fetch oldest = open.values().iterator().next();
    long now = host.loop().nowMicros();
    return oldest.repliesBefore == replies
        && LongStream.of(oldest.lateAtMicros).anyMatch(micros -> micros <= now);
  }

  /** Calls back once, in a later turn: with null, or with the reason why it has failed. */
  void fetch(Tails tails, boolean allowsStale, Consumer<@Nullable String> done) {
    Fetch fetch = new Fetch(nextId++, tails, allowsStale, done);
    fetch.repliesBefore = replies;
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
    long tripMicros = host.layout().cluster().roundTripMicros(host.self(), next);
    fetch.longestTripMicros = Math.max(fetch.longestTripMicros, tripMicros);
    fetch.lateAtMicros[source] =
        now + tripMicros + host.layout().settings().paced(Timing.HEARTBEAT_MICROS);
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
    replies++;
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
        fetch.timely += host.loop().nowMicros() < fetch.lateAtMicros[source] ? 1 : 0;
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
        boolean isOverdue = now > fetch.lateAtMicros[source] + lastMicros;
        if (fetch.timely == 0 && !isOverdue) {
          continue;
        }
        suspects.put(new Route(asked.get(asked.size() - 1), partition), now + Timing.EXPIRY_MICROS);
        if ((fetch.timely == 0 || !askNext(fetch, source)) && isOverdue) {
          end(fetch, lacks(partition) + ", whose owners do not answer.");
          break;
        }
      }
    }
    watch();
  }
}
