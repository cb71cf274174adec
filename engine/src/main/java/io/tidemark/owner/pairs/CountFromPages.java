package io.tidemark.owner.pairs;

import io.tidemark.batch.ByteColumn;
import io.tidemark.cluster.Settings;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.PairCounts;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Totals;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The slow path: counts a window's totals and pairs from its pages alone, wherever those lie,
 * within a limit of memory, in a job. It gives the results of every window that has no running
 * totals.
 */
public final class CountFromPages {
  private static final long ALL_HASHES = 1L << 32;

  /** With less, the rounds would be too many. */
  private static final long MIN_TOTALS_BYTES = 64 << 10;

  /** Even a billion keys then leave only a few hundred thousand in most ranges. */
  private static final int MOST_BORDERS = 1 << 14;

  /** However little the memory, a sample of so many keys is not thinned out. */
  private static final int FEW_BORDERS = 32;

  /**
   * One key's result.
   *
   * @param lastLatest the highest {@code latest} of its authorizations; {@code BEGINNING} if none
   */
  public record OfKey(Totals totals, PairCounts pairs, long lastLatest) {}

  /**
   * What a block is to hold.
   *
   * @param zeros whether it also has the keys of which no copy counts, or none does any more
   */
  public record Wanted(KeyFilter keys, boolean pairs, boolean zeros) {}

  /** The parts of a final block that one round has counted, in the order of their keys. */
  public record Round(List<byte[]> parts, KeyRanges rest) {}

  private interface KeyChoice {
    boolean takes(ByteColumn keys, int i, int hash);
  }

  private final Archive archive;
  private final List<PageView> views;
  private final long startMicros;
  private final long endMicros;
  private final WindowJoin join;

  /** {@code views} must have every page with a stamp that touches the window or pairs with it. */
  public CountFromPages(Settings settings, Archive archive, long window, List<PageView> views) {
    this.archive = archive;
    this.views = views;
    this.startMicros = window;
    this.endMicros = window + settings.windowMicros();
    this.join = new WindowJoin(settings, archive.hash());
  }

  /**
   * The results of some different keys, in their order. Unless {@code withTotals}, those are zero.
   */
  public List<OfKey> of(List<String> keys, boolean withTotals, long limitBytes)
      throws DamagedException {
    WindowTotals totals = new WindowTotals(startMicros, endMicros, archive.hash());
    for (String key : keys) {
      byte[] name = key.getBytes(StandardCharsets.UTF_8);
      totals.row((int) archive.hash().of(name, 0, name.length), name, 0, name.length);
    }
    if (withTotals) {
      KeyChoice named =
          (names, i, hash) ->
              totals.keys().find(hash, names.bytes(), names.start(i), names.length(i)) >= 0;
      tally(views, totals, named, false, Long.MAX_VALUE);
    }
    join.countApart(totals, views, archive, limitBytes);
    return IntStream.range(0, keys.size())
        .mapToObj(
            row -> new OfKey(totals.of(keys.get(row)), join.pairsOf(row), join.lastLatest(row)))
        .toList();
  }

  /**
   * The highest {@code latest} of the window's authorizations, if that is at least {@code
   * leastMicros}; otherwise something lower. It reads only the pages that reach so far.
   */
  public long lastLatest(long leastMicros) throws DamagedException {
    long last = Micros.BEGINNING;
    for (PageView view : views) {
      if (view.latest() >= Math.max(leastMicros, last + 1)
          && view.hasMidpoints(startMicros, endMicros - 1)) {
        EventPage page = archive.load(view);
        for (int i = 0; i < view.count(); i++) {
          long midpoint = page.midpointMicros(i);
          if (page.signal(i) == 0
              && view.marks().counts(i)
              && midpoint >= startMicros
              && midpoint < endMicros) {
            last = Math.max(last, page.latest(i));
          }
        }
      }
    }
    return last;
  }

  /** All keys, for {@link #nextRound}, with borders that take about {@code borderBytes} at most. */
  public KeyRanges allKeys(long borderBytes) throws DamagedException {
    List<byte[]> borders = sample(views, (keys, i, hash) -> true, borderBytes);
    return new KeyRanges(borders, 0, borders.size() + 1, List.of());
  }

