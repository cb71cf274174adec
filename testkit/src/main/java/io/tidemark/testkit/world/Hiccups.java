package io.tidemark.testkit.world;

import static io.tidemark.time.Micros.MILLI;

import io.tidemark.time.Cancellable;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** Stops a machine again and again. journal/sluggish-nodes.md has the measured lengths. */
public final class Hiccups implements Cancellable {
  private final SimulatedMachine machine;
  private final LongSupplier stoppedMicros;
  private final LongSupplier runningMicros;
  private Cancellable next;

  Hiccups(
      SimulatedMachine machine,
      long firstMicros,
      LongSupplier stoppedMicros,
      LongSupplier runningMicros) {
    this.machine = machine;
    this.stoppedMicros = stoppedMicros;
    this.runningMicros = runningMicros;
    next = machine.world.loop().schedule(firstMicros, this::stop);
  }

  /** The collector stops the process about every 5 s, and one time in forty for much longer. */
  public static Hiccups collections(SimulatedMachine machine) {
    SplittableRandom random = machine.random.split();
    return new Hiccups(
        machine,
        random.nextLong(5_000 * MILLI),
        () -> MILLI * (random.nextInt(40) == 0 ? random.nextLong(15, 60) : random.nextLong(6, 14)),
        () -> random.nextLong(3_000 * MILLI, 7_000 * MILLI));
  }

  /** Other tenants take a good half of the time, from the process and its network card alike. */
  public static Hiccups steal(SimulatedMachine machine) {
    SplittableRandom random = machine.random.split();
    return new Hiccups(
        machine,
        0,
        () -> {
          long micros = random.nextLong((random.nextInt(20) == 0 ? 50 : 10) * MILLI);
          machine.card.stop(micros);
          return micros;
        },
        () -> random.nextLong(10 * MILLI));
  }

  private void stop() {
    next = machine.world.loop().schedule(stoppedMicros.getAsLong(), this::run);
    machine.pause();
  }

  private void run() {
    next = machine.world.loop().schedule(runningMicros.getAsLong(), this::stop);
    machine.resume();
  }

  @Override
  public void cancel() {
    next.cancel();
    machine.resume();
  }
}
