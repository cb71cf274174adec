package io.tidemark.simulator.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshKey;
import io.tidemark.query.Query;
import io.tidemark.result.Bounds;
import io.tidemark.result.FreshResult;
import io.tidemark.result.Status;
import io.tidemark.result.ViewResult;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds each fresh result to brute force. It must be exactly the result of some events that its
 * owners can have had: all that count and begin before its {@code complete_before}, at most one
 * copy of any other that was saved by then, and the event in hand unless a copy of it is among
 * those.
 */
public final class FreshChecker {
  /** Beyond so many ways to choose the events, only counts are judged, by their least and most. */
  private static final int MOST_CHOICES = 256;

  private record Heard(FreshKey wanted, FreshResult got, long atMicros, String what) {}

  private final World world;
  private final ReplicationChecker replication;
  private final LossChecker losses;
  private final List<Heard> heard = new ArrayList<>();
  private long exactResults;

  FreshChecker(World world, ReplicationChecker replication, LossChecker losses) {
    this.world = world;
    this.replication = replication;
    this.losses = losses;
  }

  /** How many have been found among all that they could be. */
  public long exactResults() {
    return exactResults;
  }

  boolean hasHeardAny() {
    return !heard.isEmpty();
  }

  void heard(int owner, Query.FreshKeys query, Answer answer) {
    long now = world.nowMicros();
    for (int i = 0; answer instanceof Answer.FreshResults all && i < all.results().size(); i++) {
      FreshKey wanted = query.keys().get(i);
      String what = "%s from node %d at %d us".formatted(wanted, owner, now - World.EPOCH_MICROS);
      all.results().get(i).ifPresent(got -> heard.add(new Heard(wanted, got, now, what)));
    }
  }

  void compareWith(Oracle oracle, Map<Long, ViewTruth> truths) {
    NavigableMap<Long, List<Event>> saved = new TreeMap<>();
    for (Event copy : heard.isEmpty() ? List.<Event>of() : replication.events()) {
      saved.computeIfAbsent(copy.savedStamp().earliest(), unused -> new ArrayList<>()).add(copy);
    }
    for (Heard one : heard) {
      ViewTruth truth = requireNonNull(truths.get(one.wanted().view()));
      ViewResult got = one.got().result();
      Promise.RIGHT_ANSWERS.require(
          got.key().equals(one.wanted().key())
              && got.status() == Status.PROVISIONAL
              && got.endMicros() == truth.first().endFrom(got.endMicros())
              && got.endMicros() > one.got().completeBeforeMicros(),
          "%s: %s is not of that key in an open window",
          one.what(),
          one.got());
      if (!losses.mayTouch(truth.first().startOf(got.endMicros()), got.endMicros())) {
        judge(one, truth, oracle, saved);
      }
    }
  }

  private void judge(
      Heard one, ViewTruth truth, Oracle oracle, NavigableMap<Long, List<Event>> saved) {
    ViewResult got = one.got().result();
    List<Object> key = got.key().values();
    long completeBefore = one.got().completeBeforeMicros();
    List<Event> owed =
        truth.eventsOf(key).stream()
            .filter(event -> event.savedStamp().earliest() < completeBefore)
            .toList();
    Event inHand = one.wanted().inHand();
    Set<Oracle.Identity> open = new LinkedHashSet<>();
    saved.tailMap(completeBefore).values().stream()
        .flatMap(List::stream)
        .filter(copy -> copy.savedStamp().earliest() < got.endMicros() && truth.takes(copy, key))
        .forEach(copy -> open.add(Oracle.Identity.of(copy)));
    if (inHand != null) {
      open.add(Oracle.Identity.of(inHand));
    }
    List<List<List<Event>>> options = new ArrayList<>();
    // The search recurses, so it gets only the events that leave a choice.
    List<List<List<Event>>> choosable = new ArrayList<>();
    List<Event> certain = new ArrayList<>(owed);
    double choices = 1;
    for (Oracle.Identity identity : open) {
      List<List<Event>> own =
          optionsOf(identity, oracle.copies(identity), one, truth).stream()
              .map(events -> events.stream().filter(event -> truth.takes(event, key)).toList())
              .distinct()
              .toList();
      if (own.size() == 1) {
        certain.addAll(own.get(0));
      } else {
        choosable.add(own);
      }
      options.add(own);
      choices *= own.size();
    }
    if (choices <= MOST_CHOICES) {
      exactResults++;
      Promise.RIGHT_ANSWERS.require(
          anyChoice(choosable, certain, events -> truth.mayGive(got, events)),
          "%s: no choice of events gives %s. It owes %s, and may have %s",
          one.what(),
          one.got(),
          owed,
          options);
    } else {
      List<Event> all =
          Stream.concat(owed.stream(), options.stream().flatMap(List::stream).flatMap(List::stream))
              .toList();
      judgeCounts(one, truth.first(), owed, all);
    }
  }

