package io.tidemark.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.PartitionSections;
import io.tidemark.time.Stamp;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Events on their way from entries, through a lane's feed and a relay, to an owner. */
class SectionsTest {
  private static final int PARTITIONS = 132;
  private static final long NOW = 1_800_000_000_000_000L;

  private final Random random = new Random(1);

  @Test
  void eachPartitionGetsItsEventsFromEntriesOfAnySizeAndEitherVersion() {
    for (int round = 0; round < 40; round++) {
      int first = random.nextInt(PARTITIONS);
      int holes = 1 + random.nextInt(50);
      PartitionSet wanted =
          PartitionSet.of(
              IntStream.range(round % 5 == 0 ? 0 : first, Math.min(PARTITIONS, first + 40))
                  .filter(partition -> random.nextInt(holes) > 0));
      List<Event> all = new ArrayList<>();
      List<LaneEntry> entries = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        List<Event> events = events(1 << random.nextInt(13), 3, random.nextBoolean());
        entries.add(random.nextInt(4) == 0 ? inRows(events) : inColumns(events));
        all.addAll(events);
      }
      MergedEvents relay = new MergedEvents(wanted);
      feed(entries, wanted, relay);
      List<List<SavedBatch>> merged = batchesOf(relay);

      for (int partition = wanted.first(); partition < wanted.end(); partition++) {
        int own = wanted.contains(partition) ? partition : -1;
        assertThat(
                merged.get(partition - wanted.first()).stream()
                    .flatMap(batch -> batch.toEvents().stream())
                    .sorted(Comparator.comparing(Event::id)))
            .isEqualTo(
                all.stream()
                    .filter(event -> partitionOf(event) == own)
                    .sorted(Comparator.comparing(Event::id))
                    .toList());
      }
    }
  }

  @Test
  void aLargeClustersSmallEntriesAreSmallerThanRowsAtEveryHopAndReachOwnersAsOneBlock() {
    for (int stamps : new int[] {4, 100}) {
      PartitionSet column = PartitionSet.of(IntStream.range(60, 66));
      MergedEvents relay = new MergedEvents(column);
      int fedBytes = 0;
      int rowBytes = 0;
      for (int lane = 0; lane < 20; lane++) {
        List<LaneEntry> entries = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
          List<Event> events = events(100, stamps, false);
          entries.add(inColumns(events));
          assertThat(entries.get(i).bytes().length).isLessThan(inRows(events).bytes().length);
          events.removeIf(event -> !column.contains(partitionOf(event)));
          rowBytes += inRows(events).bytes().length - LaneEntry.HEADER_BYTES;
        }
        fedBytes += feed(entries, column, relay);
      }
      List<List<SavedBatch>> merged = batchesOf(relay);

      assertThat(fedBytes).isLessThan(rowBytes);
      assertThat(merged).allMatch(batches -> batches.size() == 1);
      assertThat(merged.stream().mapToInt(batches -> batches.get(0).sizeBytes()).sum())
          .isLessThan(fedBytes);
    }
  }

  private static int feed(List<LaneEntry> entries, PartitionSet wanted, MergedEvents relay) {
    Slices out = new EntryCutter().cut(entries, wanted);
    for (PartitionSections section = sectionsOf(out); section.next(); ) {
      relay.add(section);
    }
    return out.sizeBytes();
  }

  private static List<List<SavedBatch>> batchesOf(MergedEvents relay) {
    List<List<SavedBatch>> byPartition = new ArrayList<>();
    for (Slices sections : relay.take()) {
      List<SavedBatch> batches = new ArrayList<>();
      for (PartitionSections section = sectionsOf(sections); section.next(); ) {
        batches.add(section.events());
      }
      byPartition.add(batches);
    }
    return byPartition;
  }

  private static PartitionSections sectionsOf(Slices bytes) {
    return new PartitionSections(bytes.toBytes(), 0, bytes.sizeBytes());
  }

  /** A key's digits are its partition. */
  private List<Event> events(int count, int stamps, boolean uneven) {
    long start = NOW + random.nextInt(60_000);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int partition = random.nextInt(uneven ? 1 + random.nextInt(PARTITIONS) : PARTITIONS);
      String key = "%05d%03d".formatted(random.nextInt(100_000), partition);
      String id = new UUID(random.nextLong(), random.nextLong()).toString();
      long earliest = start + 20_000L * (i * stamps / count) / stamps;
      Event event = i % 2 == 0 ? Event.signal(id, key) : Event.authorization(id, key, i);
      events.add(event.withStamp(new Stamp(earliest, earliest + 9_000)));
    }
    return events;
  }

  private static int partitionOf(Event event) {
    return Integer.parseInt(event.key().substring(5));
  }

  private static LaneEntry inColumns(List<Event> events) {
    EntryContent content = new EntryContent(PARTITIONS);
    events.forEach(event -> content.events().add(partitionOf(event), event));
    return new LaneEntry(content.writeTo(LaneEntry.header(0, 0, 0)).toBytes());
  }

  /** As version 1 wrote it. */
  private static LaneEntry inRows(List<Event> events) {
    EventWriter[] sections = new EventWriter[PARTITIONS];
    Arrays.setAll(sections, partition -> new EventWriter(0));
    events.forEach(event -> sections[partitionOf(event)].add(event));
    WireWriter out = LaneEntry.header(0, 0, 0);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      if (sections[partition].count() > 0) {
        out.varint(partition).bytes(sections[partition].toBytes());
      }
    }
    return new LaneEntry(out.toBytes());
  }
}
