package io.tidemark.owner.archive;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.HistoryWriter;
import io.tidemark.history.Range;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The place in an archive to which an {@link ArchiveWriter} adds windows: its end, or one of its
 * gaps. The calls block and may be repeated, as those of a {@link HistoryWriter}.
 */
public interface SegmentSink {
  /** It takes no window from this time on. */
  long untilMicros();

  /** Whether a page can be read from the archive as soon as its window has been appended. */
  boolean isReadable();

  /** Has the next append begin at that time. Windows that it passes are not known to be empty. */
  void skipTo(long timeMicros) throws IOException;

  boolean attach(long window, int firstIndex, List<ByteBuffer> pages) throws IOException;

  boolean append(HistoryRecord window, int pages, long untilMicros) throws IOException;

  void appendEmpty(long untilMicros) throws IOException;

  /** Has the disk take what has been written, so that a later sync has less to wait for. */
  void writeBack() throws IOException;

  void sync() throws IOException;

  /** How much the segment that is being written has. */
  long bytes();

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
    public boolean attach(long window, int firstIndex, List<ByteBuffer> pages) throws IOException {
      return catalog.attach(window, firstIndex, pages);
    }

    @Override
    public boolean append(HistoryRecord window, int pages, long untilMicros) throws IOException {
      return catalog.append(window, pages, untilMicros);
    }

    @Override
    public void appendEmpty(long untilMicros) throws IOException {
      catalog.append(List.of(), untilMicros);
    }

    @Override
    public void writeBack() throws IOException {
      catalog.writeBack();
    }

    @Override
    public void sync() throws IOException {
      catalog.sync();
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
    public boolean attach(long window, int firstIndex, List<ByteBuffer> pages) throws IOException {
      return draft.attach(window, firstIndex, pages);
    }

    @Override
    public boolean append(HistoryRecord window, int pages, long untilMicros) throws IOException {
      return draft.append(window, pages, untilMicros);
    }

    @Override
    public void appendEmpty(long untilMicros) throws IOException {
      draft.append(List.of(), untilMicros);
    }

    @Override
    public void writeBack() throws IOException {
      draft.writeBack();
    }

    /** A draft does not outlast a crash, so it is synced only when it is closed. */
    @Override
    public void sync() {}

    @Override
    public long bytes() {
      return draft.bytes();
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
