package io.tidemark.owner;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.history.History;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Recomputation} for the gaps in a node's archives that {@link History} can't copy
 * from anywhere, and for windows that need a second author before they go to the cold store. One
 * runs at a time, and what a reader waits for goes first. Used on the node's loop.
 */
final class GapFiller {
  private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);

  /** A reader that was turned away may take this long to ask again. */
  private static final long DEMAND_MICROS = 3 * Timing.GIVE_UP_MICROS;

  /** A recomputation gives way to a reader who has waited this long for other windows. */
  private static final long READER_TIMEOUT_MICROS = Timing.EXPIRY_MICROS;

  /** So many windows are fetched for a reader at a time, since it may well go on to the next. */
  private static final int DEMANDED_WINDOWS = 60;

  /** A reader was turned away from a window, first and last at these times. */
  private record Demand(long window, long sinceMicros, long lastMicros) {}

  /** A recomputation has left some of a gap that ends at that time. Later gaps go first. */
  private record Failure(long untilMicros, long retryAtMicros) {
    static final Failure NONE = new Failure(Micros.BEGINNING, Micros.BEGINNING);
  }

  private final Host host;
  private final Settings settings;
  private final InfluenceBounds influence;

  private final Feeds.Opener opener;
  private final History history;
  private final IntFunction<ShardContext> newContext;

  private final Map<Integer, ShardContext> contexts = new HashMap<>();
  private final Map<Integer, ShardHandle> shards = new TreeMap<>();
  private final Map<Integer, Demand> demands = new TreeMap<>();
  private final Map<Integer, Failure> failures = new HashMap<>();

  private Optional<Recomputation> running = Optional.empty();

  /** {@code removed_before} takes no event of this window or a later one. */
  private long recomputableFromMicros = Micros.BEGINNING;

  GapFiller(Host host, Feeds.Opener opener, History history, IntFunction<ShardContext> newContext) {

    this.host = host;
    this.settings = host.layout().settings();
    this.influence = new InfluenceBounds(settings);

    this.opener = opener;
    this.history = history;
    this.newContext = newContext;
  }

  void markRemovedBefore(long timeMicros) {
    recomputableFromMicros =
        Math.max(recomputableFromMicros, influence.recomputableFrom(timeMicros - 1));
  }

  /** Each partition serves one reader at a time. */
  void demand(int partition, long window) {
    long now = host.loop().nowMicros();
    if (!isWaitedFor(partition)) {
      demands.put(partition, new Demand(window, now, now));
    } else if (requireNonNull(demands.get(partition)).window() == window) {
      demands.put(partition, new Demand(window, demands.get(partition).sinceMicros(), now));
    }
  }

  /** {@code current} are the shards that give finals now. */
  void tick(List<ShardHandle> current) {
    shards.clear();
    current.forEach(shard -> shards.put(shard.partition(), shard));
    demands.keySet().retainAll(shards.keySet());
    demands.values().removeIf(one -> host.loop().nowMicros() - one.lastMicros() > DEMAND_MICROS);
    demands.forEach(
        (partition, demand) ->
            history.await(SeriesId.archive(partition), around(demand, DEMANDED_WINDOWS)));

    running.ifPresent(this::review);
    running = running.filter(one -> !one.gaps().isEmpty()).or(this::start);
  }

  /** The gaps stay, so another recomputation follows at the next tick. */
  void stop() {
    running.ifPresent(Recomputation::close);
    running = Optional.empty();
  }

  private void review(Recomputation recomputation) {
    List<Integer> finished = new ArrayList<>();
    recomputation
        .gaps()
        .forEach(
            (partition, gap) -> {
              SeriesId id = SeriesId.archive(partition);
              history.noteUncomputableBefore(
                  id, Math.min(recomputation.lacksEventsBefore(partition), recomputableFromMicros));
              history.doWithoutWitnessBefore(id, recomputation.lacksEventsBefore(partition));
              Ranges wanted = wanted(partition).with(history.unwitnessed(id));
              Range unfinished = recomputation.unfinished(partition);
              if (wanted.within(unfinished).isEmpty()) {
                finished.add(partition);
                long retryAt = host.loop().nowMicros() + settings.paced(Timing.FAILOVER_MICROS);
                boolean failed = !wanted.within(gap).isEmpty();
                failures.put(partition, failed ? new Failure(gap.until(), retryAt) : Failure.NONE);
              }
            });
    recomputation.finish(finished);
    // If it gave way before it had delivered, two readers could keep each other waiting for ever.
    if (hasDelivered(recomputation)
        && demands.keySet().stream()
            .anyMatch(partition -> isKeptWaiting(partition, recomputation))) {
      recomputation.close();
    }
  }

  /** A copy of windows that it has not come to does not count: its own work would be lost. */
  private boolean hasDelivered(Recomputation recomputation) {
    return recomputation.gaps().entrySet().stream()
        .anyMatch(
            gap ->
                !Ranges.of(gap.getValue())
                    .without(Ranges.of(recomputation.unfinished(gap.getKey())))
                    .without(gaps(gap.getKey()))
                    .isEmpty());
  }

  private boolean isKeptWaiting(int partition, Recomputation recomputation) {
    Demand demand = requireNonNull(demands.get(partition));
    return host.loop().nowMicros() - demand.sinceMicros() > settings.paced(READER_TIMEOUT_MICROS)
        && demandedGap(partition).isPresent()
        && !recomputation.isAboutToFill(partition, demand.window());
  }

  private Optional<Recomputation> start() {
    Map<Integer, Range> demanded = gapsOfOneColumn(this::demandedGap);
    Map<Integer, Range> gaps = demanded.isEmpty() ? gapsOfOneColumn(this::nextGap) : demanded;
    if (gaps.isEmpty()) {
      return Optional.empty();
    }
    LOG.info(
        "No other node has these windows, or can confirm them, so they are computed from the lanes: {}.",
        gaps);
    host.counters().add(Counter.ARCHIVE_RECOMPUTATIONS, 1);
    return Optional.of(
        new Recomputation(
            host,
            opener,
            history.throttle(),
            gaps,
            partition -> contexts.computeIfAbsent(partition, newContext::apply)));
  }

  private Map<Integer, Range> gapsOfOneColumn(IntFunction<Optional<Range>> gapOf) {
    TreeMap<Integer, Range> gaps = new TreeMap<>();
    for (int partition : shards.keySet()) {
      boolean fits =
          gaps.isEmpty()
              || host.layout().columnOfPartition(gaps.firstKey())
                  == host.layout().columnOfPartition(partition);
      if (fits && host.loop().nowMicros() >= failure(partition).retryAtMicros()) {
        gapOf.apply(partition).ifPresent(gap -> gaps.put(partition, gap));
      }
    }
    return gaps;
  }

  /** From what a reader waits for and no node has, to the end of that gap. */
  private Optional<Range> demandedGap(int partition) {
    return Optional.ofNullable(demands.get(partition))
        .flatMap(demand -> first(unavailable(partition).within(around(demand, 1))))
        .flatMap(asked -> first(wanted(partition).within(asked.from(), Micros.NEVER)));
  }

  private Optional<Range> nextGap(int partition) {
    List<Range> gaps = unavailable(partition).list();
    return gaps.stream()
        .filter(gap -> gap.until() > failure(partition).untilMicros())
        .findFirst()
        .or(() -> gaps.stream().findFirst())
        .or(() -> first(history.unwitnessed(SeriesId.archive(partition))));
  }

  private Ranges unavailable(int partition) {
    Ranges unavailable = history.unavailable(SeriesId.archive(partition));
    return unavailable.isEmpty()
        ? unavailable
        : unavailable.without(unavailable.without(wanted(partition)));
  }

  /** The gaps that are worth computing: those that bear on a window which is kept, and needed. */
  private Ranges wanted(int partition) {
    SeriesId id = SeriesId.archive(partition);
    if (!shards.containsKey(partition)
        || (!history.mustHaveAll(id) && !demands.containsKey(partition))) {
      return Ranges.NONE;
    }
    long oldest = shards.get(partition).report().oldestMicros();
    return history.lacking(id).within(oldest - influence.marginMicros(), Micros.NEVER);
  }

  private boolean isWaitedFor(int partition) {
    return demands.containsKey(partition)
        && !gaps(partition).within(around(demands.get(partition), 1)).isEmpty();
  }

  /** So many windows from the demanded one on, and the neighbours that their pairs may need. */
  private Range around(Demand demand, int windows) {
    return new Range(
        Math.max(Micros.BEGINNING, settings.windowOf(demand.window()) - influence.marginMicros()),
        settings.windowOf(demand.window())
            + windows * influence.window()
            + influence.marginMicros());
  }

  private Ranges gaps(int partition) {
    return history.catalog(SeriesId.archive(partition)).coverage().gaps();
  }

  private Failure failure(int partition) {
    return failures.getOrDefault(partition, Failure.NONE);
  }

  private static Optional<Range> first(Ranges ranges) {
    return ranges.list().stream().findFirst();
  }
}
