package io.tidemark.query;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who computes each partition, as far as a reader has been told: the owners in its layout, and the
 * stand-ins and newer owners that nodes have named. A wrong entry costs one ask.
 */
final class OwnerDirectory {
  /** Nodes are asked about one partition no more often than this. */
  static final long LOCATE_PERIOD_MICROS = 500 * Micros.MILLI;

  private static final int MAX_NODES_ASKED = 3;

  private static final class Entry {
    /** The most recently named comes last. */
    final Set<Integer> named = new LinkedHashSet<>();

    /** What the last node said. It leaves out an owner that it knows to be replaced. */
    List<Integer> lastNamed = List.of();

    final List<Runnable> waiting = new ArrayList<>();
    long askedAtMicros = Micros.BEGINNING;
    int asks;
  }

  private final HedgedReads reads;
  private final int self;
  private final int region;
  private final Map<Integer, Entry> entries = new HashMap<>();

  /** {@code self} is negative for a client. */
  OwnerDirectory(HedgedReads reads, int self, int region) {
    this.reads = reads;
    this.self = self;
    this.region = region;
  }

  Stream<Integer> owners(int partition) {
    Layout layout = reads.layout();
    Entry entry = entries.get(partition);
    Stream<Integer> usual = IntStream.of(layout.owners(partition)).boxed();
    return entry == null
        ? usual
        : Stream.concat(usual, entry.named.stream().filter(layout::isMember)).distinct();
  }

  /**
   * Whether a suspect or an impaired node may have a stand-in that is unknown. To count the sound
   * ones is not enough: a far stand-in is never asked, so it stays named long after it has stopped.
   */
  boolean lacksStandIn(int partition) {
    Cluster cluster = reads.layout().cluster();
    List<Integer> soundRegions =
        owners(partition).filter(this::isSound).map(cluster::region).toList();
    return soundRegions.size() < reads.layout().owners(partition).length
        || owners(partition)
            .filter(entry(partition).lastNamed::contains)
            .anyMatch(node -> !soundRegions.contains(cluster.region(node)));
  }

  private boolean isSound(int node) {
    return !reads.backoff().contains(node) && !reads.querySender().isImpaired(node);
  }

  /** Takes what a node has said. It knows best whether it computes the partition itself. */
  void learn(int partition, int from, List<Integer> owners) {
    Cluster cluster = reads.layout().cluster();
    Set<Integer> named = entry(partition).named;
    entry(partition).lastNamed = owners;
    named.remove(from);
    named.removeAll(owners);
    owners.stream().filter(node -> node < cluster.size()).forEach(named::add);
    while (named.size() > 3 * cluster.replicas()) {
      named.remove(named.iterator().next());
    }
  }

  /**
   * Asks a node, unless one was asked just now. Calls back in a later turn, with or without news.
   */
  void locate(int partition, Runnable done) {
    Entry entry = entry(partition);
    Loop loop = reads.loop();
    if (!entry.waiting.isEmpty()) {
      entry.waiting.add(done);
      return;
    } else if (loop.nowMicros() - entry.askedAtMicros < LOCATE_PERIOD_MICROS) {
      loop.execute(done);
      return;
    }
    entry.askedAtMicros = loop.nowMicros();
    entry.waiting.add(done);
    ask(partition, entry, MAX_NODES_ASKED);
  }

  private void ask(int partition, Entry entry, int triesLeft) {
    Loop loop = reads.loop();
    int node = self >= 0 ? self : nextToAsk(partition, entry);
    Cancellable[] asking = new Cancellable[1];
    Cancellable timeout =
        loop.schedule(
            reads.roundTripMicros(node) + HedgedReads.HEDGE_MICROS,
            () -> {
              asking[0].cancel();
              reads.backoff().failed(node);
              if (self < 0 && triesLeft > 1) {
                ask(partition, entry, triesLeft - 1);
              } else {
                wake(entry);
              }
            });
    asking[0] =
        reads
            .querySender()
            .ask(
                node,
                new Query.Locate(partition),
                0,
                answer -> {
                  if (answer instanceof Answer.Owners owners) {
                    timeout.cancel();
                    learn(partition, node, owners.nodes());
                    loop.execute(() -> wake(entry));
                  }
                });
  }

  private static void wake(Entry entry) {
    List<Runnable> waiting = List.copyOf(entry.waiting);
    entry.waiting.clear();
    waiting.forEach(Runnable::run);
  }

  /** A client asks the regions in turn, since any one node may be dead or cut off. */
  private int nextToAsk(int partition, Entry entry) {
    Layout layout = reads.layout();
    int[] regions =
        IntStream.of(layout.cluster().regions().byDistanceFrom(region))
            .filter(one -> layout.nodesIn(one).length > 0)
            .toArray();
    int node = 0;
    for (int tries = 0; tries < regions.length; tries++) {
      int turn = entry.asks++ & Integer.MAX_VALUE;
      int[] nodes = layout.nodesIn(regions[turn % regions.length]);
      node = nodes[(partition + turn / regions.length) % nodes.length];
      if (!reads.backoff().contains(node)) {
        break;
      }
    }
    return node;
  }

  private Entry entry(int partition) {
    return entries.computeIfAbsent(partition, unused -> new Entry());
  }
}
