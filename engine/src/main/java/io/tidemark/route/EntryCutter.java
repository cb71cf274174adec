package io.tidemark.route;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.BlockWriter;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Proposal;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.PartitionSections;
import io.tidemark.lane.SectionWriter;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts one relay's part out of a lane's entries. Large sections are passed on unread. The rest, of
 * all the entries, is written anew, so that a message has only the stamps that it needs, once.
 */
final class EntryCutter {
  private static final int HEAD_BYTES = 64;

  /** Each lane has a cutter, so columns that wide events have grown beyond this are not kept. */
  private static final int KEPT_BYTES = 256 << 10;

  private final BlockReader reader = new BlockReader();
  private final SectionWriter writer = new SectionWriter();
  private EventColumns few = new EventColumns();

  /** The entries' proposals, and their events of the wanted partitions. */
  Slices cut(List<LaneEntry> entries, PartitionSet wanted) {
    Slices out = new Slices();
    PartitionRange range = new PartitionRange(wanted.first(), wanted.end());
    Consumer<Proposal> passOn = proposal -> PartitionSections.write(out, proposal);
    few.clear();
    for (LaneEntry entry : entries) {
      PartitionSections section = entry.sections(range);
      while (section.next(passOn) && section.partition() < range.end()) {
        if (section.isLarge() && isAllWanted(section, wanted)) {
          section.addTo(out);
        } else if (section.isShared()
            ? section.endPartition() > range.first()
            : wanted.contains(section.partition())) {
          section.read(reader, range, few);
        }
        if (few.count() >= BlockWriter.MAX_EVENTS || few.roughSizeBytes() >= KEPT_BYTES) {
          flush(range, wanted, out);
        }
      }
    }
    flush(range, wanted, out);
    if (few.memoryBytes() > KEPT_BYTES) {
      few = new EventColumns();
    }
    return out;
  }

  private void flush(PartitionRange range, PartitionSet wanted, Slices out) {
    if (few.count() > 0) {
      WireWriter sections = new WireWriter(HEAD_BYTES + few.roughSizeBytes());
      writer.write(few, range, wanted::contains, sections);
      out.add(sections);
      few.clear();
    }
  }

  private static boolean isAllWanted(PartitionSections section, PartitionSet wanted) {
    int partition = section.partition();
    while (partition < section.endPartition() && wanted.contains(partition)) {
      partition++;
    }
    return partition == section.endPartition();
  }
}
