package io.tidemark.owner;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Availability;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What other nodes have lately said about a partition. A stand-in, and an owner that is catching
 * up, announce themselves to the partition's owners, who answer. They also say when they have
 * caught up. In calm nothing is sent. All of it is a hint, for where to look and when to let go.
 */
final class OtherOwners {
  private static final long LIFE_MICROS = 3 * Timing.REFRESH_MICROS + Timing.RETRY_MICROS;

  /** A frontier is up to a period old when it is compared, and has travelled. */
  private static final long LEVEL_MICROS = 2 * Timing.REFRESH_MICROS;

  /**
   * How a node stands with a partition.
   *
   * @param storedBeforeMicros all earlier windows are synced in its archive, or in some other
   *     node's
   * @param snapshotBytes about what a node that has nothing would copy
   */
  record OwnerStatus(boolean caughtUp, long frontier, long storedBeforeMicros, long snapshotBytes) {
    static final OwnerStatus STARTING =
        new OwnerStatus(false, Micros.BEGINNING, Micros.BEGINNING, 0);

    WireWriter writeTo(WireWriter out) {
      return out.bool(caughtUp).int64(frontier).int64(storedBeforeMicros).varint(snapshotBytes);
    }

    static OwnerStatus read(WireReader in) {
      return new OwnerStatus(in.bool(), Micros.read(in), Micros.read(in), in.varint());
    }
  }

  private record Heard(OwnerStatus standing, long atMicros) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final Map<Integer, Map<Integer, Heard>> heard = new TreeMap<>();
  private final Map<Integer, Long> chunkAtMicros = new TreeMap<>();
  private final BitSet announcedBehind = new BitSet();

  OtherOwners(Host host, FailureDetector failureDetector) {
    this.host = host;
    this.failureDetector = failureDetector;
  }

  /**
   * The nodes that should compute a partition now, which may include this one. An impaired owner
   * goes on computing, whether or not it gets a stand-in.
   */
  int[] placed(int partition) {
    IntPredicate stays = node -> node == host.self() || !failureDetector.wantsStandInAsOwner(node);
    return host.layout()
        .owners(
            partition,
            Availability.of(
                stays.and(failureDetector::isAvailable), failureDetector::hasRoomToStandIn));
  }

  /** Those, and the nodes from which it is moving, which may be the only ones that have it. */
  private IntStream likelyOwners(int partition) {
    return IntStream.concat(
        IntStream.of(placed(partition)),
        host.layout().formerOwners(partition).filter(failureDetector::isAvailable));
  }

  /** Whether the others were last told that this node is behind. */
  boolean takeItForBehind(int partition) {
    return announcedBehind.get(partition);
  }

  void announce(int partition, OwnerStatus own) {
    announcedBehind.set(partition, !own.caughtUp());
    IntStream.concat(IntStream.of(host.layout().owners(partition)), likelyOwners(partition))
        .distinct()
        .filter(node -> node != host.self())
        .forEach(
            node ->
                host.network().send(node, own.writeTo(ArchiveMessage.ANNOUNCE.about(partition))));
  }

  void hear(int partition, int node, OwnerStatus standing) {
    heard
        .computeIfAbsent(partition, unused -> new TreeMap<>())
        .put(node, new Heard(standing, host.loop().nowMicros()));
  }

  void hearChunk(int node) {
    chunkAtMicros.put(node, host.loop().nowMicros());
  }

  /** When a chunk of any partition last came from a node. */
  long lastChunkAtMicros(int node) {
    return chunkAtMicros.getOrDefault(node, Micros.BEGINNING);
  }

  void forgetOldNews() {
    long limit = host.loop().nowMicros() - host.layout().settings().paced(LIFE_MICROS);
    heard.values().forEach(nodes -> nodes.values().removeIf(news -> news.atMicros() < limit));
    heard.values().removeIf(Map::isEmpty);
  }

  /** The nodes that a reader may ask. */
  List<Integer> computing(int partition) {
    return IntStream.concat(IntStream.of(placed(partition)), that(partition, any -> true))
        .distinct()
        .boxed()
        .toList();
  }

