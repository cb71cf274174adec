package io.tidemark.route;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.BlockWriter;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.RowOrder;
import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.lane.PartitionSections;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * The events that a relay has gathered for its next batch, by partition. A large section stays a
 * view of the message that brought it. Small and shared ones, of all lanes, become one block for
 * each partition, so that no owner meets the few events of each lane by themselves.
 */
final class MergedEvents {
  private static final int LABEL_BYTES = 16;
  private static final int MOST_HELD_EVENTS = 2 * BlockWriter.MAX_EVENTS;

  /** Columns that have grown beyond this, as with wide keys, are not kept for the next batch. */
  private static final int KEPT_BYTES = 512 << 10;

  /** Stands for each partition that has nothing. Nothing is ever added to it. */
  private static final Slices NONE = new Slices();

  private final PartitionSet partitions;
  private final PartitionRange range;
  private final BlockReader reader = new BlockReader();
  private final BlockWriter writer = new BlockWriter();
  private final RowOrder order = new RowOrder();
  private EventColumns few = new EventColumns();
  private Slices[] sections;

  MergedEvents(PartitionSet partitions) {
    this.partitions = partitions;
    range = new PartitionRange(partitions.first(), partitions.end());
    sections = none();
  }

  private Slices[] none() {
    Slices[] none = new Slices[range.size()];
    Arrays.fill(none, NONE);
    return none;
  }

  /** Returns about how many bytes it took. */
  int add(PartitionSections section) {
    if (!section.isShared() && !partitions.contains(section.partition())) {
      return 0;
    } else if (!section.isShared() && section.isLarge()) {
      section.addTo(sectionsOf(section.partition()));
    } else {
      section.read(reader, range, few);
      if (few.count() >= MOST_HELD_EVENTS) {
        regroup();
      }
    }
    return section.length();
  }

  private Slices sectionsOf(int partition) {
    int index = partition - range.first();
    if (sections[index].isEmpty()) {
      sections[index] = new Slices();
    }
    return sections[index];
  }

  /** Starts afresh, and returns the sections of each partition from the first to the last. */
  Slices[] take() {
    if (few.count() > 0) {
      regroup();
    }
    Slices[] taken = sections;
    sections = none();
    return taken;
  }

  private void regroup() {
    order.sort(few, range.first(), range.end());
    WireWriter blocks = new WireWriter(0);
    for (int i = 0; i < partitions.size(); i++) {
      int partition = partitions.get(i);
      blocks.clear();
      writer.write(few, order, partition, partition + 1, blocks);
      if (blocks.size() > 0) {
        WireWriter section = new WireWriter(LABEL_BYTES + blocks.size());
        PartitionSections.write(
            section, partition, new SavedBatch(blocks.array(), 0, blocks.size()));
        sectionsOf(partition).add(section);
      }
    }
    few = few.memoryBytes() > KEPT_BYTES ? new EventColumns() : few;
    few.clear();
  }
}
