package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads the copies that one partition's owners have stored beside the finals of some times. */
final class ArchiveScan implements HistoryScan {
  interface Visitor {
    void accept(CopyRow copy) throws IOException;
  }

  private final List<StoredFinals> owners;
  private final Settings settings;
  private final Visitor visitor;
  private final WireWriter rows = new WireWriter();
  private Ranges unread = Ranges.NONE;
  private Ranges absent = Ranges.NONE;
  private long stepBytes;

  /** The visitor gets the whole of each window that those times touch, and some copies twice. */
  ArchiveScan(List<StoredFinals> owners, Ranges times, Settings settings, Visitor visitor) {
    this.owners = owners;
    this.settings = settings;
    this.visitor = visitor;
    for (Range range : times.list()) {
      unread =
          unread.with(Math.max(Micros.BEGINNING, settings.windowOf(range.from())), range.until());
    }
  }

  @Override
  public long frontier() {
    return unread.firstFrom(Micros.BEGINNING);
  }

  @Override
  public boolean isFinished() {
    return unread.isEmpty();
  }

  /** The windows so far that no owner could give. */
  Ranges absent() {
    return absent;
  }

  @Override
  public boolean readTo(long targetMicros) throws IOException {
    for (stepBytes = 0; !isFinished() && frontier() < targetMicros && stepBytes < STEP_BYTES; ) {
      unread = unread.within(readFrom(frontier()), Micros.NEVER);
    }
    for (StoredFinals owner : owners) {
      owner.close();
    }
    return isFinished() || frontier() >= targetMicros;
  }

  /** Passes one window with events, or a run of idle or of absent ones. Returns where that ends. */
  private long readFrom(long window) {
    long nextMicros = settings.windowOf(window) + settings.windowMicros();
    for (StoredFinals owner : owners) {
      if (owner.stored().contains(window)) {
        // It is asked what it has afterwards, since it may find that keep has removed the window.
        long idleUntilMicros = Math.min(owner.nextWindow(window), owner.stored().skip(window));
        if (idleUntilMicros > window) {
          return idleUntilMicros;
        } else if (copiesOf(owner, window)) {
          return nextMicros;
        }
      }
    }
    long untilMicros =
        owners.stream()
            .mapToLong(owner -> owner.stored().firstFrom(nextMicros))
            .reduce(Micros.NEVER, Math::min);
    absent = absent.with(unread.within(window, untilMicros));
    return untilMicros;
  }

  private boolean copiesOf(StoredFinals owner, long window) {
    return owner.copies(
        window,
        page -> {
          try {
            for (CopyRow copy = CopyRow.allOf(page, rows); copy.next(); ) {
              visitor.accept(copy);
            }
            stepBytes += rows.size();
          } catch (IOException e) {
            // A full scratch folder must not be taken for damage in the archive.
            throw new UncheckedIOException(e);
          }
        });
  }
}
