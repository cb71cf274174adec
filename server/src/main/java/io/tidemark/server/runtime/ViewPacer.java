package io.tidemark.server.runtime;

import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Paces one node's work for views. A fixed share of the cores counts neither the garbage that they
 * make nor what else the machine runs. Both make the node's loop late, so views that are behind get
 * less for as long as it is.
 */
public final class ViewPacer {
  private static final long LATE_MICROS = Timing.BATCH_MICROS / 2;
  private static final long IDLE_LOOKS = Timing.GIVE_UP_MICROS / Timing.HEARTBEAT_MICROS;

  private final Loop loop;
  private final AtomicBoolean isWatching = new AtomicBoolean();
  private final AtomicBoolean hasWorked = new AtomicBoolean();

  public ViewPacer(Loop loop) {
    this.loop = loop;
  }

  /** As {@link io.tidemark.host.Host#beginViewWork}, for the calling thread. */
  public Runnable begin(boolean keepsUp) {
    if (keepsUp) {
      return ReadShare.OF_VIEWS.beginUrgent();
    }
    noteWork();
    Runnable ofAll = ReadShare.OF_VIEWS.begin();
    Runnable ofLate = ReadShare.OF_LATE_VIEWS.begin();
    return () -> {
      // A merge is one job, which may take minutes.
      noteWork();
      ofAll.run();
      ofLate.run();
    };
  }

  private void noteWork() {
    hasWorked.set(true);
    if (!isWatching.getAndSet(true)) {
      loop.execute(() -> lookLater(0));
    }
  }

  private void lookLater(int idleLooks) {
    long dueMicros = loop.nowMicros() + Timing.HEARTBEAT_MICROS;
    loop.schedule(
        Timing.HEARTBEAT_MICROS,
        () -> {
          ReadShare.OF_LATE_VIEWS.adapt(loop.nowMicros() - dueMicros > LATE_MICROS);
          int idle = hasWorked.getAndSet(false) ? 0 : idleLooks + 1;
          if (idle <= IDLE_LOOKS) {
            lookLater(idle);
          } else {
            isWatching.set(false);
          }
        });
  }
}
