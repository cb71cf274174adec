package io.tidemark.server.runtime;

/** Ways to break the simulated clock of a node or a gateway. Any thread may call them. */
public interface ClockControls {
  void jumpClock(long micros);

  void driftClock(long partsPerMillion);

  void freezeClock();

  /** Sets the half-width that the clock declares. */
  void widenClock(long micros);

  void resetClock();
}
