package io.tidemark.clock;

import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the node's own clock against what a majority of seats last agreed on, at every reading. So
 * a jump is caught before it can stamp or promise anything, and a mended clock serves at once.
 */
public final class CheckedClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedClock.class);
  private static final long SAMPLE_LIFE = 5 * Micros.SECOND;

  /** A slower answer says too little about the time. */
  private static final long SLOWEST_ANSWER = Micros.SECOND;

  private final Host host;
  private final Seats seats;
  private final Map<Integer, Band> samples = new TreeMap<>();

  /** Outlives its samples: while no majority agrees, the last agreement is carried forward. */
  private Band agreed;

  private boolean doubtLogged;

  public CheckedClock(Host host, Seats seats) {
    this.host = host;
    this.seats = seats;
    reconsider();
  }

  /** Takes what a peer's clock read, if anything, some time since {@code askedAt}. */
  public void sample(int peer, Stamp reading, long askedAt) {
    long now = host.loop().now();
    if (!isUsable(reading)) {
      samples.remove(peer);
    } else if (now - askedAt <= SLOWEST_ANSWER) {
      samples.put(peer, Band.of(reading, askedAt, now));
    }
    reconsider();
    logChange();
  }

  /** Whether a majority has agreed on the time lately. */
  public boolean isChecked() {
    return agreed != null && host.loop().now() - agreed.takenAt() < SAMPLE_LIFE;
  }

  @Override
  public Stamp trusted() {
    long before = host.loop().now();
    Stamp reading = host.clock().read();
    long now = host.loop().now();
    if (seats.count() == 1) {
      return isUsable(reading) ? reading : null;
    }
    return isUsable(reading)
            && agreed != null
            && agreed.carriedTo(now).meets(Band.of(reading, before, now))
        ? reading
        : null;
  }

  @Override
  public String doubt() {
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
    long error =
        reading.midpoint() - host.loop().now() - Stamp.midpoint(agreed.low(), agreed.high());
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
    return agreed == null ? Micros.BEGINNING : now + Stamp.midpoint(agreed.low(), agreed.high());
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
    long before = host.loop().now();
    Stamp own = host.clock().read();
    long now = host.loop().now();
    samples.remove(host.self());
    if (isUsable(own)) {
      samples.put(host.self(), Band.of(own, before, now));
    }
    samples.values().removeIf(sample -> now - sample.takenAt() > SAMPLE_LIFE);
    Band found = Band.agreed(votes(now), seats.count() / 2 + 1, now);
    if (found != null) {
      agreed = found;
    }
  }

  /** One band for each seat whose samples agree. A seat that is at odds with itself abstains. */
  private List<Band> votes(long now) {
    Map<Integer, List<Band>> bySeat = new TreeMap<>();
    samples.forEach(
        (node, sample) ->
            bySeat
                .computeIfAbsent(seats.of(node), seat -> new ArrayList<>())
                .add(sample.carriedTo(now)));
    return bySeat.values().stream()
        .filter(bands -> bands.stream().allMatch(one -> bands.stream().allMatch(one::meets)))
        .map(bands -> bands.stream().reduce(Band::span).orElseThrow())
        .toList();
  }
}
