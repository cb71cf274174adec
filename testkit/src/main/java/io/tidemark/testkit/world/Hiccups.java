package io.tidemark.testkit.world;

import static io.tidemark.time.Micros.MILLI;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** Stops a machine again and again. journal/sluggish-nodes.md has the measured lengths. */
public final class Hiccups implements Cancellable {
  /** The share of their time that busy cloud machines lost, in each twentieth of all samples. */
  private static final int[] STOLEN_PERCENT = {
    1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 4, 6, 8, 11, 14, 19, 26, 42
  };

  /** One in so many of them always lost the most. */
  private static final int ALWAYS_ROBBED_ONE_IN = 100;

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

  /** Other tenants take a share that changes every few seconds, in stops that grow with it. */
  public static Hiccups neighbours(SimulatedMachine machine) {
    Neighbours others = new Neighbours(machine);
    return new Hiccups(machine, 0, others::stopMicros, others::runMicros);
  }

  private static final class Neighbours {
    private final SimulatedMachine machine;
    private final SplittableRandom random;

    /** Apart from the stops, so that two runs that are compared have the same spells. */
    private final SplittableRandom spells;

    private int percent = STOLEN_PERCENT[STOLEN_PERCENT.length - 1];
    private long changesAtMicros;

    Neighbours(SimulatedMachine machine) {
      this.machine = machine;
      random = machine.random.split();
      spells = new SplittableRandom(machine.node());
      boolean always = spells.nextInt(ALWAYS_ROBBED_ONE_IN) == 0;
      changesAtMicros = always ? Micros.NEVER : machine.world.nowMicros();
    }

    long stopMicros() {
      if (machine.world.nowMicros() >= changesAtMicros) {
        percent = STOLEN_PERCENT[spells.nextInt(STOLEN_PERCENT.length)];
        changesAtMicros += spells.nextLong(3, 25) * Micros.SECOND;
      }
      long micros = random.nextLong((random.nextInt(20) == 0 ? 5 : 1) * longestUsualStopMicros());
      machine.card.stop(micros);
      return micros;
    }

    long runMicros() {
      return random.nextLong(longestUsualStopMicros() * (100 - percent) / percent);
    }

    private long longestUsualStopMicros() {
      return 2 * MILLI + percent * MILLI / 5;
    }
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
