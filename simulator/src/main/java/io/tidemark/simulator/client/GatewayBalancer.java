package io.tidemark.simulator.client;

import io.tidemark.event.Event;
import io.tidemark.event.Receipts;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.check.SimulatedGateway;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.Consumer;

/** Sends a batch to its producer's gateway, and to others of the region until one has saved it. */
public final class GatewayBalancer {
  private static final long TIMEOUT_MICROS = 500 * Micros.MILLI;
  private static final long RESEND_AFTER_MICROS = 100 * Micros.MILLI;
  private static final int MAX_ATTEMPTS = 20;

  private final SimulatedCluster nodes;
  private final Loop loop;
  private final RandomDraws draws;

  public GatewayBalancer(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.loop = nodes.world().loop();
    this.draws = draws;
  }

  /** {@code done} is given the first receipts that are no reason to send again. */
  public void send(SimulatedGateway gateway, List<Event> batch, Consumer<Receipts> done) {
    send(gateway.machine().isUp() ? gateway : another(gateway), batch, done, 1);
  }

  private void send(
      SimulatedGateway gateway, List<Event> batch, Consumer<Receipts> done, int attempt) {
    boolean[] settled = {attempt == MAX_ATTEMPTS};
    Runnable resend =
        () -> {
          if (!settled[0]) {
            settled[0] = true;
            send(another(gateway), batch, done, attempt + 1);
          }
        };
    Cancellable timeout = loop.schedule(TIMEOUT_MICROS, resend);
    gateway.submit(
        batch,
        receipts -> {
          timeout.cancel();
          if (SimulatedProducer.isWorthResending(receipts.usual())) {
            loop.schedule(RESEND_AFTER_MICROS, resend);
          } else if (!settled[0]) {
            done.accept(receipts);
          }
        });
  }

  private SimulatedGateway another(SimulatedGateway gateway) {
    List<SimulatedGateway> others =
        nodes.gateways().stream()
            .filter(one -> one != gateway && one.region() == gateway.region())
            .filter(one -> one.machine().isUp())
            .toList();
    return others.isEmpty() ? gateway : draws.pick(others);
  }
}
