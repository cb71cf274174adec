package io.tidemark.owner.archive;

import io.tidemark.history.Appender;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryWriter;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.IOException;

/**
 * The place in an archive to which an {@link ArchiveWriter} adds windows: its end, or one of its
 * gaps. The calls block and may be repeated, as those of an {@link Appender}.
 */
public interface SegmentSink {
  /** It takes no window from this time on. */
  long untilMicros();

  /** Whether a page can be read from the archive as soon as its window has been appended. */
  boolean isReadable();

  /** Has the next append begin at that time. Windows that it passes are not known to be empty. */
  void skipTo(long timeMicros) throws IOException;

  /** The segment that is being written. Ask again after it has been closed. */
  Appender segment();

  void sync() throws IOException;

  /** As {@link Catalog#noteEnd}. */
  default void noteEnd() throws IOException {}

  /** How much the segment that is being written has. */
  long bytes();

  /** Whether the segment would be of no use if it went on beyond that time. */
  default boolean mustEndAt(long timeMicros) {
    return false;
  }

  void closeSegment() throws IOException;

  /** Lets go of a segment that nobody will finish. */
  default void abandon() throws IOException {}

  /** Appends to the archive's open segment. */
  record End(Catalog catalog) implements SegmentSink {
    @Override
    public long untilMicros() {
      return Micros.NEVER;
    }

    @Override
    public boolean isReadable() {
      return true;
    }

    @Override
    public void skipTo(long timeMicros) throws IOException {
      if (catalog.coverage().end().position() < timeMicros) {
        catalog.skipTo(Boundary.ofTime(timeMicros));
      }
    }

    @Override
    public Appender segment() {
      return catalog;
    }

    @Override
    public void sync() throws IOException {
      catalog.sync();
    }

    @Override
    public void noteEnd() throws IOException {
      catalog.noteEnd();
    }

    @Override
    public long bytes() {
      return catalog.openBytes();
    }

    @Override
    public void closeSegment() throws IOException {
      try {
        catalog.closeFile();
      } catch (DiskUnavailableException full) {
        // Its windows are stored all the same, and the segment is merely longer.
      }
    }
  }

  /** Writes drafts, each of which becomes a segment of the archive when it is closed. */
  final class Gap implements SegmentSink {
    private final Catalog catalog;
    private final Range gap;
    private HistoryWriter draft;

    public Gap(Catalog catalog, Range gap) {
      this.catalog = catalog;
      this.gap = gap;
      this.draft = catalog.draft(Boundary.ofTime(gap.from()));
    }

    @Override
    public long untilMicros() {
      return gap.until();
    }

    @Override
    public boolean isReadable() {
      return false;
    }

    @Override
    public void skipTo(long timeMicros) throws IOException {
      if (draft.span().range().until() < timeMicros) {
        catalog.adopt(draft);
        draft = catalog.draft(Boundary.ofTime(timeMicros));
      }
    }

    @Override
    public Appender segment() {
      return draft;
    }

    /** A draft does not outlast a crash, so it is synced only when it is closed. */
    @Override
    public void sync() {}

    @Override
    public long bytes() {
      return draft.bytes();
    }

    /** Copies may have filled some of the gap since. */
    @Override
    public boolean mustEndAt(long timeMicros) {
      Ranges gaps = catalog.coverage().gaps();
      return timeMicros == gap.until()
          || gaps.contains(timeMicros - 1) != gaps.contains(timeMicros);
    }

    /** The archive refuses a draft whose windows have meanwhile come from another node. */
    @Override
    public void closeSegment() throws IOException {
      catalog.adopt(draft);
      draft = catalog.draft(draft.span().end());
    }

    @Override
    public void abandon() throws IOException {
      catalog.discard(draft);
    }
  }
}
