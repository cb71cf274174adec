package io.tidemark.owner.pairs;

import io.tidemark.batch.ByteColumn;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys of a window that are still to be counted, in ranges that have about equally many. Range
 * {@code i} has those after border {@code i - 1}, up to and including border {@code i}. The first
 * range has no start, and the last no end.
 *
 * <p>If every round read the whole window, the time would grow with the square of the keys. So
 * where many rounds are left, their events are first dealt out into <em>piles</em> on the disk, by
 * key.
 *
 * @param width how many ranges the next round tries to take
 * @param piles none, or those of all the ranges that are left, in order
 */
public record KeyRanges(List<byte[]> borders, int next, int width, List<Pile> piles) {
  /** Dealing takes about as long as so many rounds' reading. */
  private static final int ROUNDS_WORTH_DEALING = 4;

  /** About what the page takes that is being filled for a pile. */
  private static final long PAGE_BYTES = 128 << 10;

  /** An array's header, and the reference to it. */
  private static final long BORDER_OVERHEAD_BYTES = 24;

  /** The counted events of the ranges from the last pile's {@code until} up to this one's. */
  public record Pile(int until, List<PageView> pages) {}

  public boolean isEmpty() {
    return next > borders.size();
  }

  /** What the next round reads. {@code all} are the window's own pages. */
  Pile first(List<PageView> all) {
    return piles.isEmpty() ? new Pile(borders.size() + 1, all) : piles.get(0);
  }

  /** What is left after a round. */
  KeyRanges from(int range, int newWidth) {
    return new KeyRanges(
        borders, range, newWidth, piles.stream().filter(pile -> pile.until > range).toList());
  }

  /** Divides the next range after one of its keys, and forgets the borders that are behind it. */
  KeyRanges splitAt(byte[] key) {
    int behind = Math.max(0, next - 1);
    List<byte[]> left = new ArrayList<>(borders.subList(behind, borders.size()));
    left.add(next - behind, key);
    return new KeyRanges(
        List.copyOf(left),
        next - behind,
        1,
        piles.stream().map(pile -> new Pile(pile.until - behind + 1, pile.pages)).toList());
  }

  /** What the borders take. */
  public long borderBytes() {
    return borders.stream().mapToLong(KeyRanges::heapBytes).sum();
  }

  static long heapBytes(byte[] border) {
    return BORDER_OVERHEAD_BYTES + border.length;
  }

  public KeyRanges withoutPiles() {
    return new KeyRanges(borders, next, width, List.of());
  }

  public boolean isWorthDealing() {
    return first(List.of()).until - next > ROUNDS_WORTH_DEALING * width;
  }

  /** Deals the first pile out into as many as fit the limit, in a job, and adds their pieces. */
  public KeyRanges deal(
      List<PageView> all,
      Archive archive,
      long limitBytes,
      ScratchFile.Writing file,
      List<ScratchFile.Piece> pieces)
      throws IOException {
    Pile source = first(all);
    int mostPiles =
        (int) Math.max(ROUNDS_WORTH_DEALING, Math.min(borders.size(), limitBytes / PAGE_BYTES));
    int perPile = width * (1 + (source.until - next - 1) / width / mostPiles);
    List<Pile> made = new ArrayList<>();
    for (int from = next; from < source.until; from += perPile) {
      made.add(new Pile(Math.min(source.until, from + perPile), new ArrayList<>()));
    }
    List<EventPage> filling = Stream.generate(EventPage::new).limit(made.size()).toList();
    for (PageView view : source.pages) {
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        int pile = pileOf(page.events.keys(), i, perPile, made.size());
        if (pile >= 0 && view.marks().counts(i)) {
          EventPage target = filling.get(pile);
          target.events.add(page.events, i);
          if (target.count() == EventPage.MAX_EVENTS
              || target.events.roughSizeBytes() > PAGE_BYTES / 2) {
            made.get(pile).pages.add(PageSpill.writeAndClear(target, file, pieces));
          }
        }
      }
    }
    for (int pile = 0; pile < made.size(); pile++) {
      if (filling.get(pile).count() > 0) {
        made.get(pile).pages.add(PageSpill.writeAndClear(filling.get(pile), file, pieces));
      }
    }
    piles.stream().skip(1).forEach(made::add);
    return new KeyRanges(borders, next, width, made);
  }

  /** -1 for a key that has been counted. */
  private int pileOf(ByteColumn keys, int i, int perPile, int count) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      int range = next + middle * perPile;
      if (range == 0 || CountFromPages.compareKey(keys, i, borders.get(range - 1)) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
