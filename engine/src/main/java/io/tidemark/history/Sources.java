package io.tidemark.history;

import io.tidemark.history.Message.Inventory;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What other nodes have of one series. Nobody records who has held a series, so this asks: first
 * the nodes that should have it, and then, less and less often, all members.
 */
final class Sources {
  private static final int FIRST_WIDE_ROUND = 2;
  private static final int MAX_ROUNDS_BETWEEN_WIDE_ONES = 32;

  /** A range that a node says it has. */
  record Offer(int node, Range range) {}

  /** {@code offered} is what the inventory has, less what the node has failed to give since. */
  private record Answer(int node, Inventory inventory, Ranges offered, long heardAtMicros) {}

  private final Host host;
  private final SeriesId series;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private long surveyId;
  private long firstAskedAtMicros = Micros.NEVER;
  private long askedAtMicros = Micros.BEGINNING;
  private int searchRounds;

  Sources(Host host, SeriesId series) {
    this.host = host;
    this.series = series;
  }

  long microsSinceSurvey() {
    return host.loop().nowMicros() - askedAtMicros;
  }

  /** Asks those nodes, and all that have offered anything, what they have now. */
  void survey(IntStream nodes) {
    IntStream known =
        answers.values().stream().filter(one -> !one.offered().isEmpty()).mapToInt(Answer::node);
    surveyId = host.random().nextLong();
    askedAtMicros = host.loop().nowMicros();
    firstAskedAtMicros = Math.min(firstAskedAtMicros, askedAtMicros);
    byte[] message = new Message.Survey(surveyId).toBytes(series);
    IntStream.concat(nodes, known)
        .distinct()
        .filter(this::isAnotherMember)
        .forEach(node -> host.network().send(node, message, 0));
  }

  /** As {@link #survey}, for something that nobody has offered. Some rounds go to all members. */
  void search(IntStream nodes) {
    boolean wide =
        searchRounds >= FIRST_WIDE_ROUND
            && (Integer.bitCount(searchRounds) == 1
                || searchRounds % MAX_ROUNDS_BETWEEN_WIDE_ONES == 0);
    searchRounds++;
    survey(wide ? IntStream.of(host.layout().members()) : nodes);
  }

  /** Whether every member has been asked twice. */
  boolean hasSearchedEverywhere() {
    return searchRounds > 2 * FIRST_WIDE_ROUND;
  }

  /** Nothing is wanted any more. What is known now would be out of date by the next time. */
  void reset() {
    answers.clear();
    firstAskedAtMicros = Micros.NEVER;
    searchRounds = 0;
  }

  void heard(int node, Inventory inventory) {
    answers.put(node, new Answer(node, inventory, inventory.present(), host.loop().nowMicros()));
  }

  /**
   * The node did not give what it had offered. It is not asked for that until it offers it again.
   */
  void failed(int node, Range range) {
    answers.computeIfPresent(
        node,
        (same, old) ->
            new Answer(node, old.inventory(), old.offered().without(range), old.heardAtMicros()));
  }

  void forget(int node) {
    answers.remove(node);
  }

  Ranges offered() {
    return answers.values().stream().map(Answer::offered).reduce(Ranges.NONE, Ranges::with);
  }

  /** All that the nodes which have answered have, or may turn out to have. */
  Ranges possible() {
    return inventories().stream().map(Inventory::possible).reduce(Ranges.NONE, Ranges::with);
  }

  /** What those nodes have left to the cold store. */
  Ranges cold() {
    return inventories().stream().map(Inventory::cold).reduce(Ranges.NONE, Ranges::with);
  }

  /** The newest part of a range that any node offers, from the nearest such node. */
  Optional<Offer> newestWithin(Range wanted) {
    return offersWithin(wanted).stream()
        .min(
            Comparator.comparing(this::isFromSilentNode)
                .thenComparingLong(offer -> -offer.range().until())
                .thenComparingLong(this::roundTripMicros));
  }

  /** The first part of a range, from the preferred node if it offers that, or else the nearest. */
  Optional<Offer> startOf(Range wanted, int preferredNode) {
    return offersWithin(wanted).stream()
        .filter(offer -> offer.range().from() == wanted.from())
        .min(
            Comparator.comparing(this::isFromSilentNode)
                .thenComparing(offer -> offer.node() != preferredNode)
                .thenComparingLong(this::roundTripMicros));
  }

  /** While surveys go on, a running node is heard within this time. */
  long roundMicros() {
    return host.layout().settings().paced(Timing.RETRY_MICROS + Context.ANSWER_MICROS);
  }

  /** Whether its node has left surveys unanswered that another has answered. It is asked last. */
  boolean isFromSilentNode(Offer offer) {
    Answer last = answers.get(offer.node());
    return last != null
        && answers.values().stream()
            .anyMatch(other -> other.heardAtMicros() >= last.heardAtMicros() + roundMicros());
  }

  private List<Offer> offersWithin(Range wanted) {
    return answers.values().stream()
        .flatMap(
            one ->
                one.offered().within(wanted).list().stream()
                    .map(range -> new Offer(one.node(), range)))
        .toList();
  }

  long roundTripMicros(Offer offer) {
    return host.layout().cluster().roundTripMicros(host.self(), offer.node())
        + host.network().detourMicros(offer.node());
  }

  /** Whether fewer than so many other nodes, though asked, have lately offered the offer's end. */
  boolean hasFewerRivals(Offer offer, int count) {
    long micros = host.loop().nowMicros() - roundMicros();
    return firstAskedAtMicros <= micros
        && answers.values().stream()
                .filter(other -> other.node() != offer.node() && other.heardAtMicros() >= micros)
                .filter(other -> other.offered().contains(offer.range().until() - 1))
                .count()
            < count;
  }

  List<Inventory> inventories() {
    return answers.values().stream().map(Answer::inventory).toList();
  }

  boolean haveAnswered(IntStream nodes) {
    return nodes.filter(this::isAnotherMember).allMatch(answers::containsKey);
  }

  /** What that node said last, if anything. */
  Optional<Inventory> lastOf(int node) {
    return Optional.ofNullable(answers.get(node)).map(Answer::inventory);
  }

  /** What that node said to the latest survey, if anything. */
  Optional<Inventory> latest(int node) {
    return lastOf(node).filter(inventory -> inventory.id() == surveyId);
  }

  private boolean isAnotherMember(int node) {
    return node != host.self() && host.layout().isMember(node);
  }
}
