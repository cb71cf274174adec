package io.tidemark.simulator.world;

/**
 * Passes a machine's messages in and out, one at a time. It takes a core while it does, as the
 * tunnels of the machines that we measured do.
 */
final class NetworkCard {
  private final Machine machine;
  private long busyUntil;

  NetworkCard(Machine machine) {
    this.machine = machine;
  }

  /** Returns when a message that comes to the card at that time is through. */
  long pass(long time, long realBytes) {
    double wakeUpNanos = isBusy(time) ? 0 : Costs.CARD_WAKE_UP_NANOS;
    double nanos =
        (wakeUpNanos + Costs.CARD_MESSAGE_NANOS + realBytes * Costs.CARD_BYTE_NANOS)
            * machine.slowdown();
    machine.use(Usage.NETWORK_CPU_NANOS, (long) nanos);
    busyUntil = Math.max(busyUntil, time) + (long) (nanos / 1_000);
    return busyUntil;
  }

  boolean isBusy(long time) {
    return time < busyUntil;
  }
}
