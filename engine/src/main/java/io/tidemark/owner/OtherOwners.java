package io.tidemark.owner;

import io.tidemark.gossip.Liveness;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What other nodes have lately said about a partition. A stand-in, a former owner and an owner that
 * is not whole announce themselves to the partition's owners, who answer. In calm nothing is sent.
 * All of it is a hint, for where to look and when to let go.
 */
final class OtherOwners {
  static final long ANNOUNCE_PERIOD_MICROS = Micros.SECOND;
  private static final long LIFE_MICROS = 3_500 * Micros.MILLI;

  /** A frontier is up to a period old when it is compared, and has travelled. */
  private static final long LEVEL_MICROS = 2 * Micros.SECOND;

  /**
   * How a node stands with a partition.
   *
   * @param computes false if it only keeps an archive
   * @param whole it has caught up, and its archive has no gap
   */
  record Standing(boolean computes, boolean caughtUp, long frontier, boolean whole) {
    static final Standing ARCHIVE_ONLY = new Standing(false, false, Micros.BEGINNING, false);

    Writer writeTo(Writer out) {
      return out.bool(computes).bool(caughtUp).int64(frontier).bool(whole);
    }

    static Standing read(Reader in) {
      return new Standing(in.bool(), in.bool(), in.int64(), in.bool());
    }
  }

  private record Heard(Standing standing, long at) {}

  private final Host host;
  private final Liveness liveness;
  private final Map<Integer, Map<Integer, Heard>> heard = new TreeMap<>();

  OtherOwners(Host host, Liveness liveness) {
    this.host = host;
    this.liveness = liveness;
  }

  /** The nodes that should compute a partition now, which may include this one. */
  int[] placed(int partition) {
    return host.layout().owners(partition, liveness);
  }

  void announce(int partition, Standing own) {
    IntStream.concat(IntStream.of(host.layout().owners(partition)), IntStream.of(placed(partition)))
        .distinct()
        .filter(node -> node != host.self())
        .forEach(
            node ->
                host.network().send(node, own.writeTo(ArchiveMessage.ANNOUNCE.about(partition))));
  }

  void hear(int partition, int node, Standing standing) {
    heard
        .computeIfAbsent(partition, unused -> new TreeMap<>())
        .put(node, new Heard(standing, host.loop().now()));
  }

  void forgetOldNews() {
    long limit = host.loop().now() - host.layout().settings().paced(LIFE_MICROS);
    heard.values().forEach(nodes -> nodes.values().removeIf(news -> news.at() < limit));
    heard.values().removeIf(Map::isEmpty);
  }

  /** The nodes that a reader may ask. */
  List<Integer> computing(int partition) {
    return IntStream.concat(IntStream.of(placed(partition)), that(partition, Standing::computes))
        .distinct()
        .boxed()
        .toList();
  }

  /** The other nodes that may have some of a partition's archive, nearest first. */
  List<Integer> sources(int partition) {
    return IntStream.concat(
            IntStream.of(placed(partition)).filter(liveness::isAvailable),
            that(partition, any -> true))
        .distinct()
        .filter(node -> node != host.self())
        .boxed()
        .sorted(
            Comparator.comparingLong(node -> host.layout().cluster().roundTrip(host.self(), node)))
        .toList();
  }

  boolean anyCaughtUp(int partition) {
    return caughtUp(partition) > 0;
  }

  /** How many other nodes give the partition's finals. */
  long caughtUp(int partition) {
    return that(partition, Standing::caughtUp).count();
  }

  /**
   * Whether all who should compute a partition do, are as far as {@code frontier}, and have ended
   * their slow start.
   */
  boolean haveTakenOver(int partition, long frontier) {
    long level = frontier - host.layout().settings().paced(LEVEL_MICROS);
    int[] placed = placed(partition);
    return IntStream.of(placed).noneMatch(liveness::isStarting)
        && all(placed, partition, standing -> standing.caughtUp() && standing.frontier() >= level);
  }

  /** Whether the partition's owners, and not their stand-ins, each have all of its history. */
  boolean ownersAreWhole(int partition) {
    return all(host.layout().owners(partition), partition, Standing::whole);
  }

  private boolean all(int[] nodes, int partition, Predicate<Standing> test) {
    return nodes.length > 0
        && IntStream.of(nodes).allMatch(node -> that(partition, test).anyMatch(one -> one == node));
  }

  private IntStream that(int partition, Predicate<Standing> test) {
    return heard.getOrDefault(partition, Map.of()).entrySet().stream()
        .filter(news -> test.test(news.getValue().standing()))
        .mapToInt(Map.Entry::getKey);
  }
}
