package io.tidemark.clock;

import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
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
      return "This node's clock has not yet been checked against a majority of its peers'";
    }
    long error = reading.midpoint() - host.loop().now() - agreed.middle();
    return "This node's clock is about %d ms %s its peers'"
        .formatted(Math.abs(error) / Micros.MILLI, error > 0 ? "ahead of" : "behind");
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

  /** A seat that is at odds with itself votes as most of its nodes do, or else abstains. */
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

  /** What a majority of seats hold, or null. */
  private Band majority(Map<Integer, Band> byNode, long now) {
    Map<Integer, List<Band>> bySeat = new TreeMap<>();
    byNode.forEach(
        (node, band) ->
            bySeat.computeIfAbsent(seats.of(node), seat -> new ArrayList<>()).add(band));
    bySeat.remove(Seats.NONE);
    List<Band> votes =
        bySeat.values().stream().map(bands -> vote(bands, now)).filter(Objects::nonNull).toList();
    return Band.agreed(votes, seats.count() / 2 + 1, now);
  }
}
