package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's holds, which follow its records. Each partition has one of its own, which is left to
 * lapse unless its topic is deleted. Whichever task gets the partition next looks for that hold,
 * and goes on at the node that has it. So it covers the records of a rebalance or a short outage.
 * All other nodes have the same holds, as {@link SpareHolds}.
 *
 * <p>One more hold has the same name in all of a connector's tasks. It covers the partitions that
 * are yet to come, also where a task has none so far. Tasks with other topics move it too, so there
 * may also be a {@link TopicsHold}.
 */
final class MovingHold {
  private static final Logger LOG = LoggerFactory.getLogger(MovingHold.class);
  private static final long PERIOD_MICROS = 100 * Micros.MILLI;
  private static final long PASS_ON_PERIOD_MICROS = 500 * Micros.MILLI;
  private static final long CHANGE_NODE_AFTER_MICROS = 2 * Micros.SECOND;

  /** Only records show whether a node takes them again, and a try that fails delays them. */
  private static final long RETURN_AFTER_MICROS = 60 * Micros.SECOND;

  /** What one node has of these holds: how many, and the earliest. */
  private record Found(int count, long fromMicros) {}

  private record Lift(int node, String name) {}

  private final TidemarkClient client;
  private final String connector;
  private final Set<String> names = new HashSet<>();
  private final SpareHolds spares = new SpareHolds();
  private final Set<Lift> unanswered = ConcurrentHashMap.newKeySet();
  private CompletableFuture<Void> lifting = CompletableFuture.completedFuture(null);
  private final HeldPartitions heldPartitions;
  private final HeldPartitions heldOfLeftTopics;
  private final LeftTopics left;
  private @Nullable TopicsHold topics;
  private boolean holdsTopics;
  private volatile int node;
  private long fromMicros = Micros.NEVER;
  private long triedAtMicros = Micros.BEGINNING;
  private long passedOnAtMicros = Micros.BEGINNING;
  private String trouble = "";

  /** Whether {@link #node} was chosen because it reaches further back than the one before. */
  private boolean turned;

  /** The node's clock less {@link #monotonicMicros}, as of the holds' last move. */
  private long clockOffsetMicros;

  /** Since when the holds have not stood although some node answers. */
  private long searchingSinceMicros = Micros.NEVER;

  /** The nodes that would not take the holds, although they were given time. */
  private final Set<Integer> passedOver = new HashSet<>();

  /** When the task last left or chose each node because records were not taken. */
  private final Map<Integer, Long> changedAtMicros = new HashMap<>();

  /** {@code connector} is the same for all of a connector's tasks, and after a restart. */
  MovingHold(TidemarkClient client, String connector) {
    this.client = client;
    this.connector = connector;
    this.heldPartitions = new HeldPartitions(client, this::nameOf);
    this.heldOfLeftTopics = new HeldPartitions(client, this::nameOf);
    this.left = new LeftTopics(client, sharedName());
    this.node = usualNode();
    names.add(sharedName());
    spares.add(client.layout().holders(node));
  }

  /**
   * For a task that reads the {@code listed} topics, or if there are none, those of the pattern.
   */
  void coverTopics(Set<String> listed, String pattern) {
    String which = listed.isEmpty() ? "~" + pattern : String.join(",", new TreeSet<>(listed));
    String name = "kafka/" + Long.toHexString(KeyHash.hash(connector + "/" + which)) + "-topics";
    topics = new TopicsHold(name, listed, pattern);
  }

  /** The next task may have other topics, so the hold for these gives way to {@link LeftTopics}. */
  void close() {
    if (topics != null) {
      var note = new LeftTopics.Note(topics.name(), topics.awaited());
      if (note.pattern().isEmpty() || left.leave(client.layout().nodes(MemberState.ACTIVE), note)) {
        liftEverywhere(topics.name());
      }
      sendLifts();
      lifting.join();
    }
  }

  private void liftEverywhere(String name) {
    for (int each : client.layout().nodes(MemberState.ACTIVE)) {
      unanswered.add(new Lift(each, name));
    }
  }

