package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.owner.answers.FinalEvents;
import io.tidemark.query.Answer;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings one {@link ViewShard} the partials of every partition that has events of its keys.
 *
 * <p>It asks each partition's nearest owner, which in a large cluster is the one in its own hub,
 * and turns to the next if that refuses or is late. It takes a reply from anyone if that begins
 * where the partition's last one ended, so each event comes exactly once. The others that were
 * asked are then told, so that they don't read it too. Used on the node's loop.
 */
final class PartialFeed {
  /** How long it stays with an owner that it has turned to. */
  private static final long DETOUR_MICROS = Timing.GIVE_UP_MICROS;

  private static final int MOST_ROUNDS = 1 << 20;

  /** For so many rounds that it could keep, it asks for one more at a time. */
  private static final int ROUNDS_PER_RISE = 16;

  /** Where it stands with one partition. */
  private static final class Source {
    final int partition;
    long positionMicros;

    /** As {@link Partials#untilHash}. */
    int positionHash;

    /** Which of the owners it asks, counted from the nearest. */
    int turn;

    /** These are on the loop's clock. It has no ask open while the first is {@code NEVER}. */
    long askedAtMicros = Micros.NEVER;

    long dueSinceMicros = Micros.NEVER;
    long turnedAtMicros;
    long restsUntilMicros = Long.MIN_VALUE;

    /** Since its last partials. */
    int failures;

    int removals;

    /** The owners that have been asked for the present position, and have not answered. */
    final Set<Integer> askedOwners = new TreeSet<>();

    Source(int partition, long positionMicros) {
      this.partition = partition;
      this.positionMicros = positionMicros;
    }

    Exchange.Want want() {
      return new Exchange.Want(partition, positionMicros, positionHash);
    }

    /** Whether it has some event from that time or later. */
    boolean hasReached(long timeMicros) {
      return positionMicros + Integer.signum(positionHash) > timeMicros;
    }
  }

  final long id;

  private final ViewContext context;

  private final int share;
  private final @Nullable ViewKey onlyKey;
  private final Map<Integer, Source> sources = new LinkedHashMap<>();
  private final NavigableMap<Long, List<Partials.Piece>> inbox = new TreeMap<>();
  private ViewPlan plan;
  private long inboxBytes;
  private long completeBeforeMicros;

  /** How far it had come when it last had to give up partials. */
  private long crowdedAtMicros = Micros.BEGINNING;

  private String trouble = "";
  private Answer.@Nullable Removed removed;

  PartialFeed(
      ViewContext context,
      ViewPlan plan,
      int partition,
      @Nullable ViewKey onlyKey,
      long fromMicros) {
    this.context = context;
    this.plan = plan;
    this.onlyKey = onlyKey;
    id = context.host.random().nextLong();
    completeBeforeMicros = fromMicros;
    int partitions = context.host.layout().partitions();
    boolean isLocal = plan.outline.followsEvents();
    share =
        isLocal || onlyKey != null
            ? 0
            : Arrays.binarySearch(plan.outline.partitions(partitions), partition);
    (isLocal ? IntStream.of(partition) : IntStream.range(0, partitions))
        .forEach(source -> sources.put(source, new Source(source, fromMicros)));
  }

  /** Takes a newer plan of the same generation, unless it has partials that don't fit that. */
  boolean follow(ViewPlan newer) {
    if (newer.variant() != plan.variant()) {
      long sameBefore = plan.sameBeforeMicros(newer);
      if (sources.values().stream().anyMatch(source -> source.hasReached(sameBefore))) {
        return false;
      }
      sources.values().forEach(source -> source.askedAtMicros = Micros.NEVER);
    }
    plan = newer;
    return true;
  }

  /** All partials before this time have come. */
  long completeBeforeMicros() {
    return completeBeforeMicros;
  }

  long heldBytes() {
    return inboxBytes;
  }

  boolean isFull() {
    return inboxBytes >= context.memory.jobBytes();
  }

  boolean hasAnyUpTo(long step) {
    return inbox.floorKey(step) != null;
  }

  /** Hands over the pieces of that step and all before it. */
  void moveUpTo(long step, NavigableMap<Long, List<Partials.Piece>> to) {
    while (hasAnyUpTo(step)) {
      Map.Entry<Long, List<Partials.Piece>> first = inbox.pollFirstEntry();
      to.computeIfAbsent(first.getKey(), unused -> new ArrayList<>()).addAll(first.getValue());
      inboxBytes -= bytesOf(first.getValue());
    }
  }

  /** How far the pieces of that step and all before it go. */
  SourcePositions positionsUpTo(long step) {
    long endMicros = plan.startOf(step + 1);
    return new SourcePositions(
        sources.keySet().stream().mapToInt(Integer::intValue).toArray(),
        sources.values().stream()
            .mapToLong(source -> Math.min(source.positionMicros, endMicros))
            .toArray());
  }

