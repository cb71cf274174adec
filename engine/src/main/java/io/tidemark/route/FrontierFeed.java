package io.tidemark.route;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.lane.Frontier;
import io.tidemark.time.Micros;
import java.util.Optional;

/**
 * Feeds without partitions, which bring no events. They still bring the frontier, and pass the
 * proposals to change the members on to the change log. Closed until it is first opened.
 */
public final class FrontierFeed implements FeedSink {
  private final Feeds.Opener opener;
  private Optional<Feeds> feeds = Optional.empty();

  public FrontierFeed(Feeds.Opener opener) {
    this.opener = opener;
  }

  public void open(FeedPosition from) {
    close();
    feeds = Optional.of(opener.open(PartitionSet.NONE, from, this));
  }

  /** Empty while it is closed. */
  public Optional<Feeds> feeds() {
    return feeds;
  }

  public void close() {
    feeds.ifPresent(Feeds::close);
    feeds = Optional.empty();
  }

  @Override
  public void events(int partition, SavedBatch events) {}

  @Override
  public void frontier(Frontier frontier) {}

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
