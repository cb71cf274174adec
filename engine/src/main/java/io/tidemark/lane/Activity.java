package io.tidemark.lane;

import io.tidemark.host.Host;
import io.tidemark.time.Micros;

/**
 * Whether this node has lately seen events in any of its roles: as a lane's home or holder, as a
 * relay, or as an owner. An idle node skips the {@link FrontierSteps} within a window, to save
 * messages. Finals wait for every lane, so a lane or a row that has no events of its own must keep
 * taking those steps while the cluster around it has some. Used on the node's loop.
 */
public final class Activity {
  private static final long IDLE_AFTER_MICROS = Micros.SECOND;

  private final Host host;
  private long eventsAtMicros;

  public Activity(Host host) {
    this.host = host;
    eventsAtMicros = host.loop().now();
  }

  public void sawEvents() {
    eventsAtMicros = host.loop().now();
  }

  /** How long ago this node last saw an event, or else started. */
  public long sinceEventsMicros() {
    return host.loop().now() - eventsAtMicros;
  }

  public boolean isIdle() {
    return sinceEventsMicros() > host.layout().settings().paced(IDLE_AFTER_MICROS);
  }
}
