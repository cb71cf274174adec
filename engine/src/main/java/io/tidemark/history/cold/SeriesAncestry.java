package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.Hash;
import io.tidemark.history.SeriesId;
import io.tidemark.history.Span;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What one series has under its cluster's earlier identities. Any thread may use it. Its calls
 * block, and throw as those of the {@link ColdStore} do.
 *
 * <pre>
 * the parent's newest manifest   removed | piece | piece | piece | its later history ...
 * the cluster's own manifest                             | piece | piece | piece |
 * what readers see               removed | piece | piece | piece | piece | piece |
 * </pre>
 *
 * A manifest leads only to objects of its own identity, so no upload can delete another's. The two
 * are put together anew at each reading, since a parent that still runs keeps changing its tree.
 */
final class SeriesAncestry {
  /** Each gives up some hundred objects, and an upload waits for them. */
  private static final int MAX_MANIFESTS_AT_ONCE = 4;

  private record Chain(Ancestor ancestor, ColdSeries series) {}

  private final ColdStore store;

  /** The parent comes first. */
  private final List<Chain> chains;

  private volatile long removedBeforeMicros = Micros.BEGINNING;

  SeriesAncestry(ColdStore store, SeriesId id, List<Ancestor> ancestors) {
    this.store = store;
    chains =
        ancestors.stream()
            .map(one -> new Chain(one, ColdSeries.asStored(store.of(one.identity()), id)))
            .toList();
  }

  /** Takes the cluster's {@code removed_before}. An ancestor that is earlier is read no more. */
  void markRemovedBefore(long micros) {
    removedBeforeMicros = micros;
  }

  /**
   * A manifest with its holes filled from the ancestors' newest. It is for reading, and never
   * stored.
   */
  Manifest beneath(Manifest own, Function<ColdSeries, ColdSeries.Head> reading) {
    Manifest all = own;
    for (Chain chain : chains) {
      if (all.removed().frontierMicros() >= chain.ancestor.leftAtMicros()) {
        break;
      }
      Optional<Boundary> start = startWithout(chain.ancestor, all);
      if (start.isPresent()) {
        return all.with(all.epoch(), start.get());
      }
      all = fill(all, chain.ancestor, reading.apply(chain.series).stored());
    }
    return all;
  }

  /** Where the series begins, if all that the ancestor could add to it has been removed. */
  private Optional<Boundary> startWithout(Ancestor ancestor, Manifest newer) {
    long beforeMicros = removedBeforeMicros;
    return newer.spans().stream()
        .filter(span -> span.end().frontierMicros() >= ancestor.leftAtMicros())
        .map(Span::start)
        .findFirst()
        .filter(start -> ancestor.leftAtMicros() <= beforeMicros && start.isBefore(beforeMicros));
  }

  private Manifest fill(Manifest newer, Ancestor ancestor, Manifest older) {
    long until = Math.min(ancestor.until(), newer.epoch().partsFrom(older.epoch()));
    List<SpanRef> refs = older.refs().stream().map(ref -> ref.of(ancestor.identity())).toList();
    Boundary removed = newer.removed().orLater(removedOf(ancestor, older, until, newer));
    Manifest rest =
        new ManifestTree(store, older.with(refs, List.of(), List.of()).with(newer.epoch(), removed))
            .between(newer.spans(), until);
    return newer
        .with(
            Stream.concat(newer.refs().stream(), rest.refs().stream())
                .filter(ref -> ref.range().until() > removed.position())
                .sorted(Comparator.comparingLong(ref -> ref.range().from()))
                .toList(),
            Stream.concat(newer.superseded().stream(), rest.superseded().stream()).toList(),
            List.of())
        .with(newer.epoch(), removed);
  }

  /** An ancestor's {@code keep} takes nothing that it has never had, or that its heir has too. */
  private static Boundary removedOf(Ancestor ancestor, Manifest older, long until, Manifest newer) {
    Boundary theirs = older.removed();
    Boundary shared = theirs;
    if (until < theirs.position()) {
      shared =
          older.series().kind().positionsAreTimes()
              ? Boundary.ofTime(until)
              : new Boundary(
                  until,
                  Math.min(theirs.frontierMicros(), ancestor.leftAtMicros()),
                  Math.min(theirs.reachMicros(), ancestor.leftAtMicros()),
                  Hash.NONE);
    }
    long position = shared.position();
    return newer.spans().stream()
        .filter(span -> span.end().position() >= position)
        .map(Span::start)
        .findFirst()
        .orElse(shared)
        .orEarlier(shared);
  }

  /**
   * Applies the cluster's {@code keep} to the ancestors that have been declared ended in its
   * favour. It writes their next manifests, so their other readers see a removal, and no loss.
   *
   * @param removed as the cluster's own stored manifest has it
   * @param keptFromMicros nothing from this time on is deleted
   */
  void expire(Boundary removed, long keptFromMicros, long upload) {
    // A closed lane has no later edge.
    long removedMicros =
        removed.latestMicros() + (removed.frontierMicros() >= Micros.NEVER ? 1 : 0);
    long beforeMicros = Math.min(removedMicros, keptFromMicros);
    if (beforeMicros <= 0) {
      return;
    }
    for (Chain chain : chains) {
      if (!chain.series.store().heir().equals(OptionalInt.of(chain.ancestor.heir()))) {
        return;
      }
      for (int n = 0; n < MAX_MANIFESTS_AT_ONCE && expire(chain.series, beforeMicros, upload); ) {
        n++;
      }
    }
  }

  /** Returns whether it has written a manifest, whose garbage is still to be deleted. */
  private static boolean expire(ColdSeries series, long beforeMicros, long upload) {
    ColdStore theirs = series.store();
    ColdSeries.Head head = series.refresh();
    Manifest stored = head.stored();
    int deleted = 0;
    if (head.source() == ColdSeries.Source.READ) {
      stored.checkGarbage();
      for (String prefix : stored.garbage()) {
        theirs.list(stored.folder() + prefix, Integer.MAX_VALUE).forEach(theirs::delete);
        deleted++;
      }
      series.deleteOldManifests(head);
    }
    var index = new ManifestTree(theirs, stored.next(upload, deleted));
    Manifest next = index.removeBefore(index.lastEdgeBefore(beforeMicros), beforeMicros);
    next.checkHasAllOf(stored, List.of());
    if (next.equals(stored.next(upload, 0))) {
      return false;
    }
    byte[] description =
        series
            .newestSound(
                (manifest, rest) ->
                    Arrays.copyOfRange(
                        rest.array(), rest.position(), rest.position() + rest.remaining()))
            .orElse(new byte[0]);
    byte[] bytes =
        ColdStore.sealed(
            next.format(), new WireWriter().raw(next.toBytes()).raw(description).toBytes());
    theirs.create(series.manifestName(next.sequence()), bytes, bytes.length);
    return true;
  }
}
