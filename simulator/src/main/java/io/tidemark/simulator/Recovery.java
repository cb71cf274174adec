package io.tidemark.simulator;

import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.node.Service;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.Excuses;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.check.Oracle;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.client.Inquirer;
import io.tidemark.simulator.client.Merchants;
import io.tidemark.simulator.client.Subscriber;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What a cluster must manage by itself, once nothing is wrong with it any more. */
final class Recovery {
  private static final long PATIENCE = 30 * Micros.SECOND;
  private static final long STEP = 100 * Micros.MILLI;
  private static final long TRY_AGAIN = Micros.SECOND;
  private static final int SEARCHES = 5;

  private final Fleet fleet;
  private final World world;

  private final BitSet haveSaved = new BitSet();

  Recovery(Fleet fleet) {
    this.fleet = fleet;
    this.world = fleet.world();
  }

  void require(Merchants merchants, Inquirer inquirer, List<Subscriber> subscribers) {
    if (isAheadOfTime()) {
      return;
    }
    if (fleet.excuses().mayNeedClockAccept()) {
      // All clocks are right again, so an operator accepts any jump that a node complains of.
      world
          .loop()
          .every(
              TRY_AGAIN,
              () -> everyNode().forEach(node -> fleet.call(node, Service::acceptClockJump)));
    }
    awaitSettledMembers();
    awaitReady();
    awaitAll("to save an event", everyNode(), (node, done) -> save(node, merchants.key(), done));
    awaitAll("to show its logs whole", everyNode(), fleet::whenWhole);
    await("every lane to be whole, and in its place", () -> complaints(fleet::historyFaults));
    await("every archive to be whole, and in its place", () -> complaints(fleet::archiveFaults));
    await("every node to say that it is whole", () -> complaints(this::missing));
    long end = world.now();
    awaitAll("to give all its finals", everyNode(), (node, done) -> readAll(node, end, done));
    await(
        "subscribers to catch up",
        () -> subscribers.stream().map(Subscriber::completeBefore).filter(w -> w < end).toList());
    if (world.layout().settings().keep() == 0) {
      awaitAll("to be found", settledEvents(end), inquirer::findSettled);
    }
  }

  /** A change that was saved during a stall is judged only once finals have passed it. */
  private void awaitSettledMembers() {
    if (!fleet.excuses().membersMayChange()) {
      return;
    }
    for (int version = -1; version != world.layout().version(); ) {
      version = world.layout().version();
      long healedAt = world.now();
      await(
          "every member to have joined or left, and to have judged all changes",
          () -> complaints(node -> unsettled(node, healedAt + Micros.SECOND)));
    }
  }

  private List<String> unsettled(int node, long frontier) {
    if (world.layout().state(node) != MemberState.ACTIVE) {
      return List.of("it is " + world.layout().state(node));
    } else if (!world.machine(node).isUp()) {
      return List.of("it is down");
    } else if (fleet.status(node).frontier() < frontier) {
      return List.of(
          "its finals wait for " + fleet.status(node).heldBackBy() + fleet.notReady(node));
    }
    // A removal waits for the other nodes, so what they lack is the likely cause.
    return world.layout().nodes(MemberState.LEAVING).length == 0
        ? List.of()
        : fleet.status(node).copies().missing();
  }

  void awaitReady() {
    await("every node to be ready", this::notReady);
  }

  private List<String> missing(int node) {
    return world.machine(node).isUp()
        ? fleet.status(node).copies().missing()
        : List.of("it is down");
  }

  private List<String> notReady() {
    return complaints(fleet::notReady);
  }

  private List<String> complaints(IntFunction<List<String>> ofNode) {
    return everyNode().stream()
        .flatMap(node -> ofNode.apply(node).stream().map(why -> node + ": " + why))
        .toList();
  }

