package io.tidemark.testkit.world;

/**
 * Passes a machine's messages in and out, one at a time. It takes a core while it does, as the
 * tunnels of the machines that we measured do.
 */
final class NetworkCard {
  private final SimulatedMachine machine;
  private long busyUntilMicros;

  NetworkCard(SimulatedMachine machine) {
    this.machine = machine;
  }

  /** Returns when a message that comes to the card at that time is through. */
  long pass(long timeMicros, long realBytes) {
    double wakeUpNanos = isBusy(timeMicros) ? 0 : CostModel.CARD_WAKE_UP_NANOS;
    double nanos =
        (wakeUpNanos + CostModel.CARD_MESSAGE_NANOS + realBytes * CostModel.CARD_BYTE_NANOS)
            * machine.slowdown();
    machine.use(MachineUsage.NETWORK_CPU_NANOS, (long) nanos);
    busyUntilMicros = Math.max(busyUntilMicros, timeMicros) + (long) (nanos / 1_000);
    return busyUntilMicros;
  }

  void stop(long micros) {
    busyUntilMicros = Math.max(busyUntilMicros, machine.world.nowMicros()) + micros;
  }

  boolean isBusy(long timeMicros) {
    return timeMicros < busyUntilMicros;
  }
}
