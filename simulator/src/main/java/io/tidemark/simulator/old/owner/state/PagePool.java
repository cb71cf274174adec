package io.tidemark.simulator.old.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.simulator.old.owner.archive.CopyFlags;
import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a shard's pages, finds them by locator, and uses their memory again.
 *
 * <p>Numbers only rise. The lowest have expired, the next may have {@link SpilledSlots}, and the
 * rest have their slots on the heap. So have a few that were opened long before their turn.
 */
public final class PagePool {
  private static final int SMALLEST = 16;
  private static final int SLOT_BYTES = 400;
  private static final int MAX_SPILLED_AT_ONCE = 32 * SpilledSlots.MAX_SLOTS;

  /** By their first numbers. */
  private final TreeMap<Long, SpilledSlots> spilled = new TreeMap<>();

  private final List<PageSlot> onHeap = new ArrayList<>();

  /** Slots that were passed over as those around them spilled, by number. The disk has blanks. */
  private final TreeMap<Long, PageSlot> passedOver = new TreeMap<>();

  private final ArrayDeque<EventPage> spare = new ArrayDeque<>();
  private final List<ScratchFile.Piece> unused = new ArrayList<>();
  private final Consumer<DamagedException> onDamage;
  private long firstNumber;
  private long firstNumberOnHeap;
  private long keptIdsFromLocator = Long.MAX_VALUE;
  private long memoryBytes;
  private boolean isDamaged;

  PagePool(Consumer<DamagedException> onDamage) {
    this.onDamage = onDamage;
  }

  /** A window's pages start small, and grow with each one that it fills. */
  PageSlot open(long window, int filled) {
    EventPage page = spare.poll();
    if (page == null) {
      page =
          EventPage.forWriting(
              Math.min(EventPage.MAX_EVENTS, SMALLEST << (2 * Math.min(filled, 4))));
    }
    memoryBytes += page.memoryBytes();
    return register(new PageSlot(nextNumber(), window, page));
  }

  PageSlot adopt(PageView stored) {
    return register(new PageSlot(nextNumber(), stored));
  }

  /** A slot that only lends its locators to ids whose copies are in no page. */
  PageSlot openWithoutPage(long window) {
    return adopt(blank(window));
  }

  private static PageView blank(long window) {
    return new PageView(window, 0, 0, 0, 0, 0, new CopyFlags(0), null, null);
  }

  private PageSlot register(PageSlot slot) {
    onHeap.add(slot);
    return slot;
  }

  private long nextNumber() {
    return firstNumberOnHeap + onHeap.size();
  }

  /**
   * The page of a locator that has not expired. A slot that has spilled is read on the caller's
   * thread, and changes to it are lost. Null if that failed, which has then been reported.
   */
  public @Nullable PageSlot find(long locator) {
    long number = locator >>> EventPage.INDEX_BITS;
    if (number >= firstNumberOnHeap) {
      return onHeap.get(Math.toIntExact(number - firstNumberOnHeap));
    }
    PageSlot kept = passedOver.get(number);
    if (kept != null || isDamaged) {
      return kept;
    }
    try {
      List<PageView> pages = requireNonNull(spilled.floorEntry(number)).getValue().read(number + 1);
      return new PageSlot(number, pages.get(pages.size() - 1));
    } catch (DamagedException damage) {
      // A failing disk may take seconds over each further read.
      isDamaged = true;
      onDamage.accept(damage);
      return null;
    }
  }

  /** The same without the disk. Null if the slot has spilled, and so the page has too. */
  @Nullable PageSlot findOnHeap(long locator) {
    long number = locator >>> EventPage.INDEX_BITS;
    return number < firstNumberOnHeap ? passedOver.get(number) : find(locator);
  }

  /** All lower locators have expired. */
  long firstLocator() {
    return firstNumber << EventPage.INDEX_BITS;
  }

  /** The ids under all lower locators are forgotten. Only a preview's outlast their slots. */
  long firstIdLocator() {
    return Math.min(firstLocator(), keptIdsFromLocator);
  }

  /** Whether these are a preview's pages. */
  boolean keepsIds() {
    return keptIdsFromLocator != Long.MAX_VALUE;
  }

  void keepIdsFrom(long locator) {
    keptIdsFromLocator = locator;
  }

  /** It may lack the pages of windows before that one. */
  PageListing listing(long window) {
    int skipped = countBefore(window, Integer.MAX_VALUE);
    PageListing listing =
        new PageListing(
            spilled.values().stream().filter(slots -> slots.lastWindow() >= window).toList(),
            firstNumberOnHeap + skipped,
            onHeap.subList(skipped, onHeap.size()).stream().map(PageSlot::view).toList());
    passedOver.forEach((number, slot) -> listing.add(number, List.of(slot.view())));
    return listing;
  }

