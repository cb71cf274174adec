package io.tidemark.history;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Message.Inventory;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides, for one series on this node, what is copied and how urgently, what counts as removed,
 * and when the files may be deleted. It does none of these things. It belongs to the node's loop.
 */
public final class SeriesPolicy {
  /**
   * While so many running nodes have the recent past, a stand-in does not copy it. That would come
   * on top of the absent node's live work. See journal/bugs/hub-falls-behind-after-a-loss.md.
   */
  static final int ENOUGH_COPIES = 3;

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

  /**
   * Something that this node lacks and should fetch now.
   *
   * @param isSpare whether it is fetched only once fewer than {@link #ENOUGH_COPIES} offer it
   */
  record Want(Range range, boolean isRecent, boolean isSpare) {}

  /** A reader needs what that range has from one time on, and last asked for it at the other. */
  private record Awaited(Range range, long fromMicros, long atMicros) {}

  private final Context context;
  private final Catalog catalog;
  private final SeriesRules rules;
  private final int number;
  private Awaited awaited = new Awaited(new Range(0, 0), Micros.BEGINNING, Micros.BEGINNING);
  private long standInSinceMicros = Micros.NEVER;
  private long removedBeforeMicros = Micros.BEGINNING;
  private long keptFromMicros = Micros.BEGINNING;
  private long uncomputableBefore = Micros.BEGINNING;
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
    awaitedGaps().newestFirst().forEach(range -> wants.add(want(coverage, range, false)));
    boolean wantsAll = mustHaveAll();
    boolean isSpare =
        !wantsAll && rules.properNodes(number).length - replacedNodes().count() >= ENOUGH_COPIES;
    for (Range gap : coverage.gaps().newestFirst()) {
      Want want = want(coverage, gap, isSpare);
      if (wantsAll || want.isRecent()) {
        wants.add(want);
      }
    }
    return wants;
  }

  private Want want(Coverage coverage, Range range, boolean isSpare) {
    long recentFromMicros = rules.recentFromMicros(number);
    return new Want(
        range,
        coverage
            .gapAt(range.from())
            .filter(gap -> !gap.end().isBefore(recentFromMicros))
            .isPresent(),
        isSpare);
  }

  /**
   * How far back a fetch goes. A node that must have everything takes whole files, so that they are
   * the same as on the other nodes.
   */
  long fetchedFromMicros(Urgency urgency) {
    return urgency.isOld() || mustHaveAll()
        ? Micros.BEGINNING
        : Math.max(Micros.BEGINNING, rules.recentFromMicros(number));
  }

  public Ranges wanted() {
    return new Ranges(wants().stream().map(Want::range).toList());
  }

  // What counts as removed.

  /** Takes the cluster's {@code removed_before}, as it applies to this series. */
  void markRemovedBefore(long micros) {
    removedBeforeMicros = Math.max(removedBeforeMicros, micros);
  }

  public long removedBeforeMicros() {
    return removedBeforeMicros;
  }

  /**
   * Takes a time no later than that, which {@code keep} has passed by this node's own count too.
   */
  void keepFrom(long micros) {
    keptFromMicros = Math.max(keptFromMicros, micros);
  }

  /** Files that lie wholly before this time are deleted, here and in the cold store. */
  public long keptFromMicros() {
    return sparingClosedEnd(Math.min(keptFromMicros, rules.neededFromMicros(number)));
  }

  /**
   * The end of a closed lane is as old as its last event, but a checkpoint needs its hashes until
   * {@code keep} has passed its closing.
   */
  private long sparingClosedEnd(long micros) {
    Boundary end = catalog.coverage().end();
    boolean wasOpenSince =
        end.frontierMicros() >= Micros.NEVER
            && !catalog.coverage().range().isEmpty()
            && end.isBefore(micros)
            && micros <= rules.closedByMicros(number);
    return wasOpenSince ? end.reachMicros() : micros;
  }

  /** Where the cold store's series is to begin. */
  public Boundary agreedStart() {
    Boundary removed = catalog.coverage().removed();
    if (removed.isBefore(removedBeforeMicros)) {
      return removed;
    }
    return catalog.id().kind().positionsAreTimes() && removedBeforeMicros > Micros.BEGINNING
        ? Boundary.ofTime(removedBeforeMicros - 1)
        : catalog.id().kind().origin();
  }

  /** For an archive: the events of earlier windows lie before {@code removed_before}. */
  void noteUncomputableBefore(long window) {
    uncomputableBefore = Math.max(uncomputableBefore, window);
  }

  /**
   * Where the series should begin instead, because of a gap that will never be filled. It is the
   * last such boundary that is known. Whatever the disk has before it is set aside.
   *
   * @param inStore what the cold store has, or may have
   */
  Optional<Boundary> newStart(Sources sources, Optional<Boundary> startOfStore, Ranges inStore) {
    Coverage coverage = catalog.coverage();
    long gapsBeforeMicros = sparingClosedEnd(removedBeforeMicros);
    Stream<Boundary> gapEnds =
        coverage.gapSpans().stream().map(Span::end).filter(end -> end.isBefore(gapsBeforeMicros));
    Stream<Boundary> starts =
        Stream.of(
                sources.inventories().stream().map(Inventory::removed),
                startOfStore.stream(),
                Stream.of(coverage.unagreedRemoval()))
            .flatMap(some -> some)
            .filter(start -> start.isBefore(removedBeforeMicros))
            .filter(start -> coverage.gaps().contains(start.position() - 1));
    Optional<Boundary> uncomputable =
        uncomputableBefore == Micros.BEGINNING
            ? Optional.empty()
            : endOfAbsent(Boundary.ofTime(uncomputableBefore), sources, inStore, Ranges.NONE);
    return Stream.concat(Stream.concat(gapEnds, starts), uncomputable.stream())
        .reduce(Boundary::orLater);
  }

  /**
   * A removal that counts only as far as no node has any of it: what most of a lane's holders have
   * removed, or the start of an archive in the store. Up to 0.3.0, owners computed the windows
   * before that start again if {@code keep} was raised. Entries whose loss was accepted are absent
   * everywhere too, and show no removal.
   */
  Optional<Boundary> removedEverywhere(
      Sources sources, Optional<Boundary> startOfStore, Ranges inStore) {
    return catalog.id().kind() == SeriesKind.LANE
        ? endOfAbsent(removedByMost(sources), sources, inStore, rules.lost(number))
        : startOfStore.flatMap(limit -> endOfAbsent(limit, sources, inStore, Ranges.NONE));
  }

  /**
   * How far this disk and most holders show a {@link Coverage#unagreedRemoval}. One disk's word is
   * not enough, since the others may have kept that history, and lost it.
   */
  private Boundary removedByMost(Sources sources) {
    Boundary own = catalog.coverage().unagreedRemoval();
    Boundary none = catalog.id().kind().origin();
    int[] holders = rules.properNodes(number);
    return IntStream.of(holders)
        .mapToObj(
            node ->
                node == context.host().self()
                    ? own
                    : sources.lastOf(node).map(Inventory::ownRemoval).orElse(none))
        .sorted(Comparator.comparingLong(Boundary::position).reversed())
        .skip(holders.length / 2)
        .findFirst()
        .map(own::orEarlier)
        .orElse(own);
  }

  /**
   * The end of the last gap before a limit that every member has said it has nothing of.
   *
   * @param explained a gap that lies within these positions does not count
   */
  private Optional<Boundary> endOfAbsent(
      Boundary limit, Sources sources, Ranges inStore, Ranges explained) {
    Ranges elsewhere = sources.possible().with(catalog.doubtful()).with(inStore);
    return catalog.coverage().gapSpans().stream()
        .filter(gap -> gap.start().position() < limit.position())
        .map(gap -> new Span(gap.start(), gap.end().orEarlier(limit)))
        .filter(gap -> elsewhere.within(gap.range()).isEmpty())
        .filter(gap -> !Ranges.of(gap.range()).without(explained).isEmpty())
        .map(Span::end)
        .reduce(Boundary::orLater)
        .filter(end -> sources.haveAnswered(membersWithDisks()));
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
        && own.within(other.doubtful()).end() <= other.removed().position()
        && own.without(other.present()).without(other.cold()).end() <= other.removed().position();
  }

  private static boolean contains(int[] nodes, int node) {
    return IntStream.of(nodes).anyMatch(each -> each == node);
  }
}
