package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.ScrubProgress;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Host;
import io.tidemark.node.NodeStatus;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Damages or deletes a closed history file, or makes it unreadable, and restarts nothing. The node
 * has to find that out by itself. Its disk counts as lost only until it has the range again and all
 * nodes say that they are whole.
 */
final class HistoryHarm {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryHarm.class);
  private static final long WATCH_MICROS = 100 * Micros.MILLI;
  private static final Pattern FILE =
      Pattern.compile(
          "(?<folder>history/(?<kind>lane|archive)-(?<number>\\d+)/)"
              + "(?:.*/(?<from>-?\\d+)_(?<until>-?\\d+)_.*\\.history|(?<open>-?\\d+)\\.open)");

  enum Kind {
    FLIPPED_BYTE,
    DELETED,
    BAD_SECTOR,
    /** Until the fault is over. */
    UNREADABLE
  }

  /**
   * What was done.
   *
   * @param process the one that ran then, and {@code atMicros} is by its clock
   * @param damages as {@link FaultAllowances#timesDamaged} was then
   */
  private record Harm(
      Kind kind,
      Matcher name,
      List<SimulatedDisk.FileVersion> file,
      Host process,
      long atMicros,
      int damages) {
    boolean isToLane() {
      return name.group("kind").equals("lane");
    }

    SeriesId series() {
      int number = Integer.parseInt(name.group("number"));
      return isToLane() ? SeriesId.lane(number) : SeriesId.archive(number);
    }
  }

  private final SimulatedCluster nodes;
  private final World world;
  private final FaultAllowances allowances;
  private final DiskDamage damage;
  private final RandomDraws draws;

  HistoryHarm(SimulatedCluster nodes, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.allowances = nodes.allowances();
    this.damage = damage;
    this.draws = draws;
  }

  /** Returns the cure, but most harm has none. */
  Runnable strike(int node) {
    SimulatedMachine machine = world.machine(node);
    SimulatedDisk disk = machine.disk();
    List<String> files =
        disk.paths().stream()
            .filter(one -> one.endsWith(".history") && disk.size(one) > 0)
            .toList();
    if (!machine.isUp() || files.isEmpty() || !damage.mayDamage(node)) {
      LOG.info("Spared: it does not run, has no closed file, or its lanes have no disk to lose");
      return () -> {};
    }
    String path = draws.pick(files);
    Kind kind = draws.pick(List.of(Kind.values()));
    return strike(node, path, kind, draws.between(0, disk.size(path) - 1));
  }

  Runnable strike(int node, String path, Kind kind, long offset) {
    SimulatedMachine machine = world.machine(node);
    SimulatedDisk disk = machine.disk();
    LOG.info("{} at byte {} of {}", kind, offset, path);
    Runnable cure = () -> {};
    switch (kind) {
      case FLIPPED_BYTE -> disk.corrupt(path, offset);
      case DELETED -> disk.lose(path);
      case BAD_SECTOR -> disk.spoilSectors(path, offset, offset + 512);
      case UNREADABLE -> cure = disk.spoilSectors(path, 0, Long.MAX_VALUE);
    }
    Matcher name = FILE.matcher(path);
    if (!name.matches()) {
      throw new IllegalStateException(path + " is not named as a history file is.");
    }
    if (name.group("kind").equals("lane")) {
      allowances.harmedLane(node, Integer.parseInt(name.group("number")));
    }
    Host process = machine.host();
    watch(
        new Harm(
            kind,
            name,
            disk.syncedVersions(path::equals),
            process,
            process.loop().nowMicros(),
            allowances.timesDamaged(node)),
        allowances.harmedHistory(node));
    return cure;
  }

  private void watch(Harm harm, Runnable repaired) {
    world
        .loop()
        .schedule(
            WATCH_MICROS,
            () -> {
              if (isOver(harm) && nodes.isWhole()) {
                repaired.run();
              } else {
                watch(harm, repaired);
              }
            });
  }

  private boolean isOver(Harm harm) {
    int node = harm.process().self();
    SimulatedMachine machine = world.machine(node);
    if (!machine.isUp() || machine.isPaused() || !nodes.status(node).whole()) {
      return false;
    }
    if (!isLeft(harm, machine.disk())) {
      return true;
    }
    if (!mustHaveBeenFound(harm, machine.host(), nodes.status(node))) {
      return false;
    }
    if (harm.kind() == Kind.UNREADABLE || !mustHaveAll(harm) || isCold(harm, machine.disk())) {
      return true;
    }
    Promise.WHOLE_HAS_ITS_HISTORY.require(
        inNoOtherFile(harm, machine.disk())
            .without(nodes.leftToColdStore(node, harm.series()))
            .isEmpty(),
        "node %d is whole, though %s is still %s",
        node,
        harm.name().group(),
        harm.kind());
    // Until its disk says so too, a restart would count on the file again.
    return false;
  }

  private static boolean isLeft(Harm harm, SimulatedDisk disk) {
    if (harm.kind() != Kind.DELETED) {
      return disk.syncedVersions(harm.name().group()::equals).equals(harm.file());
    }
    return !inNoOtherFile(harm, disk).isEmpty();
  }

  private static Ranges inNoOtherFile(Harm harm, SimulatedDisk disk) {
    if (harm.kind() != Kind.DELETED) {
      return Ranges.of(rangeOf(harm.name()));
    }
    List<Range> files =
        disk.paths().stream()
            .filter(path -> path.startsWith(harm.name().group("folder")))
            .map(FILE::matcher)
            .filter(Matcher::matches)
            .map(HistoryHarm::rangeOf)
            .toList();
    return Ranges.of(rangeOf(harm.name())).without(new Ranges(files));
  }

  /** Whether the disk says that all that the harm took is left to the cold store. */
  private static boolean isCold(Harm harm, SimulatedDisk disk) {
    try {
      Ranges cold = Catalog.open(disk.snapshot(), harm.series()).coverage().cold();
      return inNoOtherFile(harm, disk).without(cold).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Range rangeOf(Matcher name) {
    return name.group("open") != null
        ? new Range(Long.parseLong(name.group("open")), Micros.NEVER)
        : new Range(Long.parseLong(name.group("from")), Long.parseLong(name.group("until")));
  }

  /** A start looks for every file. Otherwise this goes by what status says of the scrub. */
  private static boolean mustHaveBeenFound(Harm harm, Host process, NodeStatus status) {
    ScrubProgress scrub = harm.isToLane() ? status.laneScrub() : status.archiveScrub();
    return process == harm.process()
        ? scrub.ageMicros().orElse(Long.MAX_VALUE) < process.loop().nowMicros() - harm.atMicros()
        : harm.kind() == Kind.DELETED || scrub.ageMicros().isPresent();
  }

  /** Not if the range may have been given up, or an older disk has taken this one's place. */
  private boolean mustHaveAll(Harm harm) {
    Layout layout = world.layout();
    int node = harm.process().self();
    int number = Integer.parseInt(harm.name().group("number"));
    return layout.founding().settings().keepMicros() == 0
        && !allowances.mayHaveGivenUpHistory()
        && allowances.timesDamaged(node) == harm.damages()
        && layout.version() == world.machine(node).host().layout().version()
        && IntStream.of(harm.isToLane() ? layout.holders(number) : layout.owners(number))
            .anyMatch(one -> one == node);
  }
}
