package io.tidemark.clock;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the node's own clock against what a majority of voting groups last agreed on, at every
 * reading. So a jump is caught before it can stamp or promise anything, and a repaired clock serves
 * at once. The majority itself is believed only as far as the {@link ClockJumpGuard} allows.
 */
public final class CheckedClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedClock.class);

  /** A slower answer says too little about the time. */
  private static final long SLOWEST_ANSWER_MICROS = 2 * Timing.RETRY_MICROS;

  private static final long STARTING_WAIT_MICROS = 2 * Timing.SILENCE_MICROS;
  private static final int MAX_NAMED = 6;

  /** A peer's {@link ClockReport}. A part that it lacked is null. */
  private record Sample(
      long askedAtMicros,
      long takenAtMicros,
      @Nullable OffsetBounds reading,
      OffsetBounds believed,
      OffsetBounds steady,
      ClockReport.Jump jump) {}

  private final Host host;

  private final ClockJumpGuard guard;
  private final Map<Integer, Sample> samples = new TreeMap<>();
  private final SecondOpinion secondOpinion;
  private final WallLeaps leaps = new WallLeaps();
  private ClockVoters voters;
  private Set<Integer> gone = Set.of();
  private long firstMajorityAtMicros = Micros.NEVER;
  private long checkedAtMicros = Micros.BEGINNING;

  /** Outlives its samples: while no majority agrees, the last agreement is carried forward. */
  private @Nullable OffsetBounds agreed;

  private boolean distrustLogged;

  public CheckedClock(Host host) {
    this.host = host;
    secondOpinion = new SecondOpinion(host.loop().nowMicros());
    voters = new ClockVoters(host.layout(), gone);
    guard = new ClockJumpGuard(host.layout().settings().horizonMicros());
    reconsider();
  }

  /** Who has a say about the time now. It is the same object for as long as that stays the same. */
  public ClockVoters voters() {
    voters = voters.with(host.layout(), gone);
    return voters;
  }

  /** From now on majorities are taken without these nodes. */
  public void leaveOut(Set<Integer> declaredGone) {
    gone = declaredGone;
  }

  /** Call it at least every 200 ms, so that a leap of this node's clocks shows as a gap. */
  public void noteAwake() {
    secondOpinion.noteAwake(host.loop().nowMicros());
    reviewLeaps();
  }

  /**
   * Whether the machine may have been suspended, so that the time is later than this node believes.
   * That lasts until most voting groups have confirmed its belief, or its clock is trusted again.
   */
  public boolean mayHaveSlept() {
    if (agreed == null || trusted() != null) {
      return false;
    }
    reviewLeaps();
    return leaps.unexplainedAtMicros() != Micros.NEVER;
  }

  private void reviewLeaps() {
    Stamp reading = host.clock().read();
    long now = host.loop().nowMicros();
    leaps.look(reading, now);
    long leapMicros = leaps.unexplainedAtMicros();
    if (agreed != null && leapMicros != Micros.NEVER) {
      OffsetBounds own = agreed.carriedTo(now);
      Map<Integer, OffsetBounds> beliefs =
          ofPeers(sample -> sample.askedAtMicros() >= leapMicros ? sample.believed() : null, now);
      beliefs.put(host.self(), own);
      OffsetBounds most = majority(beliefs, now);
      if (most != null && most.meets(own)) {
        leaps.markExplained();
      }
    }
  }

  /** What to answer a peer that asks for the time. */
  public ClockReport report() {
    Stamp reading = host.clock().read();
    long now = host.loop().nowMicros();
    return agreed == null
        ? new ClockReport(reading, null, null, ClockReport.Jump.NONE)
        : new ClockReport(reading, agreed.at(now), guard.steadyTime(now), guard.jump());
  }

  /** Takes what a peer reported at some time since {@code askedAtMicros}. */
  public void sample(int peer, ClockReport report, long askedAtMicros) {
    long now = host.loop().nowMicros();
    if (peer != host.self()) {
      Stamp reading = isUsable(report.reading()) ? report.reading() : null;
      var usable = new ClockReport(reading, report.believed(), report.steady(), report.jump());
      secondOpinion.take(peer, usable, askedAtMicros, now, host.clock().read());
    }
    if (peer != host.self() && now - askedAtMicros <= SLOWEST_ANSWER_MICROS) {
      Function<Stamp, OffsetBounds> bounds =
          time -> time == null ? null : OffsetBounds.of(time, askedAtMicros, now);
      OffsetBounds reading = isUsable(report.reading()) ? bounds.apply(report.reading()) : null;
      samples.put(
          peer,
          new Sample(
              askedAtMicros,
              now,
              reading,
              bounds.apply(report.believed()),
              bounds.apply(report.steady()),
              report.jump()));
    } else if (!isUsable(report.reading())) {
      samples.remove(peer);
    }
    reconsider();
    if (peer != host.self()) {
      guard.notePeerSees(report.jump());
    }
    logChange();
  }

  /** Whether a majority has agreed on the time lately, believed or not. */
  public boolean isChecked() {
    return host.loop().nowMicros() - checkedAtMicros < Timing.EXPIRY_MICROS;
  }

  /** How far most clocks have jumped ahead, if that is too far to be believed, and else 0. */
  public long jumpMicros() {
    return guard.jumpMicros();
  }

  /** Whether this node's own clock is among those that have jumped. */
  public boolean sharesJump() {
    Stamp reading = host.clock().read();
    return reading != null
        && agreed != null
        && jumpMicros() != 0
        && Math.abs(reading.midpoint() - estimateMicros()) > Math.abs(jumpMicros()) / 2;
  }

  /**
   * Believes the jump that most clocks have made. The other nodes follow as they hear of it.
   *
   * @return the size of the jump, or 0 if this node sees none
   */
  public long acceptJump() {
    reconsider();
    long jump = guard.jumpMicros();
    OffsetBounds clocks = mostClocks();
    if (jump == 0 || clocks == null) {
      return 0;
    }
    LOG.warn("An operator has accepted the clocks' jump of {} ms.", jump / Micros.MILLI);
    guard.accept(clocks);
    agreed = clocks;
    return jump;
  }

  @Override
  public @Nullable Stamp trusted() {
    long before = host.loop().nowMicros();
    Stamp reading = host.clock().read();
    long now = host.loop().nowMicros();
    return reading != null
            && isUsable(reading)
            && isPlausible(OffsetBounds.of(reading, before, now))
        ? reading
        : null;
  }

  private boolean isPlausible(OffsetBounds own) {
    if (agreed == null || guard.jumpMicros() != 0) {
      return false;
    }
    return votesAlone() ? guard.isNear(own) : agreed.carriedTo(own.takenAtMicros()).meets(own);
  }

  private boolean votesAlone() {
    return voters().count() == 1 && voters().of(host.self()) != ClockVoters.NONE;
  }

  @Override
  public String distrustReason() {
    long jump = guard.jumpMicros();
    if (jump != 0) {
      return "Most clocks have jumped %d s %s"
          .formatted(Math.abs(jump) / Micros.SECOND, jump > 0 ? "ahead" : "back");
    }
    Stamp reading = host.clock().read();
    if (reading == null) {
      return "This node's clock has no error bound";
    }
    if (!isUsable(reading)) {
      return "This node's clock is %d ms wide; the limit is %d ms"
          .formatted(
              reading.uncertainty() / Micros.MILLI,
              host.layout().settings().maxUncertaintyMicros() / Micros.MILLI);
    }
    if (agreed == null) {
      return "This node's clock has not yet been checked against a majority of its peers'"
          + blockersToCheck();
    }
    long error = reading.midpoint() - host.loop().nowMicros() - agreed.middleMicros();
    return "This node's clock is about %d ms %s its peers'"
        .formatted(Math.abs(error) / Micros.MILLI, error > 0 ? "ahead of" : "behind");
  }

  @Override
  public boolean isDistrustShared() {
    return jumpMicros() != 0;
  }

  /** Whether nothing is known against this clock, and no majority has confirmed it yet. */
  public boolean awaitsPeers() {
    Stamp reading = host.clock().read();
    return agreed == null && reading != null && isUsable(reading);
  }

  /** Names the peers that keep a starting node from a majority. */
  private String blockersToCheck() {
    long now = host.loop().nowMicros();
    Stamp reading = host.clock().read();
    Map<Integer, OffsetBounds> readings = ofPeers(Sample::reading, now);
    List<Integer> differing = new ArrayList<>();
    for (int peer : samples.keySet()) {
      OffsetBounds theirs = readings.get(peer);
      if (theirs == null
          || (reading != null && !theirs.meets(OffsetBounds.of(reading, now, now)))) {
        differing.add(peer);
      }
    }
    List<Integer> silent =
        IntStream.range(0, voters().count())
            .mapToObj(group -> IntStream.of(voters().nodes(group)).boxed().toList())
            .filter(nodes -> nodes.stream().noneMatch(this::isHeard))
            .flatMap(List::stream)
            .toList();
    String blockers = "";
    if (!differing.isEmpty()) {
      blockers += ". The clocks of %s do not confirm it".formatted(names(differing));
    }
    if (!silent.isEmpty()) {
      blockers += ". There is no answer from %s".formatted(names(silent));
    }
    return blockers;
  }

  private boolean isHeard(int node) {
    return node == host.self() || samples.containsKey(node);
  }

  private String names(List<Integer> nodes) {
    String first =
        nodes.stream()
            .limit(MAX_NAMED)
            .map(host.layout().cluster()::name)
            .collect(Collectors.joining(", "));
    return nodes.size() <= MAX_NAMED
        ? first
        : first + " and " + (nodes.size() - MAX_NAMED) + " more";
  }

  @Override
  public long passedMicros() {
    Stamp own = trusted();
    if (own != null) {
      return confirmed(own.earliest());
    }
    long now = host.loop().nowMicros();
    return agreed == null ? Micros.BEGINNING : vouchedFor(now + agreed.carriedTo(now).lowMicros());
  }

  @Override
  public long confirmed(long passedMicros) {
    // The samples of the last agreement say nothing about a leap that has come since their
    // questions.
    long askedFromMicros = checkedAtMicros - Timing.EXPIRY_MICROS - SLOWEST_ANSWER_MICROS;
    return isChecked() && !secondOpinion.sawGapSince(askedFromMicros, host.loop().nowMicros())
        ? passedMicros
        : vouchedFor(passedMicros);
  }

  private long vouchedFor(long passedMicros) {
    return votesAlone()
        ? passedMicros
        : Math.min(
            passedMicros, secondOpinion.latestMicros(host.loop().nowMicros(), host.clock().read()));
  }

  /** The middle of what most clocks agree on. Only for display and hints: it promises nothing. */
  public long estimateMicros() {
    long now = host.loop().nowMicros();
    return agreed == null ? Micros.BEGINNING : now + agreed.middleMicros();
  }

  private boolean isUsable(@Nullable Stamp reading) {
    return reading != null
        && reading.uncertainty() <= host.layout().settings().maxUncertaintyMicros();
  }

  private void logChange() {
    boolean doubted = agreed != null && trusted() == null;
    if (doubted && !distrustLogged) {
      LOG.warn("{}. Events are refused until it is good.", distrustReason());
    } else if (!doubted && distrustLogged) {
      LOG.info("This node's clock is trusted again.");
    }
    distrustLogged = doubted;
  }

  private void reconsider() {
    OffsetBounds clocks = mostClocks();
    if (clocks == null) {
      return;
    }
    long now = clocks.takenAtMicros();
    firstMajorityAtMicros = Math.min(firstMajorityAtMicros, now);
    List<OffsetBounds> steadyTimes = List.copyOf(ofPeers(Sample::steady, now).values());
    boolean waitedEnough = now - firstMajorityAtMicros >= STARTING_WAIT_MICROS;
    List<ClockReport.Jump> jumps = samples.values().stream().map(Sample::jump).toList();
    if (guard.judge(clocks, steadyTimes, jumps, hasHeardAll(), waitedEnough)) {
      agreed = clocks;
    } else if (guard.isStarted()) {
      keepUpWithPeers(now);
    }
    if (guard.isStarted()) {
      checkedAtMicros = now;
    }
  }

  /** What a majority of voting groups say now, or null. */
  private @Nullable OffsetBounds mostClocks() {
    long before = host.loop().nowMicros();
    Stamp own = host.clock().read();
    long now = host.loop().nowMicros();
    samples.values().removeIf(sample -> now - sample.takenAtMicros() > Timing.EXPIRY_MICROS);
    Map<Integer, OffsetBounds> readings = ofPeers(Sample::reading, now);
    if (isUsable(own)) {
      readings.put(host.self(), OffsetBounds.of(requireNonNull(own), before, now));
    }
    return majority(readings, now);
  }

  /** A starting node gives every voting group some time to say that it runs, and knows better. */
  private boolean hasHeardAll() {
    long heard =
        Stream.concat(Stream.of(host.self()), samples.keySet().stream())
            .map(voters()::of)
            .filter(group -> group != ClockVoters.NONE)
            .distinct()
            .count();
    return heard == voters().count();
  }

  /**
   * While the clocks are not believed, frontiers follow monotonic time. A node that has started or
   * was paused since the jump must learn from its peers how far that has come.
   */
  private void keepUpWithPeers(long nowMicros) {
    Map<Integer, OffsetBounds> beliefs = ofPeers(Sample::believed, nowMicros);
    OffsetBounds most = majority(beliefs, nowMicros);
    if (most != null && (agreed == null || !agreed.carriedTo(nowMicros).meets(most))) {
      agreed = most;
    } else if (agreed == null) {
      // Peers have overruled the clocks. The second latest is not one wrong node's own idea.
      List<OffsetBounds> inOrder = new ArrayList<>(beliefs.values());
      inOrder.sort(Comparator.comparingLong(OffsetBounds::lowMicros));
      agreed = inOrder.get(Math.max(0, inOrder.size() - 2));
    }
  }

  /**
   * A voting group that is at odds with itself votes as most of its nodes do. Null if it is tied.
   */
  private static @Nullable OffsetBounds vote(List<OffsetBounds> allBounds, long nowMicros) {
    return allBounds.stream().allMatch(one -> allBounds.stream().allMatch(one::meets))
        ? allBounds.stream().reduce(OffsetBounds::span).orElseThrow()
        : OffsetBounds.agreed(allBounds, allBounds.size() / 2 + 1, nowMicros);
  }

  private Map<Integer, OffsetBounds> ofPeers(Function<Sample, OffsetBounds> part, long nowMicros) {
    Map<Integer, OffsetBounds> allBounds = new TreeMap<>();
    samples.forEach(
        (peer, sample) -> {
          if (part.apply(sample) != null) {
            allBounds.put(peer, part.apply(sample).carriedTo(nowMicros));
          }
        });
    return allBounds;
  }

  /**
   * What a majority of voting groups hold, or null. Tied voting groups, such as a region with one
   * right clock and one wrong, are counted only if the others are too few. Each then backs all of
   * its readings, so a wrong time still needs a wrong clock in most voting groups.
   */
  private @Nullable OffsetBounds majority(Map<Integer, OffsetBounds> byNode, long nowMicros) {
    Map<Integer, List<OffsetBounds>> byGroup = new TreeMap<>();
    byNode.forEach(
        (node, bounds) ->
            byGroup.computeIfAbsent(voters().of(node), group -> new ArrayList<>()).add(bounds));
    byGroup.remove(ClockVoters.NONE);
    List<OffsetBounds> votes = new ArrayList<>();
    List<List<OffsetBounds>> withTies = new ArrayList<>();
    for (List<OffsetBounds> allBounds : byGroup.values()) {
      OffsetBounds vote = vote(allBounds, nowMicros);
      if (vote != null) {
        votes.add(vote);
      }
      withTies.add(vote == null ? allBounds : List.of(vote));
    }
    int quorum = voters().count() / 2 + 1;
    OffsetBounds agreement = OffsetBounds.agreed(votes, quorum, nowMicros);
    return agreement != null ? agreement : bestBacked(withTies, quorum, nowMicros);
  }

  /**
   * Tied voting groups can give two different times a majority each, and then no one reading covers
   * both. The time with more voting groups wins. Null if they have equally many.
   */
  private static @Nullable OffsetBounds bestBacked(
      List<List<OffsetBounds>> byGroup, int quorum, long nowMicros) {
    OffsetBounds backed = OffsetBounds.backed(byGroup, quorum, nowMicros);
    return backed == null
            || byGroup.stream().flatMap(List::stream).anyMatch(one -> one.covers(backed))
        ? backed
        : bestBacked(byGroup, quorum + 1, nowMicros);
  }
}
