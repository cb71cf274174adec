package io.tidemark.simulator.old.owner.state;

import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.simulator.old.owner.archive.Archive;
import io.tidemark.simulator.old.owner.archive.CopyFlags;
import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.DecodedBatch;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes copies into a partition state so that each event counts once.
 *
 * <p>A copy is dropped if any other precedes it by two horizons or less. That is a rule about two
 * copies at a time, and more copies can only drop more. So each copy is held against each one that
 * came before it, in any order, now or after a read from the disk.
 *
 * <p>A preview lacks the bytes of old copies, so there a fingerprint is enough to drop a later one.
 */
public final class Deduplicator {
  private static final int FEW_COPIES = 4;

  /** With more copies of one id than this on the disk near a new one, some can be forgotten. */
  private static final int MANY_COPIES = 8;

  /**
   * A copy that must still be held against one that may share its id, but is not in memory.
   *
   * @param thins whether the other is also read so that middles can be forgotten
   */
  private record PendingCheck(
      SavedCopy copy, PageSlot slot, int index, long identity, boolean thins) {}

  /** Where a copy is kept. */
  private record Place(PageSlot slot, int index) {}

  /** Reads copies from the disk, away from the loop. */
  public interface CopyReader {
    void fetch(ShardJobs.Reading<Event[]> reading, Consumer<Event[]> done);
  }

  /** What a preview can learn from the exact shard of its partition. */
  public interface EarlierCopies {
    boolean mayPrecede(long tableIdentity, long earliest);
  }

  private final PartitionState state;
  private final CopyReader copyReader;
  private final Counters counters;
  private final Runnable onSettled;
  private final Prefetcher prefetcher;
  private final DecodedBatch batch;
  private final LongArrayList matches = new LongArrayList();

  /** The identities that have checks which thin them out. */
  private final LongSet thinning = new LongOpenHashSet();

  private @Nullable PostponedEvents postponed;

  /** Set only in a preview. */
  private @Nullable EarlierCopies exact;

  /** Whose locators a preview gives to copies of windows that it has given up, and how many. */
  private @Nullable PageSlot pageless;

  private int pagelessCount;
  private int checksBeingRead;
  private List<PendingCheck> waiting = new ArrayList<>();
  private long waitingFromMicros = Micros.NEVER;
  private long readingFromMicros = Micros.NEVER;

  public Deduplicator(
      PartitionState state, CopyReader copyReader, Counters counters, Runnable onSettled) {
    this.state = state;
    this.prefetcher = new Prefetcher(state);
    this.batch = new DecodedBatch(Prefetcher.BATCH, state.hash);
    this.copyReader = copyReader;
    this.counters = counters;
    this.onSettled = onSettled;
  }

  /** From now on, each stretch is offered there first. */
  public void postponeTo(PostponedEvents postponed) {
    this.postponed = postponed;
  }

  /** Makes it a preview's. */
  public void consult(EarlierCopies exact) {
    this.exact = exact;
  }

  /** Takes a run of events. Those before {@code fromMicros} have been here, or bear on nothing. */
  public void take(EventBatch events, long fromMicros) {
    take(events.cursor(), fromMicros, () -> true);
  }

  /** The same, but it leaves the rest of the run once there is no room. */
  public void take(EventCursor run, long fromMicros, BooleanSupplier hasRoom) {
    state.version++;
    while (hasRoom.getAsBoolean() && batch.read(run, fromMicros)) {
      prefetcher.prepare(batch);
      for (int next = 0; next < batch.count(); ) {
        int end = batch.stretchEnd(next);
        if (postponed != null && postponed.keeps(batch, next, end)) {
          next = end;
        }
        while (next < end
            && exact != null
            && batch.events.earliest[next] < state.marks.expiredBeforeMicros()) {
          takeIdOnly(next++);
        }
        while (next < end) {
          next = takeSome(next, end);
        }
      }
    }
    readPendingChecks();
  }