  /**
   * When most clocks have lied, frontiers may be far in the future, and only time can mend that.
   */
  private boolean isAheadOfTime() {
    if (fleet.excuses().liars() != Excuses.Liars.MAJORITY) {
      return false;
    }
    world.runFor(5 * Micros.SECOND);
    return fleet.ledger().highestFrontier() > world.now() + PATIENCE / 3;
  }

  private void save(int node, String key, Runnable done) {
    if (haveSaved.get(node)) {
      return;
    }
    List<Event> fresh = List.of(Event.signal("last-" + world.now(), key));
    fleet.submit(
        node,
        fresh,
        receipts -> {
          if (receipts.get(0) instanceof Receipt.Saved) {
            haveSaved.set(node);
            done.run();
          } else {
            world.loop().schedule(TRY_AGAIN, () -> save(node, key, done));
          }
        });
  }

  private void readAll(int node, long end, Runnable done) {

    long start = world.layout().settings().windowOf(World.EPOCH - 2 * Micros.SECOND);
    Runnable chain = done;
    for (int partition : world.layout().partitionsOf(node)) {
      Query.Finals first = new Query.Finals(partition, start, Stage.FINAL, KeyFilter.ALL);
      Runnable rest = chain;
      chain = () -> read(node, first, end, rest);
    }
    chain.run();
  }

  private void read(int owner, Query.Finals query, long end, Runnable done) {
    if (query.from() >= end) {
      done.run();
      return;
    }
    Consumer<Answer> readOn =
        answer -> {
          long next =
              answer instanceof Answer.Blocks blocks
                  ? blocks.next()
                  : answer instanceof Answer.Removed removed
                      ? removed.oldestWindow()
                      : query.from();
          Query.Finals rest =
              new Query.Finals(query.partition(), next, query.stage(), query.keys());
          world.loop().schedule(next > query.from() ? 0 : STEP, () -> read(owner, rest, end, done));
        };
    fleet.asker(owner).ask(owner, query, Micros.SECOND, readOn);
  }

  /** A few counted events, spread over the run, that are final on every owner. */
  private List<Event> settledEvents(long end) {
    long reach =
        2 * world.layout().settings().maxUncertainty() + world.layout().settings().within();
    Oracle oracle = new Oracle(world.layout().settings(), fleet.ledger().events());
    List<Event> settled =
        fleet.ledger().events().stream()
            .filter(event -> event.stamp().latest() + reach < end)
            .toList();
    return IntStream.range(0, settled.isEmpty() ? 0 : SEARCHES)
        .mapToObj(i -> settled.get(i * settled.size() / SEARCHES))
        .map(event -> oracle.counted(Oracle.Identity.of(event)).get(0))
        .distinct()
        .toList();
  }

  /**
   * An attempt dies with its process, if that halts on damage that it has only now come upon. Only
   * that earns another, so a call that a live node never answers is a violation.
   */
  private <T> void awaitAll(String goal, List<T> subjects, BiConsumer<T, Runnable> attempt) {
    Set<T> left = new LinkedHashSet<>(subjects);
    Runnable tryAll =
        () -> List.copyOf(left).forEach(one -> attempt.accept(one, () -> left.remove(one)));
    int[] starts = {fleet.starts()};
    Runnable afterRestart =
        () -> {
          if (fleet.starts() > starts[0] && notReady().isEmpty()) {
            starts[0] = fleet.starts();
            tryAll.run();
          }
        };
    Cancellable again = world.loop().every(STEP, afterRestart);
    tryAll.run();
    await("each of these " + goal, () -> left);
    again.cancel();
  }

  private void await(String goal, Supplier<Collection<?>> missing) {
    long deadline = world.now() + PATIENCE;
    while (!missing.get().isEmpty() && world.now() < deadline) {
      world.runFor(STEP);
    }
    Promise.RECOVERY.require(
        missing.get().isEmpty(), "waited 30 s for %s: %s", goal, missing.get());
  }

  private List<Integer> everyNode() {
    return IntStream.of(world.layout().members()).boxed().toList();
  }
}
