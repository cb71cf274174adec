package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.query.FreshKey;
import io.tidemark.result.ViewKey;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain TailIndex tails} of some keys of one shard, from every partition that has events
 * of them. The node's loop fills it, and a job then reads it.
 */
final class Tails {
  final ViewPlan plan;

  /** Where each partition's tails begin. */
  final SourcePositions from;

  final List<ViewKey> keys = new ArrayList<>();
  private final Map<ViewKey, Integer> places = new HashMap<>();

  /** These two are by the partition's index in {@link #from}. */
  private final List<List<Event>> inHand = new ArrayList<>();

  private final TailMessages.@Nullable Outcome[] outcomes;
  private int missing;

  Tails(ViewPlan plan, SourcePositions from) {
    this.plan = plan;
    this.from = from;
    missing = from.count();
    outcomes = new TailMessages.Outcome[missing];
    while (inHand.size() < missing) {
      inHand.add(new ArrayList<>(0));
    }
  }

  /** Where the answers to one {@link FreshKey} will be. {@code source} is -1 without an event. */
  record Place(int key, int source, int event) {}

  /** {@code partition} is that of the event in hand, if there is one. */
  Place add(FreshKey wanted, int partition) {
    int key = places.computeIfAbsent(wanted.key(), unused -> keys.size());
    if (key == keys.size()) {
      keys.add(wanted.key());
    }
    Event event = wanted.inHand();
    int source = event == null ? -1 : from.indexOf(partition);
    if (event == null || source < 0) {
      return new Place(key, -1, 0);
    }
    inHand.get(source).add(new Event(event.id(), event.key(), event.kind(), 0, null, null, null));
    return new Place(key, source, inHand.get(source).size() - 1);
  }

  TailMessages.Want want(long fetch, int source, boolean allowsStale) {
    return new TailMessages.Want(
        fetch,
        from.partition(source),
        plan.outline.id(),
        plan.variant(),
        from.micros(source),
        keys,
        inHand.get(source),
        allowsStale);
  }

  boolean has(int source) {
    return outcomes[source] != null;
  }

  boolean isWhole() {
    return missing == 0;
  }

  /** It must be the first for its partition, and no refusal. */
  void take(int source, TailMessages.Outcome outcome) {
    if (outcome.tails().size() != keys.size()
        || outcome.haveCome().size() != inHand.get(source).size()) {
      throw new MalformedException("The tails of a view's keys are not those that were asked for.");
    }
    outcomes[source] = outcome;
    missing--;
  }

  long sizeBytes() {
    return Stream.of(outcomes).mapToLong(one -> one == null ? 0 : one.sizeBytes()).sum();
  }

  /** The lowest of all partitions'. */
  long frontier() {
    return Stream.of(outcomes).mapToLong(one -> requireNonNull(one).frontier()).min().orElseThrow();
  }

  /**
   * Whether they also go on from a store that has come further meanwhile. It must end between two
   * pieces, and have no event that a partition has denied.
   */
  boolean goOnFrom(SourcePositions stored) {
    for (int source = 0; source < outcomes.length; source++) {
      long position = stored.micros(source);
      if (position != from.micros(source)
          && (position < from.micros(source)
              || plan.roundEnd(position - 1) != position
              || position > requireNonNull(outcomes[source]).frontier())) {
        return false;
      }
    }
    return true;
  }

  /** What is not in that store, oldest first. Empty if it is too large. */
  Optional<List<TailPiece>> beyond(SourcePositions stored, Place place) {
    List<TailPiece> pieces = new ArrayList<>();
    for (int source = 0; source < outcomes.length; source++) {
      Optional<List<TailPiece>> tail = requireNonNull(outcomes[source]).tails().get(place.key());
      if (tail.isEmpty()) {
        return Optional.empty();
      }
      for (TailPiece piece : tail.get()) {
        if (piece.fromMicros() >= stored.micros(source)) {
          pieces.add(piece);
        }
      }
    }
    pieces.sort(Comparator.comparingLong(TailPiece::fromMicros));
    return Optional.of(pieces);
  }

  /** Whether the event in hand is neither stored nor in a tail, and may be of this key. */
  boolean lacksEventInHand(Place place) {
    return place.source() >= 0
        && !requireNonNull(outcomes[place.source()]).haveCome().get(place.event());
  }
}
