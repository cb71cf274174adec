package io.tidemark.simulator.check;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.membership.Lease;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/**
 * The most that each accepted loss may cost. That follows from what the survivors showed before the
 * operator's word, and not from what the cluster says that it has lost.
 */
public final class LossChecker {
  /** Lanes go on from a time that no lost frontier can have reached, so a little ahead. */
  private static final long AHEAD_MICROS = 2 * Micros.SECOND;

  /** A lane that has gone back is in doubt for this long before its cut. */
  private static final long BEFORE_SNAPSHOT_MICROS = 10 * Micros.SECOND;

  private final World world;
  private final ReplicationChecker replication;

  /** For each lane, the lowest frontier to which a disk has been reverted. */
  private final Map<Integer, Long> revertedToMicros = new TreeMap<>();

  private Ranges mayBeIncomplete = Ranges.NONE;
  private Ranges mayLackStatements = Ranges.NONE;

  /** By when finals flowed again: the copies that had survived. */
  private final NavigableMap<Long, Set<Event>> survived = new TreeMap<>();

  /**
   * For each node that has got a backup: the last time before that at which a loss was accepted.
   */
  private final Map<Integer, Long> restoredAfterMicros = new TreeMap<>();

  private final NavigableSet<Long> struckAt = new TreeSet<>();

  LossChecker(World world, ReplicationChecker replication) {
    this.world = world;
    this.replication = replication;
  }

  /** Disks are lost now, with whatever an earlier loss had left on them. */
  public void strike() {
    replication.allowances().entriesMayBeLost();
    struckAt.add(world.nowMicros());
  }

  /**
   * A disk goes back to a block snapshot. If its node does not notice, a lane may go back, and what
   * that lane shows afterwards proves only the windows before the snapshot whole.
   */
  public void revert(SimulatedDisk snapshot) {
    if (!snapshot.paths().contains("lanes/cluster")) {
      return;
    }
    try {
      JournalReader journal = JournalReader.open(snapshot.snapshot());
      for (int lane : journal.lanes()) {
        if (journal.lane(lane).committed() > 0) {
          revertedToMicros.merge(lane, journal.lane(lane).committedFrontier(), Math::min);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A node's folder is replaced by an older one of its own. */
  public void restore(int node) {
    if (!survived.isEmpty()) {
      restoredAfterMicros.put(node, survived.lastKey());
    }
  }

  /**
   * An owner keeps its backup's incomplete windows, so it may show for good what an earlier word
   * has given up. No log has such a copy, and no survivor of that loss or of a later one has shown
   * it.
   */
  private boolean isOnlyInBackup(Inventory one, Event copy) {
    Long acceptedMicros = restoredAfterMicros.get(one.node());
    return acceptedMicros != null
        && !one.hasLogged(copy)
        && survived.tailMap(acceptedMicros).values().stream().noneMatch(kept -> kept.contains(copy))
        && replication.savedAt(copy) < acceptedMicros;
  }

  /**
   * An operator has accepted the loss, and finals flow again.
   *
   * @param survivors what nodes showed before the word, if no fault has stopped them since
   * @param alsoSurvived further copies that are known to be on some disk
   */
  public void accepted(List<Inventory> survivors, Collection<Event> alsoSurvived) {
    Settings settings = world.layout().settings();
    long neighboursMicros = 2 * settings.maxUncertaintyMicros() + settings.withinMicros();
    // The windows must outlast the lease of a node that was given up.
    long aheadMicros = AHEAD_MICROS + Lease.beyondHorizonsMicros(settings);
    mayBeIncomplete =
        mayBeIncomplete.with(
            Math.max(
                Micros.BEGINNING,
                settings.windowOf(provenUntilMicros(survivors) - neighboursMicros)),
            world.nowMicros() + aheadMicros + settings.recomputeMicros());
    long searchedUntilMicros =
        leastOfTheBest(countedLanes(), survivors, Inventory::loggedUntilMicros);
    for (Inventory one : survivors) {
      searchedUntilMicros = Math.max(searchedUntilMicros, one.changesKnownBeforeMicros());
      Promise.MEMBERS_AGREE.require(
          one.layout().version() <= world.layout().version()
              && world.layout().fits(one.layout().history()),
          "a change was given up that node %d had",
          one.node());
    }
    mayLackStatements = mayLackStatements.with(searchedUntilMicros, world.nowMicros());
    Set<Event> events = new HashSet<>(alsoSurvived);
    for (Inventory one : survivors) {
      one.events().stream().filter(copy -> !isOnlyInBackup(one, copy)).forEach(events::add);
    }
    survived.put(world.nowMicros(), events);
  }

  /** No earlier event is lost, since every lane or every partition is whole up to this time. */
  private long provenUntilMicros(List<Inventory> survivors) {
    Layout layout = world.layout();
    long shownMicros =
        Math.max(
            leastOfTheBest(countedLanes(), survivors, Inventory::loggedUntilMicros),
            leastOfTheBest(
                IntStream.range(0, layout.partitions()), survivors, Inventory::finalUntilMicros));
    return replication
        .lanesGoneBack()
        .mapToLong(
            lane -> revertedToMicros.getOrDefault(lane, Micros.NEVER) - BEFORE_SNAPSHOT_MICROS)
        .reduce(shownMicros, Math::min);
  }

  private IntStream countedLanes() {
    return IntStream.range(0, world.layout().cluster().size())
        .filter(lane -> world.layout().countedFrom(lane) != Micros.NEVER);
  }

  /** Whether a statement that nobody knows of may have been in force then. For the end of a run. */
  boolean mayLackStatementAt(long timeMicros) {
    return mayLackStatements.contains(timeMicros);
  }

  private static long leastOfTheBest(
      IntStream parts,
      List<Inventory> survivors,
      ToLongBiFunction<Inventory, Integer> untilMicros) {
    return parts
        .mapToLong(
            part ->
                survivors.stream()
                    .mapToLong(one -> untilMicros.applyAsLong(one, part))
                    .reduce(Micros.BEGINNING, Math::max))
        .min()
        .orElseThrow();
  }

  /** Whether any of these windows may be incomplete. For the end of a run. */
  boolean mayTouch(long fromMicros, long untilMicros) {
    return fromMicros < untilMicros && !mayBeIncomplete.within(fromMicros, untilMicros).isEmpty();
  }

  /** For the end of a run, when all losses are known. */
  void requireMayBeIncomplete(long fromMicros, long untilMicros) {
    Ranges called = Ranges.of(fromMicros, untilMicros);
    Promise.INCOMPLETE_ONLY_WHERE_LOST.require(
        called.without(mayBeIncomplete).isEmpty(),
        "the windows %s are incomplete, but at most %s had to be",
        called,
        mayBeIncomplete);
  }

  /** Those of these copies that an incomplete answer of that moment must still have. */
  List<Event> keptAt(long timeMicros, List<Event> copies) {
    Map.Entry<Long, Set<Event>> last = survived.floorEntry(timeMicros);
    if (last == null || !struckAt.subSet(last.getKey(), true, timeMicros, true).isEmpty()) {
      return List.of();
    }
    Ranges since = Ranges.of(last.getKey(), timeMicros);
    return copies.stream()
        .filter(copy -> last.getValue().contains(copy) || since.contains(replication.savedAt(copy)))
        .toList();
  }
}
