package io.tidemark.simulator;

import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.history.Ranges;
import io.tidemark.host.SizeLimit;
import io.tidemark.node.NodeService;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.QueryClient;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.client.ViewUsers;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a cluster must manage by itself, once nothing is wrong with it any more. */
final class RecoveryCheck {
  private static final long TIMEOUT_MICROS = 30 * Micros.SECOND;
  private static final long MORE_TIME_MICROS = 3 * Micros.SECOND;
  private static final long STEP_MICROS = 100 * Micros.MILLI;
  private static final long TRY_AGAIN_MICROS = Micros.SECOND;
  private static final int SEARCHES = 5;

  private final SimulatedCluster nodes;
  private final World world;

  private final BitSet haveSaved = new BitSet();

  /**
   * By partition: the windows that some owner calls final, and those that some calls incomplete.
   */
  private final Map<Integer, Ranges> given = new TreeMap<>();

  private final Map<Integer, Ranges> incomplete = new TreeMap<>();

  RecoveryCheck(SimulatedCluster nodes) {
    this.nodes = nodes;
    this.world = nodes.world();
  }

  void require(
      EventGenerator generator, QueryClient queryClient, List<SimulatedSubscriber> subscribers) {
    if (isAheadOfTime()) {
      return;
    }
    if (nodes.allowances().mayNeedClockAccept()) {
      // All clocks are right again, so an operator accepts any jump that a node complains of.
      world
          .loop()
          .every(
              TRY_AGAIN_MICROS,
              () -> everyNode().forEach(node -> nodes.call(node, NodeService::acceptClockJump)));
    }
    awaitSettledMembers();
    awaitReady();
    awaitAll("to save an event", everyNode(), (node, done) -> save(node, generator.key(), done));
    awaitWholeLogs();
    await("every lane to be whole, and in its place", () -> problems(nodes::historyFaults));
    await("every archive to be whole, and in its place", () -> problems(nodes::archiveFaults));
    await("every node to say that it is whole", () -> problems(this::missing));
    long end = world.nowMicros();
    awaitAll("to give all its finals", everyNode(), (node, done) -> readAll(node, end, done));
    incomplete.forEach(
        (partition, lost) ->
            Promise.RECOVERY.require(
                lost.without(given.getOrDefault(partition, Ranges.NONE)).equals(lost),
                "only some owners of partition %d call the windows %s incomplete",
                partition,
                lost));
    await(
        "subscribers to catch up",
        () ->
            subscribers.stream()
                .map(SimulatedSubscriber::completeBeforeMicros)
                .filter(w -> w < end)
                .toList());
    awaitAll("to be found", settledEvents(end), queryClient::findSettled);
  }

  void requireGateways(GatewayRun gateways, EventGenerator generator) {
    if (!isAheadOfTime()) {
      gateways.requireReturn(generator);
    }
  }

  /** Every owner must have every view in the present again, and subscribers all of their alerts. */
  void requireViews(ViewUsers users) {
    if (isAheadOfTime()) {
      return;
    }
    long end = world.nowMicros();
    await("subscribers of alerts to catch up", () -> users.behind(end));
    Set<String> unanswered = users.askAllOwners(world.nowMicros());
    await("every owner to give its alerts", () -> unanswered);
  }

  /** All that is left must reach the store, and be read right once the nodes have deleted it. */
  void requireFromColdStore(ColdStoreRun store, QueryClient queryClient) {
    if (isAheadOfTime()) {
      return;
    }
    long end = world.nowMicros();
    await("the cold store to have all", () -> problems(node -> store.unstored(node, end)));
    awaitWholeLogs();
    awaitAll("to give all its finals", everyNode(), (node, done) -> readAll(node, end, done));
    awaitAll("to be found", settledEvents(end), queryClient::findSettled);
    await("every node to say that it is whole", () -> problems(this::missing));
  }

  /** A change that was saved during a stall is judged only once finals have passed it. */
  void awaitSettledMembers() {
    if (!nodes.allowances().membersMayChange()) {
      return;
    }
    for (int version = -1; version != world.layout().version(); ) {
      version = world.layout().version();
      // Clocks that have leapt may have given a change a time that is still to come.
      long healedAt = Math.max(world.nowMicros(), nodes.replication().highestFrontier());
      await(
          "every member to have joined or left, and to have judged all changes",
          () -> problems(node -> unsettled(node, healedAt + Micros.SECOND)));
    }
  }

