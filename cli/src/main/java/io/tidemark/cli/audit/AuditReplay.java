package io.tidemark.cli.audit;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.result.Result;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns one partition's saved copies, in any order, into results, a round of windows at a time. Its
 * memory does not depend on their number.
 *
 * <ol>
 *   <li>A first pass fills a {@link RepeatFilter}.
 *   <li>In a second, a copy that is surely its event's only one counts. The few others are sorted,
 *       so that dropping repeats is a comparison with the row before.
 *   <li>{@link KeyGroups} brings together what decides one key's results in one stretch of time,
 *       and {@link StretchCounter} counts that.
 * </ol>
 */
final class AuditReplay {
  /** Producers must not be able to choose names that collide. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  /** Few rows are shorter. */
  private static final int SHORT_ROW_BYTES = 40;

  private final Function<Event, Map<String, Object>> fieldsOf;
  private final Settings settings;
  private final Path scratch;
  private final long budgetBytes;

  /**
   * Pairs are counted for so much time at once. It is longer than a signal can reach, so that each
   * is filed only a few times, however many windows it can pair into.
   */
  private final long stretchMicros;

  private Spool copies;

  /** Copies that count, are too old for {@link #copies}, and have repeats that are not. */
  private final Spool originals;

  AuditReplay(
      Settings settings,
      Function<Event, Map<String, Object>> fieldsOf,
      Path scratch,
      long budgetBytes) {
    this.fieldsOf = fieldsOf;
    this.scratch = scratch;
    this.budgetBytes = budgetBytes;
    this.settings = settings;
    stretchMicros =
        settings.windowOf(reachMicros(settings.maxUncertaintyMicros())) + settings.windowMicros();
    copies = new Spool(scratch);
    originals = new Spool(scratch);
  }

  /** Takes whole {@link CopyRow}s. Any thread may call it, but not during a round. */
  void add(byte[] rows, int from, int until) throws IOException {
    copies.add(rows, from, until);
  }

  long sizeBytes() {
    return copies.sizeBytes();
  }

  /**
   * Gives the sink these windows. All copies that can affect them must have been added.
   *
   * @param isLast if not, the next round begins where this one ends
   */
  void run(WindowSpan windows, boolean isLast, WindowSink sink) throws IOException {
    long keptFromMicros =
        isLast ? Micros.NEVER : windows.toMicros() - WindowSpan.lookBackMicros(settings);
    new Round(windows, keptFromMicros, sink).run();

    Spool kept = new Spool(scratch);
    if (!isLast) {
      forEach(
          copies,
          copy -> {
            if (copy.earliest() >= keptFromMicros) {
              kept.add(copy.bytes(), copy.start(), copy.end());
            }
          });
    }
    copies.clear();
    copies = kept;
  }

  /** How far from an authorization's midpoint a signal can be that pairs with it. */
  private long reachMicros(long widestMicros) {
    return widestMicros / 2 + 1 + settings.withinMicros();
  }

  private long stretchOf(long micros) {
    return Math.floorDiv(micros, stretchMicros) * stretchMicros;
  }

  private interface CopyVisitor {
    void accept(CopyRow copy) throws IOException;
  }

  private static void forEach(Spool rows, CopyVisitor visitor) throws IOException {
    rows.forEach(
        (block, length) -> {
          for (CopyRow copy = new CopyRow().over(block, 0, length); copy.next(); ) {
            visitor.accept(copy);
          }
        });
  }

  private final class Round implements StretchCounter.Listener {
    private final WindowSpan span;
    private final long keptFromMicros;
    private final WindowSink sink;
    private final boolean listsEvents;
    private final RepeatFilter filter =
        new RepeatFilter(copies.sizeBytes() / SHORT_ROW_BYTES, budgetBytes * 3 / 8);
    private final ExternalSorter doubtful = new ExternalSorter(scratch, budgetBytes / 8);
    private final ExternalSorter events = new ExternalSorter(scratch, budgetBytes / 8);
    private final KeyGroups groups =
        new KeyGroups(scratch, budgetBytes / 4, copies.sizeBytes() / SHORT_ROW_BYTES, HASHER);
    private final Long2LongOpenHashMap fingerprints = new Long2LongOpenHashMap();
    private final LongArrayList hashes = new LongArrayList();
    private final SortKey row = new SortKey();
    private long widestMicros;
    private @Nullable RowsByWindow listedEvents;
    private @Nullable RowsByWindow listedCopies;

    Round(WindowSpan span, long keptFromMicros, WindowSink sink) {
      this.span = span;
      this.keptFromMicros = keptFromMicros;
      this.sink = sink;
      listsEvents = sink.takesEvents();
    }

    void run() throws IOException {
      originals.forEach(this::note);
      copies.forEach(this::note);
      forEach(originals, original -> doubt(original, true));
      originals.clear();
      copies.forEach(this::sift);
      dropRepeats();
      fileFingerprints();
      new StretchCounter(settings, span, stretchMicros, scratch, budgetBytes / 4, this)
          .run(groups.sorted());
      sink.finish();
      RowsByWindow.discard(listedEvents);
      RowsByWindow.discard(listedCopies);
    }

    /** Each look at the filter misses the cache. In a loop of their own, those misses overlap. */
    private long[] hashAll(byte[] block, int length) {
      hashes.clear();
      for (CopyRow copy = new CopyRow().over(block, 0, length); copy.next(); ) {
        hashes.add(copy.hashOfIdentity(HASHER));
        widestMicros = Math.max(widestMicros, copy.widthMicros());
      }
      return hashes.elements();
    }

    private void note(byte[] block, int length) {
      long[] all = hashAll(block, length);
      for (int i = 0; i < hashes.size(); i++) {
        filter.add(all[i]);
      }
    }

