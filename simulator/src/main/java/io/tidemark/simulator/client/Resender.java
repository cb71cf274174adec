package io.tidemark.simulator.client;

import io.tidemark.event.Event;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Sends the last events from before a disaster again, as a producer does that replays its outbox.
 * Their first copies may be lost, or left on some owners only.
 */
public final class Resender {
  private static final int MOST_EVENTS = 40;

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;
  private final List<Cancellable> planned = new ArrayList<>();

  public Resender(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
  }

  /** Each comes again within two horizons of its stamp, and often at the very end of those. */
  public void resendNewest() {
    List<Event> newest =
        nodes.replication().events().stream()
            .sorted(Comparator.comparingLong(event -> -event.savedStamp().earliest()))
            .limit(MOST_EVENTS)
            .toList();
    for (Event event : newest) {
      long lastMicros =
          event.savedStamp().earliest() + 2 * world.layout().settings().horizonMicros();
      long leftMicros = Math.max(0, lastMicros - world.nowMicros());
      long delayMicros = draws.oneIn(4) ? leftMicros : draws.between(0, leftMicros);
      planned.add(world.loop().schedule(delayMicros, () -> send(event)));
    }
  }

  public void stop() {
    planned.forEach(Cancellable::cancel);
  }

  private void send(Event first) {
    Event again =
        new Event(
            first.id(),
            first.key(),
            first.kind(),
            first.amount(),
            first.device(),
            world.nowMicros(),
            null,
            first.fields());
    nodes.submit(draws.pick(world.layout().members()), List.of(again), receipts -> {});
  }
}
