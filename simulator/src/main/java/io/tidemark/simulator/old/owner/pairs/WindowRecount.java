package io.tidemark.simulator.old.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.simulator.old.owner.archive.Archive;
import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.PairCounts;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Totals;
import io.tidemark.simulator.old.window.WindowTotals;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Counts a window's totals and pairs from its pages alone, within a limit of memory, in a job. */
public final class WindowRecount {
  private static final long ALL_HASHES = 1L << 32;

  /** With less, the rounds would be too many. */
  private static final long MIN_TOTALS_BYTES = 64 << 10;

  /** Even a billion keys then leave only a few hundred thousand in most ranges. */
  private static final int MOST_BORDERS = 1 << 14;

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

  /**
   * The keys that are still to be counted, in ranges that have about equally many. Range {@code i}
   * has those after border {@code i - 1}, up to and including border {@code i}. The first range has
   * no start, and the last no end.
   *
   * @param width how many ranges the next round tries to take
   */
  public record KeyRanges(List<byte[]> borders, int next, int width) {
    public boolean isEmpty() {
      return next > borders.size();
    }
  }

  /** The parts of a final block that one round has counted, in the order of their keys. */
  public record Round(List<byte[]> parts, KeyRanges rest) {}

  private interface KeyChoice {
    boolean takes(EventPage page, int i);
  }

  private final Archive archive;
  private final List<PageView> views;
  private final long startMicros;
  private final long endMicros;
  private final WindowJoin join;

  /** {@code views} must have every page with a stamp that touches the window or pairs with it. */
  public WindowRecount(Settings settings, Archive archive, long window, List<PageView> views) {
    this.archive = archive;
    this.views = views;
    this.startMicros = window;
    this.endMicros = window + settings.windowMicros();
    this.join = new WindowJoin(settings, archive.hash());
  }

  public OfKey of(String key, long limitBytes) throws DamagedException {
    byte[] name = key.getBytes(StandardCharsets.UTF_8);
    int keyHash = (int) archive.hash().of(key);
    WindowTotals totals = new WindowTotals(startMicros, endMicros, archive.hash());
    totals.row(keyHash, name, 0, name.length);
    tally(totals, (page, i) -> page.hasKey(i, keyHash, name), false, Long.MAX_VALUE);
    join.countApart(totals, views, archive, limitBytes);
    return new OfKey(totals.of(key), join.pairsOf(0), join.lastLatest());
  }

  /** All keys, for {@link #nextRound}. The borders are a sample of them, chosen by their hashes. */
  public KeyRanges allKeys() throws DamagedException {
    TreeMap<byte[], Long> sample = new TreeMap<>(Arrays::compareUnsigned);
    long below = ALL_HASHES;
    for (PageView view : views) {
      if (!view.overlaps(startMicros, endMicros - 1)) {
        continue;
      }
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        long hash = Integer.toUnsignedLong(page.keyHashes[i]);
        if (hash < below && touches(page, i) && view.marks().counts(i)) {
          int key = page.keyOffset(i);
          sample.put(Arrays.copyOfRange(page.bytes(), key, key + page.keyLength(i)), hash);
        }
      }
      while (sample.size() > MOST_BORDERS) {
        long half = below / 2;
        sample.values().removeIf(hash -> hash >= half);
        below = half;
      }
    }
    return new KeyRanges(List.copyOf(sample.keySet()), 0, sample.size() + 1);
  }

  /** Counts the finals of as many of the next ranges as fit, and of at least one. */
  public Round nextRound(KeyRanges ranges, long limitBytes, int partBytes) throws DamagedException {
    List<byte[]> borders = ranges.borders;
    byte[] after = ranges.next == 0 ? null : borders.get(ranges.next - 1);
    for (int width = ranges.width; ; width = width * 2 / 3) {
      int until = ranges.next + width;
      byte[] last = until > borders.size() ? null : borders.get(until - 1);
      WindowTotals totals = new WindowTotals(startMicros, endMicros, archive.hash());
      KeyChoice inRange =
          (page, i) ->
              (after == null || compareKey(page, i, after) > 0)
                  && (last == null || compareKey(page, i, last) <= 0);
      long totalsBytes = width == 1 ? Long.MAX_VALUE : Math.max(MIN_TOTALS_BYTES, limitBytes / 2);
      if (tally(totals, inRange, false, totalsBytes)) {
        WindowTotals.PairWriter pairs = join.countApart(totals, views, archive, limitBytes / 2);
        return new Round(
            totals.encodeInParts(pairs, partBytes), new KeyRanges(borders, until, width));
      }
    }
  }

  private static int compareKey(EventPage page, int i, byte[] other) {
    int key = page.keyOffset(i);
    return Arrays.compareUnsigned(
        page.bytes(), key, key + page.keyLength(i), other, 0, other.length);
  }

  private boolean touches(EventPage page, int i) {
    return page.earliest[i] < endMicros && page.latest[i] >= startMicros;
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
          (page, i) -> {
            long hash = Integer.toUnsignedLong(page.keyHashes[i]);
            return hash >= from
                && hash < until
                && (wanted.keys.isAll()
                    || wanted.keys.accepts(page.bytes(), page.keyOffset(i), page.keyLength(i)));
          };
      long totalsBytes = width == 1 ? Long.MAX_VALUE : Math.max(MIN_TOTALS_BYTES, limitBytes / 2);
      if (tally(totals, inRange, wanted.zeros, totalsBytes)) {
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
  private boolean tally(WindowTotals totals, KeyChoice keys, boolean zeros, long limitBytes)
      throws DamagedException {
    for (PageView view : views) {
      if (!view.overlaps(startMicros, endMicros - 1)) {
        continue;
      }
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        if (keys.takes(page, i) && touches(page, i) && (zeros || view.marks().counts(i))) {
          int row =
              totals.row(page.keyHashes[i], page.bytes(), page.keyOffset(i), page.keyLength(i));
          int weight = view.marks().counts(i) ? 1 : 0;
          totals.add(
              row, page.earliest[i], page.latest[i], page.signal(i), page.amount(i), weight, 1);
        }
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
