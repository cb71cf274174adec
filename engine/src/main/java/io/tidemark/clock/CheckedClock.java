package io.tidemark.clock;

import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the node's own clock against what a majority of seats last agreed on, at every reading. So
 * a jump is caught before it can stamp or promise anything, and a mended clock serves at once. The
 * majority itself is believed only as far as the {@link JumpGuard} allows.
 */
public final class CheckedClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedClock.class);
  private static final long SAMPLE_LIFE = 5 * Micros.SECOND;

  /** A slower answer says too little about the time. */
  private static final long SLOWEST_ANSWER = Micros.SECOND;

  private static final long STARTING_WAIT_MICROS = 3 * Micros.SECOND;
  private static final int MOST_NAMED = 6;

  /** A peer's {@link ClockReport}. A part that it lacked is null. */
  private record Sample(long takenAt, Band reading, Band believed, Band steady) {}

  private final Host host;
  private final Seats seats;
  private final JumpGuard guard;
  private final Map<Integer, Sample> samples = new TreeMap<>();
  private long firstMajorityAt = Micros.NEVER;
  private long checkedAt = Micros.BEGINNING;

  /** Outlives its samples: while no majority agrees, the last agreement is carried forward. */
  private Band agreed;

  private boolean doubtLogged;

  public CheckedClock(Host host, Seats seats) {
    this.host = host;
    this.seats = seats;
    guard = new JumpGuard(host.layout().settings().horizon());
    reconsider();
  }

  /** What to answer a peer that asks for the time. */
  public ClockReport report() {
    Stamp reading = host.clock().read();
    long now = host.loop().now();
    return agreed == null
        ? new ClockReport(reading, null, null)
        : new ClockReport(reading, agreed.at(now), guard.steadyTime(now));
  }

  /** Takes what a peer reported at some time since {@code askedAt}. */
  public void sample(int peer, ClockReport report, long askedAt) {
    long now = host.loop().now();
    if (peer != host.self() && now - askedAt <= SLOWEST_ANSWER) {
      boolean runs = report.believed() != null;
      samples.put(
          peer,
          new Sample(
              now,
              isUsable(report.reading()) ? Band.of(report.reading(), askedAt, now) : null,
              runs ? Band.of(report.believed(), askedAt, now) : null,
              runs ? Band.of(report.steady(), askedAt, now) : null));
    } else if (!isUsable(report.reading())) {
      samples.remove(peer);
    }
    reconsider();
    logChange();
  }

  /** Whether a majority has agreed on the time lately, believed or not. */
  public boolean isChecked() {
    return host.loop().now() - checkedAt < SAMPLE_LIFE;
  }

  /** How far most clocks have jumped ahead, if that is too far to be believed, and else 0. */
  public long jumpMicros() {
    return guard.jumpMicros();
  }

  /**
   * Believes the jump that most clocks have made. The other nodes follow as they hear of it.
   *
   * @return the size of the jump, or 0 if this node sees none
   */
  public long acceptJump() {
    reconsider();
    long jump = guard.jumpMicros();
    Band clocks = mostClocks();
    if (jump == 0 || clocks == null) {
      return 0;
    }
    LOG.warn("An operator has accepted the clocks' jump of {} ms.", jump / Micros.MILLI);
    guard.accept(clocks);
    agreed = clocks;
    return jump;
  }

  @Override
  public Stamp trusted() {
    long before = host.loop().now();
    Stamp reading = host.clock().read();
    long now = host.loop().now();
    return isUsable(reading) && isPlausible(Band.of(reading, before, now)) ? reading : null;
  }

  private boolean isPlausible(Band own) {
    if (agreed == null || guard.jumpMicros() != 0) {
      return false;
    }
    return seats.count() == 1 && seats.of(host.self()) != Seats.NONE
        ? guard.isNear(own)
        : agreed.carriedTo(own.takenAt()).meets(own);
  }

  @Override
  public String doubt() {
    long jump = guard.jumpMicros();
    if (jump != 0) {
      return "Most clocks have jumped %d s %s. Mend them, or if they are right now, run 'tidemark clock accept'"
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
              host.layout().settings().maxUncertainty() / Micros.MILLI);
    }
    if (agreed == null) {
      return "This node's clock has not yet been checked against a majority of its peers'"
          + obstaclesToCheck();
    }
    long error = reading.midpoint() - host.loop().now() - agreed.middle();
    return "This node's clock is about %d ms %s its peers'"
        .formatted(Math.abs(error) / Micros.MILLI, error > 0 ? "ahead of" : "behind");
  }

  /** Names the peers that keep a starting node from a majority, and what an operator can do. */
  private String obstaclesToCheck() {
    long now = host.loop().now();
    Stamp reading = host.clock().read();
    Map<Integer, Band> readings = ofPeers(Sample::reading, now);
    List<Integer> differing = new ArrayList<>();
    for (int peer : samples.keySet()) {
      Band theirs = readings.get(peer);
      if (theirs == null || reading != null && !theirs.meets(Band.of(reading, now, now))) {
        differing.add(peer);
      }
    }
    List<Integer> silent =
        IntStream.range(0, seats.count())
            .mapToObj(seat -> IntStream.of(seats.nodes(seat)).boxed().toList())
            .filter(nodes -> nodes.stream().noneMatch(this::isHeard))
            .flatMap(List::stream)
            .toList();
    String advice = "";
    if (!differing.isEmpty()) {
      advice +=
          ". The clocks of %s do not confirm it: mend the clocks that are wrong, or stop their nodes"
              .formatted(names(differing));
    }
    if (!silent.isEmpty()) {
      advice +=
          ". There is no answer from %s: start them, or if they are lost, run 'tidemark members remove --gone'"
              .formatted(names(silent));
    }
    return advice;
  }

  private boolean isHeard(int node) {
    return node == host.self() || samples.containsKey(node);
  }

  private String names(List<Integer> nodes) {
    String first =
        nodes.stream()
            .limit(MOST_NAMED)
            .map(host.layout().cluster()::name)
            .collect(Collectors.joining(", "));
    return nodes.size() <= MOST_NAMED
        ? first
        : first + " and " + (nodes.size() - MOST_NAMED) + " more";
  }

  @Override
  public long passed() {
    Stamp own = trusted();
    if (own != null) {
      return own.earliest();
    }
    long now = host.loop().now();
    return agreed == null ? Micros.BEGINNING : now + agreed.carriedTo(now).low();
  }

  /** The middle of what most clocks agree on. Only for display: it promises nothing. */
  public long estimate() {
    long now = host.loop().now();
    return agreed == null ? Micros.BEGINNING : now + agreed.middle();
  }

  private boolean isUsable(Stamp reading) {
    return reading != null && reading.uncertainty() <= host.layout().settings().maxUncertainty();
  }

  private void logChange() {
    boolean doubted = agreed != null && trusted() == null;
    if (doubted && !doubtLogged) {
      LOG.warn("{}. Events are refused until it is good.", doubt());
    } else if (!doubted && doubtLogged) {
      LOG.info("This node's clock is trusted again.");
    }
    doubtLogged = doubted;
  }

  private void reconsider() {
    Band clocks = mostClocks();
    if (clocks == null) {
      return;
    }
    long now = clocks.takenAt();
    firstMajorityAt = Math.min(firstMajorityAt, now);
    List<Band> steadyTimes = List.copyOf(ofPeers(Sample::steady, now).values());
    if (guard.judge(clocks, steadyTimes, hasHeardEnough(now))) {
      agreed = clocks;
    } else if (guard.isStarted()) {
      keepUpWithPeers(now);
    }
    if (guard.isStarted()) {
      checkedAt = now;
    }
  }

  /** What a majority of seats say now, or null. */
  private Band mostClocks() {
    long before = host.loop().now();
    Stamp own = host.clock().read();
    long now = host.loop().now();
    samples.values().removeIf(sample -> now - sample.takenAt() > SAMPLE_LIFE);
    Map<Integer, Band> readings = ofPeers(Sample::reading, now);
    if (isUsable(own)) {
      readings.put(host.self(), Band.of(own, before, now));
    }
    return majority(readings, now);
  }

  /** A starting node gives every seat some time to say that it runs, and knows better. */
  private boolean hasHeardEnough(long now) {
    long heard =
        Stream.concat(Stream.of(host.self()), samples.keySet().stream())
            .map(seats::of)
            .filter(seat -> seat != Seats.NONE)
            .distinct()
            .count();
    return heard == seats.count() || now - firstMajorityAt >= STARTING_WAIT_MICROS;
  }

  /**
   * While the clocks are not believed, frontiers follow monotonic time. A node that has started or
   * was paused since the jump must learn from its peers how far that has come.
   */
  private void keepUpWithPeers(long now) {
    Map<Integer, Band> beliefs = ofPeers(Sample::believed, now);
    Band most = majority(beliefs, now);
    if (most != null && (agreed == null || !agreed.carriedTo(now).meets(most))) {
      agreed = most;
    } else if (agreed == null) {
      agreed = Collections.min(beliefs.values(), Comparator.comparingLong(Band::low));
    }
  }

  /** A seat that is at odds with itself votes as most of its nodes do. Null if it is tied. */
  private static Band vote(List<Band> bands, long now) {
    return bands.stream().allMatch(one -> bands.stream().allMatch(one::meets))
        ? bands.stream().reduce(Band::span).orElseThrow()
        : Band.agreed(bands, bands.size() / 2 + 1, now);
  }

  private Map<Integer, Band> ofPeers(Function<Sample, Band> part, long now) {
    Map<Integer, Band> bands = new TreeMap<>();
    samples.forEach(
        (peer, sample) -> {
          if (part.apply(sample) != null) {
            bands.put(peer, part.apply(sample).carriedTo(now));
          }
        });
    return bands;
  }

  /**
   * What a majority of seats hold, or null. Tied seats, such as a region with one right clock and
   * one wrong, are counted only if the others are too few. Each then backs all of its readings, so
   * a wrong time still needs a wrong clock in most seats.
   */
  private Band majority(Map<Integer, Band> byNode, long now) {
    Map<Integer, List<Band>> bySeat = new TreeMap<>();
    byNode.forEach(
        (node, band) ->
            bySeat.computeIfAbsent(seats.of(node), seat -> new ArrayList<>()).add(band));
    bySeat.remove(Seats.NONE);
    List<Band> votes = new ArrayList<>();
    List<List<Band>> withTies = new ArrayList<>();
    for (List<Band> bands : bySeat.values()) {
      Band vote = vote(bands, now);
      if (vote != null) {
        votes.add(vote);
      }
      withTies.add(vote == null ? bands : List.of(vote));
    }
    int quorum = seats.count() / 2 + 1;
    Band agreement = Band.agreed(votes, quorum, now);
    return agreement != null ? agreement : bestBacked(withTies, quorum, now);
  }

  /**
   * Tied seats can give two different times a majority each, and then no one reading covers both.
   * The time with more seats wins. Null if they have equally many.
   */
  private static Band bestBacked(List<List<Band>> bySeat, int quorum, long now) {
    Band backed = Band.backed(bySeat, quorum, now);
    return backed == null
            || bySeat.stream().flatMap(List::stream).anyMatch(one -> one.covers(backed))
        ? backed
        : bestBacked(bySeat, quorum + 1, now);
  }
}
