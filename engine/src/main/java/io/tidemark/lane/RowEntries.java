package io.tidemark.lane;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.event.EventBatch;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Reads entries of version 1, whose sections are {@code partition:varint length:varint rows}. The
 * hash chain covers their bytes, so they stay as they are on disk, and become columns on each read.
 */
final class RowEntries {
  private RowEntries() {}

  /** The proposals, and the sections of the wanted partitions. */
  static PartitionSections toColumns(WireReader in, PartitionRange wanted) {
    WireWriter out = new WireWriter(0);
    while (in.remaining() > 0) {
      int partition = in.natural();
      EventBatch content = EventBatch.read(in, in.count());
      if (partition == PartitionSections.PROPOSAL) {
        content.writeTo(out.varint(partition).varint(content.sizeBytes()));
      } else if (wanted.contains(partition)) {
        PartitionSections.write(out, partition, SavedBatch.ofRows(content));
      }
    }
    return new PartitionSections(out.array(), 0, out.size());
  }
}
