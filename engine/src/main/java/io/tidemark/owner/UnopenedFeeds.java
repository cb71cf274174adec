package io.tidemark.owner;

import io.tidemark.route.Feeds;
import io.tidemark.time.Micros;

/** What is known of the lanes while the archive is still being read: nothing. */
enum UnopenedFeeds implements Feeds {
  FEEDS;

  @Override
  public long frontier() {
    return Micros.BEGINNING;
  }

  @Override
  public long completeAsOfMicros() {
    return Micros.BEGINNING;
  }

  @Override
  public long newestMicros() {
    return Micros.BEGINNING;
  }

  @Override
  public boolean caughtUp() {
    return false;
  }

  @Override
  public int[] heldBackBy() {
    return new int[0];
  }

  @Override
  public void close() {}
}