  /**
   * Chooses the oldest slots, up to the first that is not of an earlier window than that. Null if
   * they are too few: the more have spilled, the more must go together, so that the heap keeps
   * little of them. The spill before it must have ended.
   */
  @Nullable SlotSpill beginSpill(long window) {
    SlotSpill inOrder = spillInOrder(window);
    return inOrder != null ? inOrder : spillAroundLaterOnes(window);
  }

  /**
   * Under a hold, a page may be opened a day before its window is stored. It must not keep the
   * slots of that whole day on the heap.
   */
  private @Nullable SlotSpill spillAroundLaterOnes(long window) {
    int older = onHeap.size() / 2;
    if (older < Math.max(SpilledSlots.MAX_SLOTS, passedOver.size())
        || onHeap.get(older).window >= window
        || onHeap.stream().limit(older).filter(slot -> slot.window >= window).count() > older / 2) {
      return null;
    }
    int count = Math.min(MAX_SPILLED_AT_ONCE, older - older % SpilledSlots.MAX_SLOTS);
    List<PageView> views = new ArrayList<>();
    for (PageSlot slot : onHeap.subList(0, count)) {
      if (slot.window < window) {
        views.add(slot.view());
      } else {
        passedOver.put(slot.number, slot);
        // With its window, so that its number does not expire before it.
        views.add(blank(slot.window));
      }
    }
    return new SlotSpill(firstNumberOnHeap, views);
  }

  private @Nullable SlotSpill spillInOrder(long window) {
    int fewest = Math.min(SpilledSlots.MAX_SLOTS, 2 + spilled.size());
    if (onHeap.size() < fewest || onHeap.get(fewest - 1).window >= window) {
      return null;
    }
    int count = countBefore(window, MAX_SPILLED_AT_ONCE);
    if (count > SpilledSlots.MAX_SLOTS) {
      count -= count % SpilledSlots.MAX_SLOTS;
    }
    return count < fewest
        ? null
        : new SlotSpill(
            firstNumberOnHeap, onHeap.subList(0, count).stream().map(PageSlot::view).toList());
  }

  /** Takes what has been written off the heap. Some of it may have expired meanwhile. */
  void endSpill(SlotSpill spill) {
    for (SpilledSlots slots : spill.written) {
      if (slots.endNumber() <= firstNumberOnHeap) {
        unused.add(slots.piece());
      } else {
        spilled.put(slots.firstNumber(), slots);
        takeOffHeap((int) (slots.endNumber() - firstNumberOnHeap));
      }
    }
  }

  /** The pieces that no look-up reads any more, though a job may. Each is given out once. */
  List<ScratchFile.Piece> takeUnused() {
    List<ScratchFile.Piece> pieces = List.copyOf(unused);
    unused.clear();
    return pieces;
  }

  /** Takes a page out of memory. Jobs may still be reading it, so it can't be used again yet. */
  @Nullable EventPage evict(PageSlot slot) {
    EventPage page = slot.page;
    slot.page = null;
    memoryBytes -= slot.memoryBytes;
    slot.memoryBytes = 0;
    return page;
  }

  /** Keeps as many spare pages as one or two windows like the last would need. */
  void recycle(List<EventPage> unread) {
    for (EventPage page : unread) {
      if (page.capacity() == EventPage.MAX_EVENTS) {
        page.clear();
        spare.push(page);
      }
    }
    while (spare.size() > 2 * unread.size()) {
      spare.removeLast();
    }
  }

  void expireBefore(long window) {
    while (!spilled.isEmpty() && spilled.firstEntry().getValue().lastWindow() < window) {
      SpilledSlots expired = spilled.pollFirstEntry().getValue();
      unused.add(expired.piece());
      firstNumber = expired.endNumber();
    }
    if (spilled.isEmpty()) {
      takeOffHeap(countBefore(window, Integer.MAX_VALUE));
      firstNumber = firstNumberOnHeap;
    }
    passedOver.headMap(firstNumber).clear();
  }

  private int countBefore(long window, int most) {
    int count = 0;
    while (count < Math.min(most, onHeap.size()) && onHeap.get(count).window < window) {
      count++;
    }
    return count;
  }

  private void takeOffHeap(int count) {
    onHeap.subList(0, count).clear();
    firstNumberOnHeap += count;
  }

  /** How much time lies between the first and the last of the pages that have not expired. */
  long spanMicros() {
    if (onHeap.isEmpty()) {
      return 0;
    }
    long first =
        spilled.isEmpty() ? onHeap.get(0).window : spilled.firstEntry().getValue().firstWindow();
    return onHeap.get(onHeap.size() - 1).window - first;
  }

  /** At least the number of copies whose ids are not forgotten. */
  long mostCopies() {
    return nextNumber() * EventPage.MAX_EVENTS - firstIdLocator();
  }

  /** What the slots take on the heap, without their pages. */
  long slotBytes() {
    return (long) SLOT_BYTES * (onHeap.size() + passedOver.size())
        + (long) SpilledSlots.HEAP_BYTES * spilled.size();
  }

  long memoryBytes() {
    return memoryBytes;
  }
}
