package io.tidemark.owner.ledger;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.Arrivals;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Marks;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Takes copies into a ledger so that each event counts once.
 *
 * <p>A copy is dropped if any other precedes it by two horizons or less. That is a rule about two
 * copies at a time, and more copies can only drop more. So each copy is held against each one that
 * came before it, in any order, now or after a read from the disk.
 */
public final class Once {
  private static final int FEW_COPIES = 4;

  /** A copy that must still be held against one that may share its id, but is not in memory. */
  private record Doubt(Copy copy, PageSlot slot, int index) {}

  /** Reads copies from the disk, away from the loop. */
  public interface Shelf {
    void fetch(Jobs.Reading<Event[]> reading, Consumer<Event[]> done);
  }

  private final Ledger ledger;
  private final Shelf shelf;
  private final Counters counters;
  private final Runnable onSettled;
  private final Lookahead lookahead;
  private final Arrivals arrivals;
  private final IntArrayList matches = new IntArrayList();

  private List<Doubt> waiting = new ArrayList<>();
  private long waitingFrom = Micros.NEVER;
  private long readingFrom = Micros.NEVER;

  public Once(Ledger ledger, Shelf shelf, Counters counters, Runnable onSettled) {
    this.ledger = ledger;
    this.lookahead = new Lookahead(ledger);
    this.arrivals = new Arrivals(Lookahead.BATCH, ledger.hash);
    this.shelf = shelf;
    this.counters = counters;
    this.onSettled = onSettled;
  }

  /** Takes a run of events. Those before {@code from} have all been here before. */
  public void take(byte[] bytes, int offset, int length, long from) {
    ledger.version++;
    for (EventCursor run = new EventCursor(bytes, offset, length); arrivals.read(run, from); ) {
      lookahead.prepare(arrivals);
      for (int next = 0; next < arrivals.count(); ) {
        for (int end = arrivals.stretchEnd(next); next < end; ) {
          next = takeSome(next, end);
        }
      }
    }
    readDoubts();
  }

  /** Takes a stretch until its page is full or an id may be known. Returns where it stopped. */
  private int takeSome(int from, int end) {
    PageSlot slot = ledger.pageFor(arrivals.events.earliest[from]);
    int to = Math.min(end, from + slot.page.room());
    int known =
        ledger.ids.addWhileNew(
            arrivals.tableIdentities, from, to, slot.locator(slot.count), matches);
    if (known > from) {
      ledger.add(slot, arrivals, from, known);
    }
    if (known == to) {
      return to;
    }
    takeKnown(known, slot);
    matches.clear();
    return known + 1;
  }

  private void takeKnown(int arrival, PageSlot slot) {
    if (isDeliveredTwice(arrival)) {
      ledger.ids.remove(arrivals.tableIdentities[arrival], slot.locator(slot.count));
      counters.add(Counter.REPEATED_COPIES, 1);
    } else if (isPlainResend(arrival)) {
      slot.marks.set(slot.count, Marks.DROPPED);
      slot.append(arrivals, arrival, arrival + 1);
      counters.add(Counter.REPEATED_COPIES, 1);
    } else {
      takeSuspect(arrival, slot);
    }
  }