  /** Decides whether this round of moves has the hold for the topics. */
  private void reviewTopics(long nowMicros) {
    TopicsHold hold = topics;
    if (hold == null) {
      return;
    }
    holdsTopics = hold.isNeeded();
    if (holdsTopics) {
      unanswered.removeIf(lift -> lift.name().equals(hold.name()));
    }
    if (hold.isToBeLifted(nowMicros) && !holdsTopics) {
      liftEverywhere(hold.name());
    }
  }

  /** A search goes only by {@link #names}, since the one for the topics comes and goes. */
  private List<String> moved() {
    List<String> all = new ArrayList<>(names);
    if (holdsTopics) {
      all.add(requireNonNull(topics).name());
    }
    return all;
  }

  void assigned(TopicPartition partition) {
    names.add(nameOf(partition));
    unanswered.removeIf(lift -> lift.name().equals(nameOf(partition)));
    spares.forgetAnswers();
    fromMicros = Micros.NEVER;
    searchingSinceMicros = Micros.NEVER;
  }

  void revoked(TopicPartition partition) {
    names.remove(nameOf(partition));
  }

  /** For revoked partitions that no task will get. A node that misses this is told again. */
  void lift(Set<TopicPartition> deleted) {
    deleted.forEach(partition -> liftEverywhere(nameOf(partition)));
    if (!deleted.isEmpty()) {
      sendLifts();
      lifting.join();
    }
  }

  private void sendLifts() {
    unanswered.removeIf(lift -> client.layout().state(lift.node()) != MemberState.ACTIVE);
    CompletableFuture<?>[] calls =
        unanswered.stream()
            .map(
                lift ->
                    client
                        .liftHold(lift.node(), lift.name())
                        .thenRun(() -> unanswered.remove(lift)))
            .toArray(CompletableFuture<?>[]::new);
    lifting =
        CompletableFuture.allOf(calls).orTimeout(1, TimeUnit.SECONDS).exceptionally(missed -> null);
  }

  /**
   * Fails unless each of those partitions has a hold, of whichever task, and each of the {@link
   * LeftTopics} too. For any thread.
   */
  CompletableFuture<Void> requireFor(Set<TopicPartition> all, KafkaOffsets kafka) {
    TopicsHold hold = topics;
    CompletableFuture<Void> held = heldPartitions.require(all, node);
    if (hold != null) {
      held = held.whenComplete((done, failure) -> hold.update(all, failure == null));
    }
    CompletableFuture<Void> leftAreHeld =
        left.matcher()
            .map(kafka::partitionsOf)
            .orElse(CompletableFuture.completedFuture(Set.of()))
            .thenCompose(found -> heldOfLeftTopics.require(found, node));
    return CompletableFuture.allOf(held, leftAreHeld);
  }

  String nameOf(TopicPartition partition) {
    long topic = KeyHash.hash(connector + "/" + partition.topic());
    return "kafka/" + Long.toHexString(topic) + "-" + partition.partition();
  }

  String sharedName() {
    return "kafka/" + Long.toHexString(KeyHash.hash(connector));
  }

  int node() {
    return node;
  }

  /** Whether {@link #node} should still take the event, whatever other nodes have said. */
  boolean covers(Event event) {
    return event.stamp() != null && event.stamp().earliest() >= fromMicros;
  }

  /** Whether a spare should still take the event. If so, that is {@link #node} from now on. */
  boolean turnsToSpareFor(Event event) {
    return event.stamp() != null && turnsToSpareThatReaches(event.stamp().earliest());
  }

  /**
   * {@link #node} did not take the event, though it may still take holds: its clock may be wrong,
   * or its disk full. The spares get their turns, if they cover the event as well as it did.
   */
  void leaveAfterFailureOf(Event event) {
    int failed = node;
    if (event.stamp() != null
        && stands()
        && turnsToSpareThatReaches(Math.max(event.stamp().earliest(), fromMicros))) {
      changedAtMicros.put(failed, triedAtMicros);
      changedAtMicros.put(node, triedAtMicros);
    }
  }

  private long changedAtMicros(int each) {
    return changedAtMicros.getOrDefault(each, Long.MIN_VALUE);
  }

  private boolean turnsToSpareThatReaches(long timeMicros) {
    Optional<Integer> spare =
        spares.takeOneThatReaches(timeMicros, Comparator.comparingLong(this::changedAtMicros));
    if (spare.isPresent()) {
      node = spare.get();
      turned = true;
      fromMicros = Micros.NEVER;
    }
    return spare.isPresent();
  }

