package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.clock.Clock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.history.History;
import io.tidemark.history.NodeConditions;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.lane.Frontier;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.route.FeedPosition;
import io.tidemark.route.FeedSink;
import io.tidemark.route.Feeds;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One owner on a simulated machine, fed by a script that is as unruly as the feeds' promise allows.
 */
final class OwnerFixture implements Clock {
  final World world;
  final SimulatedMachine machine;
  final Settings settings;
  final SplittableRandom random;
  final List<Feed> feeds = new ArrayList<>();
  final ClusterProgress progress;

  Owner owner;

  /** The owner learns of them when it starts. */
  AcceptedLosses losses = AcceptedLosses.NONE;

  boolean caughtUp = true;
  long removedBefore = Micros.BEGINNING;
  long passed = Micros.BEGINNING;
  int feedsOpened;

  private final List<Event> saved = new ArrayList<>();

  OwnerFixture(long seed, Settings settings, long memoryBudget, List<Event> events) {
    this(seed, settings, memoryBudget, events, host -> host);
  }

  /** {@code spy} may wrap the host that the owner gets. */
  OwnerFixture(
      long seed,
      Settings settings,
      long memoryBudget,
      List<Event> events,
      UnaryOperator<Host> spy) {
    this.settings = settings;
    world = new World(seed, Cluster.standard(1, settings));
    machine = world.machine(0);
    progress = new ClusterProgress(world.layout());
    random = world.random();
    saved.addAll(events);
    machine.setMemoryBudget(memoryBudget);
    world.boot(
        host -> {
          feeds.clear();
          Host spied = spy.apply(host);
          History history = History.open(spied);
          history.restoreRemoved(Micros.NEVER);

          owner =
              new Owner(
                  spied, this, Feed::new, new FailureDetector(host), progress, history, losses);
          history.start(new NodeConditions(node -> false, node -> false, () -> false));
          return (from, message) -> {};
        });
  }

  OwnerFixture(List<Event> events) {
    this(1, Settings.DEFAULTS, 64 << 20, events);
  }

  /** The feed of the shards that give finals, once it is open. */
  Feed feed() {
    Supplier<Optional<Feed>> live =
        () -> feeds.stream().filter(feed -> feed.sink.maySlowIngest()).findFirst();
    assertThat(world.runUntil(() -> live.get().isPresent(), Micros.SECOND)).isTrue();
    return live.get().orElseThrow();
  }

  /** Gives every feed, those of recomputations too, all it needs until the archive has no gap. */
  void fillGaps(long frontier) {
    assertThat(missingAfterFillingGaps(frontier)).isEmpty();
  }

  /** The same for ten seconds at most. Returns what the owner then says it lacks. */
  List<String> missingAfterFillingGaps(long frontier) {
    for (int second = 0;
        second < 10 && (second < 2 || !owner.missingHistory().isEmpty());
        second++) {
      List.copyOf(feeds).forEach(feed -> feed.deliver(frontier, frontier, 1));
      world.runFor(Micros.SECOND);
    }
    return owner.missingHistory();
  }

  /** Delivers all events before the frontier, some after it, and some again, in any order. */
  void advanceTo(long frontier) {
    feed().deliver(frontier, frontier + random.nextLong(1 + 3 * settings.horizonMicros()), 0.5);
    world.runFor(random.nextLong(100 * Micros.MILLI));
  }

  /** Delivers all events before {@code until}, whatever the frontier, and lets the owner finish. */
  void settle(long frontier, long until) {
    feed().deliver(frontier, until, 1);
    world.runFor(2 * Micros.SECOND);
  }

  void settle(long frontier) {
    settle(frontier, frontier);
  }

  /** Restarts the owner, as the record of a loss does. */
  void accept(AcceptedLosses accepted) {
    machine.kill();
    losses = accepted;
    machine.start();
  }

  /** No feed that is opened from now on brings it. */
  void lose(Event event) {
    saved.remove(event);
  }

  /** What the partitions' state takes of the budget. */
  long heldBytes() {
    return machine.host().memory().heldBytes(MemoryBudget.Use.STATE);
  }

  List<String> spillFiles() {
    return machine.disk().paths().stream().filter(path -> path.startsWith("spill/")).toList();
  }

  /** Overwrites all that has been spilled with zeros, as if the disk had lost those writes. */
  void loseSpills() throws IOException {
    assertThat(spillFiles()).isNotEmpty();
    for (String path : spillFiles()) {
      int length = (int) machine.disk().size(path);
      machine.disk().open(path).write(0, new byte[length], 0, length);
    }
  }

  int partitionOf(String key) {
    return world.layout().partitionOf(key);
  }

  int partitions() {
    return world.layout().partitions();
  }

  /** The list gets the answer when it comes. */
  List<Answer> askLater(Query query, long waitMicros) {
    List<Answer> answers = new ArrayList<>();
    owner.ask(query, "reader", waitMicros, answers::add);
    return answers;
  }

