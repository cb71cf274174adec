package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.history.Catalog;
import io.tidemark.history.Computed;
import io.tidemark.history.History;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.SeriesRules;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.StoredWindow;
import io.tidemark.owner.state.OwnerMemory;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a node's archives to its {@link History}, which copies, checks and deletes them. This class
 * tells it who should have each archive, and has {@link GapFiller} compute what no node can give.
 * Used on the node's loop.
 */
final class Archives implements SeriesRules {
  private static final Logger LOG = LoggerFactory.getLogger(Archives.class);

  private final Host host;
  private final Settings settings;
  private final InfluenceBounds influence;
  private final FailureDetector failureDetector;
  private final History history;
  private final AcceptedLosses losses;
  private final IntFunction<List<Integer>> computingNodes;
  private final GapFiller gapFiller;
  private final Map<Integer, ShardContext> contexts = new HashMap<>();
  private final Map<Integer, Ranges> onlyInArchives = new HashMap<>();
  final OwnerMemory memory;

  private Set<Integer> computed = Set.of();
  private int loopsTaken;

  /** {@code computingNodes} gives the nodes that compute a partition, or are about to. */
  Archives(
      Host host,
      Feeds.Opener opener,
      FailureDetector failureDetector,
      History history,
      AcceptedLosses losses,
      IntFunction<List<Integer>> computingNodes) {
    this.host = host;
    this.settings = host.layout().settings();
    this.influence = new InfluenceBounds(settings);
    this.failureDetector = failureDetector;
    this.history = history;
    this.losses = losses;
    this.memory = new OwnerMemory(host.memory());
    this.computingNodes = computingNodes;
    this.gapFiller = new GapFiller(host, opener, history, this::newContext);
    history.register(SeriesKind.ARCHIVE, this);
    try {
      ScratchFile.deleteAll(host.disk());
    } catch (IOException | DiskUnavailableException e) {
      LOG.warn("The scratch files of the last run stay until the next start: {}", e.getMessage());
    }
  }

  /** Where the shards run that give a partition's finals. It is always the same. */
  ShardContext context(int partition) {
    return contexts.computeIfAbsent(partition, this::newContext);
  }

  private ShardContext newContext(int partition) {
    return new ShardContext(
        host, history.catalog(SeriesId.archive(partition)), host.ownerLoop(loopsTaken++), memory);
  }

  /** {@code shards} are those that give finals now. */
  void tick(List<ShardHandle> shards) {
    computed = shards.stream().map(ShardHandle::partition).collect(Collectors.toSet());
    gapFiller.tick(shards);
  }

  /** Of all partitions that this node computes, or has files of. */
  List<Catalog> catalogs() {
    return history.numbers(SeriesKind.ARCHIVE).stream()
        .map(SeriesId::archive)
        .map(history::catalog)
        .toList();
  }

  /** Until the next {@link #tick}. */
  void stopRecomputing() {
    gapFiller.stop();
  }

  /**
   * A reader has been turned away from a window. A stand-in fetches it only if all owners are away,
   * since the reader can otherwise get it from one of them.
   */
  void demand(int partition, long window) {
    if (mustHaveAll(partition)
        || IntStream.of(properNodes(partition)).allMatch(failureDetector::isAway)) {
      gapFiller.demand(partition, window);
    }
  }

  boolean mustHaveAll(int partition) {
    return owns(partition) || history.mustHaveAll(SeriesId.archive(partition));
  }

  /** In words, the windows that a shard's archive should have and has not. */
  Optional<String> missing(ShardHandle shard) {
    Ranges lacking = lacking(shard);
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of("Partition %d lacks the windows %s.".formatted(shard.partition(), lacking));
  }

  /** The windows that a shard's archive has not, even if no node can compute them. */
  Ranges lacking(ShardHandle shard) {
    SeriesId id = SeriesId.archive(shard.partition());
    Shard.ShardStatus status = shard.report();
    long neededFrom = Math.max(Micros.BEGINNING, status.oldestMicros() - influence.marginMicros());
    // The archive learns of a gap at its end only when the first window after it is stored.
    // Queries about the oldest kept window read those just before it.
    return history
        .absent(id)
        .with(history.catalog(id).coverage().end().position(), status.exactFromMicros())
        .within(neededFrom, Micros.NEVER);
  }

  /** A gap that ends just where the needed windows begin is removed too. */
  void markRemovedBefore(long timeMicros) {
    history.markRemovedBefore(SeriesKind.ARCHIVE, firstNeeded(timeMicros) + 1);
    gapFiller.markRemovedBefore(timeMicros);
  }

  void removeBefore(long timeMicros) {
    history.removeBefore(SeriesKind.ARCHIVE, firstNeeded(timeMicros));
  }

  /** The pairs of the oldest window that is kept may need the events of those just before it. */
  private long firstNeeded(long keptFromMicros) {
    return settings.windowOf(keptFromMicros) - influence.marginMicros();
  }

  private boolean owns(int partition) {
    return IntStream.of(properNodes(partition)).anyMatch(node -> node == host.self());
  }

  @Override
  public int[] properNodes(int partition) {
    return host.layout().owners(partition);
  }

  @Override
  public int[] currentNodes(int partition) {
    return computingNodes.apply(partition).stream().mapToInt(Integer::intValue).toArray();
  }

  /** A shard checks new events against the last two horizons, however short {@code keep} is. */
  @Override
  public long neededFromMicros(int partition) {
    long end = history.catalog(SeriesId.archive(partition)).coverage().end().position();
    return computed.contains(partition) || owns(partition)
        ? Math.max(Micros.BEGINNING, end - influence.rememberedMicros())
        : Micros.NEVER;
  }

  /** No node computes these windows. If no archive has them, a further loss must be accepted. */
  @Override
  public Ranges lost(int partition) {
    return onlyInArchives.computeIfAbsent(
        partition, first -> losses.onlyInArchives(partition, settings));
  }

  @Override
  public Computed computed(int partition, HistoryRecord record) {
    StoredWindow stored = StoredWindow.of(partition, record, settings);
    return new Computed(
        new Range(stored.startMicros(), stored.endMicros()), stored.author(), stored.digest());
  }

  /** Owners may differ on incomplete windows, and lost ones can't be computed again. */
  @Override
  public Ranges needsNoWitness(int partition) {
    return lost(partition).with(losses.incomplete().of(partition).pairs());
  }
}
