package io.tidemark.route;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Measures how long work waits for an owner, from when it has arrived until it is done. A frontier
 * that stands still is no wait, since nothing was fed.
 *
 * <p>New events come before a backlog, for as long as that shrinks. So a catch-up that gains on the
 * clock reports no wait. One that ceases to gain reports only the ground that it has lost, and not
 * its backlog's age, so producers are slowed just until it gains again.
 *
 * <p>For as long again as a stall lasted, all that an owner has gained since its end counts, since
 * the nodes that return take much of the others' time.
 */
final class OverloadDetector {

  /** An owner that works through time this fast will soon be rid of its queue. */
  private static final double GAINING = 1.15;

  /** Only a catch-up gains this much. A queue that back-pressure keeps short can't. */
  private static final long CATCH_UP_GAIN_MICROS = Timing.REFRESH_MICROS;

  /** A catch-up goes in fits and starts, so ground that was gained excuses a pause this long. */
  private static final long MAX_PAUSE_MICROS = 2 * Timing.SILENCE_MICROS;

  private static final long MAX_GAIN_MICROS = CATCH_UP_GAIN_MICROS + MAX_PAUSE_MICROS;
  private static final long MAX_SLACK_MICROS = Timing.FAILOVER_MICROS;

  private static final long MAX_EXCUSE_MICROS = 120 * Micros.SECOND;

  /**
   * An owner that has had little to do has not shown its speed. So the wait that is foreseen for
   * the newest work is at most so many times what the oldest has waited.
   */
  private static final double MAX_FORESIGHT = 2.5;

  /** All that had been fed at some time. */
  private record Fed(long atMicros, long frontierMicros, long bytes) {}

  private final Host host;
  private final LongSupplier workedBefore;
  private final LongSupplier backlogBytes;
  private final Deque<Fed> unfinished = new ArrayDeque<>();
  private long fedMicros = Micros.BEGINNING;
  private long fedBytes;
  private long checkedAtMicros;
  private long doneMicros = Micros.BEGINNING;
  private long doneBytes;
  private double usualBytesPerMicro;
  private long gainMicros;
  private long lastFedMicros = Micros.BEGINNING;
  private long stalledMicros;
  private long excusedUntilMicros = Micros.BEGINNING;

  /** How far the frontier was behind the loop's clock when the excused stall began. */
  private long offsetBeforeStallMicros;

  private boolean hasCaughtUp;

  /** From when it has gained much, until it has had no queue for a moment. */
  private boolean hasBacklog;

  private long waitMicros;

  OverloadDetector(Host host, LongSupplier workedBefore, LongSupplier backlogBytes) {
    this.host = host;
    this.workedBefore = workedBefore;
    this.backlogBytes = backlogBytes;
    checkedAtMicros = host.loop().nowMicros();
  }

  /** The owner has been given so many more bytes of events, and then that frontier. */
  void fed(long bytes, long frontierMicros) {
    long now = host.loop().nowMicros();
    boolean isNews = bytes > 0 || frontierMicros > fedMicros;
    fedBytes += bytes;
    fedMicros = frontierMicros;
    // The notes thin out as the wait grows, so an owner that is stuck keeps few.
    if (isNews
        && (unfinished.isEmpty()
            || now - unfinished.getLast().atMicros()
                > Timing.BATCH_MICROS / 4 + (now - unfinished.getFirst().atMicros()) / 32)) {
      unfinished.add(new Fed(now, fedMicros, fedBytes));
    }
  }

  /** It may be called at any rate. */
  long waitMicros() {
    long now = host.loop().nowMicros();
    long elapsed = now - checkedAtMicros;
    if (elapsed >= 2 * Timing.BATCH_MICROS) {
      long newDone = workedBefore.getAsLong();
      long measured = measure(newDone, now, elapsed);
      boolean queued = measured > Timing.QUEUE_MICROS;
      followStall(queued, now, elapsed);
      hasCaughtUp |= !queued && hasMadeUpForStall(newDone, now);
      followGain(newDone - doneMicros, queued, elapsed);
      long lostMicros = Math.max(0, CATCH_UP_GAIN_MICROS - gainMicros);
      long reported = hasBacklog ? Math.min(measured, lostMicros) : measured;
      if (reported > Timing.QUEUE_MICROS && waitMicros <= Timing.QUEUE_MICROS) {
        host.counters().add(Counter.OWNER_OVERLOADS, 1);
      }
      waitMicros = reported;
      checkedAtMicros = now;
      doneMicros = newDone;
    }
    return waitMicros;
  }