  /** Takes a stretch until its page is full or an id may be known. Returns where it stopped. */
  private int takeSome(int from, int end) {
    PageSlot slot = state.pageFor(batch.events.earliest[from]);
    int to = Math.min(end, from + slot.room());
    int known =
        state.ids.addWhileNew(batch.tableIdentities, from, to, slot.locator(slot.count), matches);
    if (known > from) {
      state.add(slot, batch, from, known);
      for (int i = from; exact != null && i < known; i++) {
        dropIfPreceded(i, slot, slot.count - (known - i), false);
      }
    }
    if (known == to) {
      return to;
    }
    takeKnown(known, slot);
    matches.clear();
    return known + 1;
  }

  private void takeKnown(int arrival, PageSlot slot) {
    boolean followsGivenUp = exact != null && matches.removeIf(state::hasGivenUp);
    if (isDeliveredTwice(arrival)) {
      state.ids.remove(batch.tableIdentities[arrival], slot.locator(slot.count));
      counters.add(Counter.REPEATED_COPIES, 1);
    } else if (isPlainResend(arrival)) {
      slot.marks.set(slot.count, CopyFlags.DROPPED);
      slot.append(batch, arrival, arrival + 1);
      counters.add(Counter.REPEATED_COPIES, 1);
    } else {
      takeSuspect(arrival, slot);
      dropIfPreceded(arrival, slot, slot.count - 1, followsGivenUp);
    }
  }

  /** In a preview, drops a copy that follows one that was given up, or that the exact shard has. */
  private void dropIfPreceded(int arrival, PageSlot slot, int index, boolean followsGivenUp) {
    if (followsGivenUp
        || (exact != null
            && exact.mayPrecede(batch.tableIdentities[arrival], batch.events.earliest[arrival]))) {
      drop(new SavedCopy(batch.events.event(arrival), slot, index));
    }
  }

  /** A copy that is too old for a preview's windows still drops its repeats, now and later. */
  private void takeIdOnly(int arrival) {
    if (pageless == null
        || pagelessCount == EventPage.MAX_EVENTS
        || pageless.locator(0) < state.pages.firstLocator()) {
      pageless =
          state.pages.openWithoutPage(state.marks.expiredBeforeMicros() - state.influence.window());
      pagelessCount = 0;
    }
    long identity = batch.tableIdentities[arrival];
    int index = pagelessCount++;
    state.ids.add(identity, pageless.locator(index), matches);
    if (matches.isEmpty()) {
      return;
    }
    // This one is remembered for as long as any other that was given up needs to be.
    matches.longStream().filter(state::hasGivenUp).forEach(old -> state.ids.remove(identity, old));
    matches.removeIf(state::hasGivenUp);
    SavedCopy copy = new SavedCopy(batch.events.event(arrival), pageless, index);
    inMemory(copy.event(), matches).forEach(other -> settle(copy, other));
    for (Place place : nearOnDisk(copy)) {
      await(new PendingCheck(copy, place.slot(), place.index(), identity, false));
    }
    matches.clear();
  }

  private void await(PendingCheck check) {
    waiting.add(check);
    waitingFromMicros = Math.min(waitingFromMicros, check.copy().earliest());
  }

