package io.tidemark.simulator.check;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.testkit.oracle.Oracle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Holds the answers that were called final against each other. It knows nothing of logs, disks or
 * losses, since no fault excuses a contradiction.
 */
final class FinalsLedger {
  private record Cell(String key, long window) {}

  /** A listing of finals. It says that every other key that it asked for has no event. */
  private record Listing(Query.Finals query, long endMicros, Set<Cell> cells) {}

  private static final Totals NO_EVENTS = new Totals(0, 0, 0, 0, 0);

  private final Layout layout;
  private final Map<Cell, Totals> totals = new HashMap<>();
  private final Map<Cell, PairCounts> pairs = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, Set<String>>> keysWithEvents = new HashMap<>();
  private final List<Listing> listings = new ArrayList<>();
  private final Map<Oracle.Identity, Set<Event>> counted = new HashMap<>();

  FinalsLedger(Layout layout) {
    this.layout = layout;
  }

  void heard(Query query, Answer answer) {
    if (answer instanceof Answer.Blocks blocks) {
      Set<Cell> cells = new HashSet<>();
      blocks.blocks().forEach(block -> block.toList().forEach(one -> cells.add(note(one))));
      if (query instanceof Query.Finals finals
          && blocks.incomplete() == null
          && blocks.nextMicros() > finals.fromMicros()) {
        listings.add(new Listing(finals, blocks.nextMicros(), cells));
      }
    } else if (answer instanceof Answer.OneResult one) {
      note(one.result());
    } else if (answer instanceof Answer.Events list && list.isFinal()) {
      list.events().forEach(this::noteCounted);
    } else if (answer instanceof Answer.Found found && found.isFinal()) {
      noteCounted(found.event());
    }
  }

  /** For the end of a run, when every final that a listing could have left out is known. */
  void requireWholeListings() {
    for (Listing listing : listings) {
      Query.Finals query = listing.query();
      keysOf(query.partition())
          .subMap(query.fromMicros(), listing.endMicros())
          .forEach(
              (window, keys) -> keys.forEach(key -> requireIn(listing, new Cell(key, window))));
    }
  }

  private void requireIn(Listing listing, Cell cell) {
    Promise.FINALS_NEVER_DIFFER.require(
        listing.cells().contains(cell) || !AnswerChecker.isWanted(listing.query(), cell.key()),
        "%s was final as %s, and the answer to %s left it out",
        cell,
        totals.get(cell),
        listing.query());
  }

  private Cell note(Result result) {
    Cell cell = new Cell(result.key(), result.window());
    if (result.stage() != Stage.PROVISIONAL) {
      requireSame(totals, cell, result.totals());
      if (!result.totals().equals(NO_EVENTS)) {
        keysOf(layout.partitionOf(cell.key()))
            .computeIfAbsent(cell.window(), unused -> new TreeSet<>())
            .add(cell.key());
      }
    }
    if (result.stage() == Stage.FINAL) {
      requireSame(pairs, cell, result.pairs());
    }
    return cell;
  }

  private static <T> void requireSame(Map<Cell, T> finals, Cell cell, T value) {
    T first = finals.computeIfAbsent(cell, unused -> value);
    Promise.FINALS_NEVER_DIFFER.require(
        first.equals(value), "%s was final as %s, and now as %s", cell, first, value);
  }

  /** An id that comes again after over two horizons is another event. */
  private void noteCounted(Event copy) {
    Set<Event> copies =
        counted.computeIfAbsent(Oracle.Identity.of(copy), unused -> new LinkedHashSet<>());
    copies.add(copy);
    for (Event other : copies) {
      long apartMicros = Math.abs(other.savedStamp().earliest() - copy.savedStamp().earliest());
      Promise.COUNTED_ONCE.require(
          other.equals(copy) || apartMicros > 2 * layout.settings().horizonMicros(),
          "one event is in finals both as %s and as %s",
          other,
          copy);
    }
  }

  private NavigableMap<Long, Set<String>> keysOf(int partition) {
    return keysWithEvents.computeIfAbsent(partition, unused -> new TreeMap<>());
  }
}
