package io.tidemark.simulator.client;

import io.tidemark.history.Ranges;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Follows finals through one node at a time, and takes its position with it when it moves. */
public final class SimulatedSubscriber implements Subscription.Listener {
  /** The finals of one partition and window, as they came from one of its owners. */
  public record Delivery(int partition, int owner) {}

  private static final long PAUSE_MICROS = 1_200 * Micros.MILLI;

  private final SimulatedCluster nodes;
  private final World world;
  private final Interest interest;
  private final Map<Integer, List<ResultBlock>> finals = new HashMap<>();
  private final Map<Integer, Ranges> incomplete = new HashMap<>();
  private final NavigableMap<Long, Long> completeAt = new TreeMap<>();
  private final Map<Long, Delivery> lastDeliveries = new HashMap<>();
  private Subscription subscription;
  private HedgedReads reads;
  private long fromMicros;
  private Optional<SimulatedSubscriber> companion = Optional.empty();

  public SimulatedSubscriber(
      SimulatedCluster nodes, Interest interest, long fromMicros, HedgedReads reads) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.interest = interest;
    this.fromMicros = world.layout().settings().windowOf(fromMicros);
    subscribe(reads, Position.at(this.fromMicros));
  }

  /**
   * Adds a subscriber of other keys in the same client, so that the two share answers. It moves and
   * closes with this one, and pauses for long enough to fall behind it.
   */
  public void addSlowCompanion(KeyFilter keys) {
    var other = new SimulatedSubscriber(nodes, interest.withKeys(keys), fromMicros, reads);
    companion = Optional.of(other);
    world
        .loop()
        .every(
            3 * PAUSE_MICROS,
            () -> {
              other.subscription.pause();
              world.loop().schedule(PAUSE_MICROS, () -> other.subscription.resume());
            });
  }

  public void moveTo(HedgedReads other) {
    companion.ifPresent(one -> one.moveTo(other));
    subscription.cancel();
    subscribe(other, subscription.position());
  }

  /** All windows before this have been delivered. */
  public long completeBeforeMicros() {
    return subscription.position().window();
  }

  /** How long after a window's end the last of its finals came, or has not come so far. */
  public long lagMicros(long windowEndMicros) {
    Map.Entry<Long, Long> complete = completeAt.ceilingEntry(windowEndMicros);
    return (complete == null ? world.nowMicros() : complete.getValue()) - windowEndMicros;
  }

  /** The finals of that window that came last, if it had any. */
  public Optional<Delivery> lastDelivery(long window) {
    return Optional.ofNullable(lastDeliveries.get(window));
  }

  /** Ends the subscription, and hands in all that it delivered for checking. */
  public void close() {
    companion.ifPresent(SimulatedSubscriber::close);
    handIn();
  }

  private void handIn() {
    subscription.cancel();
    Position position = subscription.position();
    for (int partition = 0; partition < world.layout().partitions(); partition++) {
      Ranges passed = Ranges.of(fromMicros, Math.max(fromMicros, position.next(partition)));
      Ranges excused = incomplete.getOrDefault(partition, Ranges.NONE);
      nodes
          .answers()
          .followed(
              partition,
              interest,
              passed.without(excused),
              finals.getOrDefault(partition, List.of()).stream()
                  .filter(block -> !excused.contains(block.window()))
                  .toList());
    }
    finals.clear();
  }

  @Override
  public void onIncompleteWindows(int partition, IncompleteSpan windows) {
    incomplete.merge(
        partition, Ranges.of(windows.fromMicros(), windows.untilMicros()), Ranges::with);
  }

  @Override
  public void onIncomplete(ResultBlock block, int owner) {
    List<ResultBlock> delivered =
        finals.computeIfAbsent(block.partition(), partition -> new ArrayList<>());
    Promise.GAPLESS_SUBSCRIPTIONS.require(
        incomplete.getOrDefault(block.partition(), Ranges.NONE).contains(block.window())
            && isAfterAllDelivered(block),
        "%s came unannounced, twice or out of order",
        block);
    delivered.add(block);
  }

  private boolean isAfterAllDelivered(ResultBlock block) {
    List<ResultBlock> before = finals.getOrDefault(block.partition(), List.of());
    return before.isEmpty() || before.get(before.size() - 1).window() < block.window();
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    lastDeliveries.put(block.window(), new Delivery(block.partition(), owner));
    finals.computeIfAbsent(block.partition(), partition -> new ArrayList<>()).add(block);
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    Promise.GAPLESS_SUBSCRIPTIONS.require(
        isAfterAllDelivered(block), "%s came after its final", block);
  }

  @Override
  public void onCompleteBefore(long window) {
    completeAt.putIfAbsent(window, world.nowMicros());
  }

  /** One that has fallen behind {@code keep}, or ends at incomplete windows, goes on after them. */
  @Override
  public void onEnd(Answer why) {
    if (why instanceof Answer.Removed removed) {
      goOnFrom(removed.oldestWindow());
    } else if (why instanceof Answer.Lost lost) {

      Promise.GAPLESS_SUBSCRIPTIONS.require(
          lost.fromMicros() == completeBeforeMicros(), "%s came before earlier finals", lost);
      goOnFrom(lost.untilMicros());
    }
  }

  private void goOnFrom(long window) {
    handIn();
    fromMicros = Math.max(window, completeBeforeMicros());
    subscribe(reads, Position.at(fromMicros));
  }

  private void subscribe(HedgedReads through, Position position) {
    reads = through;
    subscription = new Subscription(reads, interest, position, this);
  }
}