  /**
   * The other nodes that give a partition's finals, and so can give a snapshot, the fittest first.
   * Among equals each partition begins with another, so that no one node sends all snapshots. See
   * journal/spreading-snapshots.md.
   */
  List<Integer> snapshotSources(int partition) {
    long level = frontier(partition) - host.layout().settings().paced(LEVEL_MICROS);
    Map<Integer, Heard> news = heard.getOrDefault(partition, Map.of());
    Comparator<Integer> fitness =
        Comparator.<Integer, Boolean>comparing(
                node -> requireNonNull(news.get(node)).standing().frontier() < level)
            .thenComparing(failureDetector::isStarting)
            .thenComparing(failureDetector::isImpaired);
    List<Integer> sources =
        that(partition, OwnerStatus::caughtUp)
            .boxed()
            .sorted(
                fitness.thenComparingLong(
                    node -> host.layout().cluster().roundTripMicros(host.self(), node)))
            .collect(Collectors.toCollection(ArrayList::new));
    long fittest =
        sources.stream().filter(node -> fitness.compare(node, sources.get(0)) == 0).count();
    Collections.rotate(sources.subList(0, (int) fittest), -partition);
    return sources;
  }

  /** The highest frontier of another node that gives the partition's finals. */
  long frontier(int partition) {
    return highest(partition, OwnerStatus::frontier);
  }

  /** Some node has stored each of the partition's windows before this. */
  long storedBefore(int partition) {
    return highest(partition, OwnerStatus::storedBeforeMicros);
  }

  long snapshotBytes(int partition) {
    return Math.max(0, highest(partition, OwnerStatus::snapshotBytes));
  }

  private long highest(int partition, ToLongFunction<OwnerStatus> value) {
    return heard.getOrDefault(partition, Map.of()).values().stream()
        .map(Heard::standing)
        .filter(OwnerStatus::caughtUp)
        .mapToLong(value)
        .max()
        .orElse(Micros.BEGINNING);
  }

  /** Whether there is news from every other node that should compute the partition. */
  boolean haveAllAnswered(int partition) {
    Map<Integer, Heard> news = heard.getOrDefault(partition, Map.of());
    return likelyOwners(partition).allMatch(node -> node == host.self() || news.containsKey(node));
  }

  /** Whether all other nodes that should compute the partition have said that they are behind. */
  boolean areAllCatchingUp(int partition) {
    return haveAllAnswered(partition) && !anyCaughtUp(partition);
  }

  /**
   * Whether this node only stands in for an owner that may return, and two sound ones give finals.
   */
  boolean canDoWithoutThisNode(int partition) {
    return IntStream.of(host.layout().owners(partition))
            .noneMatch(node -> node == host.self() || failureDetector.isGone(node))
        && that(partition, OwnerStatus::caughtUp)
                .filter(
                    node ->
                        failureDetector.isAvailable(node)
                            && !failureDetector.impairment(node).movesPartitions())
                .count()
            >= 2;
  }

  boolean anyCaughtUp(int partition) {
    return that(partition, OwnerStatus::caughtUp).findAny().isPresent();
  }

  /**
   * Whether all who should compute a partition do, are as far as {@code frontier}, and have ended
   * their slow start.
   */
  boolean haveTakenOver(int partition, long frontier) {
    long level = frontier - host.layout().settings().paced(LEVEL_MICROS);
    int[] placed = placed(partition);
    IntList ready =
        IntArrayList.toList(
            that(partition, other -> other.caughtUp() && other.frontier() >= level));
    return placed.length > 0
        && IntStream.of(placed)
            .allMatch(node -> ready.contains(node) && !failureDetector.isStarting(node));
  }

  private IntStream that(int partition, Predicate<OwnerStatus> test) {
    return heard.getOrDefault(partition, Map.of()).entrySet().stream()
        .filter(news -> test.test(news.getValue().standing()))
        .mapToInt(Map.Entry::getKey);
  }
}
