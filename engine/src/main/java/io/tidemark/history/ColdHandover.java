package io.tidemark.history;

import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Gives up a series' old files, once the cold store is fit to have the only copy. It follows a
 * {@link ColdReview} in the same job, and asks for two things beside the manifest:
 *
 * <ul>
 *   <li>most of the series' nodes have reached this same store;
 *   <li>the objects are still there. They were read back when they were new, perhaps days ago.
 * </ul>
 */
final class ColdHandover {
  /** By this manifest, every running node has had the time to reach the store. */
  private static final long SHARED_FROM_SEQUENCE = 2;

  private final Catalog catalog;
  private final ColdStore store;
  private final ColdUsers users;

  /** The last listing. It has the objects of about ten uploads, which saves requests. */
  private List<String> listed = List.of();

  ColdHandover(Catalog catalog, ColdStore store, ColdUsers users) {
    this.catalog = catalog;
    this.store = store;
    this.users = users;
  }

  /**
   * Returns why some files stay, if an operator should know.
   *
   * @param localFromMicros the disk keeps all from this time on
   * @param nodes those that the layout names for the series
   */
  Optional<String> run(Manifest manifest, long localFromMicros, int[] nodes) throws IOException {
    users.sign();
    if (!users.includeMostOf(nodes)) {
      return Optional.of(
              "Most nodes have not reached this node's cold store, so it deletes no files. Give all the same setting cold, and check that a file: store is mounted.")
          .filter(unused -> manifest.sequence() >= SHARED_FROM_SEQUENCE);
    }
    Ranges absent = absent(manifest, localFromMicros);
    for (Range range : manifest.ranges().without(absent).list()) {
      while (catalog.removal().leaveFilesToColdStore(range, localFromMicros)) {
        // Each call takes a few files, since appends wait for it.
      }
    }
    return absent.list().stream()
        .findFirst()
        .map(
            range ->
                "The cold store has lost objects of %s %s, so this node keeps those files. Put the objects back."
                    .formatted(catalog.id(), range));
  }

  /** The pieces that lack an object, of those that begin before that time and are on the disk. */
  private Ranges absent(Manifest manifest, long beforeMicros) {
    ColdIndex index = new ColdIndex(store, manifest);
    Ranges both = catalog.coverage().local().within(manifest.ranges());
    Ranges absent = Ranges.NONE;
    for (long next = both.firstFrom(Micros.BEGINNING); next < both.end(); ) {
      ColdRef piece = index.pieceAt(next).orElseThrow();
      if (!piece.span().start().isBefore(beforeMicros)) {
        break;
      }
      if (!piece.isIdle() && !isListed(manifest.folder(), piece)) {
        listed = store.list(manifest.folder() + piece.neighbours(), Integer.MAX_VALUE);
        absent = isListed(manifest.folder(), piece) ? absent : absent.with(piece.range());
      }
      next = both.firstFrom(piece.range().until());
    }
    return absent;
  }

  private boolean isListed(String folder, ColdRef piece) {
    String prefix = folder + piece.objects().orElseThrow();
    return listed.stream().filter(name -> name.startsWith(prefix)).count() >= piece.parts();
  }
}
