package io.tidemark.ingest;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Appends to one lane while this node leads it: the next entry's events, and the frontier after
 * them. It appends the moment that the frontier can reach a step, so batching never delays a final.
 */
final class LaneWriter {
  static final Receipt.Refused NOT_LEADING =
      new Receipt.Refused(
          Refusal.UNAVAILABLE,
          "This node can't reach its replicas, or is still catching up. Send to another node.");
  private static final Receipt UNKNOWN =
      new Receipt.Unknown("The replicas did not answer in time. Send it again, to any node.");

  /** An entry's messages and syncs cost as much as hundreds of events, so events are batched. */
  private static final long LONG_WAIT_MICROS = Timing.BATCH_MICROS;

  private static final long SHORT_WAIT_MICROS = 6 * Micros.MILLI;

  /** Producers resend after 500 ms, so a longer queue would only be filled with repeats. */
  private static final long MAX_QUEUE_MICROS = Timing.ROUND_TRIP_MICROS;

  /** On a node that has been idle for this long, times are rounded down to whole steps. */
  private static final long ROUND_AFTER_MICROS = Timing.EXPIRY_MICROS;

  private record Unconfirmed(long appendedAtMicros, int bytes) {}

  private final Host host;
  private final Clock clock;
  private final EventActivity activity;
  private final Lane lane;
  private final EntryBuilder entryBuilder;
  private final LongSupplier wantedFrontier;
  private final GatewayFrontiers gateways;

  private final Alarm alarm;
  private final Settings settings;
  private final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>();
  private long appendedAtMicros = Micros.BEGINNING;
  private long unconfirmedBytes;
  private long lastWantedMicros = Micros.BEGINNING;
  private long stepAtMicros = Micros.NEVER;
  private long slotAtMicros = Micros.BEGINNING;
  private long commitTookMicros;
  private int lastSubmissionCount;
  private int unconfirmedSubmissions;

  LaneWriter(
      Host host,
      Clock clock,
      EventActivity activity,
      Lane lane,
      EntryBuilder entryBuilder,
      LongSupplier wantedFrontier) {
    this.host = host;
    this.clock = clock;
    this.activity = activity;
    this.lane = lane;
    this.entryBuilder = entryBuilder;
    this.settings = host.layout().settings();
    this.wantedFrontier = wantedFrontier;

    this.alarm = new Alarm(host.loop(), this::run);
    gateways = new GatewayFrontiers(host);
    gateways.onComplete(() -> alarm.ringBy(host.loop().nowMicros()));
    lane.onLead(() -> alarm.ringBy(host.loop().nowMicros()));
    alarm.ringBy(host.loop().nowMicros());
  }

  /** A slow disk or link with little waiting for it is no overload. */
  boolean isBackedUp() {
    long mostBytes = host.tuning().get(SizeLimit.UNCONFIRMED_BYTES);
    return isOverfull()
        || (unconfirmedBytes > mostBytes / 4 / host.layout().cluster().size()
            && host.loop().nowMicros() - unconfirmed.getFirst().appendedAtMicros()
                > settings.paced(MAX_QUEUE_MICROS));
  }

  /** Whether so much is unconfirmed that no key's events may be added. */
  boolean isOverfull() {
    return unconfirmedBytes > host.tuning().get(SizeLimit.UNCONFIRMED_BYTES);
  }

  GatewayFrontiers gateways() {
    return gateways;
  }

  boolean owesReceipts() {
    return !entryBuilder.isEmpty() || unconfirmedSubmissions > 0;
  }

  /** To be called when the next entry has grown. */
  void wake() {
    if (isFull()) {
      run();
    } else if (gateways.isWaiting()) {
      alarm.ringBy(gateways.deadlineMicros());
    } else if (waitsForSlots()) {
      alarm.ringBy(slotAtMicros);
    } else {
      // An entry just before a step would make the step's own entry a nearly empty one.
      long wait = lingerMicros();
      long due = Math.max(appendedAtMicros + wait, host.loop().nowMicros());
      alarm.ringBy(stepAtMicros > due && stepAtMicros - due < wait / 2 ? stepAtMicros : due);
    }
  }

