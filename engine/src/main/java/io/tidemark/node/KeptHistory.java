package io.tidemark.node;

import io.tidemark.history.History;
import io.tidemark.history.SeriesKind;
import io.tidemark.liveview.ViewOwner;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;

/** The parts of a node to which {@link Retention} applies {@code keep}. */
record KeptHistory(History history, Owner owner, ViewOwner views, ChangeLog changes)
    implements Retention.Target {
  @Override
  public long changesKnownBeforeMicros() {
    return changes.knownBeforeMicros();
  }

  @Override
  public long neededFromMicros(long keptFromMicros) {
    return views.neededFromMicros(keptFromMicros);
  }

  @Override
  public long foundRemovedBeforeMicros() {
    return history.foundRemovedBeforeMicros();
  }

  @Override
  public void markRemovedBefore(long timeMicros) {
    history.markRemovedBefore(SeriesKind.LANE, timeMicros);
    owner.markRemovedBefore(timeMicros);
  }

  @Override
  public void deleteBefore(long timeMicros) {
    history.removeBefore(SeriesKind.LANE, Math.min(timeMicros, changes.savedBeforeMicros()));
    owner.removeBefore(timeMicros);
  }
}
