package io.tidemark.clock;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.ClockFaults;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Narrows this node's interval with the readings of its {@link ClockWitnesses}, and of the gateways
 * of its region.
 *
 * <p>Each witness's own reading is widened by the whole round trip and by drift, so that it holds
 * the true time here if that witness is right. Of f + 1 witnesses at least one is right, so the (f
 * + 1)-th highest lower edge and the (f + 1)-th lowest upper edge hold the true time too. The
 * result is cut to this node's own interval, which is also what it falls back to.
 *
 * <pre>
 * witness A        [--------]
 * witness B           [-------------]
 * a liar                     [-]
 * this node    [---------------------------]
 * f = 1               [--------]
 * </pre>
 *
 * <p>Up to f silent witnesses are each replaced by what was last proven, or a restart would widen
 * its neighbours' stamps at once. That is right even if the silent one was wrong. If too many were
 * wrong, those f places alone prove nothing, so the next proof is right again.
 */
public final class NarrowedClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(NarrowedClock.class);
  private static final long PERIOD_MICROS = 2 * Timing.HEARTBEAT_MICROS;

  /** How many witnesses are asked in each period until enough of them have answered. */
  private static final int INITIAL_REQUESTS_PER_PERIOD = 8;

  /** Samples widen as they age, so each witness is asked at least once in so many periods. */
  private static final int MAX_PERIODS_PER_TURN = 24;

  private static final int PERIODS_PER_GATEWAY_TURN = 3;

  private record Sampled(Stamp own, ClockInstant at) {}

  /** One connection of a gateway, as a witness. */
  public final class Witness {
    private final Runnable question;
    private final GatewayWitnesses.Vote vote;

    /** Null unless a question is open. */
    private @Nullable ClockInstant openQuestion;

    private @Nullable Stamp lastReading;
    private boolean outvoted;

    private Witness(String name, Runnable question) {
      this.question = question;
      vote = gateways.add(name, this, host.loop().nowMicros());
    }

    /** Takes the gateway's own reading, which it made when the question reached it. */
    public void answer(@Nullable Stamp reading) {
      ClockInstant askedAt = openQuestion;
      openQuestion = null;
      Reading now = read();
      if (askedAt == null || now == null || !isWitness()) {
        return;
      }
      lastReading = reading;
      var sample = reading == null ? null : sampleOf(reading, askedAt);
      outvoted = sample != null && !meet(sample, now.narrowed());
      // No majority has checked a gateway's clock, so this node's own interval has to.
      take(vote.number, sample != null && meet(sample, now.own()) ? reading : null, askedAt);
    }

    private void ask(ClockInstant now) {
      if (openQuestion == null) {
        openQuestion = now;
        question.run();
      }
    }

    private Stamp sampleOf(Stamp reading, ClockInstant askedAt) {
      long roundTripMicros = Math.max(0, host.loop().nowMicros() - askedAt.beforeMicros());
      return new Stamp(reading.earliest(), reading.latest() + roundTripMicros);
    }

    private static boolean meet(Stamp one, Stamp other) {
      return one.earliest() <= other.latest() && other.earliest() <= one.latest();
    }

    public void close() {
      gateways.remove(vote, this, host.loop().nowMicros());
    }

    public boolean isWitness() {
      return vote.isChosen() && vote.connection() == this;
    }

    /** Whether its last reading missed the time that the others leave. */
    public boolean isOutvoted() {
      return outvoted && isWitness();
    }

    /** That of its last reading, or 0 if it has given none. */
    public long widthMicros() {
      return lastReading == null ? 0 : lastReading.uncertainty();
    }
  }

  private final Host host;
  private final GatewayWitnesses gateways;
  private final CheckedClock checked;
  private final NavigableMap<Integer, List<TimeBounds>> samples = new TreeMap<>();

  /** Tells answers to this run from answers to an earlier one, whose monotonic time was another. */
  private final long run;

  private Layout layout;
  private ClockWitnesses witnesses;
  private int turn;
  private int gatewayTurn;
  private boolean contradicted;

  /** What the witnesses prove, or null. */
  private @Nullable TimeBounds proven;

  public NarrowedClock(Host host, CheckedClock checked) {
    this.host = host;
    this.checked = checked;
    gateways = new GatewayWitnesses(host.self());
    run = host.random().nextLong();
    layout = host.layout();
    witnesses = ClockWitnesses.of(layout, host.self());
    host.loop().every(PERIOD_MICROS, this::round);
  }

  @Override
  public @Nullable Reading read() {
    Sampled now = sampleOwn();
    if (now == null) {
      return null;
    }
    Stamp own = now.own();
    if (proven == null || !host.clock().keepsDrift()) {
      return new Reading(own, own);
    }
    long earliest = Math.max(own.earliest(), proven.earliest(now.at()));
    long latest = Math.min(own.latest(), proven.latest(now.at()));
    return new Reading(own, earliest <= latest ? new Stamp(earliest, latest) : own);
  }

  @Override
  public @Nullable Stamp trusted() {
    Reading reading = read();
    return reading == null ? null : reading.narrowed();
  }

  @Override
  public String distrustReason() {
    return checked.distrustReason();
  }

  @Override
  public boolean isDistrustShared() {
    return checked.isDistrustShared();
  }

  @Override
  public long passedMicros() {
    Stamp now = trusted();
    return now == null ? checked.passedMicros() : confirmed(now.earliest());
  }

  @Override
  public long confirmed(long passedMicros) {
    return checked.confirmed(passedMicros);
  }

  /**
   * Makes a gateway of this region a witness.
   *
   * @param question asks it for its reading
   */
  public Witness addGateway(String name, Runnable question) {
    return new Witness(name, question);
  }

  /** A message is either a question or an answer. An answer repeats when its question was asked. */
  public void receive(int from, WireReader in) {
    boolean question = in.bool();
    long askersRun = in.int64();
    ClockInstant askedAt = new ClockInstant(Micros.read(in), Micros.read(in), Micros.read(in));
    if (question) {
      // Never the narrowed reading: passing that on would turn one wrong clock into many.
      Stamp reading = checked.trusted();
      host.network()
          .send(from, ClockReadingCodec.write(message(false, askersRun, askedAt), reading));
    } else if (askersRun == run && witnesses.nodes().contains(from)) {
      take(from, ClockReadingCodec.read(in), askedAt);
    }
  }

  private void round() {
    followLayout();
    gateways.review(roomForGateways(), host.loop().nowMicros(), samples::remove);
    Sampled now = sampleOwn();
    if (now == null || !host.clock().keepsDrift()) {
      samples.clear();
      proven = null;
      return;
    }
    combine(now.at());
    int count = witnesses.nodes().size();
    int hurried = 2 * samples.tailMap(0, true).size() > count ? 0 : INITIAL_REQUESTS_PER_PERIOD;
    int questions = Math.min(count, Math.max(hurried, usualQuestions()));
    for (int i = 0; i < questions; i++) {
      turn = (turn + 1) % count;
      host.network().send(witnesses.nodes().get(turn), message(true, run, now.at()));
    }
    askGateways(now.at());
  }

  /** A gateway's stamp is wider than its node's by a round trip. Fresh samples make up for that. */
  private void askGateways(ClockInstant now) {
    List<GatewayWitnesses.Vote> chosen = gateways.chosen();
    gatewayTurn = (gatewayTurn + 1) % PERIODS_PER_GATEWAY_TURN;
    for (int i = gatewayTurn; i < chosen.size(); i += PERIODS_PER_GATEWAY_TURN) {
      requireNonNull(chosen.get(i).connection()).ask(now);
    }
  }

  private int roomForGateways() {
    return layout.settings().clockFaults().equals(ClockFaults.OFF)
        ? 0
        : Math.max(0, ClockWitnesses.ENOUGH - witnesses.nodes().size());
  }

  /** How many witnesses may be wrong, of so many with the gateways. */
  private int faultsAmong(int count) {
    return count == witnesses.nodes().size()
        ? witnesses.faults()
        : Math.max(
            witnesses.faults(),
            layout.settings().clockFaults().inRegionOf(count + 1).orElseThrow());
  }

  /** How many witnesses are asked in each period. */
  private int usualQuestions() {
    return 1 + witnesses.nodes().size() / MAX_PERIODS_PER_TURN;
  }

  private void take(int witness, @Nullable Stamp reading, ClockInstant askedAt) {
    Sampled now = sampleOwn();
    if (now == null || askedAt.beforeMicros() > now.at().afterMicros()) {
      return;
    }
    if (reading == null) {
      samples.remove(witness);
    } else {
      // The reading was made at some time between the question and the answer. Nothing more is
      // known, since all of the delay may have been in one direction.
      TimeBounds sample = new TimeBounds(reading.earliest(), now.at(), reading.latest(), askedAt);
      List<TimeBounds> kept = samples.computeIfAbsent(witness, unused -> new ArrayList<>());
      kept.removeIf(old -> old.contradicts(sample, now.at()));
      kept.add(sample);
    }
    // Gateways answer too often for this. Their samples count from the next round on.
    if (witness >= 0) {
      combine(now.at());
    }
  }

  private void combine(ClockInstant now) {
    // Several samples of each witness are kept, so that one slow answer costs nothing.
    long turnMicros = PERIOD_MICROS * witnesses.nodes().size() / usualQuestions();
    long life = Math.max(Timing.EXPIRY_MICROS, 2 * turnMicros);
    samples.values().forEach(all -> all.removeIf(one -> one.ageMicros(now) > life));
    samples.values().removeIf(List::isEmpty);
    int known = witnesses.nodes().size() + gateways.count(roomForGateways());
    int faults = faultsAmong(known);
    TimeBounds before = proven;
    proven = null;
    if (samples.size() <= faults) {
      return;
    }
    List<List<TimeBounds>> readings = new ArrayList<>(samples.values());
    if (before != null) {
      int silent = Math.max(0, known - samples.size());
      readings.addAll(Collections.nCopies(Math.min(faults, silent), List.of(before)));
    }
    int count = readings.size();
    long[] earliest = new long[count];
    long[] latest = new long[count];
    Arrays.fill(earliest, Micros.BEGINNING);
    Arrays.fill(latest, Micros.NEVER);
    int witness = 0;
    for (List<TimeBounds> kept : readings) {
      for (TimeBounds sample : kept) {
        earliest[witness] = Math.max(earliest[witness], sample.earliest(now));
        latest[witness] = Math.min(latest[witness], sample.latest(now));
      }
      witness++;
    }
    Arrays.sort(earliest);
    Arrays.sort(latest);
    long lower = earliest[count - 1 - faults];
    long upper = latest[faults];
    if (lower <= upper) {
      proven = new TimeBounds(lower, now, upper, now);
    } else if (!contradicted) {
      LOG.warn(
          "More than {} of this node's witnesses have wrong clocks, so it uses its own interval.",
          faults);
    }
    contradicted = lower > upper;
  }

  /** Null while this node's own clock is not trusted. */
  private @Nullable Sampled sampleOwn() {
    long before = host.loop().nowMicros();
    Stamp own = checked.trusted();
    long after = host.loop().nowMicros();
    return own == null ? null : new Sampled(own, new ClockInstant(before, own.midpoint(), after));
  }

  private void followLayout() {
    if (layout != host.layout()) {
      layout = host.layout();
      witnesses = ClockWitnesses.of(layout, host.self());
      samples.keySet().removeIf(witness -> witness >= 0 && !witnesses.nodes().contains(witness));
    }
  }

  private static WireWriter message(boolean question, long askersRun, ClockInstant askedAt) {
    return MessageTopic.CLOCK
        .message()
        .bool(question)
        .int64(askersRun)
        .int64(askedAt.beforeMicros())
        .int64(askedAt.wallMicros())
        .int64(askedAt.afterMicros());
  }
}
