package io.tidemark.history;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Message.Inventory;
import io.tidemark.history.Message.LaneStart;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides, for one series on this node, what is copied and how urgently, what counts as removed,
 * and when the files may be deleted. It does none of these things. It belongs to the node's loop.
 */
public final class SeriesPolicy {
  /** A reader that was turned away asks again well within this time, or has gone. */
  private static final long AWAITED_MICROS = 3 * Timing.REFRESH_MICROS;

  /** Why a node has some of a series, which decides how much of it the node must have. */
  public enum Duty {
    /** The layout names it. It must have everything. */
    PROPER,
    /** It does the work of an absent node. At first it needs only what is recent or awaited. */
    STAND_IN,
    /** It once did the work. It keeps what it has until the proper nodes have that too. */
    FORMER
  }

  /** Something that this node lacks and should fetch now. */
  record Want(Range range, boolean isRecent) {}

  /** A reader needs what that range has from one time on, and last asked for it at the other. */
  private record Awaited(Range range, long fromMicros, long atMicros) {}

  private final Context context;
  private final Catalog catalog;
  private final SeriesRules rules;
  private final int number;
  private Awaited awaited = new Awaited(new Range(0, 0), Micros.BEGINNING, Micros.BEGINNING);
  private long standInSinceMicros = Micros.NEVER;
  private long keptFromMicros = Micros.BEGINNING;
  private long localFromMicros = Micros.BEGINNING;

  /** Since when the disk has been out of room, and where its open file began then. */
  private long outOfRoomSinceMicros = Micros.NEVER;

  private long outOfRoomFrom = Micros.NEVER;

  SeriesPolicy(Context context, Catalog catalog, SeriesRules rules) {
    this.context = context;
    this.catalog = catalog;
    this.rules = rules;
    number = catalog.id().number();
  }

  void tick() {
    standInSinceMicros =
        duty() == Duty.STAND_IN ? Math.min(standInSinceMicros, context.nowMicros()) : Micros.NEVER;
    if (!rules.isOutOfRoom(number)) {
      outOfRoomSinceMicros = Micros.NEVER;
      outOfRoomFrom = Micros.NEVER;
    } else if (outOfRoomFrom == Micros.NEVER) {
      outOfRoomSinceMicros = context.nowMicros();
      outOfRoomFrom =
          catalog.openSpan().map(Span::start).orElse(catalog.coverage().end()).position();
    }
  }

  public Duty duty() {
    int[] proper = rules.properNodes(number);
    if (contains(proper, context.host().self())) {
      return Duty.PROPER;
    }
    return proper.length > 0 && contains(rules.currentNodes(number), context.host().self())
        ? Duty.STAND_IN
        : Duty.FORMER;
  }

  /** The nodes that are asked first. */
  IntStream likelySources() {
    return IntStream.concat(
        IntStream.of(rules.currentNodes(number)), IntStream.of(rules.properNodes(number)));
  }

  // What is copied.

  /** Absent nodes get time to come back. For a whole region, an operator decides. */
  boolean mustHaveAll() {
    long delayMicros = context.host().layout().settings().copyDelayMicros();
    return switch (duty()) {
      case PROPER -> true;
      case STAND_IN -> context.nowMicros() - standInSinceMicros >= delayMicros && !awaitsOperator();
      case FORMER -> false;
    };
  }

  boolean awaitsOperator() {
    return replacedNodes().allMatch(this::isAwayWithItsRegion);
  }

  /** The proper nodes that others stand in for. A stand-in stays a moment after they are back. */
  IntStream replacedNodes() {
    int[] current = rules.currentNodes(number);
    return IntStream.of(rules.properNodes(number)).filter(node -> !contains(current, node));
  }

  private boolean isAwayWithItsRegion(int node) {
    Layout layout = context.host().layout();
    int[] region = layout.nodesIn(layout.cluster().region(node));
    return region.length > 1 && IntStream.of(region).allMatch(context.conditions().isAway());
  }

