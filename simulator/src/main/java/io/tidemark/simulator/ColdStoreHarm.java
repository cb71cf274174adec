package io.tidemark.simulator;

import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.Disk;
import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the cold store garble some writes for good, and lose pieces just after their manifests were
 * written. No node can have left such a piece to the store yet, and none may while it is lost.
 */
final class ColdStoreHarm {
  private static final Logger LOG = LoggerFactory.getLogger(ColdStoreHarm.class);
  private static final Pattern MANIFEST = Pattern.compile("(\\w+/([^/]+)/)manifests/(\\w+)");

  /** The store has lost those objects, which had positions from that one on. */
  private record Loss(SeriesId series, long from, Map<String, byte[]> objects) {
    boolean explains(MissingHistoryException failure) {
      return objects.keySet().stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }
  }

  private final World world;
  private final SimulatedStore store;
  private final RandomDraws draws;
  private final boolean losesArchivesForGood;
  private final List<Loss> losses = new ArrayList<>();

  /**
   * @param losesArchivesForGood only if the lanes will keep all of their events
   */
  ColdStoreHarm(World world, RandomDraws draws, boolean losesArchivesForGood) {
    this.world = world;
    this.draws = draws;
    this.losesArchivesForGood = losesArchivesForGood;
    store = world.store();
  }

  void start() {
    store.afterEachWrite(this::harm);
  }

  void heal() {
    store.afterEachWrite(name -> {});
    List.copyOf(losses).forEach(this::end);
  }

  private void harm(String name) {
    Matcher manifest = MANIFEST.matcher(name);
    if (draws.oneIn(name.contains("/data/") ? 128 : 16)) {
      LOG.info("The cold store garbles {}", name);
      store.garble(name);
    } else if (manifest.matches() && draws.oneIn(6)) {
      long number = Long.MAX_VALUE - Long.parseLong(manifest.group(3), 16);
      String prefix = "%sdata/%d/%d-".formatted(manifest.group(1), number / 1000, number);
      lose(SeriesId.parse(manifest.group(2)).orElseThrow(), name, prefix);
    }
  }

  private void lose(SeriesId series, String manifest, String prefix) {
    SimulatedStore before = store.asWritten();
    before.objects().remove(manifest);
    Optional<Catalog> earlier = open(before, series);
    Map<String, byte[]> lost = new TreeMap<>(store.objects().subMap(prefix, prefix + "~"));
    lost.keySet().removeIf(name -> !name.contains(".part") || draws.oneIn(4));
    if (earlier.isPresent() && !lost.isEmpty()) {
      LOG.info("The cold store loses {}", lost.keySet());
      store.objects().keySet().removeAll(lost.keySet());
      Loss loss = new Loss(series, earlier.get().coverage().end().position(), lost);
      losses.add(loss);
      world.loop().schedule(draws.between(Micros.SECOND, 30 * Micros.SECOND), () -> end(loss));
    }
  }

  private void end(Loss loss) {
    if (!losses.remove(loss)) {
      return;
    }
    open(store.asWritten(), loss.series).ifPresent(stored -> check(loss, stored));
    if (loss.series.kind() == SeriesKind.LANE || !losesArchivesForGood) {
      store.objects().putAll(loss.objects);
    }
  }

  /** A node that has learnt of a loss no longer calls those positions cold, so none may. */
  private void check(Loss loss, Catalog stored) {
    for (SimulatedMachine machine : world.machines()) {
      try {
        Disk disk = machine.disk().snapshot();
        Ranges left =
            Catalog.open(disk, loss.series)
                .coverage()
                .cold()
                .within(stored.coverage().present())
                .within(loss.from, Micros.NEVER);
        try {
          readAll(stored, left);
        } catch (MissingHistoryException e) {
          Promise.LEFT_ONLY_IF_STORED.require(
              !loss.explains(e) || isStoredAgain(loss, SavedIdentity.readLater(disk), left),
              "node %d has left %s %s to the cold store: %s",
              machine.node(),
              loss.series,
              e.range(),
              e.getMessage());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Under a new identity, nodes mend their parent's pieces in manifests of their own. */
  private boolean isStoredAgain(Loss loss, int identity, Ranges positions) throws IOException {
    SimulatedStore copy = store.asWritten();
    Optional<ClusterDescription> cluster =
        identity == SavedIdentity.NONE ? Optional.empty() : ClusterDescription.in(copy, identity);
    if (cluster.isEmpty()) {
      return false;
    }
    try {
      ColdStore own = ClusterDescription.storeOf(copy, identity);
      readAll(Catalogs.in(own, cluster.get()).open(loss.series), positions);
      return true;
    } catch (MissingHistoryException e) {
      return false;
    }
  }

  private static void readAll(Catalog stored, Ranges positions) throws IOException {
    try (HistoryReader reader = stored.reader()) {
      for (Ranges left = positions; !left.isEmpty(); ) {
        long position = left.firstFrom(Micros.BEGINNING);
        reader.verify(position);
        left = left.without(reader.block(position).span().range());
      }
    }
  }

  /** Empty after an accepted loss, since a lane's positions may then mean other entries. */
  private static Optional<Catalog> open(SimulatedStore copy, SeriesId series) {
    ColdStore cold = new ColdStore(copy, new Counters(), 0);
    Optional<ClusterDescription> cluster =
        cold.enter(ColdStore.identitiesIn(copy).get(0))
            .description(ClusterDescription::read)
            .filter(found -> found.epochNumber() == 0);
    try {
      return cluster.isEmpty()
          ? Optional.empty()
          : Optional.of(Catalogs.in(cold, cluster.get()).open(series));
    } catch (MissingHistoryException manifestIsGone) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
