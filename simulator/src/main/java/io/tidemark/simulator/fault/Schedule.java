package io.tidemark.simulator.fault;

import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.List;

/** When faults strike, and whom. */
public final class Schedule {
  private final World world;
  private final Nemesis nemesis;
  private final Dice dice;

  public Schedule(World world, Nemesis nemesis, Dice dice) {
    this.world = world;
    this.nemesis = nemesis;
    this.dice = dice;
  }

  /**
   * Faults that overlap freely. Most fall on one lane's holders, and some follow each other within
   * a round trip, since the deep bugs need several blows in one place.
   */
  public void chaos(List<Fault> faults, long duration) {
    int size = world.machines().size();
    int[] focus = world.layout().holders(dice.below(size));
    long meanGap = dice.roughly(duration / 40, duration / 6);
    long longest = dice.roughly(duration / 6, duration);
    long at = dice.between(0, 2 * Micros.SECOND);
    while (at < duration) {
      Fault fault = dice.pick(faults);
      int node = dice.oneIn(4) ? dice.below(size) : dice.pick(focus);
      boolean brief = dice.oneIn(4) || fault == Fault.CLUSTER_CRASH;
      long drawn =
          brief ? dice.roughly(Micros.MILLI, Micros.SECOND) : dice.roughly(longest / 10, longest);
      long lasting = drawn + storyMicros(fault);
      long longer = fault == Fault.HUNG_DISK && dice.oneIn(2) ? DiskTrouble.LONG_HANG_MICROS : 0;
      if (fault == Fault.OLD_DISK) {
        world.loop().schedule(dice.between(0, at), () -> nemesis.backUp(node));
      }
      world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting + longer));
      at += dice.between(0, dice.oneIn(3) ? 200 * Micros.MILLI : 3 * meanGap);
    }
  }

  private static long storyMicros(Fault fault) {
    return switch (fault) {
      case CHANGING_PARTNERS -> ChangingPartners.LENGTH;
      case REPLACED_MACHINE -> ReplacedMachine.LENGTH_MICROS;
      case LOST_OWNERS -> LostOwners.LENGTH_MICROS;
      case ATTRITION -> Attrition.LENGTH_MICROS;
      default -> 0;
    };
  }

  /** Brief faults on any node, far enough apart for the cluster to become whole in between. */
  public void occasionally(List<Fault> faults, long duration) {
    long at = 0;
    while (!faults.isEmpty() && at < duration) {
      at += dice.between(Micros.SECOND, 8 * Micros.SECOND);
      Fault fault = dice.pick(faults);
      int node = dice.below(world.machines().size());
      long lasting = dice.roughly(10 * Micros.MILLI, 2 * Micros.SECOND);
      world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting));
    }
  }

  /** One fault at a time in one region, each after the last has been got over. */
  public void singly(List<Fault> faults, int region, long duration) {
    long at = dice.between(0, Micros.SECOND);
    while (at < duration) {
      Fault fault = dice.pick(faults);
      int node = dice.pick(world.layout().nodesIn(region));
      long lasting = dice.between(200 * Micros.MILLI, 6 * Micros.SECOND);
      world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting));
      at += lasting + dice.between(3 * Micros.SECOND, 4 * Micros.SECOND);
    }
  }
}
