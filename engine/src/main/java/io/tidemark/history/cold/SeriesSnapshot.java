package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.ClusterTimes;
import io.tidemark.history.Coverage;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.Span;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the cold store had of one series at one moment. Later uploads don't change it. Its calls
 * block, and throw as those of the {@link ColdStore} do.
 */
public final class SeriesSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(SeriesSnapshot.class);

  private final Manifest manifest;
  private final ColdStore store;
  private final ManifestReader reader;
  private final Coverage coverage;

  /** Reads the newest manifest, or the last sound one if that is damaged for good. */
  public SeriesSnapshot(ColdSeries series) {
    this(series.store(), newestOf(series), Ranges.NONE);
  }

  /** The same for a reader that is no node. */
  public static SeriesSnapshot of(ColdStore store, ColdStore.Description cluster, SeriesId id) {
    return new SeriesSnapshot(new ColdSeries(store, id, cluster));
  }

  private static Manifest newestOf(ColdSeries series) {
    ColdSeries.Head head = series.newest();
    if (head.source() == ColdSeries.Source.REBUILT) {
      LOG.warn("{} The one before it is used.", series.damaged(head).getMessage());
    }
    return head.usable();
  }

  private SeriesSnapshot(ColdStore store, Manifest manifest, Ranges lost) {
    this.store = store;
    this.manifest = manifest;
    reader = new ManifestReader(store, manifest);
    Coverage sound = manifest.coverage();
    for (Range range : lost.list()) {
      sound = sound.withGap(new Span(boundaryAt(range.from()), boundaryAt(range.until())));
    }
    coverage = sound;
  }

  /** The same, with a gap for all within those ranges that can't be read back. */
  public SeriesSnapshot without(Ranges suspects) {
    Ranges lost = new ReadBackCheck(store, manifest).lostOf(suspects);
    return new SeriesSnapshot(
        store, manifest, lost.with(coverage.gaps().within(manifest.ranges())));
  }

  /** Its holes are gaps. */
  public Coverage coverage() {
    return coverage;
  }

  public ClusterTimes clusterTimes() {
    return manifest.times();
  }

  /** For a position that the copy has, that follows one which it has, or at which it starts. */
  public Boundary boundaryAt(long position) {
    return position == manifest.removed().position()
        ? manifest.removed()
        : reader.boundaryAt(position);
  }

  /** The records of one block, from the first in that range on. None if the range has no more. */
  public List<HistoryRecord> firstRecordsIn(Range range) {
    Ranges wanted = coverage.present().within(range);
    return wanted.isEmpty()
        ? List.of()
        : reader.block(wanted.firstFrom(range.from())).decode().records().stream()
            .filter(record -> wanted.contains(record.position()))
            .toList();
  }
}
