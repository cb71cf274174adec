package io.tidemark.server.runtime;

import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Paces one node's work for views. A fixed share of the cores counts neither the garbage that they
 * make nor what else the machine runs. Both make the node's loop late, so views that are behind get
 * less for as long as it is. They give way only as far as the loop was crowded: one that was
 * stopped from outside would have been no sooner without them.
 */
public final class ViewPacer {
  private static final long LATE_MICROS = Timing.BATCH_MICROS / 2;

  /** Beyond this even views that keep up get less. A new view does, however costly it is. */
  private static final long VERY_LATE_MICROS = Timing.TICK_MICROS;

  private static final long IDLE_LOOKS = Timing.GIVE_UP_MICROS / Timing.HEARTBEAT_MICROS;

  private final Loop loop;
  private final LongSupplier busyMicros;
  private final AtomicBoolean isWatching = new AtomicBoolean();
  private final AtomicBoolean hasWorked = new AtomicBoolean();

  public ViewPacer(Loop loop) {
    this(loop, BusyTime::ofThisThreadMicros);
  }

  ViewPacer(Loop loop, LongSupplier busyMicros) {
    this.loop = loop;
    this.busyMicros = busyMicros;
  }

  /** As {@link io.tidemark.host.Host#beginViewWork}, for the calling thread. */
  public Runnable begin(boolean keepsUp) {
    noteWork();
    if (keepsUp) {
      return ReadShare.OF_VIEWS.beginUrgent();
    }
    Runnable ofAll = ReadShare.OF_VIEWS.begin();
    Runnable ofLate = ReadShare.OF_LATE_VIEWS.begin();
    return () -> {
      // A merge is one job, which may take minutes.
      noteWork();
      ofAll.run();
      ofLate.run();
    };
  }

  /** As {@link io.tidemark.host.Host#beginViewRead}, for the calling thread. */
  public Runnable beginRead() {
    noteWork();
    return ReadShare.OF_VIEWS.beginOnLeftovers();
  }

  private void noteWork() {
    hasWorked.set(true);
    if (!isWatching.getAndSet(true)) {
      loop.execute(() -> lookLater(0, busyMicros.getAsLong()));
    }
  }

  private void lookLater(int idleLooks, long busyBeforeMicros) {
    long fromMicros = loop.nowMicros();
    loop.schedule(
        Timing.HEARTBEAT_MICROS,
        () -> {
          long spanMicros = loop.nowMicros() - fromMicros;
          long busyNowMicros = busyMicros.getAsLong();
          long lateMicros = spanMicros - Timing.HEARTBEAT_MICROS;
          double crowding = crowding(busyNowMicros - busyBeforeMicros, spanMicros);
          ReadShare.OF_LATE_VIEWS.adapt(lateMicros > LATE_MICROS ? crowding : 0);
          ReadShare.OF_VIEWS.adapt(lateMicros > VERY_LATE_MICROS ? crowding : 0);
          int idle = hasWorked.getAndSet(false) ? 0 : idleLooks + 1;
          if (idle <= IDLE_LOOKS) {
            lookLater(idle, busyNowMicros);
          } else {
            isWatching.set(false);
          }
        });
  }

  /** From 0 for a loop that was busy for a third of the span or less, to 1 for all of it. */
  private static double crowding(long busyMicros, long spanMicros) {
    return Math.max(0, Math.min(1, (3.0 * busyMicros / spanMicros - 1) / 2));
  }
}