  private void followGain(long workedMicros, boolean queued, long elapsedMicros) {
    boolean keepsAll = isAfterStall() && !hasCaughtUp;
    long kept = queued || keepsAll ? gainMicros : Math.max(0, gainMicros - 4 * elapsedMicros);
    long gained = workedMicros - (long) (GAINING * elapsedMicros);
    gainMicros =
        Math.max(0, Math.min(keepsAll ? MAX_EXCUSE_MICROS : MAX_GAIN_MICROS, kept + gained));
    hasBacklog = isCatchingUp() || (hasBacklog && (queued || gainMicros > 0));
  }

  /** Whether it works off a backlog that is no reason to slow producers. */
  boolean isCatchingUp() {
    return gainMicros > CATCH_UP_GAIN_MICROS;
  }

  /**
   * How late events may come without harm. In a stall no final waits for them, and afterwards any
   * owner's backlog may fill this node's link and loop.
   */
  long slackMicros() {
    if (isAfterStall()) {
      return Micros.NEVER;
    }
    long usualMicros = host.layout().settings().windowMicros();
    return Math.max(0, Math.min(MAX_SLACK_MICROS, stalledMicros - usualMicros));
  }

  /** Whether owners still have time to work off what a stall has left. */
  private boolean isAfterStall() {
    return host.loop().nowMicros() < excusedUntilMicros;
  }

  private boolean hasMadeUpForStall(long workedMicros, long nowMicros) {
    long slackMicros = host.layout().settings().windowMicros() + Timing.SILENCE_MICROS;
    return workedMicros >= nowMicros - offsetBeforeStallMicros - slackMicros;
  }

  private long measure(long workedMicros, long nowMicros, long elapsedMicros) {
    long backlog = backlogBytes.getAsLong();
    double bytesPerMicro = (double) Math.max(0, fedBytes - backlog - doneBytes) / elapsedMicros;
    doneBytes = fedBytes - backlog;
    usualBytesPerMicro +=
        (bytesPerMicro - usualBytesPerMicro)
            * elapsedMicros
            / (elapsedMicros + Timing.RETRY_MICROS);
    while (!unfinished.isEmpty()
        && unfinished.getFirst().frontierMicros() <= workedMicros
        && unfinished.getFirst().bytes() <= doneBytes) {
      unfinished.removeFirst();
    }
    long oldest = unfinished.isEmpty() ? 0 : nowMicros - unfinished.getFirst().atMicros();
    double foreseen = backlog / Math.max(1e-9, Math.max(bytesPerMicro, usualBytesPerMicro));
    return Math.max(oldest, (long) Math.min(foreseen, MAX_FORESIGHT * oldest));
  }

  /** A frontier that stands still because this owner has a queue is no stall. */
  private void followStall(boolean queued, long nowMicros, long elapsedMicros) {
    if (fedMicros == lastFedMicros) {
      stalledMicros += queued || fedMicros == Micros.BEGINNING ? 0 : elapsedMicros;
      return;
    }
    // An idle cluster's frontier moves only once in a window.
    Settings settings = host.layout().settings();
    if (stalledMicros > settings.windowMicros() + settings.paced(Timing.EXPIRY_MICROS)) {
      if (hasCaughtUp || !isAfterStall()) {
        offsetBeforeStallMicros = nowMicros - stalledMicros - lastFedMicros;
      }
      hasCaughtUp = false;
      gainMicros = Math.max(gainMicros, MAX_GAIN_MICROS);
      // A short stall does not end what a long one has earned.
      excusedUntilMicros =
          Math.max(excusedUntilMicros, nowMicros + Math.min(stalledMicros, MAX_EXCUSE_MICROS));
    }
    stalledMicros = 0;
    lastFedMicros = fedMicros;
  }
}
