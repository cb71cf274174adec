package io.tidemark.testkit.world;

import static io.tidemark.time.Micros.MILLI;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Stops a machine again and again. journal/sluggish-nodes.md has the measured lengths. */
public final class Hiccups implements Cancellable {
  /** The share of their time that busy cloud machines lost, in each twentieth of all samples. */
  private static final int[] STOLEN_PERCENT = {
    1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 4, 6, 8, 11, 14, 19, 26, 42
  };

  /** One in so many of them always lost the most. */
  private static final int ALWAYS_ROBBED_ONE_IN = 100;

  /** What a machine lost for each core that it kept busy, on each tenth of some crowded hosts. */
  private static final int[] STOLEN_PERCENT_PER_CORE = {15, 18, 20, 25, 30, 30, 40, 60, 90, 150};

  private static final int MOST_STOLEN_PERCENT = 64;

  /** A write wakes several threads and the host, and each of them waits for a core. */
  private static final long DISK_MICROS_PER_PERCENT = 300;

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
    return robbed(machine, new Neighbours(machine), 200);
  }

  /**
   * The host takes more as the machine does more, and some hosts far more than others. So work that
   * is moved brings its trouble along. It needs a {@link CostModel}. See journal/noisy-hosts.md.
   */
  public static Hiccups crowdedHost(SimulatedMachine machine) {
    return robbed(machine, new CrowdedHost(machine), 800);
  }

  private static Hiccups robbed(
      SimulatedMachine machine, IntSupplier stolenPercent, long stopMicrosPerPercent) {
    Theft theft = new Theft(machine, stolenPercent, stopMicrosPerPercent);
    return new Hiccups(machine, 0, theft::stopMicros, theft::runMicros);
  }

  private static final class Neighbours implements IntSupplier {
    private final World world;

    /** Apart from the stops, so that two runs that are compared have the same spells. */
    private final SplittableRandom spells;

    private int percent = STOLEN_PERCENT[STOLEN_PERCENT.length - 1];
    private long changesAtMicros;

    Neighbours(SimulatedMachine machine) {
      world = machine.world;
      spells = new SplittableRandom(machine.node());
      boolean always = spells.nextInt(ALWAYS_ROBBED_ONE_IN) == 0;
      changesAtMicros = always ? Micros.NEVER : world.nowMicros();
    }

    @Override
    public int getAsInt() {
      if (world.nowMicros() >= changesAtMicros) {
        percent = STOLEN_PERCENT[spells.nextInt(STOLEN_PERCENT.length)];
        changesAtMicros += spells.nextLong(3, 25) * Micros.SECOND;
      }
      return percent;
    }
  }

  private static final class CrowdedHost implements IntSupplier {
    private final SimulatedMachine machine;
    private final SplittableRandom spells;
    private final int usualPercentPerCore;
    private double percentPerCore;
    private long changesAtMicros;
    private long countedAtMicros;
    private long countedNanos;
    private int percent = 1;

    CrowdedHost(SimulatedMachine machine) {
      this.machine = machine;
      spells = machine.random.split();
      usualPercentPerCore = STOLEN_PERCENT_PER_CORE[spells.nextInt(STOLEN_PERCENT_PER_CORE.length)];
      changesAtMicros = machine.world.nowMicros();
      countedAtMicros = changesAtMicros;
      countedNanos = workNanos();
    }

    @Override
    public int getAsInt() {
      long now = machine.world.nowMicros();
      if (now >= changesAtMicros) {
        percentPerCore = usualPercentPerCore * spells.nextDouble(0.6, 1.4);
        changesAtMicros += spells.nextLong(3, 25) * Micros.SECOND;
      }
      if (now - countedAtMicros >= Micros.SECOND) {
        double cores = (workNanos() - countedNanos) / 1e3 / (now - countedAtMicros);
        percent = (int) Math.max(1, Math.min(MOST_STOLEN_PERCENT, cores * percentPerCore));
        machine
            .disk()
            .setDelay(SimulatedDisk.USUAL_DELAY_MICROS + percent * DISK_MICROS_PER_PERCENT);
        countedAtMicros = now;
        countedNanos = workNanos();
      }
      return percent;
    }

    private long workNanos() {
      return machine.used(MachineUsage.CPU_NANOS) + machine.used(MachineUsage.NETWORK_CPU_NANOS);
    }
  }

  /** Takes a share of the time, in stops that grow with that share. */
  private static final class Theft {
    private final SimulatedMachine machine;
    private final IntSupplier stolenPercent;
    private final long stopMicrosPerPercent;
    private final SplittableRandom random;
    private int percent;

    Theft(SimulatedMachine machine, IntSupplier stolenPercent, long stopMicrosPerPercent) {
      this.stopMicrosPerPercent = stopMicrosPerPercent;
      this.machine = machine;
      this.stolenPercent = stolenPercent;
      random = machine.random.split();
    }

    long stopMicros() {
      percent = stolenPercent.getAsInt();
      long micros = random.nextLong((random.nextInt(20) == 0 ? 5 : 1) * longestUsualStopMicros());
      machine.card.stop(micros);
      return micros;
    }

    long runMicros() {
      return random.nextLong(longestUsualStopMicros() * (100 - percent) / percent);
    }

    private long longestUsualStopMicros() {
      return 2 * MILLI + percent * stopMicrosPerPercent;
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