  /** How far back the holds reach, while they stand. */
  long fromMicros() {
    return fromMicros;
  }

  boolean stands() {
    return fromMicros != Micros.NEVER;
  }

  /**
   * The present by the clock of {@link #node}, once the holds have stood. A hold that followed the
   * worker's clock would hold nothing back if that were fast.
   */
  long nodeTimeMicros() {
    return monotonicMicros() + clockOffsetMicros;
  }

  static long monotonicMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
  }

  /** Why it last failed to stand, if it has. */
  String trouble() {
    return trouble;
  }

  /**
   * A new hold stops the frontier where it is, or where the last run left it. {@code nowMicros} is
   * monotonic.
   */
  void moveTo(long wantedMicros, long nowMicros) {
    if (nowMicros < triedAtMicros + PERIOD_MICROS) {
      return;
    }
    triedAtMicros = nowMicros;
    left.refresh(client.layout().nodes(MemberState.ACTIVE));
    left.forEachMissedLift((each, name) -> unanswered.add(new Lift(each, name)));
    reviewTopics(nowMicros);
    if (!unanswered.isEmpty() && lifting.isDone()) {
      sendLifts();
    }
    if (client.layout().state(node) != MemberState.ACTIVE) {
      node = usualNode();
      spares.add(client.layout().holders(node));
      fromMicros = Micros.NEVER;
    }
    if (stands()) {
      int usual = usualNode();
      boolean isRested = changedAtMicros(usual) <= nowMicros - RETURN_AFTER_MICROS;
      node = isRested && spares.isKnownToReach(usual, wantedMicros) ? usual : node;
      moveSpares(wantedMicros);
      place(wantedMicros);
      passOn(wantedMicros, nowMicros);
    } else {
      search(nowMicros);
      // Also while no node stands: those that restart get their holds back as soon as they can.
      moveSpares(Micros.BEGINNING);
    }
  }

  /** A node that the task can't reach may still run, and its holds would stall all finals. */
  private void passOn(long wantedMicros, long nowMicros) {
    if (!stands() || nowMicros < passedOnAtMicros + PASS_ON_PERIOD_MICROS) {
      return;
    }
    passedOnAtMicros = nowMicros;
    for (int spare : spares.unmoved()) {
      client.advanceHolds(node, spare, moved(), wantedMicros);
    }
    unanswered.stream()
        .collect(groupingBy(Lift::node, mapping(Lift::name, toList())))
        .forEach((other, lifted) -> client.advanceHolds(node, other, lifted, Long.MAX_VALUE));
  }

  private void moveSpares(long wantedMicros) {
    if (stands()) {
      spares.add(client.layout().nodes(MemberState.ACTIVE));
    }
    spares.move(
        client.layout(),
        node,
        names.size(),
        spare -> holdAll(spare, wantedMicros).thenApply(MovingHold::reachedByAll));
  }

  private static long reachedByAll(List<Held> answers) {
    return answers.stream()
        .mapToLong(held -> held instanceof Held.At at ? at.from() : Micros.NEVER)
        .max()
        .orElse(Micros.NEVER);
  }

  /** The holds go where they reach furthest back. A node that may have them is waited for. */
  private void search(long nowMicros) {
    int[] active = client.layout().nodes(MemberState.ACTIVE);
    Map<Integer, Found> answers = ask(active);
    if (answers.isEmpty()) {
      // This worker is cut off, or the cluster is down. Neither is a reason to leave the node.
      searchingSinceMicros = Micros.NEVER;
      return;
    }
    searchingSinceMicros = Math.min(searchingSinceMicros, nowMicros);
    boolean waitIsOver = nowMicros - searchingSinceMicros >= CHANGE_NODE_AFTER_MICROS;
    boolean missed =
        turned ? !answers.containsKey(node) : !hasAll(answers) && answers.size() < active.length;
    if (!waitIsOver && missed) {
      return;
    }
    answers.forEach(
        (each, found) -> {
          if (found.count() > 0) {
            spares.add(each);
          }
        });
    // Any other node has let its frontier go. But records without stamps must not grow too old.
    if (nowMicros - searchingSinceMicros < client.layout().settings().horizonMicros() / 2) {
      answers.keySet().removeIf(each -> !spares.includes(each));
      if (answers.isEmpty()) {
        return;
      }
    }
    Found here = answers.get(node);
    boolean stays = here != null && here.count() == names.size() && !passedOver.contains(node);
    int chosen = stays ? node : best(answers);
    if (chosen != node && !trouble.isEmpty()) {
      LOG.warn("The hold moves to {}. {}", client.layout().cluster().name(chosen), trouble);
    }
    node = chosen;
    place(Micros.BEGINNING);
    if (!stands() && waitIsOver) {
      passedOver.add(node);
      if (passedOver.containsAll(answers.keySet())) {
        passedOver.clear();
      }
    }
  }

  private boolean hasAll(Map<Integer, Found> answers) {
    return answers.values().stream().anyMatch(found -> found.count() == names.size());
  }

  private int best(Map<Integer, Found> answers) {
    Layout layout = client.layout();
    int usual = usualNode();
    return answers.keySet().stream()
        .min(
            Comparator.<Integer, Boolean>comparing(passedOver::contains)
                .thenComparingLong(each -> requireNonNull(answers.get(each)).fromMicros())
                .thenComparing(
                    each -> layout.cluster().region(each) != layout.cluster().region(usual))
                .thenComparingInt(each -> Math.floorMod(each - usual, layout.cluster().size())))
        .orElseThrow();
  }

  private int usualNode() {
    Layout layout = client.layout();
    int[] near = layout.nodesIn(layout.cluster().region(client.homeNode()));
    near = near.length > 0 ? near : layout.nodes(MemberState.ACTIVE);
    return near[Math.floorMod(connector.hashCode(), near.length)];
  }

  /** Leaves out the nodes that do not answer. */
  private Map<Integer, Found> ask(int... nodes) {
    Map<Integer, CompletableFuture<List<OptionalLong>>> calls = new HashMap<>();
    IntStream.of(nodes)
        .forEach(each -> calls.put(each, forAll(names, name -> client.findHold(each, name))));
    Map<Integer, Found> answers = new HashMap<>();
    calls.forEach(
        (each, call) -> {
          try {
            var found =
                call.join().stream().flatMapToLong(OptionalLong::stream).summaryStatistics();
            answers.put(each, new Found((int) found.getCount(), found.getMin()));
          } catch (CompletionException e) {
            noteTrouble(each, String.valueOf(e.getCause()));
          }
        });
    return answers;
  }

  private void place(long wantedMicros) {
    fromMicros = Micros.NEVER;
    try {
      var clock = client.readClock(node).orTimeout(1, TimeUnit.SECONDS);
      long earliest = Micros.NEVER;
      for (Held held : holdAll(node, wantedMicros).join()) {
        if (held instanceof Held.Not not) {
          noteTrouble(node, not.why().detail());
          return;
        }
        earliest = Math.min(earliest, ((Held.At) held).from());
      }
      OptionalLong passed = clock.join();
      if (passed.isEmpty()) {
        noteTrouble(node, "It does not know the time.");
        return;
      }
      clockOffsetMicros = passed.getAsLong() - monotonicMicros();
      fromMicros = earliest;
      searchingSinceMicros = Micros.NEVER;
      passedOver.clear();
      turned = false;
      trouble = "";
    } catch (CompletionException e) {
      noteTrouble(node, String.valueOf(e.getCause()));
    }
  }

  private static <T> CompletableFuture<List<T>> forAll(
      Collection<String> holds, Function<String, CompletableFuture<T>> call) {
    List<CompletableFuture<T>> calls = holds.stream().map(call).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .orTimeout(1, TimeUnit.SECONDS)
        .thenApply(all -> calls.stream().map(CompletableFuture::join).toList());
  }

  private void noteTrouble(int at, String why) {
    trouble = client.layout().cluster().name(at) + ": " + why;
  }

  private CompletableFuture<List<Held>> holdAll(int at, long wantedMicros) {
    // A record may be dated 1970, which the client takes for another unit. Any frontier is later.
    long fromMicros = Micros.mistakenUnit(wantedMicros).isPresent() ? 0 : wantedMicros;
    return forAll(moved(), name -> client.holdAsFarAs(at, name, fromMicros));
  }
}