  /** Some of those keys, chosen by their hashes, in order. */
  private List<byte[]> sample(List<PageView> pages, KeyChoice among, long mostBytes)
      throws DamagedException {
    TreeMap<byte[], Long> sample = new TreeMap<>(Arrays::compareUnsigned);
    long below = ALL_HASHES;
    long bytes = 0;
    for (PageView view : pages) {
      if (!view.overlaps(startMicros, endMicros - 1)) {
        continue;
      }
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        ByteColumn keys = page.events.keys();
        long hash = archive.hash().of(keys, i) & ALL_HASHES - 1;
        if (hash < below
            && touches(page, i)
            && view.marks().counts(i)
            && among.takes(keys, i, (int) hash)) {
          byte[] key = Arrays.copyOfRange(keys.bytes(), keys.start(i), keys.start(i + 1));
          bytes += sample.put(key, hash) == null ? KeyRanges.heapBytes(key) : 0;
        }
        while (sample.size() > (bytes > mostBytes ? FEW_BORDERS : MOST_BORDERS)) {
          long half = below / 2;
          sample.values().removeIf(other -> other >= half);
          below = half;
          bytes = sample.keySet().stream().mapToLong(KeyRanges::heapBytes).sum();
        }
      }
    }
    return List.copyOf(sample.keySet());
  }

  /**
   * Counts the finals of as many of the next ranges as fit. If not even one does, it counts
   * nothing, and halves that range.
   */
  public Round nextRound(KeyRanges ranges, long limitBytes, int partBytes) throws DamagedException {
    List<byte[]> borders = ranges.borders();
    KeyRanges.Pile pile = ranges.first(views);
    byte[] after = ranges.next() == 0 ? null : borders.get(ranges.next() - 1);
    long totalsBytes = Math.max(MIN_TOTALS_BYTES, limitBytes / 2);
    for (int width = ranges.width(); ; width = Math.max(1, width * 2 / 3)) {
      int until = Math.min(pile.until(), ranges.next() + width);
      byte[] last = until > borders.size() ? null : borders.get(until - 1);
      WindowTotals totals = new WindowTotals(startMicros, endMicros, archive.hash());
      KeyChoice inRange =
          (keys, i, hash) ->
              (after == null || compareKey(keys, i, after) > 0)
                  && (last == null || compareKey(keys, i, last) <= 0);
      if (tally(pile.pages(), totals, inRange, false, totalsBytes)) {
        WindowTotals.PairWriter pairs =
            join.countApart(totals, pile.pages(), archive, limitBytes / 2);
        return new Round(totals.encodeInParts(pairs, partBytes), ranges.from(until, width));
      } else if (width == 1) {
        List<byte[]> inside = sample(pile.pages(), inRange, 0);
        if (inside.size() > 1) {
          // It is not the last key, so both halves have some.
          return new Round(List.of(), ranges.splitAt(inside.get((inside.size() - 1) / 2)));
        }
        totalsBytes = Long.MAX_VALUE;
      }
    }
  }

  static int compareKey(ByteColumn keys, int i, byte[] other) {
    return Arrays.compareUnsigned(
        keys.bytes(), keys.start(i), keys.start(i + 1), other, 0, other.length);
  }

  private boolean touches(EventPage page, int i) {
    return page.earliest(i) < endMicros && page.latest(i) >= startMicros;
  }

  /**
   * The bytes of a block, or none if they would be over {@code mostBytes}. Each round takes the
   * keys in one range of hashes, and a range whose totals don't fit is halved.
   */
  public Optional<byte[]> ofMany(Wanted wanted, long limitBytes, long mostBytes)
      throws DamagedException {
    long bytes = 0;
    List<byte[]> parts = new ArrayList<>();
    long width = ALL_HASHES;
    for (long next = 0; next < ALL_HASHES; ) {
      long from = next;
      long until = next + width;
      WindowTotals totals = new WindowTotals(startMicros, endMicros, archive.hash());
      // A table finds a key by the low bits of its hash, so the ranges go by the high ones.
      KeyChoice inRange =
          (keys, i, hash) ->
              Integer.toUnsignedLong(hash) >= from
                  && Integer.toUnsignedLong(hash) < until
                  && (wanted.keys.isAll()
                      || wanted.keys.accepts(keys.bytes(), keys.start(i), keys.length(i)));
      long totalsBytes = width == 1 ? Long.MAX_VALUE : Math.max(MIN_TOTALS_BYTES, limitBytes / 2);
      if (tally(views, totals, inRange, wanted.zeros, totalsBytes)) {
        WindowTotals.PairWriter pairs =
            wanted.pairs
                ? join.countApart(totals, views, archive, limitBytes / 2)
                : WindowTotals.PairWriter.NONE;
        byte[] part =
            wanted.zeros
                ? totals.encodeChanges(0, KeyFilter.ALL, pairs)
                : totals.encode(KeyFilter.ALL, pairs);
        bytes += part.length;
        if (bytes > mostBytes) {
          return Optional.empty();
        }
        parts.add(part);
        next = until;
      } else {
        width /= 2;
      }
    }
    return Optional.of(joined(parts));
  }

  /**
   * Adds their pairs to the results in a block of this window, for as many keys at a time as fit.
   */
  public ResultBlock withPairs(ResultBlock block, long limitBytes) throws DamagedException {
    List<byte[]> parts = new ArrayList<>();
    byte[] bytes = block.bytes();
    ResultCursor ahead = block.cursor();
    ResultCursor behind = block.cursor();
    while (ahead.end() < bytes.length) {
      WindowTotals keys = new WindowTotals(startMicros, endMicros, archive.hash());
      while (keys.memoryBytes() < Math.max(MIN_TOTALS_BYTES, limitBytes / 2) && ahead.next()) {
        int keyHash = (int) archive.hash().of(bytes, ahead.keyOffset(), ahead.keyLength());
        keys.row(keyHash, bytes, ahead.keyOffset(), ahead.keyLength());
      }
      WindowTotals.PairWriter pairs = join.countApart(keys, views, archive, limitBytes / 2);
      ResultWriter out = new ResultWriter(ahead.end() - behind.end() + keys.keys().size());
      for (int row = 0; behind.end() < ahead.end() && behind.next(); row++) {
        out.totals(behind);
        pairs.write(row, out);
      }
      parts.add(out.toBytes());
    }
    return new ResultBlock(block.partition(), startMicros, block.stage(), true, joined(parts));
  }

  /** Returns false, and gives up, once the totals take more than {@code limitBytes}. */
  private boolean tally(
      List<PageView> pages, WindowTotals totals, KeyChoice keys, boolean zeros, long limitBytes)
      throws DamagedException {
    int most = pages.stream().mapToInt(PageView::count).max().orElse(0);
    int[] hashes = new int[most];
    int[] chosen = new int[most];
    int[] rows = new int[most];
    for (PageView view : pages) {
      if (!view.overlaps(startMicros, endMicros - 1)) {
        continue;
      }
      EventPage page = archive.load(view);
      int count = 0;
      for (int i = 0; i < view.count(); i++) {
        hashes[i] = (int) archive.hash().of(page.events.keys(), i);
        if (touches(page, i)
            && (zeros || view.marks().counts(i))
            && keys.takes(page.events.keys(), i, hashes[i])) {
          chosen[count++] = i;
        }
      }
      totals.rows(page.events.keys(), hashes, chosen, count, rows);
      for (int n = 0; n < count; n++) {
        int i = chosen[n];
        totals.add(
            rows[n],
            page.earliest(i),
            page.latest(i),
            page.signal(i),
            page.events.amounts()[i],
            view.marks().weight(i),
            1);
      }
      if (totals.memoryBytes() > limitBytes) {
        return false;
      }
    }
    return true;
  }

  private static byte[] joined(List<byte[]> parts) {
    byte[] all = new byte[Math.toIntExact(parts.stream().mapToLong(part -> part.length).sum())];
    int at = 0;
    for (byte[] part : parts) {
      System.arraycopy(part, 0, all, at, part.length);
      at += part.length;
    }
    return all;
  }
}
