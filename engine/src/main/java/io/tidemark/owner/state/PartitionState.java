package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's recent windows and copies, and {@linkplain PartitionMarks how far they have come}.
 */
public final class PartitionState implements PartitionView {
  private static final int SPILLED_PIECE_BYTES = 64;

  public final Settings settings;
  public final InfluenceBounds influence;
  public final int partition;

  final TableHash hash;
  final PartitionMarks marks = new PartitionMarks();
  final Linger linger = new Linger();
  final OpenWindows windows;
  final RecentIds ids;
  final Drafts drafts;

  /** The listings of the spilled pages. */
  final RunSet listings;

  /** The pieces with those pages, and with the parts of large finals. */
  final List<PageSpill.Held> spilled = new ArrayList<>();

  /** The pieces that the loop no longer reads, though a job may. */
  final List<ScratchFile.Piece> unused = new ArrayList<>();

  /** The archive, if this state's windows are appended to it, and queries may read it. */
  Optional<Catalog> archive = Optional.empty();

  /** The windows whose pages it has stored in that archive, or found there at its start. */
  Ranges archived = Ranges.NONE;

  /**
   * The locators of copies that may be repeats of others. They are marked as dropped until that is
   * known, or provisional results would double.
   */
  final LongSet withheld = new LongOpenHashSet();

  /** What the finals of the windows in memory take. */
  long finalsBytes;

  /** What the totals take that a job is turning into drafts. */
  long draftingBytes;

  private final NavigableMap<Long, WindowView> readOnlyWindows;

  private Consumer<DamagedException> onDamage =
      damage -> {
        throw new IllegalStateException("Spilled ids were read with nobody to tell.", damage);
      };

  public PartitionState(Settings settings, int partition, TableHash hash) {
    this.hash = hash;
    this.settings = settings;
    this.influence = new InfluenceBounds(settings);
    this.partition = partition;
    this.windows = new OpenWindows(settings, hash, marks);
    this.readOnlyWindows = Collections.unmodifiableNavigableMap(windows.all);
    this.ids = new RecentIds(influence, unused::addAll, damage -> onDamage.accept(damage));
    this.drafts = new Drafts(settings, pieces -> pieces.forEach(held -> unused.add(held.piece())));
    this.listings = new RunSet(Micros.NEVER, unused::addAll);
  }

  /**
   * {@code listener} is called in the midst of a look-up that can't read spilled ids. That look-up
   * then misses copies, so the listener must see to it that nothing more is believed.
   */
  public void onDamage(Consumer<DamagedException> listener) {
    onDamage = listener;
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
    return windows.version;
  }

  @Override
  public long expiredBeforeMicros() {
    return marks.expiredBeforeMicros();
  }

  @Override
  public boolean lacksTotals(long startMicros) {
    WindowState window = windows.all.get(startMicros);
    return window == null ? windows.uncached().contains(startMicros) : !window.hasTotals();
  }

  @Override
  public long lacksTotalsUntilMicros() {
    Range uncached = windows.uncached();
    return uncached.isEmpty() ? Micros.BEGINNING : uncached.until();
  }

  public void settleBefore(long timeMicros) {
    marks.settleBefore(timeMicros);
  }

  long heapBytes() {
    return windows.heapBytes()
        + finalsBytes
        + draftingBytes
        + drafts.heapBytes()
        + ids.heapBytes()
        + listings.heapBytes()
        + (long) SPILLED_PIECE_BYTES * spilled.size();
  }

  /** Earlier windows can get no more copies. */
  long closedBeforeMicros() {
    return Math.max(marks.finalBeforeMicros(), settings.windowOf(marks.frontier()));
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
    return Math.min(closedBeforeMicros(), windows.uncached().from());
  }

  @Override
  public Stage stageOfOpen(long window) {
    return window < closedBeforeMicros() ? Stage.TOTALS_FINAL : Stage.PROVISIONAL;
  }

