package io.tidemark.lane;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.cluster.Proposal;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** What follows the header of a {@link LaneEntry}, while it is gathered. */
public final class EntryContent {
  private final PartitionRange partitions;
  private final List<Proposal> proposals = new ArrayList<>();
  private final EventColumns events = new EventColumns();
  private final SectionWriter sections = new SectionWriter();

  public EntryContent(int partitionCount) {
    partitions = new PartitionRange(0, partitionCount);
  }

  /** Add each event with its partition. */
  public EventColumns events() {
    return events;
  }

  public void add(Proposal proposal) {
    proposals.add(proposal);
  }

  public boolean isEmpty() {
    return events.count() == 0 && proposals.isEmpty();
  }

  public WireWriter writeTo(WireWriter out) {
    if (!isEmpty()) {
      out.raw(LaneEntry.COLUMNS_MARK);
      proposals.forEach(proposal -> PartitionSections.write(out, proposal));
      sections.write(events, partitions, partition -> true, out);
    }
    return out;
  }

  public void clear() {
    proposals.clear();
    events.clear();
  }
}
