package io.tidemark.join;

import io.tidemark.result.Grade;
import io.tidemark.result.PairCounts;
import io.tidemark.result.ResultWriter;
import io.tidemark.time.Micros;
import java.util.Arrays;

/**
 * The pair counts and digests of many keys. Add all authorizations, then the signals, then count.
 *
 * <p>Keys and groups are numbers from 0. A group is a key, or with {@code match_device} one device
 * of a key. The events that decide a key's pairs, and so make its digest, are its authorizations
 * and the signals that come within reach of their span.
 *
 * <p>Counts add up. So a caller that is short of memory may give every event to the digests once,
 * and pair and count them in slices, each slice of authorizations with each slice of signals.
 */
public final class Join {
  private static final int FROM = 0;
  private static final int TO = 1;
  private static final int DIGEST = 2;
  private static final int WIDTH = 3;

  private final long withinMicros;
  private final PairCounter counter;
  private int keys;
  private long[] spans = new long[0];
  private long[] sums = new long[0];
  private int[] keyOfAuthorization = new int[8];

  public Join(long withinMicros) {
    this.withinMicros = withinMicros;
    this.counter = new PairCounter(withinMicros);
  }

  public void reset(int keys) {
    this.keys = 0;
    addKeysUpTo(keys);
    counter.authorizations.clear();
    counter.signals.clear();
  }

  /** Adds keys without events, until there are so many. */
  public void addKeysUpTo(int count) {
    if (spans.length < count * WIDTH) {
      spans = Arrays.copyOf(spans, (count + count / 4) * WIDTH);
      sums = Arrays.copyOf(sums, spans.length);
    }
    Arrays.fill(sums, keys * WIDTH, count * WIDTH, 0);
    for (int at = keys * WIDTH; at < count * WIDTH; at += WIDTH) {
      spans[at + FROM] = Micros.NEVER;
      spans[at + TO] = Micros.BEGINNING;
      spans[at + DIGEST] = 0;
    }
    keys = count;
  }

  /** What the keys' spans and counts take. */
  public long keyBytes() {
    return 2L * Long.BYTES * spans.length;
  }

  /** {@code hash} stands for all that matters to a pair, apart from the stamp. */
  public void addAuthorization(int key, int group, long earliest, long latest, long hash) {
    digestAuthorization(key, earliest, latest, hash);
    reserveAuthorizations(1);
    keyOfAuthorization[counter.authorizations.size] = key;
    counter.authorizations.add(group, earliest, latest);
  }

  public void digestAuthorizations(StampRuns events) {
    for (int n = 0; n < events.count; n++) {
      digestAuthorization(events.keys[n], events.earliest(n), events.latest(n), events.hashes[n]);
    }
  }

  /** Whether a span widens follows no pattern, so this does without a branch. */
  private void digestAuthorization(int key, long earliest, long latest, long hash) {
    int at = key * WIDTH;
    long earlier = earliest - withinMicros - spans[at + FROM];
    long later = spans[at + TO] - (latest + withinMicros);
    spans[at + FROM] += earlier & earlier >> 63;
    spans[at + TO] -= later & later >> 63;
    spans[at + DIGEST] += mix(hash, earliest, latest);
  }

  public void pairAuthorizations(StampRuns events) {
    reserveAuthorizations(events.count);
    JoinSide side = counter.authorizations;
    int entry = side.size;
    side.add(events);
    for (int n = 0; entry < side.size; n += side.weights[entry++]) {
      keyOfAuthorization[entry] = events.keys[n];
    }
  }

  private void reserveAuthorizations(int more) {
    int needed = counter.authorizations.size + more;
    if (needed > keyOfAuthorization.length) {
      keyOfAuthorization =
          Arrays.copyOf(keyOfAuthorization, Math.max(needed, 2 * keyOfAuthorization.length));
    }
  }

  /** Ignores a signal that is out of reach of all the key's authorizations. */
  public void addSignal(int key, int group, long earliest, long latest, long hash) {
    if (reaches(key, earliest, latest)) {
      digestSignal(key, earliest, latest, hash);
      pairSignal(group, earliest, latest);
    }
  }

  /** Whether a signal is within reach of the span of the key's authorizations. */
  public boolean reaches(int key, long earliest, long latest) {
    return oneIfReaches(key, earliest, latest) == 1;
  }

  private int oneIfReaches(int key, long earliest, long latest) {
    int at = key * WIDTH;
    return (int) (~((latest - spans[at + FROM]) | (spans[at + TO] - earliest)) >>> 63);
  }

  /** Keeps only each signal that {@link #reaches} its key, before groups and hashes are set. */
  public void keepInReach(StampRuns signals) {
    int kept = 0;
    for (int n = 0; n < signals.count; n++) {
      int one = oneIfReaches(signals.keys[n], signals.earliest(n), signals.latest(n));
      signals.move(n, kept);
      kept += one;
    }
    signals.count = kept;
  }

  public void digestSignal(int key, long earliest, long latest, long hash) {
    spans[key * WIDTH + DIGEST] += mix(hash, earliest, latest);
  }

