package io.tidemark.history.cold;

import io.tidemark.history.Catalog;
import io.tidemark.history.CatalogRemoval;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.Span;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Optional;

/**
 * The one place that lets the cold store stand for a file. It follows a {@link ManifestComparison}
 * in the same job, and only if most nodes {@linkplain SharingNodes share the store}. A file goes
 * only if all of its positions have just been read back. The rest of what is due waits for the next
 * job, once this one has read about {@code maxBytes}.
 */
record LocalEviction(Catalog catalog, KnownDamage damage, ReadBackCheck proof, long maxBytes) {
  /**
   * Gives up the files that lie wholly before a time. Returns whether more may be due.
   *
   * @param stored what the manifest has
   */
  boolean leaveFiles(Ranges stored, long beforeMicros) throws IOException {
    boolean hasLeftAny = false;
    for (Range range : stored.without(damage.lost().with(damage.suspects())).list()) {
      for (Span file : catalog.removal().firstFilesWithin(range, beforeMicros)) {
        if (hasLeftAny && proof.bytesRead() >= maxBytes) {
          return true;
        }
        if (readsBack(Ranges.of(file.range()))) {
          catalog.removal().leaveToColdStore(file);
          hasLeftAny = true;
        }
      }
    }
    return hasLeftAny;
  }

  /**
   * For a former node, whose files the proper nodes have partly left to the store. Returns the
   * start of those positions, as far as it has read them back.
   */
  Ranges prove(Ranges stored, Ranges wanted) throws IOException {
    Ranges left = wanted;
    for (int files = 0;
        !left.isEmpty()
            && files < CatalogRemoval.FILES_PER_DELETION
            && (files == 0 || proof.bytesRead() < maxBytes); ) {
      Optional<Range> file = catalog.fileAt(left.firstFrom(Micros.BEGINNING));
      Ranges next = left.within(file.orElse(left.list().get(0)));
      if (!next.without(stored.without(damage.lost())).isEmpty() || !readsBack(next)) {
        break;
      }
      left = left.without(next);
      files += file.isPresent() ? 1 : 0;
    }
    return wanted.without(left);
  }

  private boolean readsBack(Ranges positions) {
    Ranges lost = proof.lostOf(positions);
    damage.suspect(lost);
    return lost.isEmpty();
  }
}
