package io.tidemark.ingest;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Holds the home lane's frontier back for the gateways that send to it, but only for a moment.
 *
 * <p>A gateway sends at each of the lane's slots, with its own frontier. The lane passes a slot
 * when all awaited gateways have, or after {@link #PATIENCE_MICROS}. Those that lack then are not
 * awaited until they are on time again. Nothing but time rests on a gateway's frontier: a batch
 * that comes behind the lane's gets a new stamp.
 *
 * <p>A new stamp can part a pair. So where no window's final waits, only the entry goes on after
 * that time, and the frontier stays with the late gateway for up to two more slots.
 */
public final class GatewayFrontiers {
  /** The most that gateways add to a window's final, at a pace of 1. */
  public static final long PATIENCE_MICROS = 10 * Micros.MILLI;

  private static final long MID_WINDOW_LAG_MICROS = 3 * FrontierSteps.SLOT_MICROS;

  /** One connection of a gateway. */
  public final class Source {
    private long frontier = Micros.BEGINNING;
    private boolean awaited;
    private long timesPassedOver;

    /**
     * The gateway has sent all that it stamped before {@code micros}, and will speak again at the
     * next slot.
     *
     * @param passedMicros this node's clock
     */
    public void advance(long micros, LongSupplier passedMicros) {
      if (awaited) {
        boolean lacked = frontier < slot;
        // Not the highest so far: one from a clock that leapt would never be waited for again.
        frontier = micros;
        if (lacked && frontier >= slot) {
          arrived();
        } else if (!lacked && frontier < slot) {
          lacking++;
        }
      } else if (isWorthAwaiting(micros, passedMicros.getAsLong())) {
        frontier = micros;
        awaited = true;
        sources.add(this);
        lacking += frontier < slot ? 1 : 0;
      }
    }

    /** The gateway is idle, or has gone. */
    public void release() {
      if (awaited) {
        awaited = false;
        sources.remove(this);
        if (frontier < slot) {
          arrived();
        }
      }
    }

    public boolean isAwaited() {
      return awaited;
    }

    public long timesPassedOver() {
      return timesPassedOver;
    }
  }

  private final Host host;

  /** Those that are awaited. */
  private final List<Source> sources = new ArrayList<>();

  private Runnable onComplete = () -> {};

  /** The slot that the lane waits at, or {@link Micros#BEGINNING} while it does not wait. */
  private long slot = Micros.BEGINNING;

  private int lacking;
  private long deadlineMicros;

  GatewayFrontiers(Host host) {
    this.host = host;
  }

  /** It is not awaited before its first {@link Source#advance}. */
  public Source newSource() {
    return new Source();
  }

  void onComplete(Runnable task) {
    onComplete = task;
  }

  boolean isWaiting() {
    return lacking > 0;
  }

  /** When the present wait ends at the latest, by the loop's time. */
  long deadlineMicros() {
    return deadlineMicros;
  }

  /**
   * How far the lane may promise, of what its own clock and holds allow. It begins a wait, or ends
   * one that is over. The wait runs from this call and not from the slot, so a node that was paused
   * first reads what its gateways have sent meanwhile.
   */
  long limit(long promised, long wanted, long nowMicros) {
    if (lacking > 0 && nowMicros >= deadlineMicros) {
      passOver();
    } else if (slot == Micros.BEGINNING && !sources.isEmpty() && wanted < Micros.NEVER) {
      slot = lastSlot(promised, wanted);
      lacking = (int) sources.stream().filter(source -> source.frontier < slot).count();
      deadlineMicros = nowMicros + patienceMicros();
    }
    if (lacking == 0) {
      slot = Micros.BEGINNING;
    }
    long limit = wanted;
    for (Source source : sources) {
      limit = Math.min(limit, source.frontier);
    }
    return wanted == Micros.NEVER ? wanted : limit;
  }

  private void arrived() {
    if (--lacking == 0) {
      onComplete.run();
    }
  }

  private boolean isWorthAwaiting(long frontier, long passedMicros) {
    return frontier >= passedMicros - patienceMicros() || mayTrail(frontier, passedMicros);
  }

  private boolean mayTrail(long frontier, long timeMicros) {
    Settings settings = host.layout().settings();
    return timeMicros - frontier <= settings.paced(MID_WINDOW_LAG_MICROS)
        && FrontierSteps.isMidWindow(settings, frontier, timeMicros);
  }

  private void passOver() {
    int before = sources.size();
    for (Source source : sources) {
      if (source.frontier < slot && !mayTrail(source.frontier, slot)) {
        source.awaited = false;
        source.timesPassedOver++;
      }
    }
    sources.removeIf(source -> !source.awaited);
    host.counters().add(Counter.GATEWAY_WAITS_EXPIRED, sources.size() < before ? 1 : 0);
    lacking = 0;
  }

  /** The last slot between the two, or {@link Micros#BEGINNING} if there is none. */
  private long lastSlot(long promised, long wanted) {
    Layout layout = host.layout();
    long last = Micros.BEGINNING;
    long from = Math.max(promised, wanted - layout.settings().paced(2 * FrontierSteps.SLOT_MICROS));
    if (from < wanted) {
      for (long next = FrontierSteps.slotAfter(layout, from);
          next <= wanted;
          next = FrontierSteps.slotAfter(layout, next)) {
        last = next;
      }
    }
    return last;
  }

  private long patienceMicros() {
    return host.layout().settings().paced(PATIENCE_MICROS);
  }
}
