package io.tidemark.history.cold;

import io.tidemark.history.Catalog;
import io.tidemark.history.Context;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.cold.ColdSeries.Head;
import io.tidemark.host.SizeLimit;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The job that begins each round of a {@link ColdSync}. It finds the store to be one of three:
 *
 * <table>
 *   <caption>What follows for the node's files</caption>
 *   <tr><td>unknown: it fails, lacks a manifest, or does not fit this disk<td>the job throws
 *   <tr><td>not shared by most nodes<td>they stay
 *   <tr><td>shared<td>each goes when it is due, if it has just been read back
 * </table>
 */
final class ReviewJob {
  /**
   * What the loop knew when the job began.
   *
   * @param isFirst whether no manifest is known, so that one may be missing unnoticed
   * @param scrubs whether the {@link PieceScrubber} takes its next step
   * @param toList as {@link PieceScrubber#list}
   * @param signers the groups of which most must share the store. None if this node may not sign
   * @param mayEvict whether the node's other series allow it to give up files
   * @param toProve for a former node, as {@link LocalEviction#prove}. It leaves nothing to the
   *     store
   */
  record Order(
      ManifestComparison review,
      boolean isFirst,
      boolean scrubs,
      Ranges toList,
      List<int[]> signers,
      boolean mayEvict,
      Optional<Ranges> toProve,
      long nowMicros) {}

  /**
   * @param mendable what the store has lost, and this disk can replace
   * @param lostPages as {@link ManifestTree#without}
   * @param proven the part of {@code toProve} that has been read back
   * @param unlisted the part of {@code toList} that is left for the next job
   * @param hasMore whether another job should follow soon
   */
  record Outcome(
      Head head,
      Ranges mendable,
      List<Range> lostPages,
      Ranges proven,
      Ranges unlisted,
      boolean hasMore,
      Optional<String> whyFilesStay) {}

  private final Catalog catalog;
  private final ColdSeries series;
  private final SharingNodes users;
  private final PieceScrubber scrubber;
  private final long maxBytes;

  ReviewJob(Context context, Catalog catalog, SharingNodes users) {
    this.catalog = catalog;
    this.users = users;
    series = catalog.coldSeries().orElseThrow();
    maxBytes = context.host().tuning().get(SizeLimit.COLD_PIECE_BYTES);
    scrubber = new PieceScrubber(catalog, series, maxBytes);
  }

  Outcome run(Order order) throws IOException {
    ManifestComparison review = order.review;
    Head head = review.fit(order.isFirst ? series.newest() : series.refresh());
    Manifest manifest = head.usable();
    KnownDamage damage = series.damage();
    ReadBackCheck proof = new ReadBackCheck(series.store(), manifest);
    Ranges unlisted = scrubber.list(manifest, proof, order.toList);
    scrubber.run(manifest, proof, order.scrubs);
    review.takeBack(manifest, damage.lost());
    boolean isShared =
        !order.signers.isEmpty() && users.signAndFindMostOf(order.signers, order.nowMicros);
    boolean hasMore = order.toProve.isEmpty() && review.leaveGaps(manifest, proof, isShared);
    Ranges proven = Ranges.NONE;
    if (isShared && order.mayEvict) {
      var eviction = new LocalEviction(catalog, damage, proof, maxBytes);
      if (order.toProve.isPresent()) {
        proven = eviction.prove(manifest.ranges(), order.toProve.get());
      } else {
        hasMore |= eviction.leaveFiles(manifest.ranges(), review.localFromMicros());
      }
    }
    Ranges local = catalog.coverage().local();
    Ranges mendable = damage.lost().within(local);
    List<Range> lostPages = proof.lostPagesAbove(mendable);
    for (Range page : lostPages) {
      boolean hasAll = manifest.ranges().within(page).without(local).isEmpty();
      mendable = hasAll ? mendable : mendable.without(page);
    }
    Optional<String> why =
        Optional.of(
                "Most nodes have not reached this node's cold store lately, so it deletes no files. Give all the same setting cold, and check that a file: store is mounted.")
            .filter(unused -> !isShared && users.hasWaited(order.nowMicros));
    return new Outcome(
        head, mendable, lostPages, proven, unlisted, hasMore || !proven.isEmpty(), why);
  }
}