  /**
   * One reader is served at a time. Another takes its place if it needs no less, or comes later.
   */
  void await(Range range, long fromMicros) {
    Ranges gaps = awaitedGaps();
    if (gaps.isEmpty()
        || (range.contains(awaited.range()) && gaps.without(gapsFrom(fromMicros)).isEmpty())) {
      awaited = new Awaited(range, fromMicros, context.nowMicros());
    }
  }

  /** The range that a reader waits for. It is empty if none does. */
  Range awaited() {
    boolean isFresh = context.nowMicros() - awaited.atMicros() < context.paced(AWAITED_MICROS);
    return isFresh ? awaited.range() : new Range(0, 0);
  }

  private Ranges awaitedGaps() {
    return gapsFrom(awaited.fromMicros()).within(awaited());
  }

  /** The gaps that may hold something of that time or later. A seek for it passes all others. */
  private Ranges gapsFrom(long micros) {
    return new Ranges(
        catalog.coverage().gapSpans().stream()
            .filter(gap -> !gap.end().isBefore(micros))
            .map(Span::range)
            .toList());
  }

  /** What should be fetched now: first what a reader waits for, and then the newest. */
  List<Want> wants() {
    Coverage coverage = catalog.coverage();
    if (coverage.gaps().isEmpty() || duty() == Duty.FORMER) {
      return List.of();
    }
    List<Want> wants = new ArrayList<>();
    awaitedGaps().newestFirst().forEach(range -> wants.add(want(coverage, range)));
    boolean wantsAll = mustHaveAll();
    for (Range gap : coverage.gaps().newestFirst()) {
      if (wantsAll || want(coverage, gap).isRecent()) {
        wants.add(want(coverage, gap));
      }
    }
    return wants;
  }

  private Want want(Coverage coverage, Range range) {
    long recentFromMicros = rules.recentFromMicros(number);
    return new Want(
        range,
        coverage
            .gapAt(range.from())
            .filter(gap -> !gap.end().isBefore(recentFromMicros))
            .isPresent());
  }

  /**
   * How far back a fetch goes. A node that must have everything takes whole files, so that they are
   * the same as on the other nodes.
   */
  long fetchedFromMicros(Urgency urgency) {
    return urgency == Urgency.OLD || mustHaveAll()
        ? Micros.BEGINNING
        : Math.max(Micros.BEGINNING, rules.recentFromMicros(number));
  }

  public Ranges wanted() {
    return new Ranges(wants().stream().map(Want::range).toList());
  }

  // What counts as removed.

  void keepFrom(long micros) {
    keptFromMicros = Math.max(keptFromMicros, micros);
  }

  /**
   * This node's own {@code keep} has passed all before this time. The end of a closed lane is as
   * old as its last event, but a checkpoint needs its hashes until {@code keep} has passed its
   * closing.
   */
  public long keptFromMicros() {
    long micros = Math.min(keptFromMicros, rules.neededFromMicros(number));
    Boundary end = catalog.coverage().end();
    boolean wasOpenSince =
        end.frontierMicros() >= Micros.NEVER
            && !catalog.coverage().range().isEmpty()
            && end.isBefore(micros)
            && micros <= rules.closedByMicros(number);
    return wasOpenSince ? end.reachMicros() : micros;
  }

  /**
   * This node's say in what the cold store deletes. What it has given up on the word of others does
   * not count, or one node's {@code keep} would speak for all.
   */
  public Boundary expired() {
    Boundary removed = catalog.coverage().removed();
    return removed.latestMicros() <= keptFromMicros() ? removed : catalog.id().kind().origin();
  }

