package io.tidemark.membership;

import io.tidemark.host.Host;
import io.tidemark.host.Markers;
import io.tidemark.time.Micros;
import java.io.IOException;

/**
 * Whether this node's promises count towards a {@link Lease}. An empty folder or a copy may stand
 * in the place of one that has accepted a loss. So it promises nothing until the others have proven
 * a time after its start, which they can't once such a loss is in force. A marker keeps that across
 * restarts, since the folder may look current by then.
 */
public final class LeaseAdmission {
  private static final String FOLDER = "members";
  private static final String NAME = "awaits-lease";
  private static final String MARKER = FOLDER + "/" + NAME;

  private final Host host;
  private boolean isAdmitted;

  /** A time at which this process surely ran. */
  private long runningMicros = Micros.NEVER;

  /** Blocks. */
  public LeaseAdmission(Host host, boolean isEmptyOrCopy) throws IOException {
    this.host = host;
    boolean isMarked = Markers.list(host.disk(), FOLDER).contains(NAME);
    isAdmitted = !isEmptyOrCopy && !isMarked;
    if (isEmptyOrCopy && !isMarked) {
      Markers.add(host.disk(), MARKER);
    }
  }

  boolean isAdmitted() {
    return isAdmitted;
  }

  void review(long provenMicros, long passedMicros) {
    if (isAdmitted || passedMicros == Micros.BEGINNING) {
      return;
    }
    long nowAtMostMicros = passedMicros + host.layout().settings().maxUncertaintyMicros();
    runningMicros = Math.min(runningMicros, nowAtMostMicros);
    if (provenMicros > runningMicros) {
      isAdmitted = true;
      host.worker("lease", host.loop()).submit(this::removeMarker, done -> {});
    }
  }

  private boolean removeMarker() throws IOException {
    Markers.remove(host.disk(), MARKER);
    return true;
  }
}