  /** Whether those pieces have a part of an instant, which {@link #positionsUpTo} can't tell. */
  boolean isWithinInstant(long step) {
    return sources.values().stream()
        .anyMatch(source -> source.positionHash > 0 && plan.stepOf(source.positionMicros) <= step);
  }

  /** Gives up the pieces of later steps, and will ask for them again. */
  void forgetAfter(long step) {
    long endMicros = plan.startOf(step + 1);
    while (inbox.higherKey(step) != null) {
      inboxBytes -= bytesOf(inbox.pollLastEntry().getValue());
      crowdedAtMicros = completeBeforeMicros;
    }
    for (Source source : sources.values()) {
      if (source.hasReached(endMicros)) {
        source.positionMicros = endMicros;
        source.positionHash = 0;
        source.askedAtMicros = Micros.NEVER;
      }
    }
    completeBeforeMicros = Math.min(completeBeforeMicros, endMicros);
  }

  /** Takes what a {@link StepCopy} has brought for all partitions, before this has asked any. */
  void takeCopied(List<Partials.Piece> pieces, long untilMicros) {
    add(pieces);
    completeBeforeMicros = Math.max(completeBeforeMicros, untilMicros);
    sources.values().forEach(source -> source.positionMicros = completeBeforeMicros);
  }

  private void add(List<Partials.Piece> pieces) {
    for (Partials.Piece piece : pieces) {
      inbox.computeIfAbsent(piece.step(), unused -> new ArrayList<>()).add(piece);
    }
    inboxBytes += bytesOf(pieces);
  }

  /** There is no room for it, so it will ask again in a while. */
  void drop(Exchange.Reply reply) {
    crowdedAtMicros = completeBeforeMicros;
    for (Exchange.Outcome outcome : reply.outcomes()) {
      Source source = sources.get(outcome.want().partition());
      if (source != null && source.want().equals(outcome.want())) {
        source.askedAtMicros = Micros.NEVER;
        source.restsUntilMicros = context.host.loop().nowMicros() + Timing.RETRY_MICROS;
      }
    }
  }

  private static long bytesOf(List<Partials.Piece> pieces) {
    return pieces.stream().mapToLong(piece -> piece.entries().length).sum();
  }

  /** The last refusal, in words, unless it has come further since. */
  String trouble() {
    return trouble;
  }

  /** Set once the owners keep saying that they no longer have what it needs. */
  Answer.@Nullable Removed removed() {
    return removed;
  }

  /** Asks for what it has room for, before that time, and again for what is overdue. */
  void ask(long wantedBeforeMicros) {
    long now = context.host.loop().nowMicros();
    boolean isFull = isFull();
    boolean waitsForSlowest = !hasAnyUpTo(plan.stepOf(completeBeforeMicros));
    Map<Integer, List<Exchange.Want>> byNode = new TreeMap<>();
    for (Source source : sources.values()) {
      if (source.askedAtMicros != Micros.NEVER) {
        giveUpIfLate(source, now);
      }
      if (source.askedAtMicros == Micros.NEVER
          && now >= source.restsUntilMicros
          && source.positionMicros
              < Math.min(
                  wantedBeforeMicros, completeBeforeMicros + mostRounds() * plan.roundMicros())
          && (!isFull || (waitsForSlowest && source.positionMicros == completeBeforeMicros))) {
        source.turn =
            source.failures == 0 && now - source.turnedAtMicros > DETOUR_MICROS ? 0 : source.turn;
        source.askedAtMicros = now;
        source.dueSinceMicros = Micros.NEVER;
        source.askedOwners.add(ownerOf(source));
        addWant(byNode, ownerOf(source), source);
      }
    }
    send(byNode, mostRounds());
  }

  /** Takes back all that it has asked for. */
  void close() {
    Map<Integer, List<Exchange.Want>> byNode = new TreeMap<>();
    sources.values().forEach(source -> withdraw(source, byNode));
    send(byNode, 0);
  }

  private static void withdraw(Source source, Map<Integer, List<Exchange.Want>> byNode) {
    source.askedOwners.forEach(node -> addWant(byNode, node, source));
    source.askedOwners.clear();
  }

  private static void addWant(Map<Integer, List<Exchange.Want>> byNode, int node, Source source) {
    byNode.computeIfAbsent(node, unused -> new ArrayList<>()).add(source.want());
  }

  private void send(Map<Integer, List<Exchange.Want>> byNode, int mostRounds) {
    byNode.forEach(
        (node, wants) ->
            context
                .host
                .network()
                .send(
                    node,
                    new Exchange.Ask(
                            id,
                            plan.outline.id(),
                            plan.variant(),
                            share,
                            mostRounds,
                            onlyKey,
                            wants)
                        .toMessage()));
  }

  /** What it gives up is read again, and without this limit that grows with its lag. */
  private int mostRounds() {
    long keptRounds = Math.max(0, completeBeforeMicros - crowdedAtMicros) / plan.roundMicros();
    return (int) Math.min(MOST_ROUNDS, 1 + keptRounds / ROUNDS_PER_RISE);
  }