  /**
   * How far the series should be given up, because of a gap that no node has any part of. A removal
   * takes all earlier positions too.
   *
   * @param inStore what the cold store has, or may have
   */
  Optional<Boundary> removal(Sources sources, List<LaneStart> ownLanes, Ranges inStore) {
    Coverage coverage = catalog.coverage();
    List<Inventory> inventories = sources.inventories();
    Ranges elsewhere = sources.possible().with(catalog.doubtful());
    for (Span gap : coverage.gapSpans()) {
      if (!elsewhere.within(gap.range()).isEmpty()) {
        continue;
      }
      Optional<Boundary> removed = leastRemovalInto(gap, inventories);
      Optional<Boundary> accepted = removed.filter(one -> one.isBefore(keptFromMicros()));
      // Others' word counts only for the start of the series, and only if every disk has given it.
      if (accepted.isEmpty()
          && gap.start().position() == coverage.removed().position()
          && sources.haveAnswered(membersWithDisks())) {
        accepted =
            catalog.id().kind() == SeriesKind.ARCHIVE
                ? uncomputable(inventories, ownLanes)
                : removed;
        accepted =
            accepted.filter(
                first ->
                    inStore
                        .within(gap.range())
                        .within(Micros.BEGINNING, first.position())
                        .isEmpty());
      }
      accepted = accepted.filter(first -> first.position() > gap.start().position());
      if (accepted.isPresent()) {
        return accepted.map(gap.end()::orEarlier);
      }
    }
    return Optional.empty();
  }

  /**
   * The parts of gaps that {@code keep} has removed from every disk and from the store, and in an
   * archive their events too. Unlike a {@link #removal}, they take no earlier position with them.
   */
  List<Span> removedGaps(Sources sources, Supplier<List<LaneStart>> ownLanes, Ranges inStore) {
    if (!sources.haveAnswered(membersWithDisks())) {
      return List.of();
    }
    Coverage coverage = catalog.coverage();
    List<Inventory> inventories = sources.inventories();
    Ranges elsewhere = sources.possible().with(catalog.doubtful()).with(inStore);
    Ranges absent = coverage.gaps().without(elsewhere).without(rules.lost(number));
    if (catalog.id().kind() == SeriesKind.ARCHIVE) {
      return absent.within(withoutEvents(inventories, ownLanes.get())).list().stream()
          .map(range -> new Span(Boundary.ofTime(range.from()), Boundary.ofTime(range.until())))
          .toList();
    }
    List<Span> spans = new ArrayList<>();
    for (Span gap : coverage.gapSpans()) {
      leastRemovalInto(gap, inventories)
          .map(first -> new Span(gap.start(), gap.end().orEarlier(first)))
          .filter(span -> Ranges.of(span.range()).without(absent).isEmpty())
          .ifPresent(spans::add);
    }
    return spans;
  }

  /** The windows that can't be computed, since {@code keep} has removed some of their events. */
  private Ranges withoutEvents(List<Inventory> inventories, List<LaneStart> ownLanes) {
    List<Range> windows = new ArrayList<>();
    uncomputable(inventories, ownLanes)
        .ifPresent(first -> windows.add(new Range(Micros.BEGINNING, first.position())));
    Stream.concat(ownLanes.stream(), inventories.stream().flatMap(one -> one.lanes().stream()))
        .flatMap(lane -> lane.timesOfRemovedGaps().list().stream())
        .map(
            times ->
                new Range(
                    rules.recomputableBefore(times.from()),
                    rules.recomputableFrom(times.until() - 1)))
        .forEach(windows::add);
    return new Ranges(windows);
  }

  /** Of the nodes on which {@code keep} has ever gone into a gap, where it has gone least far. */
  private Optional<Boundary> leastRemovalInto(Span gap, List<Inventory> inventories) {
    return Stream.concat(
            Stream.of(catalog.coverage().furthestRemoval()),
            inventories.stream().map(Inventory::furthestRemoval))
        .filter(removed -> removed.position() > gap.start().position())
        .min(Comparator.comparingLong(Boundary::position));
  }

  /** The end of the windows whose events {@code keep} has removed from every copy of some lane. */
  private Optional<Boundary> uncomputable(List<Inventory> inventories, List<LaneStart> ownLanes) {
    return Stream.concat(
            ownLanes.stream(), inventories.stream().flatMap(one -> one.lanes().stream()))
        .collect(Collectors.toMap(LaneStart::lane, lane -> lane, LaneStart::and))
        .values()
        .stream()
        .map(lane -> Math.min(lane.lacksUpToMicros(), lane.removedUpToMicros()))
        .max(Comparator.naturalOrder())
        .filter(removedUpToMicros -> removedUpToMicros > Micros.BEGINNING)
        .map(removedUpToMicros -> Boundary.ofTime(rules.recomputableFrom(removedUpToMicros)));
  }

