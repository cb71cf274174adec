package io.tidemark.liveview;

import io.tidemark.cluster.KeyHash;
import io.tidemark.result.ViewKey;
import io.tidemark.views.AlertScreen;

/**
 * The hash by which this run of a node sorts keys. Producers don't know its factor, so they can't
 * choose keys that crowd together.
 */
record KeyOrder(long factor) {
  int of(long keyHash) {
    return (int) ((keyHash * (factor | 1)) >>> (Long.SIZE - AlertScreen.HASH_BITS));
  }

  int of(ViewKey key) {
    return of(KeyHash.hash(key.bytes(), 0, key.bytes().length));
  }
}