  Answer ask(Query query, long waitMicros) {
    List<Answer> answers = askLater(query, waitMicros);
    assertThat(world.runUntil(() -> !answers.isEmpty(), waitMicros + Micros.SECOND)).isTrue();
    return answers.get(0);
  }

  <T extends Answer> T ask(Query query, Class<T> expected) {
    Answer answer = ask(query, 0);
    assertThat(answer).isInstanceOf(expected);
    return expected.cast(answer);
  }

  Result result(String key, long window) {
    return ask(new Query.KeyResult(partitionOf(key), key, window), Answer.OneResult.class).result();
  }

  /** All results before {@code until}, as a subscriber gets them. */
  List<Result> finals(long until) {
    List<Result> results = new ArrayList<>();
    for (int partition = 0; partition < partitions(); partition++) {
      for (long from = Micros.BEGINNING; from < until; ) {
        Answer.Blocks answer =
            (Answer.Blocks)
                ask(
                    new Query.Finals(partition, from, Stage.FINAL, KeyFilter.ALL),
                    60 * Micros.SECOND);
        assertThat(answer.nextMicros()).isGreaterThan(from);
        answer.blocks().forEach(block -> results.addAll(block.toList()));
        from = answer.nextMicros();
      }
    }
    return results;
  }

  /** Follows the cursors through pages of random sizes. */
  List<Pair> pairs(String key, long window, Grade grade, String authorization) {
    return pairs(key, window, grade, authorization, false, false);
  }

  List<Pair> pairs(
      String key,
      long window,
      Grade grade,
      String authorization,
      boolean unpaired,
      boolean events) {
    List<Pair> pairs = new ArrayList<>();
    String cursor = null;
    do {
      int limit = 1 + random.nextInt(3 + pairs.size());
      Answer.PairPage page =
          ask(
              new Query.Pairs(
                  partitionOf(key),
                  key,
                  window,
                  grade,
                  authorization,
                  cursor,
                  limit,
                  unpaired,
                  events),
              Answer.PairPage.class);
      assertThat(page.isFinal()).isTrue();
      assertThat(page.pairs().size())
          .isBetween(page.next() != null ? limit : cursor != null ? 1 : 0, limit);
      pairs.addAll(page.pairs());
      cursor = page.next();
    } while (cursor != null);
    return pairs;
  }

  @Override
  public Stamp trusted() {
    return null;
  }

  @Override
  public String distrustReason() {
    return "The script has no clock.";
  }

  @Override
  public long passedMicros() {
    return passed;
  }

  final class Feed implements Feeds {
    final long from;
    final FeedSink sink;

    /** Whether this one has not caught up, whatever the others have. */
    boolean lags;

    int[] stragglers = {};
    long barrier;

    private final BitSet delivered = new BitSet();
    private long frontier = Micros.BEGINNING;

    Feed(PartitionSet partitions, FeedPosition from, FeedSink sink) {
      this.from = from.frontier().micros();
      this.sink = sink;
      feeds.add(this);
      feedsOpened++;
    }

    /** Events from the frontier up to {@code until} come with the given chance. */
    void deliver(long promised, long until, double chance) {
      if (removedBefore > Micros.BEGINNING) {
        sink.removedBefore(removedBefore);
      }
      List<Event> batch = new ArrayList<>();
      for (int i = 0; i < saved.size(); i++) {
        long earliest = saved.get(i).stamp().earliest();
        boolean owed = earliest >= from && !delivered.get(i);
        boolean comes =
            owed
                ? earliest < promised || earliest < until && random.nextDouble() < chance
                : random.nextInt(50) == 0;
        if (comes && earliest >= removedBefore) {
          batch.add(saved.get(i));
          delivered.set(i);
        }
      }
      Collections.shuffle(batch, new Random(random.nextLong()));
      batch.forEach(this::send);
      frontier = Math.max(frontier, promised);
      sink.frontier(frontier());
    }

    /**
     * Delivers the chosen events that have not come yet. They must include all before the frontier.
     */
    void deliverOnly(long promised, Predicate<Event> comes) {
      for (int i = delivered.nextClearBit(0); i < saved.size(); i = delivered.nextClearBit(i + 1)) {
        if (comes.test(saved.get(i))) {
          delivered.set(i);
          send(saved.get(i));
        }
      }
      frontier = Math.max(frontier, promised);
      sink.frontier(frontier());
    }

    private void send(Event event) {
      sink.events(partitionOf(event.key()), SavedBatch.of(List.of(event)));
      if (random.nextInt(20) == 0) {
        sink.frontier(frontier());
      }
    }

    @Override
    public Frontier frontier() {
      return new Frontier(frontier);
    }

    @Override
    public long passedBarrier() {
      return barrier;
    }

    @Override
    public boolean caughtUp() {
      return caughtUp && !lags;
    }

    @Override
    public int[] heldBackBy() {
      return stragglers;
    }

    @Override
    public void close() {
      feeds.remove(this);
    }
  }
}
