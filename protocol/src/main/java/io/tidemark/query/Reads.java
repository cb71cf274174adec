package io.tidemark.query;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Gets a query answered by whichever of its partition's owners can: the quickest first, and the
 * others as soon as that one fails or falls silent. Use it only on its loop.
 */
public final class Reads {
  /** How much later than expected an owner may be before the next is asked too. */
  static final long HEDGE = 250 * Micros.MILLI;

  private final Supplier<Layout> layout;
  private final int region;
  private final int self;
  private final Asker asker;
  private final Loop loop;
  private final Suspects suspects;
  private final OwnerDirectory directory;

  /** For a client in {@code region}. {@code layout} gives the newest that it knows. */
  public Reads(Supplier<Layout> layout, int region, Asker asker, Loop loop) {
    this(layout, region, -1, asker, loop);
  }

  private Reads(Supplier<Layout> layout, int region, int self, Asker asker, Loop loop) {
    this.layout = layout;
    this.region = region;
    this.self = self;
    this.asker = asker;
    this.loop = loop;
    this.suspects = new Suspects(loop);
    this.directory = new OwnerDirectory(this, self, region);
  }

  /** For a node, which asks itself first when it is an owner. */
  public static Reads at(int node, Supplier<Layout> layout, Asker asker, Loop loop) {
    return new Reads(layout, layout.get().cluster().region(node), node, asker, loop);
  }

  /**
   * Replies once, in a later turn: with the first final answer, or after the wait with the better
   * of two owners' provisional ones, or a few seconds after that with {@link Answer.Unavailable}.
   */
  public Cancellable ask(Query query, long waitMicros, Consumer<Answer> reply) {
    return ask(query, waitMicros, 0, reply);
  }

  /** The same, for an answer that is not due for {@code dueIn}, so that silence means nothing. */
  Cancellable ask(Query query, long waitMicros, long dueIn, Consumer<Answer> reply) {
    Read read = new Read(this, query, waitMicros, reply);
    read.start(dueIn);
    return read;
  }

  public Layout layout() {
    return layout.get();
  }

  /** The owner that is asked first while all are well, but by a subscription. */
  public int nearestOwner(int partition) {
    return owners(partition, node -> false, this::roundTrip).get(0);
  }

  /** The owner that a subscription asks first for finals, while all are well. */
  public int soonestOwner(int partition) {
    return owners(partition, node -> false, this::finalArrivesMicros).get(0);
  }

  Asker asker() {
    return asker;
  }

  Loop loop() {
    return loop;
  }

  OwnerDirectory directory() {
    return directory;
  }

  Suspects suspects() {
    return suspects;
  }

  long roundTrip(int node) {
    Cluster cluster = layout().cluster();
    return node == self ? 0 : cluster.regions().roundTrip(region, cluster.region(node));
  }

  /**
   * The owners and stand-ins that could answer, quickest first, but with those to be avoided at the
   * end. A subscription waits for news from all regions, which may reach the nearest owner last.
   */
  List<Integer> owners(Query query, Predicate<Integer> avoided) {
    ToLongFunction<Integer> waitMicros = this::roundTrip;
    if (query instanceof Query.Finals) {
      waitMicros = this::finalArrivesMicros;
    } else if (query instanceof Query.Changes) {
      // A change may just miss one poll, and then waits for the next to arrive.
      waitMicros = node -> finalArrivesMicros(node) + roundTrip(node) / 2;
    }
    return owners(query.partition(), avoided, waitMicros);
  }

  private long finalArrivesMicros(int owner) {
    return layout().fedAfterMicros(owner) + roundTrip(owner) / 2;
  }

  private List<Integer> owners(
      int partition, Predicate<Integer> avoided, ToLongFunction<Integer> waitMicros) {
    return directory
        .owners(partition)
        .sorted(Comparator.<Integer, Boolean>comparing(avoided::test).thenComparingLong(waitMicros))
        .toList();
  }
}
