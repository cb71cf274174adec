package io.tidemark.simulator.client;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Query;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.fault.Dice;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends batches to any node, and sends again to any other, often without waiting to hear. */
public final class Producer {
  private static final int MOST_ATTEMPTS = 3;

  /** A burst fills whole pages of an owner, but is dear to check by brute force. */
  private static final int BATCHES_PER_BURST = 2_000;

  private final Fleet fleet;
  private final Loop loop;
  private final Merchants merchants;
  private final Dice dice;
  private boolean stopped;

  public Producer(Fleet fleet, Merchants merchants, Dice dice) {
    this.fleet = fleet;
    this.loop = fleet.world().loop();
    this.merchants = merchants;
    this.dice = dice;
  }

  /**
   * Sends a batch about every {@code meanGap}, and works under a hold about every {@code holdGap}.
   */
  public void start(long meanGap, long holdGap) {
    repeat(meanGap, () -> send(anyNode(), mixedBatch(), 1));
    repeat(Micros.SECOND, this::reuseAnId);
    repeat(holdGap, this::workUnderHold);
  }

  public void stop() {
    stopped = true;
  }

  private void repeat(long meanGap, Runnable task) {
    later(
        dice.between(0, 2 * meanGap),
        () -> {
          task.run();
          repeat(meanGap, task);
        });
  }

  private List<Event> mixedBatch() {
    long grace = fleet.world().layout().settings().grace();
    long from = loop.now() - dice.between(0, grace + 200 * Micros.MILLI);
    return Stream.generate(
            () ->
                switch (dice.below(16)) {
                  case 0, 1, 2 -> merchants.stamped(from);
                  case 3, 4 -> merchants.copy();
                  case 5 -> merchants.careless();
                  case 6 -> merchants.invalid();
                  default -> merchants.plain();
                })
        .limit(dice.oneIn(BATCHES_PER_BURST) ? dice.roughly(100, 2_000) : dice.roughly(1, 12))
        .toList();
  }

  private void send(int node, List<Event> batch, int attempt) {
    if (attempt == MOST_ATTEMPTS) {
      fleet.submit(node, batch, receipts -> {});
      return;
    }
    long patience = dice.oneIn(8) ? dice.between(0, 100 * Micros.MILLI) : 500 * Micros.MILLI;
    Cancellable timeout = later(patience, () -> send(anyNode(), batch, attempt + 1));
    fleet.submit(
        node,
        batch,
        receipts -> {
          timeout.cancel();
          List<Event> again =
              IntStream.range(0, batch.size())
                  .filter(i -> isWorthResending(receipts.get(i)))
                  .mapToObj(batch::get)
                  .toList();
          if (!again.isEmpty()) {
            later(0, () -> send(anyNode(), again, attempt + 1));
          }
        });
  }

  /**
   * Sends an id, a repeat of it, and then, just over two horizons later, a copy that counts again.
   * It looks that copy up at once, while its owners may be reading the repeat from their disks.
   */
  private void reuseAnId() {
    Settings settings = fleet.world().layout().settings();
    Event event = Event.authorization("reused" + loop.now(), merchants.key(), 1);
    int node = anyNode();
    long repeatAt = dice.between(0, 2 * settings.horizon());
    long againAt = repeatAt + 2 * settings.horizon() + dice.between(0, settings.window() / 4);
    fleet.submit(node, List.of(event), receipts -> {});
    later(repeatAt, () -> fleet.submit(node, List.of(event), receipts -> {}));
    later(againAt, () -> fleet.submit(node, List.of(event), receipts -> lookUp(event)));
  }

  private void lookUp(Event event) {
    Layout layout = fleet.world().layout();
    int partition = layout.partitionOf(event.key());
    Query find = new Query.FindEvent(partition, event.key(), event.kind(), event.id(), null);
    for (int owner : layout.owners(partition)) {
      fleet.asker(owner).ask(owner, find, 0, answer -> {});
    }
  }

  /** Sends old stamps to a node that was asked to wait for them. Now and then it never lifts. */
  private void workUnderHold() {
    int node = anyNode();
    long from = loop.now();
    String name = "hold-" + from;
    long work = dice.roughly(100 * Micros.MILLI, 3 * Micros.SECOND);
    fleet.call(node, service -> service.hold(name, from, "producer"));
    later(work, () -> send(node, List.of(merchants.stamped(from), merchants.stamped(from)), 1));
    if (fleet.world().layout().settings().horizon() > 5 * Micros.SECOND || !dice.oneIn(4)) {
      loop.schedule(
          work + Micros.MILLI,
          () -> fleet.call(node, service -> service.liftHold(name, "producer")));
    }
  }

  private static boolean isWorthResending(Receipt receipt) {
    return receipt instanceof Receipt.Unknown
        || receipt instanceof Receipt.Refused refused && refused.refusal().tryAnotherNode();
  }

  private Cancellable later(long delay, Runnable task) {
    return loop.schedule(
        delay,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  private int anyNode() {
    return dice.below(fleet.size());
  }
}
