package io.tidemark.cli.audit;

import io.tidemark.history.Boundary;
import io.tidemark.history.Hash;
import io.tidemark.history.SeriesKind;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Optional;

/** Computes a lane's hashes anew from its entries, up to its mark for a {@link Checkpoint}. */
final class LaneChain {
  interface Listener {
    /**
     * That entry does not follow the last one, or is the first. So the chain goes on from the hash
     * that the source states there.
     */
    void resumes(Optional<Boundary> last, StoredEntry next);

    default void passes(Boundary boundary) {}

    default void takes(StoredEntry entry) {}
  }

  private final LaneEntries entries;
  private final long frontierMicros;
  private final Listener listener;
  private Optional<Boundary> last = Optional.empty();

  LaneChain(LaneEntries entries, long frontierMicros, Listener listener) {
    this.entries = entries;
    this.frontierMicros = frontierMicros;
    this.listener = listener;
  }

  /** The boundary after the first entry that has reached the frontier, once that has been taken. */
  Optional<Boundary> mark() {
    return last.filter(boundary -> boundary.frontierMicros() >= frontierMicros);
  }

  void take(StoredEntry entry) throws IOException {
    if (mark().isPresent()) {
      return;
    }
    long position = entry.number() - 1;
    if (last.isEmpty() || last.get().position() != position) {
      listener.resumes(last, entry);
      Optional<Boundary> stated =
          position == 0 ? Optional.of(SeriesKind.LANE.origin()) : entries.boundaryAt(position);
      pass(stated.orElse(new Boundary(position, Micros.BEGINNING, Micros.BEGINNING, Hash.NONE)));
    }
    listener.takes(entry);
    pass(last.orElseThrow().after(entry.toRecord()));
  }

  /** Reads on by itself, until it has taken the mark, or an entry beyond that position. */
  void readTo(long position) throws IOException {
    while (mark().isEmpty()
        && last.map(Boundary::position).orElse(0L) <= position
        && entries.hasNext()) {
      Optional<StoredEntry> entry = entries.next();
      if (entry.isPresent()) {
        take(entry.get());
      } else {
        entries.skipAbsent();
      }
    }
    entries.finish();
  }

  private void pass(Boundary boundary) {
    last = Optional.of(boundary);
    listener.passes(boundary);
  }
}
