package io.tidemark.simulator.fault;

import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.List;

/** When faults strike, and whom. */
public final class FaultSchedule {
  private final World world;
  private final Nemesis nemesis;
  private final RandomDraws draws;

  public FaultSchedule(World world, Nemesis nemesis, RandomDraws draws) {
    this.world = world;
    this.nemesis = nemesis;
    this.draws = draws;
  }

  /**
   * Faults that overlap freely. Most fall on one lane's holders, and some follow each other within
   * a round trip, since the deep bugs need several blows in one place.
   */
  public void chaos(List<Fault> faults, long durationMicros) {
    int size = world.machines().size();
    int[] focus = world.layout().holders(draws.below(size));
    long meanGap = draws.roughly(durationMicros / 40, durationMicros / 6);
    long longest = draws.roughly(durationMicros / 6, durationMicros);
    long at = draws.between(0, 2 * Micros.SECOND);
    while (at < durationMicros) {
      Fault fault = draws.pick(faults);
      int node = draws.oneIn(4) ? draws.below(size) : draws.pick(focus);
      boolean brief = draws.oneIn(4) || fault == Fault.CLUSTER_CRASH;
      long drawn =
          brief ? draws.roughly(Micros.MILLI, Micros.SECOND) : draws.roughly(longest / 10, longest);
      long lasting = drawn + storyMicros(fault);
      long longer = fault == Fault.HUNG_DISK && draws.oneIn(2) ? DiskTrouble.LONG_HANG_MICROS : 0;
      if (fault == Fault.OLD_DISK) {
        world.loop().schedule(draws.between(0, at), () -> nemesis.backUp(node));
      }
      world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting + longer));
      at += draws.between(0, draws.oneIn(3) ? 200 * Micros.MILLI : 3 * meanGap);
    }
  }

  private static long storyMicros(Fault fault) {
    return switch (fault) {
      case CHANGING_PARTNERS -> AlternatingQuorums.LENGTH_MICROS;
      case REPLACED_MACHINE -> ReplacedMachine.LENGTH_MICROS;
      case LOST_OWNERS -> LostOwners.LENGTH_MICROS;
      case ATTRITION -> RollingHolderFailures.LENGTH_MICROS;
      default -> 0;
    };
  }

  /** Brief faults on any node, far enough apart for the cluster to become whole in between. */
  public void occasionally(List<Fault> faults, long durationMicros) {
    long at = 0;
    while (!faults.isEmpty() && at < durationMicros) {
      at += draws.between(Micros.SECOND, 8 * Micros.SECOND);
      Fault fault = draws.pick(faults);
      int node = draws.below(world.machines().size());
      long lasting = draws.roughly(10 * Micros.MILLI, 2 * Micros.SECOND);
      world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting));
    }
  }

  /** Two faults at a time, one on each of two nodes, at once or within the time of a takeover. */
  public void inPairs(List<Fault> faults, List<Integer> nodes, long durationMicros) {
    long at = draws.between(0, Micros.SECOND);
    while (at < durationMicros) {
      long lasting = draws.between(200 * Micros.MILLI, 6 * Micros.SECOND);
      for (int node : draws.shuffled(nodes).subList(0, 2)) {
        Fault fault = draws.pick(faults);
        world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting));
        at += draws.oneIn(2) ? 0 : draws.between(0, 600 * Micros.MILLI);
      }
      at += lasting + draws.between(4 * Micros.SECOND, 5 * Micros.SECOND);
    }
  }

  /** One fault at a time in one region, each after the last has been got over. */
  public void singly(List<Fault> faults, int region, long durationMicros) {
    long at = draws.between(0, Micros.SECOND);
    while (at < durationMicros) {
      Fault fault = draws.pick(faults);
      int node = draws.pick(world.layout().nodesIn(region));
      long lasting = draws.between(200 * Micros.MILLI, 6 * Micros.SECOND);
      world.loop().schedule(at, () -> nemesis.strike(fault, node, lasting));
      at += lasting + draws.between(3 * Micros.SECOND, 4 * Micros.SECOND);
    }
  }
}
