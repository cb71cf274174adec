package io.tidemark.lane;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Whether this node has lately seen events in any of its roles (as a lane's home or holder, as a
 * relay, or as an owner), or has gossiped with a node that has. An idle node skips the {@link
 * FrontierSteps} within a window, to save messages. Finals wait for every lane, so a lane or a row
 * that has no events of its own must keep taking those steps while the cluster around it has some.
 * Used on the node's loop.
 */
public final class EventActivity {

  private final Host host;
  private long seenAtMicros = Micros.BEGINNING;
  private long heardAtMicros;

  public EventActivity(Host host) {
    this.host = host;
    heardAtMicros = host.loop().nowMicros();
  }

  public void sawEvents() {
    seenAtMicros = host.loop().nowMicros();
  }

  /** How long ago this node last saw or heard of events, or else started. */
  public long sinceEventsMicros() {
    return host.loop().nowMicros() - Math.max(seenAtMicros, heardAtMicros);
  }

  public boolean isIdle() {
    return sinceEventsMicros() > idleAfterMicros();
  }

  /** Tells a peer only what this node has seen itself, or the news would go round for ever. */
  public void writeTo(WireWriter out) {
    out.bool(seenAtMicros > host.loop().nowMicros() - idleAfterMicros());
  }

  public void merge(WireReader in) {
    if (in.bool()) {
      heardAtMicros = host.loop().nowMicros();
    }
  }

  private long idleAfterMicros() {
    return host.layout().settings().paced(Timing.REFRESH_MICROS);
  }
}
