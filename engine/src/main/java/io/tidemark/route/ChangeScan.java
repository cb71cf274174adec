package io.tidemark.route;

import io.tidemark.time.Micros;

/**
 * Where a feed without partitions ends. Such a feed is opened only so that the proposals in a
 * stretch of the lanes reach the change log, and it has no use for anything else.
 */
enum ChangeScan implements FeedSink {
  SINK;

  @Override
  public void events(int partition, byte[] bytes, int offset, int length) {}

  @Override
  public void frontier(long frontier) {}

  @Override
  public void removedBefore(long timeMicros) {}

  @Override
  public long backlogBytes() {
    return 0;
  }

  @Override
  public long workedBeforeMicros() {
    return Micros.NEVER;
  }

  @Override
  public long leadMicros() {
    return Micros.NEVER / 2;
  }

  @Override
  public long storedBeforeMicros() {
    return Micros.BEGINNING;
  }
}
