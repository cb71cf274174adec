package io.tidemark.history.cold;

import io.tidemark.history.Catalog;
import io.tidemark.history.Ranges;
import io.tidemark.history.cold.ReadBackCheck.Finding;
import io.tidemark.time.Micros;

/**
 * Looks for what the cold store has lost of one series. Once or twice in a period it lists a few
 * more of the pieces that the node has left to it, and each review reads back what is under
 * suspicion. Its calls block, and belong to the worker of the reviews.
 */
final class PieceScrubber {
  /** With a round every three minutes, 13 months take 12 days. */
  private static final int PIECES_A_ROUND = 32;

  /** Other series wait while these are listed. */
  private static final int PIECES_ON_REQUEST = 256;

  private final Catalog catalog;
  private final ColdSeries series;
  private final long maxBytes;
  private long listedFrom = Micros.NEVER;

  PieceScrubber(Catalog catalog, ColdSeries series, long maxBytes) {
    this.catalog = catalog;
    this.series = series;
    this.maxBytes = maxBytes;
  }

  /** Lists some of those positions out of turn, before a {@link #run}. Returns the rest. */
  Ranges list(Manifest manifest, ReadBackCheck proof, Ranges wanted) {
    Finding found = proof.list(wanted, PIECES_ON_REQUEST);
    series.damage().suspect(found.lost().without(series.damage().lost()));
    return wanted.within(manifest.ranges()).without(found.examined());
  }

  /** What is lost is read again at each step, since it may have been put back or replaced. */
  void run(Manifest manifest, ReadBackCheck proof, boolean scrubs) {
    KnownDamage damage = series.damage();
    damage.keepOnly(manifest.ranges().within(catalog.coverage().range()));
    if (scrubs) {
      damage.suspect(damage.suspects().isEmpty() ? damage.lost() : Ranges.NONE);
      Ranges left = catalog.coverage().cold().within(Micros.BEGINNING, listedFrom);
      Finding found = proof.list(left, PIECES_A_ROUND);
      damage.suspect(found.lost());
      long from = found.examined().firstFrom(Micros.BEGINNING);
      listedFrom = left.firstFrom(Micros.BEGINNING) < from ? from : Micros.NEVER;
    }
    Finding found = proof.read(damage.suspects(), PIECES_A_ROUND, maxBytes);
    Ranges news = found.lost().without(damage.lost());
    if (!news.isEmpty() && !series.refresh().usable().isSameReadingAs(manifest)) {
      // A later manifest may have had those objects deleted, with good reason.
      damage.settle(new Finding(found.sound(), Ranges.NONE));
      return;
    }
    damage.settle(found);
    // Harm seldom ends with one block, and an operator should have to accept a loss only once.
    damage.suspect(proof.piecesAround(news).without(damage.lost()));
  }
}
