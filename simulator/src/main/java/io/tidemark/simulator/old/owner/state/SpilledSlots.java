package io.tidemark.simulator.old.owner.state;

import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PageSlot}s with some consecutive numbers, on the disk. Their windows are stored or
 * parked, so nothing about them changes any more. Any thread may read them.
 */
record SpilledSlots(
    long firstNumber,
    int count,
    long firstWindow,
    long lastWindow,
    ScratchFile.Piece piece,
    int checksum) {
  static final int MAX_SLOTS = 1024;
  static final int HEAP_BYTES = 160;

  /** Null if the disk would not take them. */
  static @Nullable SpilledSlots write(ScratchFile file, long firstNumber, List<PageView> pages) {
    WireWriter out = new WireWriter();
    pages.forEach(page -> page.writeWithPlace(out));
    LongSummaryStatistics windows = pages.stream().mapToLong(PageView::window).summaryStatistics();
    int checksum = Checksums.of(out.array(), 0, out.size());
    ScratchFile.Piece piece = file.write(out.array(), out.size());
    return piece == null
        ? null
        : new SpilledSlots(
            firstNumber, pages.size(), windows.getMin(), windows.getMax(), piece, checksum);
  }

  long endNumber() {
    return firstNumber + count;
  }

  /** Those before {@code untilNumber}, in order. */
  List<PageView> read(long untilNumber) throws DamagedException {
    byte[] bytes = new byte[piece.lengthBytes()];
    piece.read(0, bytes, bytes.length, checksum);
    WireReader in = new WireReader(bytes);
    List<PageView> pages = new ArrayList<>();
    while (firstNumber + pages.size() < untilNumber) {
      pages.add(PageView.readWithPlace(in));
    }
    return pages;
  }
}
