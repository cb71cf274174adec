package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** Counts the pairs among the events of one key, or of one key and device. */
final class SignalPairs {
  /** What a stamp takes while its pairs are counted. */
  static final int STAMP_BYTES = 96;

  /** With so few of either kind, each is simply held against each. */
  private static final int FEW = 12;

  /** Gets some of the pairs of the authorization with that midpoint. */
  interface Sink {
    void add(long midpointMicros, long certain, long likely, long possible);
  }

  private final long withinMicros;
  private final int stampsAtOnce;
  private final Sink sink;
  private final Stamps authorizations = new Stamps();
  private final Stamps signals = new Stamps();

  /** Full slices of stamps. Each of one kind is held against each of the other. */
  private final Spool moreAuthorizations;

  private final Spool moreSignals;
  private boolean hasSpilled;

  SignalPairs(Settings settings, Path scratch, int stampsAtOnce, Sink sink) {
    this.stampsAtOnce = stampsAtOnce;
    this.sink = sink;
    withinMicros = settings.withinMicros();
    moreAuthorizations = new Spool(scratch);
    moreSignals = new Spool(scratch);
  }

  void add(boolean signal, long earliest, long latest) throws IOException {
    Stamps stamps = signal ? signals : authorizations;
    if (stamps.size() == stampsAtOnce) {
      stamps.moveTo(signal ? moreSignals : moreAuthorizations);
      hasSpilled = true;
    }
    stamps.earliest.add(earliest);
    stamps.latest.add(latest);
  }

  /** Counts the pairs of the events that were added, and forgets those. */
  void finish() throws IOException {
    if (hasSpilled) {
      countSpilled();
    } else {
      count(authorizations, signals);
    }
    authorizations.clear();
    signals.clear();
  }

  private void countSpilled() throws IOException {
    authorizations.moveTo(moreAuthorizations);
    signals.moveTo(moreSignals);
    moreAuthorizations.forEach(
        (block, length) -> {
          authorizations.read(block, length);
          moreSignals.forEach(
              (other, otherLength) -> count(authorizations, signals.read(other, otherLength)));
        });
    moreAuthorizations.clear();
    moreSignals.clear();
    hasSpilled = false;
  }

  private void count(Stamps a, Stamps s) {
    if (Math.min(a.size(), s.size()) <= FEW) {
      countEachPair(a, s);
    } else {
      countLikelyAndPossible(a, s);
      countCertain(a.noWiderThan(2 * withinMicros), s.noWiderThan(2 * withinMicros));
    }
  }

  /** The contract's definitions, word for word. */
  private void countEachPair(Stamps a, Stamps s) {
    for (int i = 0; i < a.size(); i++) {
      int certain = 0;
      int likely = 0;
      int possible = 0;
      for (int j = 0; j < s.size(); j++) {
        certain +=
            Math.max(s.latest(j) - a.earliest(i), a.latest(i) - s.earliest(j)) <= withinMicros
                ? 1
                : 0;
        likely += Math.abs(a.midpoint(i) - s.midpoint(j)) <= withinMicros ? 1 : 0;
        possible +=
            Math.max(s.earliest(j) - a.latest(i), a.earliest(i) - s.latest(j)) <= withinMicros
                ? 1
                : 0;
      }
      sink.add(a.midpoint(i), certain, likely, possible);
    }
  }

  private void countLikelyAndPossible(Stamps a, Stamps s) {
    long[] earliests = s.earliest.toLongArray();
    long[] latests = s.latest.toLongArray();
    long[] midpoints = new long[s.size()];
    Arrays.setAll(midpoints, s::midpoint);
    Arrays.sort(earliests);
    Arrays.sort(latests);
    Arrays.sort(midpoints);
    for (int i = 0; i < a.size(); i++) {
      long midpoint = a.midpoint(i);
      int likely =
          below(midpoints, midpoint + withinMicros + 1) - below(midpoints, midpoint - withinMicros);
      // All that start early enough, less those that are over too early.
      int possible =
          below(earliests, a.latest(i) + withinMicros + 1)
              - below(latests, a.earliest(i) - withinMicros);
      sink.add(midpoint, 0, likely, possible);
    }
  }

  /**
   * A certain signal lies wholly inside {@code [a.latest - within, a.earliest + within]}. Signals
   * enter a Fenwick tree as the upper edge passes their end, each at the rank of its start.
   */
  private void countCertain(Stamps a, Stamps s) {
    long[] earliests = s.earliest.toLongArray();
    Arrays.sort(earliests);
    LongArrays.quickSort(a.earliest.elements(), a.latest.elements(), 0, a.size());
    LongArrays.quickSort(s.latest.elements(), s.earliest.elements(), 0, s.size());
    int[] tree = new int[s.size() + 1];
    for (int i = 0, entered = 0; i < a.size(); i++) {
      for (; entered < s.size() && s.latest(entered) <= a.earliest(i) + withinMicros; entered++) {
        for (int at = below(earliests, s.earliest(entered)) + 1; at < tree.length; at += at & -at) {
          tree[at]++;
        }
      }
      int certain = entered;
      for (int at = below(earliests, a.latest(i) - withinMicros); at > 0; at -= at & -at) {
        certain -= tree[at];
      }
      sink.add(a.midpoint(i), certain, 0, 0);
    }
  }

  /**
   * How many of the sorted times are below the limit. A branch would be mispredicted at each step.
   */
  private static int below(long[] times, long limitMicros) {
    int low = 0;
    for (int left = times.length; left > 0; left >>= 1) {
      int step = (left + 1) >> 1;
      low += step & (int) ((times[low + step - 1] - limitMicros) >> 63);
    }
    return low;
  }

  private static final class Stamps {
    private final LongArrayList earliest = new LongArrayList();
    private final LongArrayList latest = new LongArrayList();

    int size() {
      return earliest.size();
    }

    long earliest(int index) {
      return earliest.elements()[index];
    }

    long latest(int index) {
      return latest.elements()[index];
    }

    long midpoint(int index) {
      return ResultCalculator.midpointMicros(earliest(index), latest(index));
    }

    Stamps noWiderThan(long micros) {
      Stamps narrow = new Stamps();
      for (int i = 0; i < size(); i++) {
        if (latest(i) - earliest(i) <= micros) {
          narrow.earliest.add(earliest(i));
          narrow.latest.add(latest(i));
        }
      }
      return narrow;
    }

    void moveTo(Spool spool) throws IOException {
      WireWriter out = new WireWriter(2 * Long.BYTES * size());
      for (int i = 0; i < size(); i++) {
        out.int64(earliest(i)).int64(latest(i));
      }
      spool.add(out.array(), 0, out.size());
      clear();
    }

    Stamps read(byte[] block, int length) {
      clear();
      for (WireReader in = new WireReader(block, 0, length); in.remaining() > 0; ) {
        earliest.add(in.int64());
        latest.add(in.int64());
      }
      return this;
    }

    void clear() {
      earliest.clear();
      latest.clear();
    }
  }
}
