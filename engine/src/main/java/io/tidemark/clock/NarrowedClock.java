package io.tidemark.clock;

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
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Narrows this node's interval with the readings of its {@link ClockWitnesses}.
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

  /** True time was at least {@code earliest} at one moment, and at most {@code latest} at one. */
  private record Bounds(
      long earliest, ClockInstant earliestAt, long latest, ClockInstant latestAt) {
    long earliest(ClockInstant now) {
      return earliest + now.leastMicrosSince(earliestAt);
    }

    long latest(ClockInstant now) {
      return latest + now.mostMicrosSince(latestAt);
    }
  }

  private record Sampled(Stamp own, ClockInstant at) {}

  private final Host host;
  private final CheckedClock checked;
  private final Map<Integer, List<Bounds>> samples = new TreeMap<>();

  /** Tells answers to this run from answers to an earlier one, whose monotonic time was another. */
  private final long run;

  private Layout layout;
  private ClockWitnesses witnesses;
  private int turn;
  private boolean contradicted;

  /** What the witnesses prove, or null. */
  private @Nullable Bounds proven;

  public NarrowedClock(Host host, CheckedClock checked) {
    this.host = host;
    this.checked = checked;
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
  public long passedMicros() {
    Stamp now = trusted();
    return now == null ? checked.passedMicros() : confirmed(now.earliest());
  }

  @Override
  public long confirmed(long passedMicros) {
    return checked.confirmed(passedMicros);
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
    Sampled now = sampleOwn();
    if (now == null || !host.clock().keepsDrift()) {
      samples.clear();
      proven = null;
      return;
    }
    combine(now.at());
    int count = witnesses.nodes().size();
    int hurried = 2 * samples.size() > count ? 0 : INITIAL_REQUESTS_PER_PERIOD;
    int questions = Math.min(count, Math.max(hurried, usualQuestions()));
    for (int i = 0; i < questions; i++) {
      turn = (turn + 1) % count;
      host.network().send(witnesses.nodes().get(turn), message(true, run, now.at()));
    }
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
      Bounds sample = new Bounds(reading.earliest(), now.at(), reading.latest(), askedAt);
      List<Bounds> kept = samples.computeIfAbsent(witness, unused -> new ArrayList<>());
      kept.removeIf(old -> contradict(old, sample, now.at()));
      kept.add(sample);
    }
    combine(now.at());
  }

  private static boolean contradict(Bounds one, Bounds other, ClockInstant now) {
    return one.earliest(now) > other.latest(now) || other.earliest(now) > one.latest(now);
  }

  private void combine(ClockInstant now) {
    // Several samples of each witness are kept, so that one slow answer costs nothing.
    long turnMicros = PERIOD_MICROS * witnesses.nodes().size() / usualQuestions();
    long life = Math.max(Timing.EXPIRY_MICROS, 2 * turnMicros);
    samples
        .values()
        .forEach(
            all -> all.removeIf(one -> now.afterMicros() - one.latestAt().beforeMicros() > life));
    samples.values().removeIf(List::isEmpty);
    int faults = witnesses.faults();
    Bounds before = proven;
    proven = null;
    if (samples.size() <= faults) {
      return;
    }
    List<List<Bounds>> readings = new ArrayList<>(samples.values());
    if (before != null) {
      int silent = witnesses.nodes().size() - samples.size();
      readings.addAll(Collections.nCopies(Math.min(faults, silent), List.of(before)));
    }
    int count = readings.size();
    long[] earliest = new long[count];
    long[] latest = new long[count];
    Arrays.fill(earliest, Micros.BEGINNING);
    Arrays.fill(latest, Micros.NEVER);
    int witness = 0;
    for (List<Bounds> kept : readings) {
      for (Bounds sample : kept) {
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
      proven = new Bounds(lower, now, upper, now);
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
      samples.keySet().retainAll(witnesses.nodes());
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
