package io.tidemark.simulator.client;

import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.ResultBlock;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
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

  private final SimulatedCluster nodes;
  private final World world;
  private final Interest interest;
  private final Map<Integer, List<ResultBlock>> finals = new HashMap<>();
  private final NavigableMap<Long, Long> completeAt = new TreeMap<>();
  private final Map<Long, Delivery> lastDeliveries = new HashMap<>();
  private Subscription subscription;
  private HedgedReads reads;
  private long fromMicros;

  public SimulatedSubscriber(
      SimulatedCluster nodes, Interest interest, long fromMicros, HedgedReads reads) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.interest = interest;
    this.fromMicros = world.layout().settings().windowOf(fromMicros);
    subscribe(reads, Position.at(this.fromMicros));
  }

  public void moveTo(HedgedReads other) {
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
    subscription.cancel();
    Position position = subscription.position();
    for (int partition = 0; partition < world.layout().partitions(); partition++) {
      nodes
          .answers()
          .followed(
              new Query.Finals(partition, fromMicros, interest.stage(), interest.keys()),
              finals.getOrDefault(partition, List.of()),
              position.next(partition));
    }
    finals.clear();
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    lastDeliveries.put(block.window(), new Delivery(block.partition(), owner));
    finals.computeIfAbsent(block.partition(), partition -> new ArrayList<>()).add(block);
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    List<ResultBlock> delivered = finals.getOrDefault(block.partition(), List.of());
    Promise.GAPLESS_SUBSCRIPTIONS.require(
        delivered.isEmpty() || delivered.get(delivered.size() - 1).window() < block.window(),
        "%s came after its final",
        block);
  }

  @Override
  public void onCompleteBefore(long window) {
    completeAt.putIfAbsent(window, world.nowMicros());
  }

  /** One that has fallen behind {@code keep}, or comes to lost windows, goes on after them. */
  @Override
  public void onEnd(Answer why) {
    if (why instanceof Answer.Removed removed) {
      goOnFrom(removed.oldestWindow());
    } else if (why instanceof Answer.Lost lost) {
      nodes.requireAccepted(lost);
      Promise.GAPLESS_SUBSCRIPTIONS.require(
          lost.fromMicros() == completeBeforeMicros(), "%s came before earlier finals", lost);
      goOnFrom(lost.untilMicros());
    }
  }

  private void goOnFrom(long window) {
    close();
    fromMicros = Math.max(window, completeBeforeMicros());
    subscribe(reads, Position.at(fromMicros));
  }

  private void subscribe(HedgedReads through, Position position) {
    reads = through;
    subscription = new Subscription(reads, interest, position, this);
  }
}