  /** Whether this very copy is in memory. While a feed is doubled, half of all events are. */
  private boolean isDeliveredTwice(int arrival) {
    for (int i = 0; i < matches.size(); i++) {
      PageSlot there = ledger.pages.find(matches.getInt(i));
      int index = PageSlot.indexOf(matches.getInt(i));
      if (there.page != null
          && index < there.count
          && there.page.earliest[index] == arrivals.events.earliest[arrival]
          && there.page.latest[index] == arrivals.events.latest[arrival]
          && there.page.hasContent(index, arrivals, arrival)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether it follows a few copies in memory that differ from it only in their stamps. After a
   * failure nearly every event is like that, just when there is no time to spare.
   */
  private boolean isPlainResend(int arrival) {
    for (int i = 0; i < matches.size(); i++) {
      PageSlot there = ledger.pages.find(matches.getInt(i));
      int index = PageSlot.indexOf(matches.getInt(i));
      if (there.page == null
          || index >= there.count
          || !there.page.hasContent(index, arrivals, arrival)) {
        return false;
      }
      long gap = arrivals.events.earliest[arrival] - there.page.earliest[index];
      if (gap <= 0 || gap > ledger.reach.repeats()) {
        return false;
      }
    }
    return matches.size() <= FEW_COPIES;
  }

  private void takeSuspect(int arrival, PageSlot slot) {
    Copy copy = new Copy(arrivals.events.event(arrival), slot, slot.count);
    List<Copy> others = inMemory(copy.event(), matches);
    ledger.add(slot, arrivals, arrival, arrival + 1);
    others.forEach(other -> settle(copy, other));
    for (int locator : matches) {
      PageSlot there = ledger.pages.find(locator);
      boolean matters = (mayCount(copy) || there.window >= slot.window) && !isTooOld(there, copy);
      if (there.page == null && there.window >= ledger.expiredBefore && matters) {
        waiting.add(new Doubt(copy, there, PageSlot.indexOf(locator)));
        waitingFrom = Math.min(waitingFrom, copy.earliest());
        if (copy.counts()) {
          ledger.withheld.add(copy.locator());
          setCounted(copy, false);
        }
      }
    }
    others.add(copy);
    forgetMiddles(others, arrivals.tableIdentities[arrival]);
  }

  /**
   * Whether all of a page precedes the copy by more than two horizons. It can't drop the copy, and
   * must not be read for it: a doubt holds the frontier only at the copy, so {@code keep} may
   * delete such a page's file before the read.
   */
  private boolean isTooOld(PageSlot there, Copy copy) {
    return there.window + ledger.reach.window() <= copy.earliest() - ledger.reach.repeats();
  }

  private List<Copy> inMemory(Event event, IntArrayList locators) {
    List<Copy> copies = new ArrayList<>();
    for (int locator : locators) {
      PageSlot slot = ledger.pages.find(locator);
      int index = PageSlot.indexOf(locator);
      if (slot.page != null && index < slot.count) {
        copies.add(new Copy(slot.page.event(index), slot, index));
      }
    }
    copies.removeIf(copy -> !Copy.sameIdentity(copy.event(), event));
    return copies;
  }

  private void settle(Copy newer, Copy older) {
    Copy second = Copy.ORDER.compare(older.event(), newer.event()) <= 0 ? newer : older;
    if (Math.abs(newer.earliest() - older.earliest()) <= ledger.reach.repeats()
        && mayCount(second)) {
      if (!ledger.withheld.remove(second.locator())) {
        setCounted(second, false);
      }
      counters.add(Counter.REPEATED_COPIES, 1);
      if (newer.event().amount() != older.event().amount()
          || !Objects.equals(newer.event().device(), older.event().device())) {
        counters.add(Counter.CONFLICTING_COPIES, 1);
      }
    }
  }

  private boolean mayCount(Copy copy) {
    return copy.counts() || ledger.withheld.contains(copy.locator());
  }

  private void setCounted(Copy copy, boolean counts) {
    if (counts) {
      copy.slot().marks.clear(copy.index(), Marks.DROPPED);
    } else {
      copy.slot().marks.set(copy.index(), Marks.DROPPED);
    }
    ledger.recount(copy.event(), counts ? 1 : -1);
  }

  /**
   * A copy between two that are within two horizons of each other can drop nothing that they don't.
   * Forgetting it keeps an id that is sent again and again from costing more each time.
   */
  private void forgetMiddles(List<Copy> copies, long identity) {
    copies.sort(Comparator.comparing(Copy::event, Copy.ORDER));
    Copy kept = copies.get(0);
    for (int i = 1; i < copies.size() - 1; i++) {
      Copy middle = copies.get(i);
      if (!mayCount(middle)
          && copies.get(i + 1).earliest() - kept.earliest() <= ledger.reach.repeats()) {
        ledger.ids.remove(identity, middle.slot().locator(middle.index()));
        // A job may be storing the marks of a closed window.
        if (middle.earliest() >= ledger.frontier) {
          middle.slot().marks.set(middle.index(), Marks.FORGOTTEN);
        }
      } else {
        kept = middle;
      }
    }
  }

  private void readDoubts() {
    if (waiting.isEmpty() || readingFrom != Micros.NEVER) {
      return;
    }
    List<Doubt> doubts = waiting;
    doubts.sort(Comparator.comparingInt(doubt -> doubt.slot().number));
    List<PageView> views = doubts.stream().map(doubt -> doubt.slot().view()).toList();
    readingFrom = waitingFrom;
    waiting = new ArrayList<>();
    waitingFrom = Micros.NEVER;
    shelf.fetch(archive -> read(archive, doubts, views), events -> settle(doubts, events));
  }

  private static Event[] read(Archive archive, List<Doubt> doubts, List<PageView> views)
      throws DamagedException {
    Event[] events = new Event[doubts.size()];
    Page page = null;
    for (int i = 0; i < events.length; i++) {
      if (i == 0 || doubts.get(i).slot() != doubts.get(i - 1).slot()) {
        page = archive.load(views.get(i));
      }
      int index = doubts.get(i).index();
      events[i] = index < views.get(i).count() ? page.event(index) : null;
    }
    return events;
  }

  private void settle(List<Doubt> doubts, Event[] events) {
    ledger.version++;
    for (int i = 0; i < events.length; i++) {
      Doubt doubt = doubts.get(i);
      if (events[i] != null && Copy.sameIdentity(events[i], doubt.copy().event())) {
        settle(doubt.copy(), new Copy(events[i], doubt.slot(), doubt.index()));
      }
    }
    for (Doubt doubt : doubts) {
      if (ledger.withheld.remove(doubt.copy().locator())) {
        setCounted(doubt.copy(), true);
      }
    }
    readingFrom = Micros.NEVER;
    readDoubts();
    onSettled.run();
  }

  /** The frontier must not pass this: a copy there or later may yet turn out to be a repeat. */
  public long settledBefore() {
    return Math.min(waitingFrom, readingFrom);
  }

  public long doubtBytes() {
    return 256L * waiting.size();
  }
}