  /** Whether this very copy is in memory. While a feed is doubled, half of all events are. */
  private boolean isDeliveredTwice(int arrival) {
    for (int i = 0; i < matches.size(); i++) {
      PageSlot there = state.pages.findOnHeap(matches.getLong(i));
      int index = PageSlot.indexOf(matches.getLong(i));
      if (there != null
          && there.page != null
          && index < there.count
          && there.page.earliest[index] == batch.events.earliest[arrival]
          && there.page.latest[index] == batch.events.latest[arrival]
          && there.page.hasContent(index, batch, arrival)) {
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
      PageSlot there = state.pages.findOnHeap(matches.getLong(i));
      int index = PageSlot.indexOf(matches.getLong(i));
      if (there == null
          || there.page == null
          || index >= there.count
          || !there.page.hasContent(index, batch, arrival)) {
        return false;
      }
      long gap = batch.events.earliest[arrival] - there.page.earliest[index];
      if (gap <= 0 || gap > state.influence.repeatsMicros()) {
        return false;
      }
    }
    return matches.size() <= FEW_COPIES;
  }

  private void takeSuspect(int arrival, PageSlot slot) {
    SavedCopy copy = new SavedCopy(batch.events.event(arrival), slot, slot.count);
    List<SavedCopy> others = inMemory(copy.event(), matches);
    state.add(slot, batch, arrival, arrival + 1);
    others.forEach(other -> settle(copy, other));
    long identity = batch.tableIdentities[arrival];
    List<Place> near = nearOnDisk(copy);
    boolean thins = near.size() > MANY_COPIES && thinning.add(identity);
    for (Place place : near) {
      PageSlot there = place.slot();
      int index = place.index();
      boolean mayBeDropped =
          there.marks.counts(index) || state.withheld.contains(there.locator(index));
      if (thins
          || mayCount(copy)
          || (mayBeDropped && there.startsAny(copy.earliest(), Micros.NEVER))) {
        await(new PendingCheck(copy, there, index, identity, thins));
        if (copy.counts()) {
          state.withheld.add(copy.locator());
          setCounted(copy, false);
        }
      }
    }
    others.add(copy);
    forgetMiddles(state, others, identity);
  }

  /**
   * Whether all of a page precedes the copy by more than two horizons. It can't drop the copy, and
   * must not be read for it: a doubt holds the frontier only at the copy, so {@code keep} may
   * delete such a page's file before the read.
   */
  private boolean isTooOld(PageSlot there, SavedCopy copy) {
    return there.window + state.influence.window()
        <= copy.earliest() - state.influence.repeatsMicros();
  }

  /**
   * The matches that are only on the disk, and may bear on the copy or it on them. A window may be
   * many horizons long, so pages that are far from the copy are left out too.
   */
  private List<Place> nearOnDisk(SavedCopy copy) {
    long repeats = state.influence.repeatsMicros();
    List<Place> near = new ArrayList<>();
    for (int i = 0; i < matches.size(); i++) {
      PageSlot there = state.pages.find(matches.getLong(i));
      int index = PageSlot.indexOf(matches.getLong(i));
      if (there != null
          && there.page == null
          && there.window >= state.marks.expiredBeforeMicros()
          && index < there.count
          && !isTooOld(there, copy)
          && there.startsAny(copy.earliest() - 2 * repeats, copy.earliest() + repeats)) {
        near.add(new Place(there, index));
      }
    }
    return near;
  }

  private List<SavedCopy> inMemory(Event event, LongArrayList locators) {
    List<SavedCopy> copies = new ArrayList<>();
    for (long locator : locators) {
      PageSlot slot = state.pages.findOnHeap(locator);
      int index = PageSlot.indexOf(locator);
      if (slot != null && slot.page != null && index < slot.count) {
        copies.add(new SavedCopy(slot.page.event(index), slot, index));
      }
    }
    copies.removeIf(copy -> !SavedCopy.sameIdentity(copy.event(), event));
    return copies;
  }

  private void settle(SavedCopy newer, SavedCopy older) {
    SavedCopy second = SavedCopy.ORDER.compare(older.event(), newer.event()) <= 0 ? newer : older;
    if (Math.abs(newer.earliest() - older.earliest()) <= state.influence.repeatsMicros()
        && mayCount(second)) {
      drop(second);

      counters.add(Counter.REPEATED_COPIES, 1);
      if (newer.event().amount() != older.event().amount()
          || !Objects.equals(newer.event().device(), older.event().device())) {
        counters.add(Counter.CONFLICTING_COPIES, 1);
      }
    }
  }

  private void drop(SavedCopy copy) {
    if (!state.withheld.remove(copy.locator()) && copy.counts()) {
      setCounted(copy, false);
    }
  }

  private boolean mayCount(SavedCopy copy) {
    return copy.counts() || state.withheld.contains(copy.locator());
  }

  private void setCounted(SavedCopy copy, boolean counts) {
    if (counts) {
      copy.slot().marks.clear(copy.index(), CopyFlags.DROPPED);
    } else {
      copy.slot().marks.set(copy.index(), CopyFlags.DROPPED);
    }
    state.recount(copy.event(), counts ? 1 : -1);
  }

  /**
   * A copy between two that are within two horizons of each other can drop nothing that they don't.
   * Forgetting it keeps an id that is sent again and again from costing more each time. Returns
   * those of the copies that are still remembered.
   */
  static List<SavedCopy> forgetMiddles(
      PartitionState state, List<SavedCopy> copies, long identity) {
    copies.sort(Comparator.comparing(SavedCopy::event, SavedCopy.ORDER));
    SavedCopy kept = copies.get(0);
    List<SavedCopy> remembered = new ArrayList<>(List.of(kept));
    for (int i = 1; i < copies.size(); i++) {
      SavedCopy middle = copies.get(i);
      if (i < copies.size() - 1
          && !middle.counts()
          && !state.withheld.contains(middle.locator())
          && copies.get(i + 1).earliest() - kept.earliest() <= state.influence.repeatsMicros()) {
        state.ids.remove(identity, middle.slot().locator(middle.index()));
        // A job may be storing the marks of a closed window.
        if (middle.earliest() >= state.marks.settledBeforeMicros()) {
          middle.slot().marks.set(middle.index(), CopyFlags.FORGOTTEN);
        }
      } else {
        kept = middle;
        remembered.add(kept);
      }
    }
    return remembered;
  }

  private void readPendingChecks() {
    if (waiting.isEmpty() || readingFromMicros != Micros.NEVER) {
      return;
    }
    List<PendingCheck> pendingChecks = waiting;
    pendingChecks.sort(Comparator.comparingLong(check -> check.slot().number));
    List<PageView> views = pendingChecks.stream().map(check -> check.slot().view()).toList();
    readingFromMicros = waitingFromMicros;
    checksBeingRead = pendingChecks.size();
    waiting = new ArrayList<>();
    waitingFromMicros = Micros.NEVER;
    copyReader.fetch(
        archive -> read(archive, pendingChecks, views), events -> settle(pendingChecks, events));
  }

  private static Event[] read(
      Archive archive, List<PendingCheck> pendingChecks, List<PageView> views)
      throws DamagedException {
    Event[] events = new Event[pendingChecks.size()];
    EventPage page = null;
    for (int i = 0; i < events.length; i++) {
      if (page == null
          || pendingChecks.get(i).slot().number != pendingChecks.get(i - 1).slot().number) {
        page = archive.load(views.get(i));
      }
      events[i] = page.event(pendingChecks.get(i).index());
    }
    return events;
  }

  private void settle(List<PendingCheck> pendingChecks, Event[] events) {
    state.version++;
    Long2ObjectMap<List<SavedCopy>> crowds = new Long2ObjectLinkedOpenHashMap<>();
    for (int i = 0; i < events.length; i++) {
      PendingCheck check = pendingChecks.get(i);
      if (check.thins()) {
        crowds.putIfAbsent(check.identity(), new ArrayList<>());
      }
      if (SavedCopy.sameIdentity(events[i], check.copy().event())) {
        SavedCopy other = new SavedCopy(events[i], check.slot(), check.index());
        settle(check.copy(), other);
        if (check.thins()) {
          crowds.get(check.identity()).add(other);
        }
      }
    }
    for (PendingCheck check : pendingChecks) {
      if (state.withheld.remove(check.copy().locator())) {
        setCounted(check.copy(), true);
      }
    }
    crowds.forEach(this::thin);
    readingFromMicros = Micros.NEVER;
    checksBeingRead = 0;
    readPendingChecks();
    onSettled.run();
  }

  /** Forgets the middles among copies that have been read from the disk. */
  private void thin(long identity, List<SavedCopy> copies) {
    thinning.remove(identity);
    // Only a copy that is still remembered can stand in for another.
    LongSet remembered = new LongOpenHashSet(state.ids.find(identity));
    copies.removeIf(copy -> !remembered.contains(copy.locator()));
    if (!copies.isEmpty()) {
      forgetMiddles(state, copies, identity);
    }
  }

  /** The frontier must not pass this: a copy there or later may yet turn out to be a repeat. */
  public long settledBeforeMicros() {
    return Math.min(waitingFromMicros, readingFromMicros);
  }

  public long pendingCheckBytes() {
    return 256L * (waiting.size() + checksBeingRead);
  }
}