  /** Takes the hint that a node's process has ended. */
  void stopWaitingFor(int node) {
    sources.values().stream()
        .filter(source -> source.askedAtMicros != Micros.NEVER && ownerOf(source) == node)
        .forEach(this::turnToNext);
  }

  private int ownerOf(Source source) {
    List<Integer> owners = context.ownersOf(source.partition);
    return owners.get(source.turn % owners.size());
  }

  private void giveUpIfLate(Source source, long now) {
    Settings settings = plan.settings;
    long pairsMicros = settings.maxUncertaintyMicros() / 2 + settings.withinMicros();
    if (context.frontierMicros() > plan.roundEnd(source.positionMicros) + pairsMicros) {
      source.dueSinceMicros = Math.min(source.dueSinceMicros, now);
      boolean isNew = plan.isCurrent(source.positionMicros, context.frontierMicros());
      // An owner goes on with a scan that it has begun, so impatience multiplies them.
      boolean isOld = context.frontierMicros() - source.positionMicros > Timing.GIVE_UP_MICROS;
      long scanMicros = isOld ? Timing.EXPIRY_MICROS : Timing.SILENCE_MICROS;
      long patienceMicros =
          context.host.layout().cluster().roundTripMicros(context.host.self(), ownerOf(source))
              + settings.paced(isNew ? Timing.ROUND_TRIP_MICROS : scanMicros);
      if (now - source.dueSinceMicros > patienceMicros) {
        turnToNext(source);
      }
    } else if (now - source.askedAtMicros > PartialSource.WAIT_MICROS + Timing.SILENCE_MICROS) {
      turnToNext(source);
    }
  }

  private void turnToNext(Source source) {
    source.turn++;
    source.failures++;
    source.askedAtMicros = Micros.NEVER;
    source.turnedAtMicros = context.host.loop().nowMicros();
  }

  void take(int node, Exchange.Reply reply) {
    if (reply.variant() != plan.variant()) {
      return;
    }
    Map<Integer, List<Exchange.Want>> needless = new TreeMap<>();
    for (Exchange.Outcome outcome : reply.outcomes()) {
      Source source = sources.get(outcome.want().partition());
      if (source == null || !source.want().equals(outcome.want())) {
        continue;
      }
      source.askedOwners.remove(node);
      if (outcome.partials() != null) {
        withdraw(source, needless);
        take(source, node, outcome.partials());
      } else if (source.askedAtMicros != Micros.NEVER && node == ownerOf(source)) {
        refused(source, node, requireNonNull(outcome.refusal()));
      }
    }
    send(needless, 0);
    long complete =
        sources.values().stream().mapToLong(source -> source.positionMicros).min().orElseThrow();
    trouble = complete > completeBeforeMicros ? "" : trouble;
    completeBeforeMicros = complete;
  }

  private void take(Source source, int node, Partials partials) {
    if (partials.untilMicros() < source.positionMicros
        || (partials.untilMicros() == source.positionMicros
            && partials.untilHash() <= source.positionHash)) {
      throw new MalformedException("A view's partials end where they begin, or earlier.");
    }
    long lastMicros = partials.untilMicros() - (partials.untilHash() == 0 ? 1 : 0);
    for (Partials.Piece piece : partials.pieces()) {
      if (piece.step() < plan.stepOf(source.positionMicros)
          || piece.step() > plan.stepOf(lastMicros)) {
        throw new MalformedException("A view's partials lie outside their stretch of time.");
      }
    }
    add(partials.pieces());
    source.positionMicros = partials.untilMicros();
    source.positionHash = partials.untilHash();
    source.askedAtMicros = Micros.NEVER;
    source.turn = Math.max(0, context.ownersOf(source.partition).indexOf(node));
    source.failures = 0;
    source.removals = 0;
  }

  private void refused(Source source, int node, Answer refusal) {
    if (refusal.equals(FinalEvents.NOT_YET) && source.dueSinceMicros == Micros.NEVER) {
      source.askedAtMicros = Micros.NEVER;
      return;
    }
    turnToNext(source);
    int owners = context.ownersOf(source.partition).size();
    if (source.failures % owners == 0) {
      source.restsUntilMicros =
          source.turnedAtMicros
              + Math.min(Timing.REFRESH_MICROS, source.failures * Timing.BATCH_MICROS);
    }
    if (refusal instanceof Answer.Removed gone && ++source.removals > owners) {
      removed = gone;
    }
    String detail =
        refusal instanceof Answer.Unavailable unavailable
            ? unavailable.detail()
            : refusal instanceof Answer.Missing missing ? missing.detail() : "It has removed them.";
    trouble =
        " It waits for the events of partition %d, and %s says: %s"
            .formatted(source.partition, context.host.layout().cluster().name(node), detail);
  }
}
