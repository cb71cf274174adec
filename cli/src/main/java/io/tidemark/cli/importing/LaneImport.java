package io.tidemark.cli.importing;

import io.tidemark.batch.EventColumns;
import io.tidemark.event.Event;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Timing;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.owner.ArchiveBuilder;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Writes one lane, and the archives of the partitions whose records it has, to a scratch disk. */
final class LaneImport {
  private static final int MAX_ENTRY_BYTES = 256 << 10;
  private static final int ENTRIES_PER_FILE = 256;

  /** A reader that starts within an entry reads all of it. */
  private static final long MAX_ENTRY_MICROS = 60 * Micros.SECOND;

  /** In the host's time, which passes only while the shards have nothing to do but try again. */
  private static final long PATIENCE_MICROS = 60 * Micros.SECOND;

  private final OfflineHost host;
  private final Catalog lane;
  private final List<Catalog> archives = new ArrayList<>();
  private final ArchiveBuilder builder;
  private final EntryContent content;
  private final long endMicros;
  private long reachMicros = Micros.BEGINNING;

  LaneImport(OfflineHost host, int lane, int[] partitions, long endMicros) throws IOException {
    this.endMicros = endMicros;
    this.host = host;
    this.lane = Catalog.open(host.disk(), SeriesId.lane(lane));
    for (int partition : partitions) {
      Catalog archive = Catalog.open(host.disk(), SeriesId.archive(partition));
      archive.skipTo(Boundary.ofTime(endMicros));
      archives.add(archive);
    }
    content = new EntryContent(host.layout().partitions());
    builder = new ArchiveBuilder(host, archives);
    host.runTasks();
  }

  /** Returns the finished series. */
  List<Catalog> write(SortedRecords.Cursor records) throws IOException {
    EventColumns events = content.events();
    for (Event event = records.next(); event != null; event = records.next()) {
      long earliest = event.savedStamp().earliest();
      if (!content.isEmpty()
          && (events.roughSizeBytes() >= MAX_ENTRY_BYTES
              || earliest - events.earliest()[0] > MAX_ENTRY_MICROS)) {
        endEntry(earliest);
      }
      events.add(host.layout().partitionOf(event.key()), event);
      reachMicros = earliest;
    }
    endEntry(endMicros);
    workWhile(() -> archives.stream().anyMatch(one -> !one.coverage().gaps().isEmpty()));
    List<Catalog> all = Stream.concat(archives.stream(), Stream.of(lane)).toList();
    for (Catalog series : all) {
      series.closeFile();
    }
    return all;
  }

  private void endEntry(long frontierMicros) throws IOException {
    long number = lane.coverage().end().position() + 1;
    var entry =
        new LaneEntry(content.writeTo(LaneEntry.header(frontierMicros, reachMicros, 0)).toBytes());
    lane.append(List.of(new StoredEntry(number, 0, entry).toRecord()), number);
    if (number % ENTRIES_PER_FILE == 0) {
      lane.closeFile();
    }
    builder.take(content.events(), frontierMicros);
    content.clear();
    // The shards tidy up at each heartbeat.
    long tidiedAtMicros = host.nowMicros() + Timing.HEARTBEAT_MICROS;
    workWhile(() -> builder.isBehind() || host.hasTimerBefore(tidiedAtMicros + 1));
  }

  private void workWhile(BooleanSupplier condition) throws IOException {
    long untilMicros = host.nowMicros() + PATIENCE_MICROS;
    host.runWhile(() -> condition.getAsBoolean() && host.hasTimerBefore(untilMicros));
    if (condition.getAsBoolean()) {
      throw new IOException("The scratch folder takes no more. Name a larger one with --scratch.");
    }
  }
}
