package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Epoch;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.Span;
import io.tidemark.history.cold.ColdSeries.Head;
import io.tidemark.history.cold.ReadBackCheck.Finding;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.Optional;

/**
 * Holds one series' files against its newest manifest, and leaves to the cold store the gaps that
 * this disk need not fill. It runs in a {@link ReviewJob}, and throws {@link MalformedException} if
 * the two do not fit. Nothing is deleted then.
 *
 * @param localFromMicros the disk keeps all from this time on
 * @param keptFromMicros this node's {@code keep} has passed all before this time
 * @param emptyBeforeMicros the lane has no events before this frontier
 * @param wanted what the disk lacks, and is to copy if it can
 * @param unoffered the part of that which no other node offers
 */
record ManifestComparison(
    Catalog catalog,
    ColdSeries series,
    long localFromMicros,
    long keptFromMicros,
    long emptyBeforeMicros,
    Ranges wanted,
    Ranges unoffered) {
  /** Other series wait while these are listed. */
  private static final int PIECES_AT_ONCE = 1024;

  /** Returns the head without what is of another chain. */
  Head fit(Head found) throws IOException {
    if (!series.epoch().follows(found.stored().epoch())) {
      throw new MalformedException(
          "The cold store's %s was written after a loss that this node has not heard of. "
              .formatted(catalog.id()));
    }
    Head head = ofThisChain(found);
    Manifest manifest = head.usable();
    ManifestTree index = new ManifestTree(series.store(), manifest);
    takeBackWhatIsGone(manifest);
    if (keptFromMicros > Micros.BEGINNING && !catalog.coverage().cold().isEmpty()) {
      Boundary first = index.lastEdgeBefore(keptFromMicros);
      if (first.isBefore(keptFromMicros)
          && catalog.coverage().cold().contains(first.position() - 1)) {
        catalog.removeBefore(first);
      }
    }
    return head;
  }

  /**
   * What another node offers is copied, since the store may have lost it. The rest is left to the
   * store, as far as that lists its objects. Returns whether some is still to be listed.
   *
   * @param isShared whether the store may stand for files that have been set aside
   */
  boolean leaveGaps(Manifest manifest, ReadBackCheck proof, boolean isShared) throws IOException {
    KnownDamage damage = series.damage();
    Ranges lacking =
        catalog
            .coverage()
            .gaps()
            .within(manifest.ranges())
            .without(damage.lost().with(damage.suspects()))
            .without(isShared ? Ranges.NONE : catalog.doubtful());
    if (!lacking.isEmpty()) {
      Boundary local = new ManifestTree(series.store(), manifest).lastEdgeBefore(localFromMicros);
      lacking =
          lacking.within(
              Ranges.of(Micros.BEGINNING, local.position()).without(wanted).with(unoffered));
    }
    Finding found = proof.list(lacking, PIECES_AT_ONCE);
    Ranges unreadable = proof.lostOf(found.sound().within(catalog.doubtful()));
    damage.suspect(found.lost().with(unreadable));
    for (Range range : found.sound().without(unreadable).list()) {
      leaveToStore(manifest, range);
    }

    return !lacking.without(found.examined()).isEmpty();
  }

  /**
   * A hash commits to all before it, so the last position that both have shows whether the store
   * has this lane. It has another if all of the lane's disks went back unnoticed. Once a loss has
   * been accepted since, the store's is superseded from where the two part. So is one that ends
   * before its node was activated, since a reseating may have left those entries out.
   */
  private Head ofThisChain(Head head) throws IOException {
    Manifest manifest = head.usable();
    Ranges shared =
        catalog.coverage().local().within(manifest.ranges()).without(series.damage().lost());
    if (catalog.id().kind().positionsAreTimes()
        || shared.isEmpty()
        || agreesAt(manifest, shared.end())) {
      return head;
    }
    Range last = shared.newest().orElseThrow();
    ManifestReader cold = new ManifestReader(series.store(), manifest);
    if (!cold.boundaryAt(last.until()).isBefore(series.epoch().sinceMicros())
        && !manifest.coverage().end().isBefore(emptyBeforeMicros)) {
      throw otherEntries(last.until());
    }
    long low = last.from();
    for (long high = last.until(); high - low > 1; ) {
      long middle = (low + high) >>> 1;
      boolean agrees = agreesAt(manifest, middle);
      low = agrees ? middle : low;
      high = agrees ? high : middle;
    }
    return series.cutAt(head, low);
  }

  private boolean agreesAt(Manifest manifest, long position) throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      return reader
          .boundaryAt(position, position - 1)
          .equals(new ManifestReader(series.store(), manifest).boundaryAt(position));
    } catch (MalformedException e) {
      // If the store has lost that place, the next review compares an earlier one.
      Ranges place = Ranges.of(Range.at(position - 1));
      series
          .damage()
          .settle(new ReadBackCheck(series.store(), manifest).read(place, 1, Long.MAX_VALUE));
      throw e;
    }
  }

  private MalformedException otherEntries(long position) {
    return new MalformedException(
        "The cold store has other entries of %s than this node, up to entry %d. If the disks were restored, see 'tidemark recover --help'."
            .formatted(catalog.id(), position));
  }

  /** Only {@code keep}, an accepted loss and the mending of a lost page take from a manifest. */
  private void takeBackWhatIsGone(Manifest manifest) throws IOException {
    Ranges gone = catalog.coverage().cold().without(manifest.ranges());
    long cutFrom = manifest.sequence() == 0 ? Micros.NEVER : series.epoch().partsFrom(Epoch.FIRST);
    Ranges unexplained =
        gone.within(manifest.removed().position(), cutFrom)
            .without(new Ranges(manifest.superseded().stream().map(SpanRef::range).toList()));
    series.damage().noteManifest(!unexplained.isEmpty());
    if (!unexplained.isEmpty()) {
      throw new MalformedException(
          "The cold store lacks %s %s, which this node has left to it. Check the setting cold. If that history is lost for good, start the node once without it."
              .formatted(catalog.id(), unexplained.list().get(0)));
    }
    takeBack(manifest, gone);
  }

  /** Makes gaps of what the node has left to the store, within those ranges. */
  void takeBack(Manifest manifest, Ranges lost) throws IOException {
    for (Range range : catalog.coverage().cold().within(lost).list()) {
      catalog
          .removal()
          .takeBackFromColdStore(
              new Span(edgeAt(manifest, range.from()), edgeAt(manifest, range.until())));
    }
  }

  private void leaveToStore(Manifest manifest, Range range) {
    ManifestReader cold = new ManifestReader(series.store(), manifest);
    Span span = new Span(cold.boundaryAt(range.from()), cold.boundaryAt(range.until()));
    if (!catalog.removal().leaveGapToColdStore(span)
        && Ranges.of(range).without(catalog.coverage().gaps()).isEmpty()) {
      throw otherEntries(range.until());
    }
  }

  /** For an edge of what the disk has left to the store, or of what the store has. */
  private Boundary edgeAt(Manifest manifest, long position) {
    return catalog
        .coverage()
        .edgeAt(position)
        .or(() -> Optional.of(manifest.removed()).filter(edge -> edge.position() == position))
        .orElseGet(() -> new ManifestReader(series.store(), manifest).boundaryAt(position));
  }
}
