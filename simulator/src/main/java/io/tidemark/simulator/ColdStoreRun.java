package io.tidemark.simulator;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.host.Disk;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives any seed a cold store that keeps failing, and nodes that soon leave their history to it.
 * The seed's own checks then show that this delays nothing, and loses nothing.
 */
final class ColdStoreRun {
  private static final Logger LOG = LoggerFactory.getLogger(ColdStoreRun.class);

  /** Uploads come every six horizons, and a node keeps about five. */
  private static final long MAX_HORIZON_MICROS = 2 * Micros.SECOND;

  /** Long enough for the first files to be deleted. */
  private static final long AGEING_MICROS = 25 * Micros.SECOND;

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;
  private Cancellable next = Cancellable.NOTHING;
  private Optional<ColdStoreHarm> harm = Optional.empty();

  ColdStoreRun(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
  }

  /** Settings with a store, and with a short horizon. */
  static Settings settings(Settings usual, RandomDraws draws) {
    Map<String, String> all = usual.toMap();
    all.put("horizon", Micros.format(Math.min(usual.horizonMicros(), MAX_HORIZON_MICROS)));
    all.put("cold", "file:/simulated");
    all.put("keep_local", Micros.format(draws.pick(0, 0, 1, 3) * Micros.SECOND));
    if (usual.keepMicros() > 0 && usual.keepMicros() < AGEING_MICROS && draws.oneIn(2)) {
      all.put("keep", Micros.format(draws.between(10, 30) * Micros.SECOND));
    }
    return Settings.of(all);
  }

  /** So small that a light load closes files, and fills objects and pages. */
  Map<SizeLimit, Integer> sizes() {
    return Map.of(
        SizeLimit.RECENT_HISTORY_MARGIN_SECONDS, 1,
        SizeLimit.ARCHIVE_SEGMENT_BYTES, (int) draws.roughly(256, 4 << 10),
        SizeLimit.COLD_PIECE_BYTES, (int) draws.roughly(4 << 10, 1 << 20),
        SizeLimit.COLD_OBJECT_BYTES, (int) draws.roughly(1 << 10, 1 << 18),
        SizeLimit.COLD_PAGE_REFS, (int) draws.between(2, 4),
        SizeLimit.COLD_CACHE_BYTES, (int) draws.roughly(1, 1 << 20));
  }

  /** From now on the store also loses and garbles objects. */
  void harm(RandomDraws harmDraws, boolean losesArchivesForGood) {
    harm = Optional.of(new ColdStoreHarm(world, harmDraws, losesArchivesForGood));
    harm.get().start();
  }

  /** Lets history grow old under load, and then has the store's troubles begin. */
  void age() {
    world.runFor(draws.between(0, AGEING_MICROS / 2));
    change();
    world.runFor(draws.between(0, AGEING_MICROS));
  }

  private void change() {
    Trouble trouble = draws.oneIn(2) ? Trouble.NONE : draws.pick(List.of(Trouble.values()));
    LOG.info("The cold store's trouble is {}", trouble);
    world.store().suffer(trouble);
    next =
        world.loop().schedule(draws.roughly(300 * Micros.MILLI, 10 * Micros.SECOND), this::change);
  }

  void heal() {
    next.cancel();
    harm.ifPresent(ColdStoreHarm::heal);
    world.store().suffer(Trouble.NONE);
  }

  /** Whether some node has left both entries and windows to the store. */
  static boolean hasOnlyCopies(World world) {
    Set<SeriesKind> kinds = EnumSet.noneOf(SeriesKind.class);
    try {
      Disk disk = world.machine(world.layout().owners(0)[0]).disk().snapshot();
      for (SeriesId id : Catalog.list(disk)) {
        if (!Catalog.open(disk, id).coverage().cold().isEmpty()) {
          kinds.add(id.kind());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return kinds.size() == SeriesKind.values().length;
  }

  /** Why the store does not have all that a node had at that time; nothing if it has. */
  List<String> unstored(int node, long micros) {
    if (!world.machine(node).isUp()) {
      return List.of("it is down");
    }
    ColdStatus status = nodes.status(node).cold().orElseThrow();
    return status.storedBeforeMicros() >= micros && status.problems().isEmpty()
        ? List.of()
        : List.of(status.toString());
  }
}
