package io.tidemark.gossip;

import io.tidemark.time.Micros;
import java.util.Arrays;

/**
 * The wait that a quarter of some operations reach, in most of the last five rounds. So neither one
 * pause nor one slow peer among several shows in it. {@link RecentDelays} weighs by time instead,
 * which finds a process that nearly stands still, but not a queue that forms only in bursts.
 */
final class UsualWait {
  static final int LIMIT_MILLIS = 1_000;

  private static final int ROUNDS = 5;

  private final int[] countsByMillis = new int[LIMIT_MILLIS];
  private final int[] roundsMillis = new int[ROUNDS];
  private int count;
  private int round;
  private int millis;

  void add(long waitMicros) {
    countsByMillis[(int) Math.max(0, Math.min(LIMIT_MILLIS - 1, waitMicros / Micros.MILLI))]++;
    count++;
  }

  void endRound() {
    int quartile = 0;
    for (int quicker = countsByMillis[0]; 4L * quicker < 3L * count; ) {
      quicker += countsByMillis[++quartile];
    }
    Arrays.fill(countsByMillis, 0);
    count = 0;
    round = (round + 1) % ROUNDS;
    roundsMillis[round] = quartile;
    millis = Arrays.stream(roundsMillis).sorted().toArray()[ROUNDS / 2];
  }

  int millis() {
    return millis;
  }
}
