package io.tidemark.lane.fenced;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds the {@link SoundEntry} in a copy of a lane that has gone back, and may have run on since.
 *
 * <p>Disks go back only while their nodes are down, so all later entries are of later terms. Those
 * terms began after the lost entries were written, and so after every frontier that those had. The
 * search steps back over each term that has no entry from before that time, by its leader's clock.
 * Frontiers can't show when a term ran, since a hold keeps them back.
 */
public final class RollbackSearch {
  private final LaneLog log;
  private final long reachedMicros;
  private final long writtenBeforeMicros;
  private final Consumer<SoundEntry> done;

  /** {@code frontierMicros} is a frontier that the lane had reached before it went back. */
  public RollbackSearch(
      int lane, LaneLog log, Layout layout, long frontierMicros, Consumer<SoundEntry> done) {
    this.log = log;
    this.done = done;
    reachedMicros =
        frontierMicros < Micros.NEVER ? frontierMicros : closedAfterMicros(lane, log, layout);
    writtenBeforeMicros =
        reachedMicros - 2 * layout.settings().maxUncertaintyMicros() - Timing.REFRESH_MICROS;
  }

  /**
   * The frontier that closes a lane is no time, but the lane had passed that of its node's removal.
   * If this copy is closed too, the removal that is known here may be a second one.
   */
  private static long closedAfterMicros(int lane, LaneLog log, Layout layout) {
    if (log.frontierAt(log.last()) == Micros.NEVER) {
      return Micros.BEGINNING;
    }
    return layout.history().stream()
        .filter(
            one -> one.change() instanceof MemberChange.Leave leave && leave.nodes().contains(lane))
        .mapToLong(Proposal::timeMicros)
        .min()
        .orElse(Micros.BEGINNING);
  }

  /** Calls back with that committed entry, or an earlier one. */
  public void startAt(long atMost) {
    // A lane's first entry has no events, and none at all would mean that its whole past is lost.
    long number = log.knowsTermAt(atMost) ? Math.max(1, atMost) : 1;
    if (number == log.committed()) {
      judge(new SoundEntry(number, log.frontierAt(number)));
    } else {
      read(
          number,
          entry ->
              judge(
                  new SoundEntry(number, entry.map(LaneEntry::frontier).orElse(Micros.BEGINNING))));
    }
  }

  private void judge(SoundEntry last) {
    if (last.number() == 1) {
      done.accept(last);
    } else if (!log.knowsTermAt(last.number()) || reachedMicros == Micros.BEGINNING) {
      startAt(1);
    } else {
      long term = log.termAt(last.number());
      long beforeTerm = lastEntryBelow(log, term, last.number());
      if (last.frontierMicros() - Timing.GIVE_UP_MICROS > reachedMicros) {
        startAt(beforeTerm);
      } else if (isOfLastRecord(term)) {
        done.accept(last);
      } else {
        seekOldEntry(last, beforeTerm, 0);
      }
    }
  }

  /** The entries that begin a generation have no clock's time, and every later disk has them. */
  private boolean isOfLastRecord(long term) {
    LaneConfiguration known = LaneMembership.savedIn(log).configuration();
    return known.generation() > 0 && Terms.isFirstRoundAt(term, known.sinceMicros());
  }

  /** Looks ever further back in one term, since recent entries are the cheapest to read. */
  private void seekOldEntry(SoundEntry last, long beforeTerm, long distance) {
    long number = Math.max(beforeTerm + 1, last.number() - distance);
    read(
        number,
        entry -> {
          // A leader whose clock is not yet checked notes no time.
          if (entry
              .map(LaneEntry::writtenAfterMicros)
              .filter(time -> time > 0 && time < writtenBeforeMicros)
              .isPresent()) {
            done.accept(last);
          } else if (number == beforeTerm + 1) {
            startAt(beforeTerm);
          } else {
            seekOldEntry(last, beforeTerm, 2 * distance + 1);
          }
        });
  }

  /** An entry whose term is forgotten counts as below. */
  static long lastEntryBelow(LaneLog log, long term, long atMost) {
    long low = 0;
    for (long high = atMost; low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if ((log.knowsTermAt(middle) ? log.termAt(middle) : Lane.NO_TERM) < term) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void read(long number, Consumer<Optional<LaneEntry>> found) {
    log.reader().read(number - 1, number, 1, entries -> found.accept(entries.stream().findFirst()));
  }
}
