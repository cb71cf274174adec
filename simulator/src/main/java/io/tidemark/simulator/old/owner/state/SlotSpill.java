package io.tidemark.simulator.old.owner.state;

import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import java.util.ArrayList;
import java.util.List;

/** Moves a {@link PagePool}'s oldest slots to the disk. The pool makes it and takes it back. */
final class SlotSpill {
  final List<SpilledSlots> written = new ArrayList<>();

  private final long firstNumber;
  private final List<PageView> pages;

  SlotSpill(long firstNumber, List<PageView> pages) {
    this.firstNumber = firstNumber;
    this.pages = pages;
  }

  /** Returns false if the disk would not take them all. */
  boolean write(ScratchFile file) {
    for (int from = 0; from < pages.size(); from += SpilledSlots.MAX_SLOTS) {
      int to = Math.min(pages.size(), from + SpilledSlots.MAX_SLOTS);
      SpilledSlots some = SpilledSlots.write(file, firstNumber + from, pages.subList(from, to));
      if (some == null) {
        return false;
      }
      written.add(some);
    }
    return true;
  }
}
