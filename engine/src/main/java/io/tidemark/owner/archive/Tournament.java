package io.tidemark.owner.archive;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the lowest next entry of some runs, by key and then by time, in a tree of losers. */
final class Tournament {
  /** Null once it has ended. Its key is then the highest. */
  private final Run.@Nullable Cursor[] cursors;

  private final long[] keys;

  /** Match m is between the winners of 2m and 2m + 1. Run r starts at {@code length + r}. */
  private final int[] losers;

  private int winner;

  Tournament(List<Run> runs) throws DamagedException {
    cursors = new Run.Cursor[Math.max(1, runs.size())];
    keys = new long[cursors.length];
    losers = new int[cursors.length];
    for (int run = 0; run < runs.size(); run++) {
      cursors[run] = runs.get(run).read(Long.MIN_VALUE, Long.MAX_VALUE);
      advance(run);
    }
    winner = play(1);
  }

  /** Null if all have ended. */
  Run.@Nullable Cursor lowest() {
    return cursors[winner];
  }

  void moveOn() throws DamagedException {
    int best = winner;
    advance(best);
    for (int match = (best + losers.length) >> 1; match > 0; match >>= 1) {
      int other = losers[match];
      // Keys are hashes, so a branch here would be guessed wrong half of the time.
      int swap = (best ^ other) & -beats(other, best);
      losers[match] = other ^ swap;
      best ^= swap;
    }
    winner = best;
  }

  private int play(int match) {
    if (match >= losers.length) {
      return match - losers.length;
    }
    int[] players = {play(2 * match), play(2 * match + 1)};
    int won = beats(players[1], players[0]);
    losers[match] = players[1 - won];
    return players[won];
  }

  private void advance(int run) throws DamagedException {
    Run.Cursor cursor = requireNonNull(cursors[run]);
    if (cursor.next()) {
      keys[run] = cursor.key();
    } else {
      keys[run] = Long.MAX_VALUE;
      cursors[run] = null;
    }
  }

  /** 1 or 0. */
  private int beats(int one, int other) {
    if (keys[one] == keys[other]) {
      Run.Cursor first = cursors[one];
      Run.Cursor second = cursors[other];
      return first != null && (second == null || first.timeMicros() < second.timeMicros()) ? 1 : 0;
    }
    return keys[one] < keys[other] ? 1 : 0;
  }
}
