package io.tidemark.cli.audit;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import java.io.IOException;
import java.security.SecureRandom;

/** The distinct copies in the logs, counted or not, whose {@code earliest} lies in one window. */
public final class LoggedCopies {
  static final LoggedCopies NONE = new LoggedCopies(0, () -> () -> null);

  /**
   * A universal hash with a secret key, so that no forger can choose copies whose hashes add up.
   */
  private static final Hasher64 HASHER =
      Hashing.polymurHash2_0(new SecureRandom().nextLong(), new SecureRandom().nextLong());

  interface Listing {
    ExternalSorter.Source open() throws IOException;
  }

  private final long fingerprint;
  private final Listing listing;

  LoggedCopies(long fingerprint, Listing listing) {
    this.fingerprint = fingerprint;
    this.listing = listing;
  }

  static long fingerprintOf(CopyRow copy) {
    return copy.hash(HASHER);
  }

  static SortKey rowOf(long window, CopyRow copy) {
    return copy.attachTo(copy.sortByKey(new SortKey().number(window)));
  }

  /** The sum of their {@linkplain #fingerprintOf fingerprints}. */
  long fingerprint() {
    return fingerprint;
  }

  /** Their {@linkplain #rowOf rows} in order. It is slow, and may be called only once. */
  ExternalSorter.Source sorted() throws IOException {
    return listing.open();
  }
}
