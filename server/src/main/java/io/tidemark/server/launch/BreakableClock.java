package io.tidemark.server.launch;

import io.tidemark.host.SimulatedClock;
import io.tidemark.server.runtime.ClockControls;
import io.tidemark.time.Micros;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A simulated clock, ready to be broken. Each fault is logged. */
class BreakableClock implements ClockControls {
  static final Logger LOG = LoggerFactory.getLogger("Fault");

  final String name;
  private final SimulatedClock clock;

  BreakableClock(String name, SimulatedClock clock) {
    this.name = name;
    this.clock = clock;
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
}
