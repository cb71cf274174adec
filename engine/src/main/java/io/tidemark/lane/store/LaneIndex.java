package io.tidemark.lane.store;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a lane's records add up to. It lists every recent entry, but of older ones only the first
 * and last of each run: an unlisted entry has the term and segment of the listed one before it.
 * Where the lane skipped ahead, the record that says so is listed in place of the gap's last entry.
 * A removal that ends before an earlier one takes that back, and leaves a gap between the two.
 */
final class LaneIndex {
  private static final RecordHeader ORIGIN =
      new RecordHeader(
          0, 0, RecordHeader.Type.REMOVE, 0, 0, 0, Micros.BEGINNING, Micros.BEGINNING, 0, 0, 0, 0);

  private final List<RecordHeader> listed = new ArrayList<>();
  private final EntryRanges skipped = new EntryRanges();
  private final SavedLaneState state = new SavedLaneState();
  private RecordHeader base = ORIGIN;
  private RecordHeader furthestRemoval = ORIGIN;
  private long skippedTo;
  private boolean written;
  private int thinned;
  private long last;
  private long committed;
  private long term;
  private int votedFor = -1;

  void apply(RecordHeader record) {
    written = true;
    switch (record.type()) {
      case ENTRY -> {
        listed.add(record);
        last = record.number();
      }
      case TRUNCATE -> {
        drop(countUpTo(record.number()), listed.size());
        last = record.number();
        skipped.remove(last, Long.MAX_VALUE);
        skippedTo = Math.min(skippedTo, last);
      }
      case SKIP -> {
        listed.add(record);
        skipped.add(last, record.number());
        last = skippedTo = record.number();
        commit(last);
      }
      case REMOVE -> {
        if (record.number() < removed()) {
          turnRemovalIntoGap();
        } else if (record.number() >= furthestRemoval.number()) {
          furthestRemoval = record;
        }
        drop(0, countUpTo(record.number()));
        skipped.remove(0, record.number());
        base = record;
        last = Math.max(last, record.number());
      }
      case VOTE -> {
        term = record.term();
        votedFor = (int) record.number();
      }
      case STATE -> state.apply(record);
      case MARK, END -> {}
    }
    commit(record.committed());
  }

  /**
   * The gap's record counts as older than all that is listed. So no segment that a replay needs to
   * find the gap again is deleted before {@code keep} has passed the gap.
   */
  private void turnRemovalIntoGap() {
    long segment = Math.min(base.segment(), listed.isEmpty() ? Long.MAX_VALUE : at(1).segment());
    listed.add(0, base.asSkipIn(segment));
    thinned = 0;
    skipped.add(0, removed());
    skippedTo = Math.max(skippedTo, removed());
  }

  void commit(long number) {
    committed = Math.max(removed(), Math.min(last, Math.max(committed, number)));
  }

  /** Forgets the committed entries inside runs, in segments before {@code segment}. */
  void thinBefore(long segment) {
    int kept = Math.max(1, thinned);
    int next = kept;
    for (; next < listed.size() - 1; next++) {
      RecordHeader entry = listed.get(next);
      if (entry.segment() >= segment || entry.number() >= committed) {
        break;
      }
      if (!entry.sharesRunWith(listed.get(kept - 1))
          || !entry.sharesRunWith(listed.get(next + 1))) {
        listed.set(kept++, entry);
      }
    }
    if (kept < next) {
      listed.subList(kept, next).clear();
    }
    thinned = kept;
  }

  /** That entry's header, or the nearest listed before it, or the last removed entry's. */
  RecordHeader floor(long number) {
    return at(countUpTo(number));
  }

  /** That entry's header, or the nearest listed after it; if there is none, the last one's. */
  RecordHeader ceiling(long number) {
    return number <= removed() ? base : at(Math.min(listed.size(), countUpTo(number - 1) + 1));
  }

  /** Whether this log, or the record of a gap in it, has that term at that number. */
  boolean hasTerm(long number, long term) {
    return has(number)
        ? floor(number).term() == term
        : skipped.contains(number) && ceiling(number).term() == term;
  }

  /** The last listed entry that passes a test which, once failed, fails for all later ones. */
  RecordHeader lastWhere(Predicate<RecordHeader> test) {
    return at(countWhile(test));
  }

  /** The segment with that entry or, for one in a gap, with the record of the gap. */
  long segmentOf(long number) {
    return skipped.contains(number) ? ceiling(number).segment() : floor(number).segment();
  }

  /** How far the journal has entries without a gap after that number. */
  long unbrokenUpTo(long after) {
    return after < removed() ? after : Math.min(last, skipped.absentUpTo(after));
  }

  boolean has(long number) {
    return unbrokenUpTo(number - 1) >= number;
  }

  long endOfRun(RecordHeader run) {
    int count = countWhile(entry -> entry.number() <= run.number() || entry.sharesRunWith(run));
    return count == listed.size() ? last : listed.get(count).number() - 1;
  }

  /** Whether this record is an entry that still counts. */
  boolean holds(RecordHeader record) {
    return has(record.number()) && floor(record.number()).sharesRunWith(record);
  }

  /** False if the segments with its first entries are gone, though they never expired. */
  boolean hasItsStart() {
    return !has(removed() + 1) || (!listed.isEmpty() && listed.get(0).number() == removed() + 1);
  }

  long removed() {
    return base.number();
  }

  /** The last entry that was ever removed here, even if it has been wanted back since. */
  EntryBoundary furthestRemoval() {
    return EntryBoundary.of(furthestRemoval);
  }

  /** The journal has every entry after this one. */
  long unbrokenAfter() {
    return Math.max(removed(), skippedTo);
  }

  /** The committed entries that the journal lacks. The caller must not change the set. */
  EntryRanges skipped() {
    return skipped;
  }

  /** Whether the journal has any record of this lane. */
  boolean isWritten() {
    return written;
  }

  byte[] state() {
    return state.bytes();
  }

  long last() {
    return last;
  }

  long committed() {
    return committed;
  }

  long term() {
    return term;
  }

  int votedFor() {
    return votedFor;
  }

  private RecordHeader at(int count) {
    return count == 0 ? base : listed.get(count - 1);
  }

  private void drop(int from, int to) {
    listed.subList(from, to).clear();
    thinned = Math.min(thinned, from);
  }

  private int countUpTo(long number) {
    // Recent entries are all listed, so most are found by counting back from the end.
    long guess = listed.size() - (last - number);
    if (guess >= 1 && guess <= listed.size() && listed.get((int) guess - 1).number() == number) {
      return (int) guess;
    }
    return countWhile(entry -> entry.number() <= number);
  }

  private int countWhile(Predicate<RecordHeader> test) {
    int low = 0;
    int high = listed.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(listed.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