  /** Whether it is follows no pattern, so this does without a branch. */
  public void digestSignalIfInReach(int key, long earliest, long latest, long hash) {
    spans[key * WIDTH + DIGEST] +=
        mix(hash, earliest, latest) & -oneIfReaches(key, earliest, latest);
  }

  public void digestSignals(StampRuns signals) {
    for (int n = 0; n < signals.count; n++) {
      digestSignal(signals.keys[n], signals.earliest(n), signals.latest(n), signals.hashes[n]);
    }
  }

  public void pairSignal(int group, long earliest, long latest) {
    counter.signals.add(group, earliest, latest);
  }

  /** Leaves out those whose group is -1. */
  public void pairSignals(StampRuns signals) {
    counter.signals.add(signals);
  }

  /**
   * Counts signals that pair for certain with every authorization of their group in the slice.
   *
   * @param signalsByGroup how many there are
   */
  public void countCertain(int[] signalsByGroup) {
    for (int a = 0; a < counter.authorizations.size; a++) {
      int at = keyOfAuthorization[a] * WIDTH;
      long signals =
          (long) counter.authorizations.weights[a]
              * signalsByGroup[counter.authorizations.groups[a]];
      sums[at] += signals;
      sums[at + 1] += signals;
      sums[at + 2] += signals;
    }
  }

  /** Ends a slice. Digests and counts stay. */
  public void clearAuthorizations() {
    counter.authorizations.clear();
  }

  public void clearSignals() {
    counter.signals.clear();
  }

  /** About what the present slice takes once it is counted. */
  public long authorizationBytes() {
    return counter.authorizations.memoryBytes();
  }

  public long signalBytes() {
    return counter.signals.memoryBytes();
  }

  public void count(int groups) {
    counter.count(groups);
    int[] certain = counter.counts(Grade.CERTAIN);
    int[] likely = counter.counts(Grade.LIKELY);
    int[] possible = counter.counts(Grade.POSSIBLE);
    for (int a = 0; a < counter.authorizations.size; a++) {
      int at = keyOfAuthorization[a] * WIDTH;
      long weight = counter.authorizations.weights[a];
      sums[at] += weight * certain[a];
      sums[at + 1] += weight * likely[a];
      sums[at + 2] += weight * possible[a];
    }
  }

  /** Widens each key's span to that in another join of the same keys, and reads nothing else. */
  public void uniteSpans(Join other) {
    for (int at = 0; at < keys * WIDTH; at += WIDTH) {
      spans[at + FROM] = Math.min(spans[at + FROM], other.spans[at + FROM]);
      spans[at + TO] = Math.max(spans[at + TO], other.spans[at + TO]);
    }
  }

  /** Adds the counts and digests of another join of the same keys. */
  public void addCounts(Join other) {
    for (int at = 0; at < keys * WIDTH; at += WIDTH) {
      spans[at + DIGEST] += other.spans[at + DIGEST];
      sums[at] += other.sums[at];
      sums[at + 1] += other.sums[at + 1];
      sums[at + 2] += other.sums[at + 2];
    }
  }

  /** Adds to a key the span, the counts and the digest that another join has for it. */
  public void absorb(int key, Join other, int keyThere) {
    int at = key * WIDTH;
    int there = keyThere * WIDTH;
    spans[at + FROM] = Math.min(spans[at + FROM], other.spans[there + FROM]);
    spans[at + TO] = Math.max(spans[at + TO], other.spans[there + TO]);
    spans[at + DIGEST] += other.spans[there + DIGEST];
    sums[at] += other.sums[there];
    sums[at + 1] += other.sums[there + 1];
    sums[at + 2] += other.sums[there + 2];
  }

  /** The highest {@code latest} of the key's authorizations; {@code BEGINNING} if it has none. */
  public long lastLatest(int key) {
    return Math.max(Micros.BEGINNING, spans[key * WIDTH + TO] - withinMicros);
  }

  public PairCounts of(int key) {
    int at = key * WIDTH;
    return sums[at + 2] == 0
        ? PairCounts.ZERO
        : new PairCounts(sums[at], sums[at + 1], sums[at + 2], spans[at + DIGEST]);
  }

  public void write(int key, ResultWriter out) {
    int at = key * WIDTH;
    out.pairs(sums[at], sums[at + 1], sums[at + 2], spans[at + DIGEST]);
  }

  /** For each authorization in the order added, its pairs of this grade or better. */
  int[] counts(Grade grade) {
    return counter.counts(grade);
  }

  /** Whether most of its room went unused, so that it is not worth using again. */
  public boolean isOversized() {
    return keyOfAuthorization.length > 8 * (counter.authorizations.size + 256);
  }

  private static long mix(long hash, long earliest, long latest) {
    long mixed = (hash + earliest) * 0x9E3779B97F4A7C15L;
    mixed = ((mixed ^ mixed >>> 32) + latest) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ mixed >>> 29) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 32;
  }
}
