package io.tidemark.server.launch;

import io.tidemark.host.SimulatedClock;
import io.tidemark.server.runtime.FaultControls;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.Credentials;
import io.tidemark.server.transport.Impairments;
import io.tidemark.time.Micros;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A simulated node's clock and network, ready to be broken. Each fault is logged. */
final class SimulatedFaults extends BreakableClock implements FaultControls {
  private final Impairments network;
  private final @Nullable SecurityConfig security;

  SimulatedFaults(
      String name, SimulatedClock clock, Impairments network, @Nullable SecurityConfig security) {
    super(name, clock);
    this.network = network;
    this.security = security;
  }

  @Override
  public @Nullable SSLContext peerTrust() {
    return security == null ? null : Credentials.trusting(security.authority());
  }

  @Override
  public void cut(Set<Integer> victims) {
    LOG.info("{}: Nodes cut off from the rest: {}.", name, victims.size());
    network.cut(victims);
  }

  @Override
  public void slow(long micros) {
    LOG.info("{}: Messages take {} ms longer.", name, micros / Micros.MILLI);
    network.slow(micros);
  }
}
