package io.tidemark.simulator.fault;

import io.tidemark.host.SimulatedClock;
import io.tidemark.simulator.check.SimulatedGateway;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.Consumer;

/** What can go wrong with one gateway. */
public enum GatewayFault {
  KILL,
  POWER_CUT,
  SHUTDOWN,
  PAUSE,
  /** It stands still for a few slots at a time. */
  STARVE,
  CUT,
  SLOW,
  /** Its time daemon may slew its stopwatch at any pace, and says so. */
  SLEW,
  CLOCK_WIDEN,
  /** This and all that follow make its wall clock lie. */
  CLOCK_JUMP,
  CLOCK_FREEZE,
  CLOCK_DRIFT,
  /** The worst witness: tight, and too slightly wrong to be caught. */
  CLOCK_SLIGHTLY_WRONG,
  /** Its stopwatch stops with it, and half the time its wall clock too. */
  SUSPEND;

  private static final long HOUR = 3_600 * Micros.SECOND;

  public boolean isLie() {
    return compareTo(CLOCK_JUMP) >= 0;
  }

  /** Returns what ends the fault. */
  public Runnable begin(World world, SimulatedGateway gateway, RandomDraws draws) {
    SimulatedMachine machine = gateway.machine();
    return switch (this) {
      case KILL -> endedBy(machine::kill, machine::start);
      case POWER_CUT -> endedBy(machine::crash, machine::start);
      case SHUTDOWN ->
          endedBy(
              gateway::shutDown,
              () -> {
                machine.kill();
                machine.start();
              });
      case PAUSE -> endedBy(machine::pause, machine::resume);
      case STARVE -> machine.starve(draws.between(1, 80) * Micros.MILLI, 20 * Micros.MILLI)::cancel;
      case CUT -> endedBy(() -> gateway.setIsolated(true), () -> gateway.setIsolated(false));
      case SLOW ->
          endedBy(
              () -> gateway.setSlowness(draws.roughly(Micros.MILLI, 500 * Micros.MILLI)),
              () -> gateway.setSlowness(0));
      case SLEW -> {
        machine.monotonic().allowAnySlew();
        machine.monotonic().slew(draws.pick(-1, 1) * 83_333L, 200 * Micros.MILLI);
        yield () -> machine.monotonic().slew(0, 0);
      }
      case CLOCK_WIDEN ->
          endedBy(
              () -> machine.clock().widen(draws.roughly(150 * Micros.MILLI, 10 * Micros.SECOND)),
              gateway::repairClock);
      case CLOCK_JUMP -> {
        long small = draws.roughly(Micros.MILLI, 3 * Micros.SECOND);
        yield lie(gateway, clock -> clock.jump(draws.pick(List.of(HOUR, -HOUR, small, -small))));
      }
      case CLOCK_FREEZE -> lie(gateway, SimulatedClock::freeze);
      case CLOCK_DRIFT ->
          lie(gateway, clock -> clock.drift(draws.pick(500_000, -500_000, 5_000, -5_000)));
      case CLOCK_SLIGHTLY_WRONG ->
          misset(
              world,
              gateway,
              draws.pick(-1, 1) * draws.roughly(2 * Micros.MILLI, 150 * Micros.MILLI));
      case SUSPEND -> suspend(world, gateway, draws.oneIn(2));
    };
  }

  /** Makes the clock claim, with no doubt at all, a time that is off by so much. */
  public static Runnable misset(World world, SimulatedGateway gateway, long errorMicros) {
    return lie(
        gateway,
        clock -> {
          clock.widen(0);
          clock.jump(world.nowMicros() + errorMicros - clock.read().earliest());
        });
  }

  private static Runnable suspend(World world, SimulatedGateway gateway, boolean stale) {
    SimulatedMachine machine = gateway.machine();
    long since = world.nowMicros();
    machine.suspend();
    return () -> {
      if (stale) {
        gateway.noteLie();
        gateway.noteBothClocksLie();
        machine.clock().jump(since - world.nowMicros());
        world.loop().schedule(Micros.SECOND, gateway::repairClock);
      }
      machine.resume();
    };
  }

  private static Runnable lie(SimulatedGateway gateway, Consumer<SimulatedClock> how) {
    gateway.noteLie();
    how.accept(gateway.machine().clock());
    return gateway::repairClock;
  }

  private static Runnable endedBy(Runnable fault, Runnable repair) {
    fault.run();
    return repair;
  }
}