  private List<String> unsettled(int node, long frontier) {
    if (world.layout().state(node) != MemberState.ACTIVE) {
      return List.of("it is " + world.layout().state(node));
    } else if (!world.machine(node).isUp()) {
      return List.of("it is down");
    } else if (nodes.status(node).frontier() < frontier) {
      return List.of(
          "its finals wait for " + nodes.status(node).heldBackBy() + nodes.notReady(node));
    }
    if (world.layout().movingFrom().isPresent()) {
      return List.of("holders and owners are moving", nodes.status(node).copies().toString());
    }
    // A removal waits for the other nodes, so what they lack is the likely cause.
    return world.layout().nodes(MemberState.LEAVING).length == 0
        ? List.of()
        : nodes.status(node).copies().missing();
  }

  /**
   * History is copied at one reply for each round trip, so a seed that shrinks replies can make a
   * long run take any time to copy. Only then may a copy overrun the limit, and only for as long as
   * it gets further.
   */
  void awaitWholeLogs() {
    SizeLimit reply = SizeLimit.HISTORY_REPLY_BYTES;
    boolean isShrunk = world.machine(0).host().tuning().get(reply) < reply.usual();
    long[] fewest = {Long.MAX_VALUE};
    BooleanSupplier getsFurther =
        () -> {
          long before = fewest[0];
          fewest[0] = Math.min(before, everyNode().stream().mapToLong(nodes::entriesToCopy).sum());
          return isShrunk && fewest[0] < before;
        };
    awaitAll("to show its logs whole", everyNode(), nodes::whenWhole, getsFurther);
  }

  void awaitReady() {
    await("every node to be ready", this::notReady);
  }

  private List<String> missing(int node) {
    return world.machine(node).isUp()
        ? nodes.status(node).copies().missing()
        : List.of("it is down");
  }

  private List<String> notReady() {
    return problems(nodes::notReady);
  }

  private List<String> problems(IntFunction<List<String>> ofNode) {
    return everyNode().stream()
        .flatMap(node -> ofNode.apply(node).stream().map(why -> node + ": " + why))
        .toList();
  }

  /**
   * When most clocks have lied, frontiers may be far in the future, and only time can repair that.
   */
  private boolean isAheadOfTime() {
    if (nodes.allowances().liars() != FaultAllowances.Liars.MAJORITY) {
      return false;
    }
    world.runFor(5 * Micros.SECOND);
    return nodes.replication().highestFrontier() > world.nowMicros() + TIMEOUT_MICROS / 3;
  }

  private void save(int node, String key, Runnable done) {
    if (haveSaved.get(node)) {
      return;
    }
    List<Event> fresh =
        List.of(Event.signal("last-" + world.nowMicros(), key).withSent(world.nowMicros()));
    nodes.submit(
        node,
        fresh,
        receipts -> {
          if (receipts.get(0) instanceof Receipt.Saved) {
            haveSaved.set(node);
            done.run();
          } else {
            world.loop().schedule(TRY_AGAIN_MICROS, () -> save(node, key, done));
          }
        });
  }

  private void readAll(int node, long endMicros, Runnable done) {

    long start = world.layout().settings().windowOf(World.EPOCH_MICROS - 2 * Micros.SECOND);
    Runnable chain = done;
    for (int partition : world.layout().partitionsOf(node)) {
      Query.Finals first = new Query.Finals(partition, start, Stage.FINAL, KeyFilter.ALL);
      Runnable rest = chain;
      chain = () -> read(node, first, endMicros, rest);
    }
    chain.run();
  }

  private void read(int owner, Query.Finals query, long endMicros, Runnable done) {
    if (query.fromMicros() >= endMicros) {
      done.run();
      return;
    }
    Consumer<Answer> readOn =
        answer -> {
          long next = nextWindow(query, answer);
          Query.Finals rest =
              new Query.Finals(query.partition(), next, query.stage(), query.keys());
          world
              .loop()
              .schedule(
                  next > query.fromMicros() ? 0 : STEP_MICROS,
                  () -> read(owner, rest, endMicros, done));
        };
    nodes.querySender(owner).ask(owner, query, Micros.SECOND, readOn);
  }