  @Override
  public boolean hasAllThatDecides(long startMicros) {
    WindowState window = windows.all.get(startMicros);
    return (window != null && window.finals != null && isExactFor(startMicros))
        || marks.frontier() > startMicros + settings.windowMicros() + influence.neighboursMicros();
  }

  @Override
  public PageScope scope(long fromMicros, long toMicros) {
    long first = settings.windowOf(fromMicros - settings.maxUncertaintyMicros());
    long until = Math.max(first, toMicros) + 1;
    long keptFrom = Math.max(first, marks.expiredBeforeMicros());
    if (fromMicros - settings.maxUncertaintyMicros()
        < marks.exactFromMicros() - influence.neighboursMicros()) {
      keptFrom = Math.max(keptFrom, marks.exactFromMicros());
    }
    keptFrom = Math.min(keptFrom, until);
    return new PageScope(
        first,
        keptFrom,
        until,
        kept(
            windows.all.subMap(keptFrom, until).values(),
            slot -> slot.overlaps(fromMicros, toMicros)));
  }

  /** No authorization of a window starts more than half of the widest stamp before it. */
  PageScope scopeToCount(long window, long toMicros) {
    return scope(
        window - (settings.maxUncertaintyMicros() + 1) / 2 - settings.withinMicros(), toMicros);
  }

  /** Of those windows, with only the wanted ones of their pages in memory. */
  KeptPages kept(Collection<WindowState> some, Predicate<PageSlot> wanted) {
    TreeMap<Long, KeptPages.InMemory> inMemory = new TreeMap<>();
    for (WindowState window : some) {
      boolean isOpen = window.startMicros >= closedBeforeMicros();
      List<PageView> pages =
          window.pages.stream()
              .filter(wanted)
              .map(slot -> slot.view(isOpen && slot == window.filling))
              .toList();
      if (!pages.isEmpty() || !window.drops.isEmpty()) {
        inMemory.put(
            window.startMicros,
            new KeptPages.InMemory(window.startMicros, pages, window.drops.toLongArray()));
      }
    }
    return new KeptPages(
        archived.within(Micros.BEGINNING, marks.releasedBeforeMicros()), listings.runs(), inMemory);
  }

  /** Enough to read the copies at places that are not in memory. */
  KeptPages keptAt(List<CopyPlace> places) {
    return kept(
        places.stream()
            .map(CopyPlace::window)
            .distinct()
            .map(windows.all::get)
            .filter(Objects::nonNull)
            .toList(),
        slot -> false);
  }

  @Override
  public long evictedBytes(List<PageView> views) {
    return views.stream()
        .filter(view -> pageInMemory(view.window(), view.number()) == null)
        .mapToLong(view -> requireNonNull(view.page()).memoryBytes())
        .sum();
  }

  private @Nullable PageSlot pageInMemory(long window, long number) {
    WindowState state = windows.all.get(window);
    return state == null ? null : state.page(number);
  }

  @Override
  public PageScope scopeOf(long window) {
    long margin = settings.maxUncertaintyMicros() + settings.withinMicros();
    return scope(window - margin, window + settings.windowMicros() + margin);
  }

  @Override
  public KnownCopies copiesOf(Event event) {
    return new KnownCopies(this, event);
  }

  /**
   * As {@link RecentIds#find}, without expired ones. An id may have been spilled before its page.
   */
  List<CopyPlace> placesOf(long identity, long fromMicros, long toMicros) {
    List<CopyPlace> places = ids.find(identity, fromMicros, toMicros);
    places.removeIf(place -> place.window() < marks.expiredBeforeMicros());
    places.replaceAll(
        place -> {
          PageSlot slot =
              place.slot() == null ? pageInMemory(place.window(), place.number()) : null;
          return slot == null ? place : CopyPlace.in(slot, place.index());
        });
    return places;
  }

  boolean withholds(CopyPlace place) {
    return place.isInMemory() && withheld.contains(place.locator());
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
  public NavigableMap<Long, WindowView> windows() {
    return readOnlyWindows;
  }
}