  /** Any of these may have history, however long it has been silent. */
  IntStream membersWithDisks() {
    return IntStream.of(context.host().layout().members())
        .filter(context.conditions().isGone().negate());
  }

  // When the files may be deleted.

  void keepLocalFrom(long micros) {
    localFromMicros = micros;
  }

  /** What lies before this time need not be on this disk, if the cold store has it. */
  public long localFromMicros() {
    return Math.min(
        localFromMicros, Math.min(rules.recentFromMicros(number), rules.neededFromMicros(number)));
  }

  boolean hasFilesToRelease() {
    return duty() == Duty.FORMER && catalog.hasFiles();
  }

  /**
   * All that this node has, if every proper node has just said that it has that too, or has {@link
   * #leftToStore} it.
   */
  Optional<Ranges> releasable(Sources sources) {
    if (!hasFilesToRelease()) {
      return Optional.empty();
    }
    Ranges own = catalog.inFiles();
    boolean isSafe =
        IntStream.of(rules.properNodes(number))
            .allMatch(node -> sources.latest(node).filter(has -> covers(has, own)).isPresent());
    return isSafe ? Optional.of(own) : Optional.empty();
  }

  /**
   * What this disk may give up by {@link #surplus}. It calls that doubtful before it asks the
   * others, so no two nodes delete on each other's word.
   */
  Ranges takenWithoutRoom() {
    return catalog.coverage().local().within(outOfRoomFrom, Micros.NEVER);
  }

  /**
   * A stretch between two gaps that this disk took without room, while another holder was absent,
   * and that all other proper nodes have just said they have. It would otherwise have declined it.
   */
  Optional<Span> surplus(Sources sources) {
    long ageMicros = sources.microsSinceSurvey();
    if (context.nowMicros() - ageMicros <= outOfRoomSinceMicros
        || ageMicros > sources.roundMicros()) {
      return Optional.empty();
    }
    int[] others =
        IntStream.of(rules.properNodes(number))
            .filter(node -> node != context.host().self())
            .toArray();
    Ranges safe = others.length < 2 ? Ranges.NONE : takenWithoutRoom();
    for (int node : others) {
      safe =
          safe.within(
              sources
                  .latest(node)
                  .filter(has -> has.layoutVersion() == context.host().layout().version())
                  .map(has -> has.present().without(has.doubtful()))
                  .orElse(Ranges.NONE));
    }
    List<Span> gaps = catalog.coverage().gapSpans();
    for (int i = 1; i < gaps.size(); i++) {
      Span between = new Span(/* start= */ gaps.get(i - 1).end(), /* end= */ gaps.get(i).start());
      if (Ranges.of(between.range()).without(safe).isEmpty()) {
        return Optional.of(between);
      }
    }
    return Optional.empty();
  }

  /** What a proper node has just said that only the cold store has. That is no proof of a copy. */
  Ranges leftToStore(Sources sources) {
    return IntStream.of(rules.properNodes(number))
        .mapToObj(node -> sources.latest(node).map(Inventory::cold).orElse(Ranges.NONE))
        .reduce(Ranges.NONE, Ranges::with);
  }

  /**
   * The other node's layout must be this node's. Otherwise two nodes might each take the other for
   * a proper one, and both delete.
   */
  private boolean covers(Inventory other, Ranges own) {
    return other.layoutVersion() == context.host().layout().version()
        && own.within(other.doubtful()).end() <= other.removedBefore()
        && own.without(other.present()).without(other.cold()).end() <= other.removedBefore();
  }

  private static boolean contains(int[] nodes, int node) {
    return IntStream.of(nodes).anyMatch(each -> each == node);
  }
}
