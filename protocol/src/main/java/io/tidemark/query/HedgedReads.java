package io.tidemark.query;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets a query answered by whichever of its partition's owners can: the quickest first, and the
 * others as soon as that one fails or falls silent. Use it only on its loop.
 */
public final class HedgedReads {
  /** How much later than expected an owner may be before the next is asked too. */
  static final long HEDGE_MICROS = 250 * Micros.MILLI;

  /** A sound owner's frontier is within this of the present, apart from grace and uncertainty. */
  private static final long USUAL_LAG_MICROS = 500 * Micros.MILLI;

  /** After a detour that was slow too, the next waits this many times as long. */
  private static final int DETOUR_REST_TIMES = 8;

  private static final long MAX_DETOUR_REST_MICROS = 60 * Micros.SECOND;

  /** A read that has asked one more owner, though its answer may only be queued on a slow link. */
  private record Detour(HedgedRead read, int node, long atMicros) {}

  private final Supplier<Layout> layout;
  private final int region;
  private final int self;
  private final QuerySender querySender;
  private final Loop loop;
  private final NodeBackoff backoff;
  private final OwnerDirectory directory;
  private @Nullable Detour detour;
  private LongSupplier wallMicros = () -> Micros.NEVER;

  /** For a client in {@code region}. {@code layout} gives the newest that it knows. */
  public HedgedReads(Supplier<Layout> layout, int region, QuerySender querySender, Loop loop) {
    this(layout, region, -1, querySender, loop);
  }

  private HedgedReads(
      Supplier<Layout> layout, int region, int self, QuerySender querySender, Loop loop) {
    this.layout = layout;
    this.region = region;
    this.self = self;
    this.querySender = querySender;
    this.loop = loop;
    this.backoff = new NodeBackoff(loop);
    this.directory = new OwnerDirectory(this, self, region);
  }

  /** For a node, which asks itself first when it is an owner. */
  public static HedgedReads at(
      int node, Supplier<Layout> layout, QuerySender querySender, Loop loop) {
    return new HedgedReads(layout, layout.get().cluster().region(node), node, querySender, loop);
  }

  /**
   * Gives it the time since the Unix epoch, by which it tells that a provisional answer is recent.
   * Without that, it hears all owners before it gives one. The clock only decides how many are
   * asked.
   */
  public HedgedReads withWallClock(LongSupplier micros) {
    wallMicros = micros;
    return this;
  }

  /** Whether the answer is provisional, and its owner's frontier is further back than is usual. */
  boolean isStale(Answer answer) {
    Settings settings = layout().settings();
    long usualLagMicros =
        settings.graceMicros() + settings.maxUncertaintyMicros() + settings.paced(USUAL_LAG_MICROS);
    return CompleteBefore.of(answer) < wallMicros.getAsLong() - usualLagMicros;
  }

  /**
   * Replies once, in a later turn: with the first final answer, or after the wait with the better
   * of two owners' provisional ones, or a few seconds after that with {@link Answer.Unavailable}.
   * If that provisional answer is stale, it is the best of all owners that can be reached.
   */
  public Cancellable ask(Query query, long waitMicros, Consumer<Answer> reply) {
    return ask(query, waitMicros, 0, reply);
  }

  /**
   * The same, for an answer that is not due for {@code dueInMicros}, so that silence means nothing.
   */
  Cancellable ask(Query query, long waitMicros, long dueInMicros, Consumer<Answer> reply) {
    HedgedRead read = new HedgedRead(this, query, waitMicros, reply);
    read.start(dueInMicros);
    return read;
  }

  public Layout layout() {
    return layout.get();
  }

  /** The owner that is asked first while all are well, but by a subscription. */
  public int nearestOwner(int partition) {
    return owners(partition, node -> false, this::roundTripMicros).get(0);
  }

  /** The owner that a subscription asks first for finals, while all are well. */
  public int soonestOwner(int partition) {
    return owners(partition, node -> false, this::finalArrivesMicros).get(0);
  }

  /**
   * Lets one read at a time ask an idle owner as well. If only the first owner's link is slow, all
   * reads soon get round it. If it is the reader's own link, little of it is wasted.
   */
  boolean tryDetour(HedgedRead read, int node) {
    if (querySender.isReceivingFrom(node) || (detour != null && isTooSoonAfter(detour))) {
      return false;
    }
    detour = new Detour(read, node, loop.nowMicros());
    return true;
  }

  private boolean isTooSoonAfter(Detour last) {
    long endMicros = last.read().finishedAtMicros();
    if (endMicros == Micros.NEVER) {
      return querySender.isReceivingFrom(last.node())
          || loop.nowMicros() < last.atMicros() + roundTripMicros(last.node()) + HEDGE_MICROS;
    }
    long slowMicros = endMicros - last.atMicros() - roundTripMicros(last.node());
    return loop.nowMicros()
        < endMicros + Math.min(DETOUR_REST_TIMES * slowMicros, MAX_DETOUR_REST_MICROS);
  }

  QuerySender querySender() {
    return querySender;
  }

  Loop loop() {
    return loop;
  }

  OwnerDirectory directory() {
    return directory;
  }

  NodeBackoff backoff() {
    return backoff;
  }

  long roundTripMicros(int node) {
    Cluster cluster = layout().cluster();
    return node == self ? 0 : cluster.regions().roundTripMicros(region, cluster.region(node));
  }

  /**
   * The owners and stand-ins that could answer, quickest first, but with the impaired and those to
   * be avoided at the end. A subscription waits for news from all regions, which may reach the
   * nearest owner last.
   */
  List<Integer> owners(Query query, Predicate<Integer> avoided) {
    ToLongFunction<Integer> waitMicros = this::roundTripMicros;
    if (query instanceof Query.Finals) {
      waitMicros = this::finalArrivesMicros;
    } else if (query instanceof Query.Changes) {
      // A change may just miss one poll, and then waits for the next to arrive.
      waitMicros = node -> finalArrivesMicros(node) + roundTripMicros(node) / 2;
    }
    return owners(query.partition(), avoided, waitMicros);
  }

  private long finalArrivesMicros(int owner) {
    return layout().fedAfterMicros(owner) + roundTripMicros(owner) / 2;
  }

  private List<Integer> owners(
      int partition, Predicate<Integer> avoided, ToLongFunction<Integer> waitMicros) {
    return directory
        .owners(partition)
        .sorted(
            Comparator.<Integer, Boolean>comparing(avoided::test)
                .thenComparing(querySender::isImpaired)
                .thenComparingLong(waitMicros))
        .toList();
  }
}
