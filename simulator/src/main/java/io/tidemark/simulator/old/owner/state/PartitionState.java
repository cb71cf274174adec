package io.tidemark.simulator.old.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.TableHash;
import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.DecodedBatch;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.InfluenceBounds;
import io.tidemark.simulator.old.owner.archive.PageScope;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.simulator.old.owner.archive.WindowFinals;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.simulator.old.window.WindowTotals;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's recent windows and copies, and {@linkplain PartitionMarks how far they have come}.
 */
public final class PartitionState implements PartitionView {
  /** However small the budget, totals may take this much. */
  private static final long MIN_TOTALS_BYTES = 64 << 10;

  /** However large the budget, no more is kept of old windows, since a snapshot copies it. */
  private static final long MAX_LISTING_BYTES = 16 << 20;

  /** A preview forgets the ids of two horizons in this many steps. */
  private static final int GIVE_UP_STEPS = 16;

  private static final int WINDOW_BYTES = 200;
  private static final int SKIPPED_WINDOW_BYTES = 32;

  public final Settings settings;
  public final InfluenceBounds influence;
  public final int partition;
  public final PagePool pages = new PagePool(this::damaged);
  public final TableHash hash;
  public final IdTable ids;
  final PartitionMarks marks = new PartitionMarks();

  /** Only those that some event touches, from {@link #listedFromMicros} on. */
  final TreeMap<Long, WindowState> windows = new TreeMap<>();

  private final NavigableMap<Long, WindowView> readOnlyWindows =
      Collections.unmodifiableNavigableMap(windows);

  /** The archive, if this state's windows are appended to it, and queries may read it. */
  Optional<Catalog> archive = Optional.empty();

  /**
   * The locators of copies that may be repeats of ones on the disk. They are marked as dropped
   * until those have been read, or provisional results would double.
   */
  final LongSet withheld = new LongOpenHashSet();

  /** Rises with every delivery of events. */
  long version = 1;

  private WindowState recent = new WindowState(0, 0);
  private WindowState lessRecent = recent;
  private @Nullable WindowTotals spareTotals;

  /** What the totals of all open windows take. Beyond the limit, they get no more keys. */
  private long totalsBytes;

  private int openWindows;

  /** The starts of the final windows that may not be stored yet, in order. */
  private final LongArrayFIFOQueue unstored = new LongArrayFIFOQueue();

  private long mostWindows = Long.MAX_VALUE;

  /**
   * Where a wide stamp has made no windows, or they were parked, for lack of memory. One that is
   * made there later lacks keys from the start, and so is counted from the pages.
   */
  private Ranges skipped = Ranges.NONE;

  /** The {@link WindowState#lastLatest} of each skipped window that has authorizations. */
  private final Long2LongOpenHashMap skippedLastLatest = new Long2LongOpenHashMap();

  private long totalsLimitBytes = Long.MAX_VALUE;

  /** The ends of the open windows that lack keys. */
  private final TreeSet<Long> endsLackingKeys = new TreeSet<>();

  /** In a preview: for a few times, a locator below which all copies precede that time. */
  private final TreeMap<Long, Long> givenUpLocators = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private boolean givesUp;

  private Consumer<DamagedException> onDamage =
      damage -> {
        throw new IllegalStateException("Spilled ids were read with nobody to tell.", damage);
      };

  public PartitionState(Settings settings, int partition, TableHash hash) {
    this.hash = hash;
    this.settings = settings;
    this.influence = new InfluenceBounds(settings);
    this.partition = partition;
    this.ids = new IdTable(pages, influence, this::damaged);
  }

  /**
   * {@code listener} is called in the midst of a look-up that can't read spilled ids or slots. That
   * look-up then misses copies, so the listener must see to it that nothing more is believed.
   */
  public void onDamage(Consumer<DamagedException> listener) {
    onDamage = listener;
  }

  private void damaged(DamagedException damage) {
    onDamage.accept(damage);
  }

  @Override
  public long finalBeforeMicros() {
    return marks.finalBeforeMicros();
  }

  @Override
  public long oldestMicros() {
    long removedBefore =
        archive.map(one -> one.coverage().removed().position()).orElse(Micros.BEGINNING);
    return removedBefore == Micros.BEGINNING
        ? marks.keptFromMicros()
        : Math.max(
            marks.keptFromMicros(), influence.roundUp(removedBefore) + influence.marginMicros());
  }

