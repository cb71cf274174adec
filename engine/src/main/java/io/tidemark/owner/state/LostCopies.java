package io.tidemark.owner.state;

import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.LostWindows;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.time.Micros;

/**
 * Notices when a copy that the lanes may have lost makes a repeat of a later one, or pairs with
 * one.
 *
 * <p>Beyond the lost times, only a copy that is still in the lanes makes another a repeat, since
 * nothing else is the same for all owners. A shard may have lost copies too: from its feeds before
 * the loss, its archive or a snapshot. It can't tell them from surviving ones of the same times.
 */
public final class LostCopies {
  private final InfluenceBounds influence;
  private LostWindows known = LostWindows.NONE;

  /** The shard's copies whose {@code earliest} lies in these times may be lost. */
  private Ranges suspectTimes = Ranges.NONE;

  private long newestRepeatMicros = Micros.BEGINNING;
  private boolean mayHaveMadeRepeat;

  /** The highest {@code latest} of all signals, and of all stamps that {@link #isWide}. */
  private long newestSignalMicros = Micros.BEGINNING;

  private long newestWideMicros = Micros.BEGINNING;

  LostCopies(InfluenceBounds influence) {
    this.influence = influence;
  }

  /** The shard gets all its copies from the lanes, as they are after those losses. */
  public void ruleOut(LostWindows losses) {
    known = known.with(losses);
  }

  /** The shard remembers no copy from before {@code heldFromMicros}. */
  public void suspect(LostWindows losses, long heldFromMicros) {
    if (known.includes(losses)) {
      return;
    }
    known = known.with(losses);
    if (known.withheld().with(known.doubtful()).skip(Micros.BEGINNING) > heldFromMicros) {
      // A lane has lost all its entries, so a replay would lack them, and give up new windows too.
      suspectTimes = Ranges.NONE;
      mayHaveMadeRepeat = false;
      return;
    }
    Ranges times = losses.withheld().with(losses.doubtful()).within(heldFromMicros, Micros.NEVER);
    suspectTimes = suspectTimes.within(heldFromMicros, Micros.NEVER).with(times);
    for (Range range : times.list()) {
      // Which copies made the repeats so far has not been kept.
      mayHaveMadeRepeat |= bearsOnWindowsFrom(newestRepeatMicros, range.until());
    }
  }

  /** Each time is a copy's {@code earliest}. */
  void noteRepeat(long firstMicros, long repeatMicros) {
    newestRepeatMicros = Math.max(newestRepeatMicros, repeatMicros);
    mayHaveMadeRepeat |=
        !suspectTimes.isEmpty()
            && suspectTimes.contains(firstMicros)
            && bearsOnWindowsFrom(repeatMicros, suspectTimes.skip(firstMicros));
  }

  private boolean bearsOnWindowsFrom(long earliestMicros, long window) {
    return earliestMicros + influence.neighboursMicros() >= window;
  }

  /**
   * If so, the shard must call nothing more final. Lanes are forced one by one, and the last may
   * have lost all its entries. So this waits until all lanes have passed the lost times.
   *
   * @param window the first that the shard has still to compute
   */
  public boolean needsReplay(long frontierMicros, long window) {
    return !suspectTimes.isEmpty()
        && suspectTimes.list().get(0).until() <= frontierMicros
        && (mayHaveMadeRepeat || mayPairFrom(window));
  }

  void noteCopy(long earliestMicros, long latestMicros, boolean isSignal) {
    if (isSignal) {
      newestSignalMicros = Math.max(newestSignalMicros, latestMicros);
    }
    if (isWide(latestMicros - earliestMicros)) {
      newestWideMicros = Math.max(newestWideMicros, latestMicros);
    }
  }

  /**
   * The lost times end over half of {@code max_uncertainty} after any lost {@code earliest}. To
   * pair with a midpoint beyond them, the signal's width, {@code within} and half the
   * authorization's width must span that. So one of the two stamps must be this wide, which any is
   * if {@code within} is long.
   */
  private boolean isWide(long widthMicros) {
    return 3 * widthMicros + 2 * influence.settings().withinMicros()
        >= influence.settings().maxUncertaintyMicros();
  }

  /**
   * Whether a lost signal may pair in a window from that one on that lies beyond its lost times.
   */
  private boolean mayPairFrom(long window) {
    long lastMidpointMicros =
        Math.min(newestSignalMicros, newestWideMicros)
            + influence.settings().withinMicros()
            + (influence.settings().maxUncertaintyMicros() + 1) / 2;
    return suspectTimes.list().stream()
        .anyMatch(
            lost ->
                lost.until() <= lastMidpointMicros
                    && window < lost.until() + influence.neighboursMicros());
  }

  public LostWindows known() {
    return known;
  }
}
