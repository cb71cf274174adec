package io.tidemark.gateway;

import io.tidemark.clock.NarrowedClock;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.ingest.Ingest;
import io.tidemark.time.Cancellable;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The gateways that are connected to a node. Without any, it does nothing. Call it on the loop. */
public final class ConnectedGateways {
  private final Host host;
  private final NarrowedClock clock;
  private final Ingest ingest;
  private final Set<GatewaySession> sessions = new LinkedHashSet<>();
  private Cancellable watch = Cancellable.NOTHING;
  private boolean hadAny;

  public ConnectedGateways(Host host, NarrowedClock clock, Ingest ingest) {
    this.host = host;
    this.clock = clock;
    this.ingest = ingest;
  }

  /**
   * Serves a connection that has proved to be a gateway's.
   *
   * @param name the gateway's. Each name has one vote on the time
   */
  public GatewayLink.Listener accept(String name, GatewayLink link, ProducerGuard guard) {
    if (sessions.isEmpty()) {
      watch =
          host.loop()
              .every(
                  Timing.REFRESH_MICROS, () -> List.copyOf(sessions).forEach(GatewaySession::tick));
    }
    var session = new GatewaySession(host, clock, ingest, name, link, guard, this::remove);
    sessions.add(session);
    hadAny = true;
    return session;
  }

  /** Whether gateways are connected, and this node has no other producers. */
  public boolean areTheOnlyProducers() {
    return !sessions.isEmpty() && !ingest.hasOwnProducers();
  }

  /** Whether one has connected since this node started. */
  public boolean hadAny() {
    return hadAny;
  }

  /** One for each connection, by name. */
  public List<GatewayStatus> status() {
    return sessions.stream()
        .map(GatewaySession::status)
        .sorted(Comparator.comparing(GatewayStatus::name))
        .toList();
  }

  private void remove(GatewaySession session) {
    sessions.remove(session);
    if (sessions.isEmpty()) {
      watch.cancel();
    }
  }
}
