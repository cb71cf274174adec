package io.tidemark.ingest;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.lane.Activity;
import io.tidemark.lane.Entry;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Appends to one lane while this node leads it: the draft's events, and the frontier after them. It
 * appends the moment that the frontier can reach a step, so batching never delays a final.
 */
final class LaneWriter {
  static final Receipt.Refused NOT_LEADING =
      new Receipt.Refused(
          Refusal.UNAVAILABLE,
          "This node can't reach its replicas, or is still catching up. Send to another node.");
  private static final Receipt UNKNOWN =
      new Receipt.Unknown("The replicas did not answer in time. Send it again, to any node.");

  /**
   * An entry's messages and syncs cost as much as hundreds of events, so events wait for company.
   */
  private static final long LONG_WAIT = 20 * Micros.MILLI;

  private static final long SHORT_WAIT = 6 * Micros.MILLI;
  private static final long SLOW_COMMIT = 50 * Micros.MILLI;

  /** Producers resend after 500 ms, so a longer queue would only be filled with repeats. */
  private static final long LONGEST_QUEUE = 300 * Micros.MILLI;

  /** On a node that has been idle for this long, times are rounded down to whole steps. */
  private static final long ROUND_AFTER_MICROS = 5 * Micros.SECOND;

  private static final long IDLE_STEP_MICROS = 20 * Micros.MILLI;

  private record Unconfirmed(long appendedAt, int bytes) {}

  private final Host host;
  private final Clock clock;
  private final Activity activity;
  private final Lane lane;
  private final Draft draft;
  private final LongSupplier wantedFrontier;

  private final Alarm alarm;
  private final Settings settings;
  private final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>();
  private long appendedAt = Micros.BEGINNING;
  private long unconfirmedBytes;
  private long stepAt = Micros.NEVER;
  private long commitTook;
  private int lastCompany;
  private int unconfirmedSubmissions;

  LaneWriter(
      Host host,
      Clock clock,
      Activity activity,
      Lane lane,
      Draft draft,
      LongSupplier wantedFrontier) {
    this.host = host;
    this.clock = clock;
    this.activity = activity;
    this.lane = lane;
    this.draft = draft;
    this.settings = host.layout().settings();
    this.wantedFrontier = wantedFrontier;

    this.alarm = new Alarm(host.loop(), this::run);
    lane.onLead(() -> alarm.ringBy(host.loop().now()));
    alarm.ringBy(host.loop().now());
  }

  /** A slow disk or link with little waiting for it is no overload. */
  boolean isBackedUp() {
    long mostBytes = host.tuning().get(Size.UNCONFIRMED_BYTES);
    return unconfirmedBytes > mostBytes
        || unconfirmedBytes > mostBytes / 4 / host.layout().cluster().size()
            && host.loop().now() - unconfirmed.getFirst().appendedAt()
                > settings.paced(LONGEST_QUEUE);
  }

  boolean owesReceipts() {
    return !draft.isEmpty() || unconfirmedSubmissions > 0;
  }

  /** To be called when the draft has grown. */
  void wake() {
    if (draft.bytes() >= host.tuning().get(Size.ENTRY_BYTES)) {
      run();
    } else {
      // An entry just before a step would make the step's own entry a nearly empty one.
      long wait = waitForCompany();
      long due = Math.max(appendedAt + wait, host.loop().now());
      alarm.ringBy(stepAt > due && stepAt - due < wait / 2 ? stepAt : due);
    }
  }

  /**
   * Short where receipts have no time to spare, and for a lone producer, who would gain nothing.
   */
  private long waitForCompany() {
    if (settings.pace() > 1) {
      return settings.paced(2 * SHORT_WAIT);
    }
    return commitTook > SLOW_COMMIT || lastCompany <= 1 ? SHORT_WAIT : LONG_WAIT;
  }

  private void run() {
    long now = host.loop().now();
    // Another holder may have led, and promised more, since these events were judged.
    if (!lane.leads() || draft.lowestEarliest() < lane.promised()) {
      draft.clear().forEach(waiting -> waiting.submission().finish(NOT_LEADING));
    }
    if (!lane.leads() || lane.promised() == Micros.NEVER) {
      return;
    }
    long wanted = wantedFrontier.getAsLong();
    boolean moving = wanted > lane.promised();
    if (!draft.isEmpty()) {
      activity.sawEvents();
    }
    if (activity.sinceEventsMicros() > ROUND_AFTER_MICROS) {
      long rounded = roundDown(wanted);
      append(
          Math.max(lane.promised(), rounded > lane.promised() ? rounded : wanted),
          roundDown(clock.passed()));
    } else {
      append(Math.max(lane.promised(), wanted), clock.passed());
    }
    appendedAt = now;
    long next =
        activity.isIdle()
            ? settings.windowOf(wanted) + settings.window()
            : FrontierSteps.after(host.layout(), wanted);
    stepAt = moving ? now + next - wanted : Micros.NEVER;
    alarm.ringBy(Math.min(stepAt, now + settings.paced(Lane.IDLE_PERIOD)));
  }

  /** Times that are evenly spaced take almost no room once the journal has packed them. */
  private long roundDown(long time) {
    boolean ordinary = time > 0 && time < Micros.NEVER;
    return ordinary ? time - (time - settings.windowOf(time)) % IDLE_STEP_MICROS : time;
  }

  private void append(long frontier, long writtenAfter) {
    Entry entry = draft.toEntry(frontier, lane.reach(), writtenAfter);
    List<Draft.Waiting> waiting = draft.clear();
    lastCompany = waiting.size();
    unconfirmedSubmissions += waiting.size();
    unconfirmed.add(new Unconfirmed(host.loop().now(), entry.bytes().length));
    unconfirmedBytes += entry.bytes().length;
    lane.append(
        entry,
        committed -> {
          Unconfirmed oldest = unconfirmed.remove();
          unconfirmedBytes -= oldest.bytes();
          unconfirmedSubmissions -= waiting.size();
          commitTook = host.loop().now() - oldest.appendedAt();
          waiting.forEach(one -> one.submission().finish(committed ? one.saved() : UNKNOWN));
        });
  }
}
