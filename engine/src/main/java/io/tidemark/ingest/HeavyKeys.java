package io.tidemark.ingest;

import io.tidemark.event.EventCursor;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the keys that have much of one partition's recent events, in fixed memory. A new key takes
 * the lightest place and its weight, as in the Space-Saving algorithm, but is judged only by what
 * it has added itself.
 */
final class HeavyKeys {
  static final int NONE = -1;
  private static final int PLACES = 8;

  /** A heavy key has this share of the partition, and half as much as the heaviest. */
  private static final double LEAST_SHARE = 1.0 / 6;

  private final long[] hashes = new long[PLACES];
  private final byte[][] keys = new byte[PLACES][0];
  private final double[] weights = new double[PLACES];
  private final double[] ownWeights = new double[PLACES];

  void add(long hash, EventCursor event, double weight) {
    int place = placeOf(hash);
    if (place == NONE) {
      place = 0;
      for (int other = 1; other < PLACES; other++) {
        place = weights[other] < weights[place] ? other : place;
      }
      hashes[place] = hash;
      keys[place] =
          Arrays.copyOfRange(
              event.array(), event.keyOffset(), event.keyOffset() + event.keyLength());
      ownWeights[place] = 0;
    }
    weights[place] += weight;
    ownWeights[place] += weight;
  }

  /** Makes all that was added so far count this much less. */
  void fade(double factor) {
    for (int place = 0; place < PLACES; place++) {
      weights[place] *= factor;
      ownWeights[place] *= factor;
    }
  }

  private int placeOf(long hash) {
    for (int place = 0; place < PLACES; place++) {
      if (hashes[place] == hash) {
        return place;
      }
    }
    return NONE;
  }

  /** The hashes of the keys that are heavy now. */
  long[] heavy() {
    double least =
        Math.max(
            LEAST_SHARE * Arrays.stream(weights).sum(),
            Arrays.stream(ownWeights).max().orElseThrow() / 2);
    return IntStream.range(0, PLACES)
        .filter(place -> ownWeights[place] > least)
        .mapToLong(place -> hashes[place])
        .toArray();
  }

  /** The key of a hash that {@link #heavy} has just given. */
  String key(long hash) {
    return new String(keys[placeOf(hash)], StandardCharsets.UTF_8);
  }
}