    private void sift(byte[] block, int length) throws IOException {
      long[] all = hashAll(block, length);
      boolean[] isDoubtful = new boolean[hashes.size()];
      for (int i = 0; i < isDoubtful.length; i++) {
        isDoubtful[i] = filter.mayBeRepeated(all[i]);
      }
      CopyRow copy = new CopyRow().over(block, 0, length);
      for (int i = 0; copy.next(); i++) {
        if (isDoubtful[i]) {
          doubt(copy, false);
        } else {
          takeFingerprint(copy);
          file(copy);
        }
      }
    }

    /** An original comes before its event's other copies. The byte before the copy marks it. */
    private void doubt(CopyRow copy, boolean isOriginal) throws IOException {
      copy.sortAmongCopies(copy.sortById(copy.sortByKey(row.clear()))).flag(isOriginal);
      doubtful.add(copy.attachTo(row));
    }

    private void dropRepeats() throws IOException {
      CopyRow before = null;
      CopyRow counting = null;
      ExternalSorter.Source rows = doubtful.sorted();
      for (byte[] next = rows.next(); next != null; next = rows.next()) {
        CopyRow copy = CopyRow.attachedTo(next);
        if (before != null && Arrays.equals(next, before.bytes())) {
          continue;
        } else if (isOriginal(copy)) {
          counting = copy;
        } else if (before != null && counting != null && repeats(copy, before)) {
          takeFingerprint(copy);
          takeRepeat(copy, before, counting);
        } else {
          takeFingerprint(copy);
          file(copy);
          counting = copy;
        }
        before = copy;
      }
    }

    private boolean isOriginal(CopyRow sorted) {
      return sorted.bytes()[sorted.start() - 1] != 0;
    }

    private boolean repeats(CopyRow copy, CopyRow before) {
      return isOriginal(before) ? copy.hasIdentityOf(before) : copy.repeats(before, settings);
    }

    private void takeRepeat(CopyRow copy, CopyRow before, CopyRow counting) throws IOException {
      if (!copy.hasContentOf(counting) && span.contains(settings.windowOf(copy.midpointMicros()))) {
        sink.conflict(Conflict.of(settings, fieldsOf, counting.toEvent(), copy.toEvent()));
      }
      if (before.earliest() < keptFromMicros && copy.earliest() >= keptFromMicros) {
        originals.add(counting.bytes(), counting.start(), counting.end());
      }
    }

    private void takeFingerprint(CopyRow copy) throws IOException {
      long window = settings.windowOf(copy.earliest());
      if (span.contains(window)) {
        fingerprints.addTo(window, LoggedCopies.fingerprintOf(copy));
        if (fingerprints.size() > 1 << 10) {
          fileFingerprints();
        }
      }
    }

    private void fileFingerprints() throws IOException {
      for (var window : fingerprints.long2LongEntrySet()) {
        groups.addFingerprint(
            stretchOf(window.getLongKey()), window.getLongKey(), window.getLongValue());
      }
      fingerprints.clear();
    }

    private void file(CopyRow event) throws IOException {
      long reachMicros = event.isSignal() ? reachMicros(widestMicros) : 0;
      long last = Math.min(event.latest() + reachMicros, span.toMicros() - 1);
      long first = Math.max(event.earliest() - reachMicros, span.fromMicros());
      for (long stretch = stretchOf(first); stretch <= last; stretch += stretchMicros) {
        groups.add(stretch, event, settings.matchDevice());
      }
      if (listsEvents && span.contains(settings.windowOf(event.midpointMicros()))) {
        event.sortByKey(row.clear().number(settings.windowOf(event.midpointMicros())));
        events.add(
            event.attachTo(event.sortById(row.number(event.earliest()).number(event.latest()))));
      }
    }

    @Override
    public void begin(long window, long fingerprint) throws IOException {
      sink.begin(window, new LoggedCopies(fingerprint, () -> listCopies(window)));
      if (listsEvents) {
        listedEvents = listedEvents == null ? new RowsByWindow(events.sorted()) : listedEvents;
        ExternalSorter.Source rows = listedEvents.of(window);
        for (byte[] next = rows.next(); next != null; next = rows.next()) {
          sink.counted(CopyRow.attachedTo(next).toEvent());
        }
      }
    }

    @Override
    public void result(Result result) throws IOException {
      sink.result(result);
    }

    /** The first call sorts the rest of the round, so that many of them cost no more than one. */
    private ExternalSorter.Source listCopies(long first) throws IOException {
      if (listedCopies == null) {
        ExternalSorter sorter = new ExternalSorter(scratch, budgetBytes / 8);
        forEach(
            copies,
            copy -> {
              long window = settings.windowOf(copy.earliest());
              if (window >= first && span.contains(window)) {
                sorter.add(LoggedCopies.rowOf(window, copy));
              }
            });
        listedCopies = new RowsByWindow(sorter.sorted());
      }
      return listedCopies.of(first);
    }
  }

  /** Sorted rows that begin with their windows, which are asked for in order. */
  private static final class RowsByWindow {
    private final ExternalSorter.Source rest;
    private byte @Nullable [] first;

    RowsByWindow(ExternalSorter.Source rows) throws IOException {
      rest = rows;
      first = rows.next();
    }

    /** A sorter's files are deleted as they are read to their ends. */
    static void discard(@Nullable RowsByWindow rows) throws IOException {
      if (rows != null) {
        rows.of(Micros.NEVER).next();
      }
    }

    ExternalSorter.Source of(long window) {
      return () -> {
        for (byte[] row = first;
            row != null && new SortKey.Fields(row).number() <= window;
            row = first) {
          first = rest.next();
          if (new SortKey.Fields(row).number() == window) {
            return row;
          }
        }
        return null;
      };
    }
  }
}