  @Override
  public long storedBeforeMicros() {
    return marks.storedBeforeMicros();
  }

  @Override
  public long frontier() {
    return marks.frontier();
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public long expiredBeforeMicros() {
    return marks.expiredBeforeMicros();
  }

  @Override
  public long listedFromMicros() {
    return Math.max(marks.expiredBeforeMicros(), marks.unlistedBeforeMicros());
  }

  /** What the windows and their pages' slots take on the heap, without events or results. */
  long listingBytes() {
    return pages.slotBytes()
        + (long) WINDOW_BYTES * windows.size()
        + (long) SKIPPED_WINDOW_BYTES * skippedLastLatest.size();
  }

  /**
   * If the listing takes too much, gives up the stored windows that no open one needs, or all if
   * open ones need too many. Returns the slots of such windows and of parked ones that can go to
   * the disk, if any.
   *
   * @param untilMicros later windows stay
   */
  @Nullable SlotSpill shortenListing(long limitBytes, long untilMicros) {
    long marginMicros = influence.marginMicros();
    long keptMicros = marginMicros / settings.windowMicros() > mostWindows ? 0 : marginMicros;
    long until =
        Math.min(
            untilMicros,
            Math.min(marks.releasedBeforeMicros(), marks.storedBeforeMicros() - keptMicros));
    if (listingBytes() > Math.min(limitBytes, MAX_LISTING_BYTES) && until > listedFromMicros()) {
      windows.headMap(until).clear();
      marks.unlistBefore(until);
    }
    return pages.beginSpill(pooledBeforeMicros());
  }

  /** The slots of earlier windows never change, and {@link #windows} may lack them. */
  long pooledBeforeMicros() {
    return Math.max(marks.unlistedBeforeMicros(), marks.parkedBeforeMicros());
  }

  /** The pages of a range of windows before {@link #pooledBeforeMicros}. */
  PageScope.Unlisted pooled(long fromMicros, long untilMicros) {
    if (fromMicros >= untilMicros) {
      return PageScope.Unlisted.NONE;
    }
    PageListing listing = pages.listing(fromMicros);
    return () -> listing.between(fromMicros, untilMicros);
  }

  /** The oldest open windows that can be parked, if there is no room and they take half of it. */
  List<WindowState> windowsToPark() {
    long from = Math.max(marks.finalBeforeMicros(), marks.parkedBeforeMicros());
    long until = settings.windowOf(marks.settledBeforeMicros());
    long count = Math.max(1, mostWindows / 2);
    if (heldWindows() < mostWindows || (until - from) / settings.windowMicros() < count) {
      return List.of();
    }
    List<WindowState> oldest = new ArrayList<>();
    for (WindowState window : windows.subMap(from, until).values()) {
      oldest.add(window);
      if (oldest.size() == count) {
        return oldest;
      }
    }
    return List.of();
  }

  /** Their pages must be on the disk, as must those of all earlier windows. */
  void park(List<WindowState> oldest) {
    for (WindowState window : oldest) {
      window.pages.forEach(pages::evict);
      dropTotals(window);
      windows.remove(window.startMicros);
      if (window.lastLatest > Micros.BEGINNING) {
        skippedLastLatest.put(window.startMicros, window.lastLatest);
      }
      if (window.startMicros == marks.guardMicros()) {
        marks.guard(Micros.NEVER);
      }
      marks.parkBefore(window.endMicros);
    }
    skipped =
        skipped.with(
            new Ranges(
                oldest.stream().map(one -> new Range(one.startMicros, one.endMicros)).toList()));
    guardSkipped(marks.finalBeforeMicros());
    settleBefore(marks.settledBeforeMicros());
  }

  @Override
  public boolean withholdsCopyOf(long tableIdentity) {
    for (long locator : ids.find(tableIdentity)) {
      if (withheld.contains(locator)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean lacksKeys() {
    return !endsLackingKeys.isEmpty();
  }

  @Override
  public boolean lacksKeys(long startMicros) {
    WindowState window = windows.get(startMicros);
    return window == null ? skipped.contains(startMicros) : window.lacksKeys;
  }

  public void settleBefore(long timeMicros) {
    marks.settleBefore(timeMicros, lacksKeysUntilMicros());
  }

  /** No open window may lie before that time. */
  void finishBefore(long timeMicros) {
    marks.finishBefore(timeMicros, lacksKeysUntilMicros());
  }

  private long lacksKeysUntilMicros() {
    return endsLackingKeys.isEmpty() ? Micros.NEVER : endsLackingKeys.first();
  }

  /** What its pages and ids take on the heap. */
  public long spillableBytes() {
    return pages.memoryBytes() + ids.heapBytes();
  }

  @Override
  public long settledBeforeMicros() {
    return marks.settledBeforeMicros();
  }

  @Override
  public long postponedFromMicros() {
    return marks.postponedFromMicros();
  }

  @Override
  public boolean skips(long window) {
    return skipped.contains(window) && !windows.containsKey(window);
  }

  void limitWindows(long count) {
    mostWindows = count;
  }

  long mostWindows() {
    return mostWindows;
  }

  /** The open windows, and the final ones that still wait for the disk. */
  int heldWindows() {
    forgetStored();
    return openWindows + unstored.size();
  }

  private void forgetStored() {
    while (!unstored.isEmpty() && unstored.firstLong() < marks.storedBeforeMicros()) {
      unstored.dequeueLong();
    }
  }

  /** The first window that is not final, or has something to store. */
  long firstUnstoredMicros() {
    Long next = windows.ceilingKey(marks.storedBeforeMicros());
    return next == null ? marks.finalBeforeMicros() : Math.min(next, marks.finalBeforeMicros());
  }

  void limitTotals(long bytes) {
    totalsLimitBytes = Math.max(MIN_TOTALS_BYTES, bytes);
  }

  public void removeBefore(long window) {
    marks.removeBefore(window);
  }

  @Override
  public long neededFromMicros() {
    return Math.max(Micros.BEGINNING, oldestMicros() - influence.marginMicros());
  }

  /**
   * Events before {@code timeMicros} have been removed from some copy of a lane before this
   * partition state got them. That was another node's decision, so the windows that need them are
   * only a gap here.
   */
  public void missEventsBefore(long timeMicros) {
    missEventsBefore(timeMicros, influence.roundUp(timeMicros) + influence.warmUpMicros());
  }

  /**
   * It is fed without some events before that time. The windows before {@code firstWindow} that it
   * has not stored become a gap.
   */
  public void missEventsBefore(long timeMicros, long firstWindow) {
    marks.missEventsBefore(timeMicros, firstWindow);
  }

  @Override
  public long fedFromMicros() {
    return Math.max(marks.exactFromMicros() - influence.warmUpMicros(), marks.missesBeforeMicros());
  }

  @Override
  public long exactFromMicros() {
    return marks.exactFromMicros();
  }

  @Override
  public boolean isExactFor(long window) {
    return window >= marks.exactFromMicros();
  }

  @Override
  public boolean answersFromFinals(long window) {
    return !isExactFor(window) || window < marks.finalBeforeMicros();
  }

  @Override
  public long inMemoryFromMicros() {
    return Math.max(marks.releasedBeforeMicros(), marks.exactFromMicros());
  }

  @Override
  public Ranges gaps() {
    return archive
        .map(Catalog::coverage)
        .map(stored -> stored.gaps().with(stored.end().position(), marks.exactFromMicros()))
        .orElse(Ranges.NONE);
  }

  /** Has a new state begin with the events that it needs to compute that window and later ones. */
  public void warmUpFor(long window) {
    marks.missEventsBefore(Micros.BEGINNING, window);
    marks.startAt(fedFromMicros(), fedFromMicros());
  }

  @Override
  public long totalsFinalBeforeMicros() {
    return Math.max(marks.finalBeforeMicros(), settings.windowOf(marks.talliedBeforeMicros()));
  }

  @Override
  public long provisionalFromMicros() {
    return Math.max(marks.finalBeforeMicros(), settings.windowOf(marks.frontier()));
  }

  @Override
  public Stage stageOfOpen(long window) {
    return window < provisionalFromMicros() ? Stage.TOTALS_FINAL : Stage.PROVISIONAL;
  }

  @Override
  public boolean hasAllThatDecides(long startMicros) {
    WindowState window = windows.get(startMicros);
    return (window != null && window.finals != null && isExactFor(startMicros))
        || marks.settledBeforeMicros()
            > startMicros + settings.windowMicros() + influence.neighboursMicros();
  }

  /** The window that holds a time that is not yet final, made if need be. */
  WindowState openAt(long timeMicros) {
    if (!recent.holds(timeMicros)) {
      WindowState found =
          lessRecent.holds(timeMicros) ? lessRecent : lookUp(settings.windowOf(timeMicros));
      lessRecent = recent;
      recent = found;
    }
    return recent;
  }

  private WindowState lookUp(long startMicros) {
    WindowState window = windows.get(startMicros);
    if (window == null) {
      window = new WindowState(startMicros, startMicros + settings.windowMicros());
      if (spareTotals == null) {
        window.totals = new WindowTotals(window.startMicros, window.endMicros, hash);
      } else {
        window.totals = spareTotals;
        window.totals.reuseFor(window.startMicros, window.endMicros);
        spareTotals = null;
      }
      totalsBytes += window.totals().memoryBytes();
      openWindows++;
      if (skipped.contains(startMicros)) {
        window.lacksKeys = true;
        endsLackingKeys.add(window.endMicros);
      }
      if (skippedLastLatest.containsKey(startMicros)) {
        window.lastLatest = skippedLastLatest.remove(startMicros);
        // No midpoint is before the start.
        window.firstEarliest =
            startMicros
                - Math.min(
                    window.lastLatest - startMicros, (settings.maxUncertaintyMicros() + 1) / 2);
      }
      windows.put(startMicros, window);
    }
    return window;
  }

  /** The page in which a copy with this {@code earliest} belongs next. */
  PageSlot pageFor(long earliest) {
    WindowState window = openAt(earliest);
    if (window.filling == null || window.filling.room() == 0) {
      window.filling = pages.open(window.startMicros, window.pagesInARow++);
      window.pages.add(window.filling);
    }
    return window.filling;
  }

  /** Keeps copies of one stretch, and counts each until it is shown to be a repeat. */
  void add(PageSlot slot, DecodedBatch batch, int from, int to) {
    tally(batch, from, to, 1);
    slot.append(batch, from, to);
  }

  /** Counts, or with a weight of -1 no longer counts, a copy that is already kept. */
  void recount(Event copy, int weight) {
    // A preview may have given up the copy's windows while a check of it was being read.
    if (copy.savedStamp().latest() >= marks.expiredBeforeMicros()) {
      tally(DecodedBatch.of(copy, hash), 0, 1, weight);
    }
  }

  /** Tells each unfinished window that the stamp touches. The rows left are those in the first. */
  private void tally(DecodedBatch batch, int from, int to, int weight) {
    long earliest = batch.events.earliest[from];
    long latest = batch.events.latest[from];
    if (latest - earliest > settings.maxUncertaintyMicros()) {
      throw new IllegalStateException(
          "A saved stamp is wider than max_uncertainty, which no node allows. Run the audit.");
    }
    long first =
        Math.max(earliest, Math.max(marks.finalBeforeMicros(), marks.expiredBeforeMicros()));
    if (isTooWide(latest - first)) {
      // The window in which it is filed must know how long to wait for its pairs.
      long filed = settings.windowOf(Math.max(first, Stamp.midpoint(earliest, latest)));
      long start = openAt(first).startMicros;
      if (heldWindows() < mostWindows || windows.containsKey(filed)) {
        openAt(filed);
      } else if (IntStream.range(from, to).anyMatch(i -> batch.events.signal(i) == 0)) {
        skippedLastLatest.mergeLong(filed, latest, Math::max);
      }
      for (WindowState window :
          windows.subMap(start, true, latest, true).descendingMap().values()) {
        tally(window, batch, from, to, weight);
      }
      skipped = skipped.with(start, settings.windowOf(latest) + settings.windowMicros());
      guardSkipped(marks.finalBeforeMicros());
      return;
    }
    WindowState window = null;
    do {
      window = openAt(window == null ? Math.max(first, latest) : window.startMicros - 1);
      tally(window, batch, from, to, weight);
    } while (window.startMicros > first);
  }

  private void tally(WindowState window, DecodedBatch batch, int from, int to, int weight) {
    long before = window.totals().memoryBytes();
    boolean lackedKeys = window.lacksKeys;
    window.tally(batch, from, to, weight, version, totalsBytes <= totalsLimitBytes);
    totalsBytes += window.totals().memoryBytes() - before;
    if (window.lacksKeys && !lackedKeys) {
      endsLackingKeys.add(window.endMicros);
    }
  }

  /** Whether there is no room for a window in each place that so wide a stamp touches. */
  private boolean isTooWide(long widthMicros) {
    if (widthMicros < settings.windowMicros()) {
      return false;
    }
    long count = widthMicros / settings.windowMicros();
    return count > mostWindows / 4 && heldWindows() + count > mostWindows;
  }

  /** Makes the first skipped window, unless the guard is still open and lies before it. */
  private void guardSkipped(long finalBefore) {
    if (skipped.isEmpty()) {
      return;
    }
    long openFrom = Math.max(finalBefore, marks.expiredBeforeMicros());
    long guard = marks.guardMicros() >= openFrom ? marks.guardMicros() : Micros.NEVER;
    long start = skipped.firstFrom(openFrom);
    while (start < guard && windows.containsKey(start)) {
      start = skipped.firstFrom(start + settings.windowMicros());
    }
    if (start < guard) {
      guard = lookUp(start).startMicros;
    }
    marks.guard(guard);
    skipped = guard == Micros.NEVER ? Ranges.NONE : skipped.within(guard, Micros.NEVER);
  }

  /** The window that was last added to, and so is likely to be next. */
  WindowState recent() {
    return recent;
  }

  WindowState lessRecent() {
    return lessRecent;
  }

  void finish(WindowState window, WindowFinals finals) {
    // The room of a spare counts against the next window, so a large one would crowd out others.
    boolean isLarge = window.totals().memoryBytes() > totalsLimitBytes / 2;
    spareTotals = isLarge || window.totals().isOversized() ? null : window.totals;
    dropTotals(window);
    window.finals = finals;

    forgetStored();
    unstored.enqueue(window.startMicros);
    guardSkipped(window.endMicros);
    finishBefore(window.endMicros);
  }

  private void dropTotals(WindowState window) {
    if (window.totals != null) {
      totalsBytes -= window.totals.memoryBytes();
      openWindows--;
      endsLackingKeys.remove(window.endMicros);
      window.totals = null;
    }
  }

  /** Takes in a stored page at start. */
  PageSlot adopt(PageView stored) {
    PageSlot slot = pages.adopt(stored);
    windows
        .computeIfAbsent(
            stored.window(), start -> new WindowState(start, start + settings.windowMicros()))
        .pages
        .add(slot);
    return slot;
  }

  /**
   * For a preview: forgets earlier windows, but their ids only two horizons later, or a bit more.
   */
  public void giveUpBefore(long timeMicros) {
    givesUp = true;
    if (timeMicros <= marks.expiredBeforeMicros()) {
      return;
    }
    long forgottenBefore = givenUpLocators.floorKey(timeMicros - influence.repeatsMicros());
    givenUpLocators.headMap(forgottenBefore).clear();
    pages.keepIdsFrom(givenUpLocators.firstEntry().getValue());
    expireBefore(timeMicros);
    long stepMicros = Math.max(1, influence.repeatsMicros() / GIVE_UP_STEPS);
    givenUpLocators.put(timeMicros + Math.floorMod(-timeMicros, stepMicros), pages.firstLocator());
  }

  @Override
  public boolean hasGivenUpCopyOf(long tableIdentity) {
    return givesUp && ids.findAll(tableIdentity).longStream().anyMatch(this::hasGivenUp);
  }

  /** For a preview: whether only the id is left of the copy under this locator. */
  boolean hasGivenUp(long locator) {
    PageSlot slot = pages.findOnHeap(locator);
    return slot == null || slot.window < marks.expiredBeforeMicros();
  }

  /**
   * Whether it has a copy that would make a repeat of one with this {@code earliest}. It reads no
   * page, so it goes by the fingerprint, and misses a copy on the disk whose page has later ones.
   */
  public boolean seemsToHaveEarlierCopy(long tableIdentity, long earliest) {
    for (long locator : ids.find(tableIdentity)) {
      PageSlot slot = pages.find(locator);
      if (slot != null
          && slot.startsAny(earliest - influence.repeatsMicros(), earliest)
          && (slot.page == null
              ? !slot.startsAny(earliest, Micros.NEVER)
              : slot.page.earliest[PageSlot.indexOf(locator)] < earliest)) {
        return true;
      }
    }
    return false;
  }

  /** Forgets all about earlier windows. */
  public void expireBefore(long timeMicros) {
    if (timeMicros <= marks.expiredBeforeMicros()) {
      return;
    }
    Map<Long, WindowState> expired = windows.headMap(timeMicros);
    for (WindowState window : expired.values()) {
      window.pages.stream().filter(slot -> slot.page != null).forEach(pages::evict);
      dropTotals(window);
    }
    expired.clear();
    skippedLastLatest.keySet().removeIf((long start) -> start < timeMicros);
    marks.expireBefore(timeMicros);
    guardSkipped(marks.finalBeforeMicros());

    pages.expireBefore(timeMicros);
    ids.shrink();
    if (windows.isEmpty()) {
      spareTotals = null;
      pages.recycle(List.of());
    }
  }

  @Override
  public PageScope scope(long fromMicros, long toMicros) {
    long first = settings.windowOf(fromMicros - settings.maxUncertaintyMicros());
    // A partition state that stores nothing has nothing to look for in the archive.
    long unneededBefore =
        Math.min(
            marks.unlistedBeforeMicros(), marks.storedBeforeMicros() - influence.marginMicros());
    long knownFrom =
        Math.min(Math.max(marks.expiredBeforeMicros(), unneededBefore), marks.storedBeforeMicros());
    if (fromMicros - settings.maxUncertaintyMicros()
        < marks.exactFromMicros() - influence.neighboursMicros()) {
      knownFrom = Math.max(knownFrom, marks.exactFromMicros());
    }
    long start = Math.max(first, knownFrom);
    long until = Math.max(start, Math.max(first, toMicros) + 1);
    long pooledUntil = Math.max(start, Math.min(until, pooledBeforeMicros()));
    List<PageView> views = new ArrayList<>();
    for (WindowState window : windows.subMap(pooledUntil, until).values()) {
      for (PageSlot slot : window.pages) {
        if (slot.overlaps(fromMicros, toMicros)) {
          views.add(slot.view());
        }
      }
    }
    return new PageScope(
        first, Math.min(toMicros + 1, knownFrom), pooled(start, pooledUntil), views);
  }

  @Override
  public long evictedBytes(List<PageView> views) {
    Set<EventPage> kept = Collections.newSetFromMap(new IdentityHashMap<>());
    views.stream()
        .map(view -> windows.get(view.window()))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(window -> window.pages.forEach(slot -> kept.add(slot.page)));
    return views.stream()
        .map(PageView::page)
        .filter(Objects::nonNull)
        .filter(page -> !kept.contains(page))
        .mapToLong(EventPage::memoryBytes)
        .sum();
  }

  @Override
  public PageScope scopeOf(long window) {
    long margin = settings.maxUncertaintyMicros() + settings.withinMicros();
    return scope(window - margin, window + settings.windowMicros() + margin);
  }

  /**
   * What the windows from {@code fromMicros} up to {@code untilMicros} hold in totals and finals.
   */
  long resultBytes(long fromMicros, long untilMicros) {
    long bytes = 0;
    for (WindowState window :
        windows.subMap(fromMicros, Math.max(fromMicros, untilMicros)).values()) {
      bytes += window.totals == null ? 0 : window.totals.memoryBytes();
      bytes += window.finals == null ? 0 : window.finals.heapBytes();
    }
    return bytes;
  }

  @Override
  public List<Candidate> candidates(long tableIdentity) {
    List<Candidate> candidates = new ArrayList<>();
    for (long locator : ids.find(tableIdentity)) {
      PageSlot slot = pages.find(locator);
      if (slot == null) {
        // The shard has been closed, and its queries answered.
        break;
      }
      int index = PageSlot.indexOf(locator);
      if (slot.window >= marks.expiredBeforeMicros() && index < slot.count()) {
        boolean counts = slot.marks.counts(index) && isExactFor(slot.window);
        candidates.add(new Candidate(slot.view(), index, counts));
      }
    }
    return candidates;
  }

  @Override
  public Settings settings() {
    return settings;
  }

  @Override
  public InfluenceBounds influence() {
    return influence;
  }

  @Override
  public int partition() {
    return partition;
  }

  @Override
  public long tableIdentity(Event event) {
    return EventPage.tableIdentity(SavedCopy.cursorAt(event), hash);
  }

  @Override
  public NavigableMap<Long, WindowView> windows() {
    return readOnlyWindows;
  }
}
