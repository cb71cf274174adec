package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.host.SavedIdentity;
import io.tidemark.membership.SavedChanges;
import io.tidemark.simulator.check.ChangeChecker;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An operator's backups. Each has the disks of all nodes at one moment. */
final class Backups {
  /** A node that has joined since has an empty disk in it. */
  record Backup(
      long timeMicros, int changesOfMembers, List<Layout> layouts, List<SimulatedDisk> disks) {
    SimulatedDisk of(int node) {
      return node < disks.size() ? disks.get(node) : new SimulatedDisk(0);
    }

    @Override
    public String toString() {
      return "the backup of %d ms".formatted((timeMicros - World.EPOCH_MICROS) / Micros.MILLI);
    }
  }

  private final World world;
  private final RandomDraws draws;
  private final List<Backup> taken = new ArrayList<>();

  Backups(World world, RandomDraws draws) {
    this.world = world;
    this.draws = draws;
  }

  /** Whether any member's disk belongs to the cluster. */
  boolean hasAnyToTake() {
    try {
      for (int node : world.layout().members()) {
        if (SavedIdentity.read(
                    world.machine(node).disk().snapshot(path -> path.startsWith("founding/")))
                .number()
            != SavedIdentity.NONE) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void take() {
    if (!hasAnyToTake()) {
      return;
    }
    List<SimulatedDisk> disks =
        world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    int version =
        world.machines().stream()
            .flatMap(machine -> machine.findHost().stream())
            .filter(host -> world.layout().isMember(host.self()))
            .mapToInt(host -> ChangeChecker.changesOfMembers(host.layout()))
            .max()
            .orElseThrow();
    taken.add(
        new Backup(
            world.nowMicros(), version, disks.stream().flatMap(Backups::layoutOn).toList(), disks));
  }

  private static Stream<Layout> layoutOn(SimulatedDisk disk) {
    try {
      return SavedChanges.read(disk.snapshot(path -> path.startsWith("members/")))
          .map(SavedChanges::layout)
          .stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The operator would only have to empty the folders that were restored from them. */
  void discardThoseWith(Predicate<Layout> isGivenUp) {
    discardIf(backup -> backup.layouts().stream().anyMatch(isGivenUp));
  }

  /** The last are kept if no other is left. */
  private void discardIf(Predicate<Backup> isUseless) {
    if (!taken.stream().allMatch(isUseless)) {
      taken.removeIf(isUseless);
    }
  }

  /** Most often a recent one. */
  Backup any() {
    return taken.get(taken.size() - (int) draws.roughly(1, taken.size() + 1));
  }

  /** The world has one list of members, which can't go back when all the nodes do. */
  void discardThoseOfOtherMembers() {
    take();
    discardIf(
        backup -> backup.changesOfMembers() != ChangeChecker.changesOfMembers(world.layout()));
  }

  /** After a restore of all nodes, the older ones may be of a history that was given up. */
  void startOver() {
    taken.clear();
    take();
  }
}