  private long nextWindow(Query.Finals query, Answer answer) {
    long from = query.fromMicros();
    if (answer instanceof Answer.Removed removed) {
      return removed.oldestWindow();
    } else if (answer instanceof Answer.Blocks blocks && blocks.nextMicros() > from) {
      (blocks.incomplete() == null ? given : incomplete)
          .merge(query.partition(), Ranges.of(from, blocks.nextMicros()), Ranges::with);
      return blocks.nextMicros();
    }
    return from;
  }

  /**
   * A few counted events, spread over the run, that are final on every owner. A short {@code keep}
   * has removed most of those, so the newest is among them.
   */
  private List<Event> settledEvents(long endMicros) {
    long reach =
        2 * world.layout().settings().maxUncertaintyMicros()
            + world.layout().settings().withinMicros();
    Oracle oracle = new Oracle(world.layout().settings(), nodes.replication().events());
    List<Event> settled =
        nodes.replication().events().stream()
            .filter(event -> event.savedStamp().latest() + reach < endMicros)
            .toList();
    Stream<Event> spread =
        IntStream.range(0, settled.isEmpty() ? 0 : SEARCHES)
            .mapToObj(i -> settled.get(i * settled.size() / SEARCHES));
    Optional<Event> newest =
        settled.stream().max(Comparator.comparingLong(event -> event.savedStamp().earliest()));
    return Stream.concat(spread, newest.stream())
        .map(event -> oracle.counted(Oracle.Identity.of(event)).get(0))
        .distinct()
        .filter(event -> !needsIncompleteWindow(event))
        .toList();
  }

  /** An answer has the event's window, and for an authorization the counts of its pairs. */
  private boolean needsIncompleteWindow(Event event) {
    Settings settings = world.layout().settings();
    Stamp stamp = event.savedStamp();
    long pairsFrom = stamp.earliest() - settings.withinMicros() - settings.maxUncertaintyMicros();
    Ranges lost = incomplete.getOrDefault(world.layout().partitionOf(event.key()), Ranges.NONE);
    Ranges needed =
        event.kind() == Kind.SIGNAL
            ? lost.within(
                stamp.earliest(), stamp.window(settings.windowMicros()) + settings.windowMicros())
            : lost.within(pairsFrom, stamp.latest() + settings.withinMicros() + 1);
    return !needed.isEmpty();
  }

  private <T> void awaitAll(String goal, List<T> subjects, BiConsumer<T, Runnable> attempt) {
    awaitAll(goal, subjects, attempt, () -> false);
  }

  /**
   * An attempt dies with its process, if that halts on damage that it has only now come upon. Only
   * that earns another, so a call that a live node never answers is a violation.
   */
  private <T> void awaitAll(
      String goal,
      List<T> subjects,
      BiConsumer<T, Runnable> attempt,
      BooleanSupplier earnsMoreTime) {
    Set<T> left = new LinkedHashSet<>(subjects);
    Runnable tryAll =
        () -> List.copyOf(left).forEach(one -> attempt.accept(one, () -> left.remove(one)));
    int[] starts = {nodes.starts()};
    Runnable afterRestart =
        () -> {
          if (nodes.starts() > starts[0] && notReady().isEmpty()) {
            starts[0] = nodes.starts();
            tryAll.run();
          }
        };
    Cancellable again = world.loop().every(STEP_MICROS, afterRestart);
    tryAll.run();
    await("each of these " + goal, () -> left, earnsMoreTime);
    again.cancel();
  }

  private void await(String goal, Supplier<Collection<?>> missing) {
    await(goal, missing, () -> false);
  }

  private void await(String goal, Supplier<Collection<?>> missing, BooleanSupplier earnsMoreTime) {
    long deadline = world.nowMicros() + TIMEOUT_MICROS;
    // The first question comes before the limit, so that even the first overrun must be earned.
    long askAtMicros = deadline - MORE_TIME_MICROS;
    while (!missing.get().isEmpty() && world.nowMicros() < deadline) {
      world.runFor(STEP_MICROS);
      if (world.nowMicros() >= askAtMicros) {
        askAtMicros += MORE_TIME_MICROS;
        deadline = earnsMoreTime.getAsBoolean() ? askAtMicros : deadline;
      }
    }
    Promise.RECOVERY.require(
        missing.get().isEmpty(), "waited 30 s for %s: %s", goal, missing.get());
  }

  private List<Integer> everyNode() {
    return IntStream.of(world.layout().members()).boxed().toList();
  }
}
