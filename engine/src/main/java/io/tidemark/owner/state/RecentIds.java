package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.EventColumns;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.TableHash;
import io.tidemark.host.Timing;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.Run;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the copies lie that a new one may repeat. Their ids are in a table on the heap. When memory
 * is short, that table is <em>frozen</em>, and an empty one takes its place. Jobs write the frozen
 * one out as a {@link Run}. A large one goes a slice at a time, as room is needed: the shard would
 * stand still for many seconds if none were freed until the end.
 *
 * <p>A new copy is looked for only in the runs that are near it in time. In a stall only the
 * {@linkplain #old old} ids leave the table, so new copies are near no run, and cost what they cost
 * in calm. One that gets past a run's filter is read there on the caller's thread.
 *
 * <p>Runs are merged, and halved filters made again, only once enough copies have been looked for
 * there to pay for it.
 */
final class RecentIds {
  private static final int READ_TRIES = 3;
  private static final int MOST_SLICES = 128;
  private static final long KEY_FACTOR = 0x9E3779B97F4A7C15L;
  private static final long KIND_FACTOR = 0xBF58476D1CE4E5B9L;

  /** Taking back so many copies costs about as much as a second visit to the table for all. */
  private static final int COMMON_REPEATS_ONE_IN = 64;

  private static final int WARY_ROUNDS = 16;

  /**
   * Old ids leave when they are one in so many of the table's, since each time all of it is read.
   */
  private static final int OLD_ONE_IN = 8;

  /** How far behind the last copies those of other lanes may be in calm. */
  private static final long SKEW_MICROS = Timing.FAILOVER_MICROS;

  /** A run is worth work once a copy has been looked for there for so many of its ids. */
  private static final int IDS_PER_PROBE = 8;

  /** A run, and what spares most new ids the read. */
  record Filtered(Run run, BloomFilter filter) {}

  /** One of so many parts of a frozen table, by their keys. */
  record Slice(IdTable table, int number, int of) {
    /** About what is freed once it is written. */
    long heapBytes() {
      return table.heapBytes() / (of - number);
    }
  }

  private final RunSet runs;
  private final InfluenceBounds influence;
  private final Consumer<DamagedException> onDamage;
  private final Map<Run, BloomFilter> filters = new LinkedHashMap<>();

  /** By run, how many copies have been near it since its filter was made or halved. */
  private final Map<Run, Long> probes = new HashMap<>();

  private final IntArrayList locators = new IntArrayList();
  private IdTable table;

  /** The frozen table's next slice, and the run that has its earlier ones. */
  private @Nullable Slice frozen;

  private @Nullable Run begun;
  private int generations;
  private long filterBytes;
  private long lastProbedMicros = Micros.BEGINNING;
  private int waryRounds;
  private boolean isDamaged;

  RecentIds(
      InfluenceBounds influence,
      Consumer<List<ScratchFile.Piece>> onUnused,
      Consumer<DamagedException> onDamage) {
    this.influence = influence;
    this.onDamage = onDamage;
    this.runs = new RunSet(2 * influence.rememberedMicros(), onUnused);
    this.table = new IdTable(generations++, influence.rememberedMicros());
  }

  /** What the ids know a row's key, kind and id by. It depends on the node's secret. */
  static long identity(TableHash hash, EventColumns events, int row) {
    return identity(hash, events, row, hash.of(events.keys(), row));
  }

  static long identity(TableHash hash, EventColumns events, int row, long keyHash) {
    return hash.of(events.ids(), row) + keyHash * KEY_FACTOR + events.signal(row) * KIND_FACTOR;
  }

  /** The one that takes new copies. */
  IdTable table() {
    return table;
  }

  /**
   * Sets {@code isSeen} for the identities that may be among the ids that have left the table. The
   * copies' {@code earliest} lie in that closed range. It changes nothing here.
   */
  void probeOlder(
      long[] identities,
      int count,
      long fromMicros,
      long toMicros,
      int[] scratch,
      boolean[] isSeen) {
    if (frozen != null) {
      frozen.table().probe(identities, count, scratch, isSeen);
    }
    filters.forEach(
        (run, filter) -> {
          if (isNear(run, fromMicros, toMicros)) {
            for (int i = 0; i < count; i++) {
              isSeen[i] |= filter.mayHave(IdTable.keyOf(identities[i]));
            }
          }
        });
  }

  /** Whether new copies should be looked for in the table before they get their places. */
  boolean areRepeatsCommon() {
    return waryRounds > 0;
  }

  /** Of so many copies that came together, so many were known already. */
  void noteRound(int copies, int known) {
    waryRounds = known > copies / COMMON_REPEATS_ONE_IN ? WARY_ROUNDS : Math.max(0, waryRounds - 1);
  }

  /** So many copies have come, whose {@code earliest} lie in that closed range. */
  void noteProbed(long fromMicros, long toMicros, int copies) {
    lastProbedMicros = toMicros;
    for (Run run : runs.runs()) {
      if (isNear(run, fromMicros, toMicros)) {
        probes.merge(run, (long) copies, Long::sum);
      }
    }
  }

  private boolean isInUse(Run run) {
    return run != begun && probes.getOrDefault(run, 0L) >= run.count() / IDS_PER_PROBE;
  }

  /** The ids that the newest copies can't repeat, if they are many, and take at least so much. */
  Optional<IdTable.Oldest> old(long leastBytes) {
    long window = lastProbedMicros - SKEW_MICROS - influence.repeatsMicros() - influence.window();
    long copies = table.copiesBefore(window);
    return copies > Math.max(table.mostCopies() / OLD_ONE_IN, leastBytes / Long.BYTES)
        ? Optional.of(table.new Oldest(window))
        : Optional.empty();
  }

  /** An entry's time is the lowest {@code earliest} in its page, so it is in the copy's window. */
  private boolean isNear(Run run, long fromMicros, long toMicros) {
    return run.firstMicros() <= toMicros + influence.repeatsMicros()
        && run.lastMicros() + influence.window() >= fromMicros - influence.repeatsMicros();
  }

  /**
   * All copies that may have this identity and lie within two horizons of that range, and maybe
   * more.
   */
  List<CopyPlace> find(long identity, long fromMicros, long toMicros) {
    List<CopyPlace> places = new ArrayList<>(2);
    find(table, identity, places);
    if (frozen != null) {
      find(frozen.table(), identity, places);
    }
    long key = IdTable.keyOf(identity);
    filters.forEach(
        (run, filter) -> {
          if (!isDamaged && isNear(run, fromMicros, toMicros) && filter.mayHave(key)) {
            places.addAll(find(run, identity));
          }
        });
    return places;
  }

  private void find(IdTable among, long identity, List<CopyPlace> places) {
    locators.clear();
    among.find(identity, locators);
    for (int i = 0; i < locators.size(); i++) {
      places.add(
          CopyPlace.in(among.pageOf(locators.getInt(i)), IdTable.indexOf(locators.getInt(i))));
    }
  }

  /** The loop can't wait for an error to pass, so it gives up after a few tries. */
  private List<CopyPlace> find(Run run, long identity) {
    for (int tries = 1; ; tries++) {
      try {
        return read(run, identity);
      } catch (DamagedException damage) {
        return giveUp(damage);
      } catch (DiskUnavailableException error) {
        if (tries == READ_TRIES) {
          return giveUp(
              DamagedException.inScratch("a run of ids", String.valueOf(error.getMessage()), true));
        }
      }
    }
  }

  private List<CopyPlace> giveUp(DamagedException damage) {
    // A failing disk may take seconds over each further read.
    isDamaged = true;
    onDamage.accept(damage);
    return List.of();
  }

  private List<CopyPlace> read(Run run, long identity) throws DamagedException {
    long key = IdTable.keyOf(identity);
    List<CopyPlace> places = new ArrayList<>();
    for (Run.Cursor entry = run.read(key, key); entry.next(); ) {
      WireReader in = entry.value();
      if ((byte) in.int8() != IdTable.checkOf(identity)) {
        continue;
      }
      long first = entry.timeMicros();
      long locator = in.varint();
      places.add(
          new CopyPlace(
              influence.settings().windowOf(first),
              locator >>> EventPage.INDEX_BITS,
              IdTable.indexOf((int) locator),
              first,
              first + in.varint(),
              null));
    }
    return places;
  }

  /**
   * The slice that is to be written next. It stays the same until that has been done.
   *
   * @param sliceBytes about the most that one takes, unless there would be too many
   */
  Slice freeze(long sliceBytes) {
    if (frozen == null) {
      long slices = Math.min(MOST_SLICES, 1 + 2 * (table.heapBytes() / sliceBytes));
      frozen = new Slice(table, 0, (int) Long.highestOneBit(slices));
      table = new IdTable(generations++, influence.rememberedMicros());
    }
    return frozen;
  }

  /** Writes a slice without the windows before that one. For a job. */
  static Filtered write(Slice slice, long fromWindow, ScratchFile.Writing file) throws IOException {
    Run.Writer writer = new Run.Writer(file);
    BloomFilter filter = new BloomFilter(slice.table().mostCopies(), Long.MAX_VALUE, slice.of());
    WireWriter value = new WireWriter();
    slice
        .table()
        .forEach(
            slice.number(),
            slice.of(),
            (key, check, page, index) -> {
              if (page.window >= fromWindow) {
                long first = page.firstEarliest;
                value.clear();
                value.int8(check);
                value
                    .varint(KeptPages.locator(page.number, index))
                    .varint(page.lastEarliest - first);
                writer.add(key, first, value.array(), 0, value.size());
                filter.add(key);
              }
            });
    return new Filtered(writer.finish(), filter);
  }

  /** A slice has been written. Its table may have expired meanwhile. */
  void thaw(Slice slice, Filtered written) {
    Run run = written.run();
    BloomFilter soFar = filters.remove(begun);
    if (begun != null && soFar != null) {
      run = begun.followedBy(run);
      runs.extend(begun, run);
      soFar.adopt(written.filter(), slice.number());
      filters.put(run, soFar);
      dropUnusedFilters();
    } else {
      replace(List.of(), written);
    }
    if (slice.equals(frozen) && slice.number() + 1 < slice.of()) {
      slice.table().drop(slice.number(), slice.of());
      frozen = new Slice(slice.table(), slice.number() + 1, slice.of());
      begun = run;
    } else {
      forgetFrozen();
    }
  }

  private void forgetFrozen() {
    frozen = null;
    begun = null;
  }

  /** The runs that should become one, or none. */
  List<Run> toMerge() {
    return runs.toMerge(runs.runs().stream().filter(this::isInUse).toList());
  }

  /** A run whose filter was halved, and would now take no more than so much at its full size. */
  Optional<Run> toRefilter(long roomBytes) {
    return runs.runs().stream()
        .filter(
            run ->
                isInUse(run)
                    && BloomFilter.fullBytes(run.count()) <= roomBytes
                    && requireNonNull(filters.get(run)).isUndersized(run.count()))
        .findFirst();
  }

  /** What a job does to give a run a filter of the full size. */
  static BloomFilter filterOf(Run run) throws DamagedException {
    BloomFilter filter = new BloomFilter(run.count(), Long.MAX_VALUE, 1);
    for (Run.Cursor entry = run.read(0, Long.MAX_VALUE); entry.next(); ) {
      filter.add(entry.key());
    }
    return filter;
  }

  /** The run may have expired meanwhile. */
  void refilter(Run run, BloomFilter filter) {
    filters.replace(run, filter);
    dropUnusedFilters();
  }

  /** What a job does to make one run of several. Its filter takes no more than theirs do. */
  ScratchFile.Task<Filtered> merging(List<Run> merged, long fromWindow) {
    long count = merged.stream().mapToLong(Run::count).sum();
    long bytes =
        merged.stream().mapToLong(run -> requireNonNull(filters.get(run)).heapBytes()).sum();
    int slices =
        merged.stream().mapToInt(run -> requireNonNull(filters.get(run)).slices()).max().orElse(1);
    return file -> {
      BloomFilter filter = new BloomFilter(count, bytes, slices);
      return new Filtered(Run.merge(merged, fromWindow, file, filter::add), filter);
    };
  }

  void replace(List<Run> merged, Filtered written) {
    runs.replace(merged, written.run());
    filters.put(written.run(), written.filter());
    dropUnusedFilters();
  }

  void expireBefore(long window) {
    table.expireBefore(window);
    if (frozen != null && frozen.table().isAllBefore(window)) {
      forgetFrozen();
    }
    runs.expireBefore(window);
    dropUnusedFilters();
  }

  private void dropUnusedFilters() {
    filters.keySet().retainAll(new HashSet<>(runs.runs()));
    probes.keySet().retainAll(filters.keySet());
    filterBytes = filters.values().stream().mapToLong(BloomFilter::heapBytes).sum();
  }

  /** Halves the largest filter, unless those that new events do not need take a quarter of all. */
  void shrinkFilters() {
    ToLongFunction<Run> bytesOf = run -> requireNonNull(filters.get(run)).heapBytes();
    List<Run> far =
        filters.keySet().stream()
            .filter(run -> !isNear(run, lastProbedMicros, lastProbedMicros))
            .toList();
    boolean areMany = far.stream().mapToLong(bytesOf).sum() > filterBytes / 4;
    Run largest =
        Collections.max(areMany ? far : filters.keySet(), Comparator.comparingLong(bytesOf));
    requireNonNull(filters.get(largest)).halve();
    probes.remove(largest);
    dropUnusedFilters();
  }

  boolean hasRuns() {
    return !filters.isEmpty();
  }

  long filterBytes() {
    return filterBytes;
  }

  /** What spills could free. */
  long spillableBytes() {
    return frozenBytes() + (table.mostCopies() == 0 ? 0 : table.heapBytes());
  }

  private long frozenBytes() {
    return frozen == null ? 0 : frozen.table().heapBytes();
  }

  long heapBytes() {
    return table.heapBytes() + frozenBytes() + filterBytes + runs.heapBytes();
  }
}
