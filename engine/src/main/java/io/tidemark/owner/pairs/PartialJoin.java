package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.Join;
import io.tidemark.join.StampRuns;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The pairs and digests of some of a window's events, which a {@link RunningJoin} picks by their
 * stamps. Each step returns false if it has had to give up, and nothing of it is of use then.
 *
 * <p>A signal is in its key's digest if it reaches the span of all that key's authorizations. Spans
 * only grow, so one that reaches it now is digested at once, and any other may be noted for later.
 */
final class PartialJoin {
  /** A key, the stamp's edges, and a hash. */
  private static final int NOTE_LONGS = 4;

  /** Gives the chosen events their keys' numbers. It may drop signals whose key has none. */
  interface Numbering {
    /** Returns how many numbers there are, or -1 to give up. */
    int number(PageChooser chooser, PageView view, EventPage page, int kind);
  }

  /** Where a step finds its events, and about how much it may hold. */
  record Source(List<PageView> views, Archive archive, Numbering numbering, long limitBytes) {}

  /** Works on the chosen events of one page. */
  private interface Step {
    void run(EventPage page);
  }

  final Join join;

  private final long withinMicros;
  private final PageChooser chooser;
  private final StampRuns chosen;
  private final JoinGroups devices;
  private final LongArrayList outOfReach = new LongArrayList();
  private int keys;
  private long peakBytes;

  /** How far the present authorizations reach. */
  private long reachFromMicros;

  private long reachToMicros;

  PartialJoin(Settings settings, TableHash hash) {
    withinMicros = settings.withinMicros();
    chooser = new PageChooser(hash);
    chosen = chooser.chosen;
    join = new Join(withinMicros);
    devices = new JoinGroups(settings, hash);
  }

  /** Forgets all events, and keeps its arrays. */
  void reset() {
    keys = 0;
    peakBytes = 0;
    join.reset(0);
    outOfReach.clear();
  }

  void addKeysUpTo(int count) {
    keys = Math.max(keys, count);
    join.addKeysUpTo(keys);
  }

  /**
   * Begins to count the pairs of these authorizations.
   *
   * @param digests must be true just once for each
   */
  boolean takeAuthorizations(StampFilter stamps, boolean digests, Source source)
      throws DamagedException {
    join.clearAuthorizations();
    join.clearSignals();
    devices.clear();
    reachFromMicros = Micros.NEVER;
    reachToMicros = Micros.BEGINNING;
    Step take =
        page -> {
          if (digests) {
            devices.hashAll(page, chosen);
            join.digestAuthorizations(chosen);
          }
          devices.groupAll(page, chosen);
          join.pairAuthorizations(chosen);
          for (int n = 0; n < chosen.count; n++) {
            reachFromMicros = Math.min(reachFromMicros, chosen.earliest(n) - withinMicros);
            reachToMicros = Math.max(reachToMicros, chosen.latest(n) + withinMicros);
          }
        };
    return forEachPage(PageChooser.AUTHORIZATIONS, stamps, source, take);
  }

  /**
   * Holds the signals that start in a closed range against the present authorizations.
   *
   * @param digests only if those of them that reach any span are in the present ones' reach
   */
  boolean offerSignals(long fromMicros, long toMicros, boolean digests, Source source)
      throws DamagedException {
    Step offer =
        page -> {
          join.keepInReach(chosen);
          if (digests) {
            devices.hashAll(page, chosen);
            join.digestSignals(chosen);
          }
          devices.findAll(page, chosen);
          join.pairSignals(chosen);
        };
    StampFilter inReach =
        StampFilter.ALL
            .earliestIn(fromMicros, Math.min(toMicros, reachToMicros))
            .latestIn(reachFromMicros, Long.MAX_VALUE);
    return reachFromMicros > reachToMicros
        || forEachPage(PageChooser.SIGNALS, inReach, source, offer);
  }

  /** Counts the pairs of the present authorizations and the signals that were offered to them. */
  void count() {
    if (reachFromMicros <= reachToMicros) {
      join.count(devices.groups(keys));
    }
  }

  /** Digests the signals that start in a closed range, or notes them if spans may still grow. */
  boolean digestSignals(long fromMicros, long toMicros, boolean notes, Source source)
      throws DamagedException {
    Step digest =
        page -> {
          devices.hashAll(page, chosen);
          for (int n = 0; n < chosen.count; n++) {
            digest(chosen.keys[n], chosen.earliest(n), chosen.latest(n), chosen.hashes[n], notes);
          }
        };
    return forEachPage(
        PageChooser.SIGNALS, StampFilter.ALL.earliestIn(fromMicros, toMicros), source, digest);
  }

  private void digest(int key, long earliest, long latest, long hash, boolean notes) {
    if (join.reaches(key, earliest, latest)) {
      join.digestSignal(key, earliest, latest, hash);
    } else if (notes) {
      outOfReach.add(key);
      outOfReach.add(earliest);
      outOfReach.add(latest);
      outOfReach.add(hash);
    }
  }

  /** Digests the noted signals that are in reach, now that the spans are whole. */
  void settleNotes() {
    long[] notes = outOfReach.elements();
    for (int at = 0; at < outOfReach.size(); at += NOTE_LONGS) {
      join.digestSignalIfInReach((int) notes[at], notes[at + 1], notes[at + 2], notes[at + 3]);
    }
    outOfReach.clear();
  }

  /** Adds what another has come to, whose keys have the same numbers. */
  void absorb(PartialJoin other) {
    addKeysUpTo(other.keys);
    for (int key = 0; key < other.keys; key++) {
      join.absorb(key, other.join, key);
    }
    long[] notes = other.outOfReach.elements();
    for (int at = 0; at < other.outOfReach.size(); at += NOTE_LONGS) {
      digest((int) notes[at], notes[at + 1], notes[at + 2], notes[at + 3], true);
    }
    notePeak();
  }

  /** About the most that it has held since it was reset. */
  long peakBytes() {
    return peakBytes;
  }

  private boolean forEachPage(int kind, StampFilter stamps, Source source, Step step)
      throws DamagedException {
    for (PageView view : source.views()) {
      if (!stamps.mayAcceptAnyOf(view)) {
        continue;
      }
      EventPage page = source.archive().load(view);
      chooser.choose(view, page, kind, stamps);
      int numbers = source.numbering().number(chooser, view, page, kind);
      if (numbers < 0) {
        return false;
      }
      addKeysUpTo(numbers);
      step.run(page);
      notePeak();
      if (peakBytes > source.limitBytes()) {
        return false;
      }
    }
    return true;
  }

  private void notePeak() {
    long heldBytes =
        join.keyBytes()
            + join.authorizationBytes()
            + join.signalBytes()
            + devices.memoryBytes()
            + (long) Long.BYTES * outOfReach.elements().length;
    peakBytes = Math.max(peakBytes, heldBytes);
  }
}
