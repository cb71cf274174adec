package io.tidemark.query;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  private static final long HISTORY_MICROS = 300 * Micros.SECOND;

  /** Subscriptions follow all owners for this long after a late final. */
  private static final long ALL_OWNERS_MICROS = 15 * Micros.SECOND;

  /** For the answers that are kept for late subscriptions. A node has as much for each token. */
  private static final long CLIENT_KEEPS_BYTES = 16 << 20;

  private static final long NODE_KEEPS_BYTES = 1 << 20;

  /** A read that has asked one more owner, though its answer may only be queued on a slow link. */
  private record Detour(HedgedRead read, int node, long atMicros) {}

  private final Supplier<Layout> layout;
  private final int region;
  private final int self;
  private final QuerySender querySender;
  private final Loop loop;
  private final NodeBackoff backoff;
  private final RetryBudget retryBudget;
  private final OwnerDirectory directory;
  private final BestFrontiers bestFrontiers = new BestFrontiers(this);
  private final SharedReads shared;
  private @Nullable Detour detour;
  private long lateFinalAtMicros = Micros.BEGINNING;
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
    this.retryBudget = new RetryBudget(loop);
    this.directory = new OwnerDirectory(this, self, region);
    MirrorRoutes routes = new MirrorRoutes(this, self, region);
    this.shared =
        new SharedReads(
            loop,
            layout().settings().windowMicros(),
            () -> new HedgedSource(this, routes),
            bytes -> bytes <= (self < 0 ? CLIENT_KEEPS_BYTES : NODE_KEEPS_BYTES));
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

  /** Whether an owner that is no further behind than is usual would have had more to tell. */
  boolean isStale(Query query, Answer answer) {
    Settings settings = layout().settings();
    long usualLagMicros =
        settings.graceMicros() + settings.maxUncertaintyMicros() + settings.paced(USUAL_LAG_MICROS);
    long nextDueMicros =
        AnswerRanking.reachMicros(query, answer)
            + (AnswerRanking.isNewestFinal(query, answer) ? stepMicros(query) : 0);
    return nextDueMicros < wallMicros.getAsLong() - usualLagMicros;
  }

  /** From one window's end to the next. */
  private long stepMicros(Query query) {
    Schema schema = layout().schema();
    return schema.views().stream()
        .filter(view -> query instanceof Query.OfView ofView && ofView.view() == view.id())
        .mapToLong(view -> ViewOutline.of(schema, view).stepMicros())
        .findFirst()
        .orElse(layout().settings().windowMicros());
  }

  boolean isRecentEnough(Query.RecentTotals query, Answer.Blocks answer) {
    return !isStale(query, answer) || bestFrontiers.isAsGoodAsAny(query, answer);
  }

  /**
   * Replies once, in a later turn: with the first final answer, or after the wait with the better
   * of two owners' provisional ones, or a few seconds after that with {@link Answer.Unavailable}.
   * If that provisional answer is stale, it is the best of all owners that can be reached. A stale
   * final of the newest window is given only if a second owner has been heard.
   */
  public Cancellable ask(Query query, long waitMicros, Consumer<Answer> reply) {
    return ask(query, waitMicros, 0, reply);
  }

  /**
   * The same, for an answer that is not due for {@code dueInMicros}, so that silence means nothing.
   */
  Cancellable ask(Query query, long waitMicros, long dueInMicros, Consumer<Answer> reply) {
    return ifValid(
        query,
        reply,
        () -> {
          HedgedRead read = new HedgedRead(this, querySender, query, waitMicros, reply);
          read.start(dueInMicros);
          return read;
        });
  }

  private Cancellable ifValid(Query query, Consumer<Answer> reply, Supplier<Cancellable> begin) {
    String fault = query.fault(layout());
    return fault == null
        ? begin.get()
        : loop.schedule(0, () -> reply.accept(new Answer.Invalid(fault)));
  }

  /**
   * One step of a chain. It replies once, in a later turn, and waits for as long as it takes: for a
   * window, for changes or word that there are none, or for an answer that ends the chain. Chains
   * at the same position share their answers, and one that goes on at once has them pushed.
   *
   * @param dueInMicros when the answer is expected. Until then, silence means nothing
   */
  public Cancellable follow(Query.Chained query, long dueInMicros, Consumer<Answer> reply) {
    long dueAtMicros = loop.nowMicros() + dueInMicros;
    var ask = new SharedReads.Ask(SharedReads.ANY_OWNER, query, "", dueAtMicros);
    // Before it is shared, or one reader's bad key would end the chains of all.
    return ifValid(query, reply, () -> shared.ask(ask, reply));
  }

  /** How long after the soonest owner's final the last owner's can be here, by distance alone. */
  long ownersSpreadMicros(int partition) {
    LongSummaryStatistics arrivals =
        IntStream.of(layout().owners(partition))
            .mapToLong(this::finalArrivesMicros)
            .summaryStatistics();
    return arrivals.getMax() - arrivals.getMin();
  }

  /** The soonest owner has lost to a much farther one, or is later than the farthest could be. */
  void noteLateFinal() {
    lateFinalAtMicros = loop.nowMicros();
  }

  /**
   * Whatever makes one partition's owners late, such as a peak or busy hosts, lasts for a while and
   * meets other partitions too. The last owner is then often the first, and is worth its bytes. See
   * journal/following-all-owners.md.
   */
  boolean followsAllOwners() {
    return loop.nowMicros() < lateFinalAtMicros + ALL_OWNERS_MICROS;
  }

  /** Whether it asks for windows so old that no other is likely to want them now. */
  boolean isHistory(Query query) {
    long now = wallMicros.getAsLong();
    return now != Micros.NEVER
        && query instanceof Query.Finals finals
        && finals.fromMicros()
            < now
                - HISTORY_MICROS
                - layout().settings().windowMicros()
                - layout().settings().graceMicros();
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

  RetryBudget retryBudget() {
    return retryBudget;
  }

  long roundTripMicros(int node) {
    return node == self ? 0 : layout().cluster().regions().roundTripMicros(region, regionOf(node));
  }

  /** A client's read may outlast a restore, after which the cluster has fewer nodes. */
  int regionOf(int node) {
    Cluster cluster = layout().cluster();
    return node < cluster.size() ? cluster.region(node) : region;
  }

  String nameOf(int node) {
    Cluster cluster = layout().cluster();
    return node < cluster.size() ? cluster.name(node) : "A former node";
  }

  /**
   * The owners and stand-ins that could answer, quickest first, but with the impaired and those to
   * be avoided at the end. A subscription waits for news from all regions, which may reach the
   * nearest owner last. With {@code racesImpaired}, the impaired keep their places.
   */
  List<Integer> owners(Query query, Predicate<Integer> avoided, boolean racesImpaired) {
    ToLongFunction<Integer> waitMicros = this::roundTripMicros;
    if (query instanceof Query.Finals) {
      waitMicros = this::finalArrivesMicros;
    } else if (query instanceof Query.Changes) {
      // A change may just miss one poll, and then waits for the next to arrive.
      waitMicros = node -> finalArrivesMicros(node) + roundTripMicros(node) / 2;
    }
    Stream<Integer> owners = directory.owners(query.partition());
    return inOrder(
        query instanceof Query.RecentTotals
            ? Stream.concat(owners, mirrors(query.partition()).stream()).distinct()
            : owners,
        avoided,
        node -> !racesImpaired && querySender.isImpaired(node),
        waitMicros);
  }

  /**
   * Each mirror that is asked begins a copy of its own, so the list ends with the first sound one.
   */
  private List<Integer> mirrors(int partition) {
    List<Integer> mirrors = new ArrayList<>();
    for (int node : Mirrors.withoutOwner(layout(), region, partition)) {
      mirrors.add(node);
      if (!backoff.contains(node) && !querySender.isImpaired(node)) {
        break;
      }
    }
    return mirrors;
  }

  private long finalArrivesMicros(int owner) {
    return owner == self
        ? layout().fedAfterMicros(owner)
        : Mirrors.finalArrivesMicros(layout(), owner, region);
  }

  private List<Integer> owners(
      int partition, Predicate<Integer> avoided, ToLongFunction<Integer> waitMicros) {
    return inOrder(directory.owners(partition), avoided, querySender::isImpaired, waitMicros);
  }

  private static List<Integer> inOrder(
      Stream<Integer> nodes,
      Predicate<Integer> avoided,
      Predicate<Integer> spared,
      ToLongFunction<Integer> waitMicros) {
    return nodes
        .sorted(
            Comparator.<Integer, Boolean>comparing(avoided::test)
                .thenComparing(spared::test)
                .thenComparingLong(waitMicros))
        .toList();
  }
}