  private boolean isFull() {
    return entryBuilder.bytes() >= host.tuning().get(SizeLimit.ENTRY_BYTES);
  }

  /** A lone producer that waits for each receipt would gain nothing by it. */
  private boolean waitsForSlots() {
    return FrontierSteps.isLarge(host.layout())
        && (unconfirmedSubmissions > 0 || lastSubmissionCount > 1);
  }

  /**
   * Short where receipts have no time to spare, and for a lone producer, who would gain nothing.
   */
  private long lingerMicros() {
    if (settings.pace() > 1) {
      return settings.paced(2 * SHORT_WAIT_MICROS);
    }
    return commitTookMicros > Timing.TICK_MICROS || lastSubmissionCount <= 1
        ? SHORT_WAIT_MICROS
        : LONG_WAIT_MICROS;
  }

  private void run() {
    long now = host.loop().nowMicros();
    // Another holder may have led, and promised more, since these events were judged.
    if (!lane.leads() || entryBuilder.lowestEarliest() < lane.promisedMicros()) {
      entryBuilder.clear().forEach(waiting -> waiting.submission().finish(NOT_LEADING));
    }
    if (!lane.leads() || lane.promisedMicros() == Micros.NEVER) {
      return;
    }
    long promised = lane.promisedMicros();
    long limit = Math.max(promised, lane.soundUntilMicros());
    long wanted = Math.min(wantedFrontier.getAsLong(), limit);
    long allowed = gateways.limit(promised, wanted, now);
    if (gateways.isWaiting()) {
      alarm.ringBy(gateways.deadlineMicros());
      if (!isFull()) {
        return;
      }
    }
    long reached = Math.max(allowed, promised);
    // A clock that has stepped back, or is behind the last leader's, still runs. A hold does not.
    boolean moving = wanted > promised || wanted != lastWantedMicros;
    lastWantedMicros = wanted;
    if (!entryBuilder.isEmpty()) {
      activity.sawEvents();
    }
    if (activity.sinceEventsMicros() > ROUND_AFTER_MICROS) {
      long rounded = roundDown(allowed);
      append(
          Math.max(promised, rounded > promised ? rounded : allowed),
          roundDown(clock.passedMicros()));
    } else {
      append(reached, clock.passedMicros());
    }
    appendedAtMicros = now;
    long next =
        activity.isIdle()
            ? settings.windowOf(reached) + settings.windowMicros()
            : FrontierSteps.commonAfter(host.layout(), reached);
    stepAtMicros = moving ? now + next - wanted : Micros.NEVER;
    slotAtMicros =
        now
            + (wanted > promised
                ? FrontierSteps.slotAfter(host.layout(), reached) - wanted
                : settings.paced(FrontierSteps.SLOT_MICROS));
    alarm.ringBy(Math.min(stepAtMicros, now + settings.paced(Timing.HEARTBEAT_MICROS)));
  }

  /** Times that are evenly spaced take almost no room once the journal has packed them. */
  private long roundDown(long timeMicros) {
    boolean ordinary = timeMicros > 0 && timeMicros < Micros.NEVER;
    return ordinary
        ? timeMicros - (timeMicros - settings.windowOf(timeMicros)) % Timing.BATCH_MICROS
        : timeMicros;
  }

  private void append(long frontier, long writtenAfterMicros) {
    LaneEntry entry = entryBuilder.toEntry(frontier, lane.reachMicros(), writtenAfterMicros);
    List<EntryBuilder.Waiting> waiting = entryBuilder.clear();
    lastSubmissionCount = waiting.size();
    unconfirmedSubmissions += waiting.size();
    unconfirmed.add(new Unconfirmed(host.loop().nowMicros(), entry.sizeBytes()));
    unconfirmedBytes += entry.sizeBytes();
    lane.append(
        entry,
        committed -> {
          Unconfirmed oldest = unconfirmed.remove();
          unconfirmedBytes -= oldest.bytes();
          unconfirmedSubmissions -= waiting.size();
          commitTookMicros = host.loop().nowMicros() - oldest.appendedAtMicros();
          waiting.forEach(one -> one.submission().finish(committed ? one.saved() : UNKNOWN));
        });
  }
}
