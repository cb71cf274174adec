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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A simulated node's clock and network, ready to be broken. Each fault is logged. */
record SimulatedFaults(
    String name, SimulatedClock clock, Impairments network, @Nullable SecurityConfig security)
    implements FaultControls {
  private static final Logger LOG = LoggerFactory.getLogger("Fault");

  @Override
  public @Nullable SSLContext peerTrust() {
    return security == null ? null : Credentials.trusting(security.authority());
  }

  @Override
  public void jumpClock(long micros) {
    LOG.info("{}: The clock jumps by {} ms.", name, micros / Micros.MILLI);
    clock.jump(micros);
  }

  @Override
  public void driftClock(long partsPerMillion) {
    LOG.info("{}: The clock drifts by {} ppm.", name, partsPerMillion);
    clock.drift(partsPerMillion);
  }

  @Override
  public void freezeClock() {
    LOG.info("{}: The clock stands still.", name);
    clock.freeze();
  }

  @Override
  public void widenClock(long micros) {
    LOG.info("{}: The clock declares {} ms either way.", name, micros / Micros.MILLI);
    clock.widen(micros);
  }

  @Override
  public void resetClock() {
    LOG.info("{}: The clock is good again.", name);
    clock.reset();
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