  /** Each list is what the owner may count of one event, from {@code complete_before} on. */
  private List<List<Event>> optionsOf(
      Oracle.Identity identity, List<Event> copies, Heard one, ViewTruth truth) {
    long completeBefore = one.got().completeBeforeMicros();
    long end = one.got().result().endMicros();
    long repeatsMicros = 2 * world.layout().settings().horizonMicros();
    long lastSettled =
        copies.stream()
            .mapToLong(copy -> copy.savedStamp().earliest())
            .filter(earliest -> earliest < completeBefore)
            .max()
            .orElse(Micros.BEGINNING);
    List<Event> unsettled =
        copies.stream()
            .filter(copy -> copy.savedStamp().earliest() >= completeBefore)
            .filter(copy -> replication.savedAt(copy) <= one.atMicros())
            .toList();
    List<List<Event>> options = new ArrayList<>();
    for (Event copy : unsettled) {
      long earliest = copy.savedStamp().earliest();
      if (earliest - lastSettled > repeatsMicros) {
        options.add(List.of(copy));
        // In a long stall, an id may come to count again.
        unsettled.stream()
            .filter(later -> later.savedStamp().earliest() - earliest > repeatsMicros)
            .forEach(later -> options.add(List.of(copy, later)));
      }
    }
    Event inHand = one.wanted().inHand();
    boolean isInHand = inHand != null && Oracle.Identity.of(inHand).equals(identity);
    if (!isInHand || lastSettled > Micros.BEGINNING) {
      options.add(List.of());
    }
    if (inHand != null && isInHand && end - lastSettled > repeatsMicros) {
      if (inHand.stamp() != null) {
        options.add(List.of(inHand));
      }
      // Of the time at which it counts, views can tell only the second.
      long first = Math.max(end - truth.first().stepMicros(), truth.sinceMicros);
      for (long time = first;
          inHand.stamp() == null && time < end;
          time += Micros.SECOND - time % Micros.SECOND) {
        options.add(List.of(inHand.withStamp(new Stamp(time, time))));
      }
    }
    return options;
  }

  private static boolean anyChoice(
      List<List<List<Event>>> options, List<Event> chosen, Predicate<List<Event>> fits) {
    return options.isEmpty()
        ? fits.test(chosen)
        : options.get(0).stream()
            .anyMatch(
                more ->
                    anyChoice(
                        options.subList(1, options.size()),
                        Stream.concat(chosen.stream(), more.stream()).toList(),
                        fits));
  }

  private static void judgeCounts(Heard one, ModelView view, List<Event> owed, List<Event> all) {
    ViewResult got = one.got().result();
    List<Bounds> least = view.result(got.key().values(), owed, got.endMicros()).values();
    List<Bounds> most = view.result(got.key().values(), all, got.endMicros()).values();
    for (int i = 0; i < least.size(); i++) {
      BigDecimal count = got.values().get(i).decimalValue();
      Promise.RIGHT_ANSWERS.require(
          !view.aggregates().get(i).isCount()
              || (ViewChecker.areInOrder(least.get(i).decimalValue(), count)
                  && ViewChecker.areInOrder(count, most.get(i).decimalValue())),
          "%s: got %s, which must lie between %s and %s",
          one.what(),
          one.got(),
          least,
          most);
    }
  }
}
