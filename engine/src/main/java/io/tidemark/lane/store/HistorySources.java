package io.tidemark.lane.store;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The other nodes that have entries of one lane, and the ways to them. Nobody records who has held
 * a lane, so it asks: first the holders, then the holders by way of other nodes, in case a link is
 * broken, and then, less and less often, all members.
 */
final class HistorySources {
  private static final int FIRST_WIDE_ROUND = 2;
  private static final int MAX_ROUNDS_BETWEEN_WIDE_ONES = 32;

  /** A node that answered a survey, and the node from which the answer came. */
  record Source(int node, int hop, long survey, LaneInventory inventory) {}

  /** Entries, and where to ask for them. */
  record Offer(Source source, EntryRange range) {}

  private final Host host;
  private final int lane;
  private final Map<Integer, Source> byNode = new TreeMap<>();
  private final Map<Integer, Long> heardAt = new TreeMap<>();
  private long firstAskedAtMicros = Micros.NEVER;
  private long survey;
  private int round;

  HistorySources(Host host, int lane) {
    this.host = host;
    this.lane = lane;
  }

  /** Asks what others have. Each call asks more widely than the last, until {@link #reset}. */
  void survey(int[] holders, boolean beyondHolders) {
    Layout layout = host.layout();
    boolean wide =
        beyondHolders
            && round >= FIRST_WIDE_ROUND
            && (Integer.bitCount(round) == 1 || round % MAX_ROUNDS_BETWEEN_WIDE_ONES == 0);
    int[] between = round == 0 ? new int[0] : goBetweens();
    round++;
    ask(wide ? layout.members() : holders, between);
  }

  /** Asks the holders and all known sources again, to see which of them still answer. */
  void refresh(int[] holders) {
    IntStream known = byNode.keySet().stream().mapToInt(node -> node);
    int[] detours =
        byNode.values().stream()
            .filter(one -> one.hop() != one.node())
            .mapToInt(Source::hop)
            .toArray();
    ask(IntStream.concat(IntStream.of(holders), known).distinct().toArray(), detours);
  }

  /** Whether every member has been asked twice. */
  boolean hasSearchedEverywhere() {
    return round > 2 * FIRST_WIDE_ROUND;
  }

  /** Whether no other node has said since that time that it has the offer's newest entry. */
  boolean isOnlyOfferSince(Offer offer, long timeMicros) {
    return firstAskedAtMicros <= timeMicros
        && byNode.values().stream()
            .filter(
                other ->
                    other.node() != offer.source().node()
                        && heardAt.get(other.node()) >= timeMicros)
            .noneMatch(other -> other.inventory().entries().contains(offer.range().upTo()));
  }

  private void ask(int[] nodes, int[] between) {
    survey = host.random().nextLong();
    firstAskedAtMicros = Math.min(firstAskedAtMicros, host.loop().nowMicros());
    for (int node : nodes) {
      if (isAnotherMember(node)) {
        byte[] message =
            new HistoryMessageHeader(HistoryMessageHeader.Kind.SURVEY, lane, host.self(), node)
                .message(8)
                .int64(survey)
                .toBytes();
        IntStream.concat(IntStream.of(node), IntStream.of(between))
            .distinct()
            .forEach(hop -> host.network().send(hop, message, 0));
      }
    }
  }

  /** Nothing is wanted any more. What is known now would be out of date by the next time. */
  void reset() {
    byNode.clear();
    heardAt.clear();
    firstAskedAtMicros = Micros.NEVER;
    round = 0;
  }

  /** Of the answers to one survey, the first has come the quickest way. */
  void heard(Source source) {
    heardAt.put(source.node(), host.loop().nowMicros());
    Source known = byNode.get(source.node());
    if (known == null || known.survey() != source.survey()) {
      byNode.put(source.node(), source);
    }
  }

  void forget(int node) {
    byNode.remove(node);
  }

  /** The node did not give what it had offered. It is not asked again before the next survey. */
  void lacks(int node, EntryRange range) {
    if (byNode.containsKey(node)) {
      byNode.get(node).inventory().entries().remove(range.after(), range.upTo());
    }
  }

  /** The newest of those entries that any node has, from the nearest such node; or null. */
  Offer newestWithin(EntryRange wanted) {
    Offer best = null;
    for (Source source : byNode.values()) {
      EntryRange range = source.inventory().entries().newestWithin(wanted);
      if (range != null
          && (best == null
              || range.upTo() > best.range().upTo()
              || range.upTo() == best.range().upTo()
                  && roundTripMicros(source) < roundTripMicros(best.source()))) {
        best = new Offer(source, range);
      }
    }
    return best;
  }

  /**
   * Of the nodes on which {@code keep} has ever gone beyond that entry, where it has gone least
   * far. {@code own} is how far it has gone on this one.
   */
  Optional<EntryBoundary> firstRemovalAfter(long number, EntryBoundary own) {
    return Stream.concat(
            Stream.of(own),
            byNode.values().stream().map(source -> source.inventory().furthestRemoval()))
        .filter(removed -> removed.number() > number)
        .min(Comparator.comparingLong(EntryBoundary::number));
  }

  boolean haveAnswered(int[] nodes) {
    return IntStream.of(nodes).filter(this::isAnotherMember).allMatch(byNode::containsKey);
  }

  /** What that node said to the latest survey, if anything. */
  Optional<LaneInventory> latest(int node) {
    return Optional.ofNullable(byNode.get(node))
        .filter(source -> source.survey() == survey)
        .map(Source::inventory);
  }

  long roundTripMicros(Source source) {
    Cluster cluster = host.layout().cluster();
    return cluster.roundTripMicros(host.self(), source.hop())
        + (source.hop() == source.node()
            ? 0
            : cluster.roundTripMicros(source.hop(), source.node()));
  }

  /** The lane's usual ones, and another each time, so that any way of two hops is found. */
  private int[] goBetweens() {
    int[] members = host.layout().members();
    return IntStream.concat(
            IntStream.of(host.layout().goBetweens(lane)),
            IntStream.of(members[host.random().nextInt(members.length)]))
        .filter(this::isAnotherMember)
        .toArray();
  }

  private boolean isAnotherMember(int node) {
    return node != host.self() && host.layout().isMember(node);
  }
}
