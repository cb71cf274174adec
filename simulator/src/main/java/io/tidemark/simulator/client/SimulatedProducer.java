package io.tidemark.simulator.client;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.query.Query;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends batches to any node, and sends again to any other, often without waiting to hear. */
public final class SimulatedProducer {
  private static final int MAX_ATTEMPTS = 3;
  private static final int USUAL_EVENTS = 12;

  /** A burst fills whole pages of an owner, but is dear to check by brute force. */
  private static final int BATCHES_PER_BURST = 2_000;

  private final SimulatedCluster nodes;
  private final Loop loop;
  private final EventGenerator generator;
  private final RandomDraws draws;
  private boolean stopped;

  public SimulatedProducer(SimulatedCluster nodes, EventGenerator generator, RandomDraws draws) {
    this.nodes = nodes;
    this.loop = nodes.world().loop();
    this.generator = generator;
    this.draws = draws;
  }

  /**
   * Sends a batch about every {@code meanGapMicros}, and works under a hold about every {@code
   * holdGapMicros}.
   */
  public void start(long meanGapMicros, long holdGapMicros) {
    repeat(meanGapMicros, () -> sendInRequests(anyNode(), mixedBatch()));
    if (!nodes.gateways().isEmpty()) {
      repeat(meanGapMicros, () -> sendThroughGateway(mixedBatch(), 1));
    }
    repeat(Micros.SECOND, this::reuseAnId);
    repeat(holdGapMicros, this::workUnderHold);
  }

  public void stop() {
    stopped = true;
  }

  private void repeat(long meanGapMicros, Runnable task) {
    later(
        draws.between(0, 2 * meanGapMicros),
        () -> {
          task.run();
          repeat(meanGapMicros, task);
        });
  }

  private List<Event> mixedBatch() {
    long grace = nodes.world().layout().settings().graceMicros();
    long from = loop.nowMicros() - draws.between(0, grace + 200 * Micros.MILLI);
    return Stream.generate(
            () ->
                switch (draws.below(16)) {
                  case 0, 1, 2 -> generator.stamped(from);
                  case 3, 4 -> generator.copy();
                  case 5 -> generator.careless();
                  case 6 -> generator.invalid();
                  default -> generator.plain();
                })
        .limit(
            draws.oneIn(BATCHES_PER_BURST)
                ? draws.roughly(100, 2_000)
                : draws.roughly(1, USUAL_EVENTS))
        .flatMap(generator::withTwin)
        .toList();
  }

  /** Where each byte stands for thousands, a burst in one piece would be far over any request. */
  private void sendInRequests(int node, List<Event> batch) {
    int most = nodes.world().costs() == null ? batch.size() : 2 * USUAL_EVENTS;
    send(node, batch.subList(0, Math.min(most, batch.size())), 1);
    if (batch.size() > most) {
      later(20 * Micros.MILLI, () -> sendInRequests(node, batch.subList(most, batch.size())));
    }
  }

  private void send(int node, List<Event> batch, int attempt) {
    send(
        done -> nodes.submit(node, batch, done),
        batch,
        attempt,
        again -> send(anyNode(), again, attempt + 1));
  }

  private void sendThroughGateway(List<Event> burst, int attempt) {
    List<Event> batch = burst.subList(0, Math.min(burst.size(), 2 * USUAL_EVENTS));
    send(
        done -> draws.pick(nodes.gateways()).submit(batch, done),
        batch,
        attempt,
        again -> sendThroughGateway(again, attempt + 1));
  }

  private void send(
      Consumer<Consumer<Receipts>> submit,
      List<Event> batch,
      int attempt,
      Consumer<List<Event>> resend) {
    if (attempt == MAX_ATTEMPTS) {
      submit.accept(receipts -> {});
      return;
    }
    long timeoutMicros = draws.oneIn(8) ? draws.between(0, 100 * Micros.MILLI) : 500 * Micros.MILLI;
    Cancellable timeout = later(timeoutMicros, () -> resend.accept(batch));
    submit.accept(
        receipts -> {
          timeout.cancel();
          List<Event> again =
              IntStream.range(0, batch.size())
                  .filter(i -> isWorthResending(receipts.get(i)))
                  .mapToObj(batch::get)
                  .toList();
          if (!again.isEmpty()) {
            later(0, () -> resend.accept(again));
          }
        });
  }

  /**
   * Sends an id, a repeat of it, and then, just over two horizons later, a copy that counts again.
   * Each has its own {@code sent}. It looks that copy up at once, while its owners may be reading
   * the repeat from their disks.
   */
  private void reuseAnId() {
    Settings settings = nodes.world().layout().settings();
    Event event = Event.authorization("reused" + loop.nowMicros(), generator.key(), 1);
    int node = anyNode();
    long repeatAt = draws.between(0, 2 * settings.horizonMicros());
    long againAt =
        repeatAt + 2 * settings.horizonMicros() + draws.between(0, settings.windowMicros() / 4);
    nodes.submit(node, sentNow(event), receipts -> {});
    later(repeatAt, () -> nodes.submit(node, sentNow(event), receipts -> {}));
    later(againAt, () -> nodes.submit(node, sentNow(event), receipts -> lookUp(event)));
  }

  private List<Event> sentNow(Event event) {
    return List.of(event.withSent(loop.nowMicros()));
  }

  private void lookUp(Event event) {
    Layout layout = nodes.world().layout();
    int partition = layout.partitionOf(event.key());
    Query find = new Query.FindEvent(partition, event.key(), event.kind(), event.id(), null);
    for (int owner : layout.owners(partition)) {
      nodes.querySender(owner).ask(owner, find, 0, answer -> {});
    }
  }

  /** Sends old stamps to a node that was asked to wait for them. Now and then it never lifts. */
  private void workUnderHold() {
    int node = anyNode();
    long from = loop.nowMicros();
    String name = "hold-" + from;
    long work = draws.roughly(100 * Micros.MILLI, 3 * Micros.SECOND);
    nodes.call(node, service -> service.hold(name, from, "producer"));
    later(work, () -> send(node, List.of(generator.stamped(from), generator.stamped(from)), 1));
    if (nodes.world().layout().settings().horizonMicros() > 5 * Micros.SECOND || !draws.oneIn(4)) {
      loop.schedule(
          work + Micros.MILLI,
          () -> nodes.call(node, service -> service.liftHold(name, "producer")));
    }
  }

  static boolean isWorthResending(Receipt receipt) {
    return receipt instanceof Receipt.Unknown
        || (receipt instanceof Receipt.Refused refused && refused.refusal().tryAnotherNode());
  }

  private Cancellable later(long delayMicros, Runnable task) {
    return loop.schedule(
        delayMicros,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  private int anyNode() {
    return draws.below(nodes.size());
  }
}
