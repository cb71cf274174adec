package io.tidemark.lane;

import io.tidemark.cluster.Proposal;
import io.tidemark.event.EventBatch;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.function.Consumer;

/**
 * Walks over runs of events that are each labelled with a partition, in an entry or a feed. Before
 * an entry's runs there may be proposals to change the cluster, which are for every node.
 */
public final class PartitionSections {
  /** In place of a partition: the section is one {@link Proposal}. */
  private static final int PROPOSAL = Integer.MAX_VALUE - 1;

  private final WireReader in;
  private int start;
  private int partition;
  private int offset;
  private int length;

  public PartitionSections(byte[] bytes, int offset, int length) {
    in = new WireReader(bytes, offset, length);
  }

  public static void write(WireWriter out, int partition, EventBatch events) {
    events.writeTo(out.varint(partition).varint(events.sizeBytes()));
  }

  public static void write(WireWriter out, Proposal proposal) {
    out.varint(PROPOSAL).bytes(proposal.writeTo(new WireWriter()).toBytes());
  }

  public static void write(Slices out, Proposal proposal) {
    WireWriter section = new WireWriter();
    write(section, proposal);
    out.add(section);
  }

  /** Moves to the next run of events. */
  public boolean next() {
    return next(proposal -> {});
  }

  /** The same, and hands over the proposals that it passes on the way. */
  public boolean next(Consumer<Proposal> onProposal) {
    while (in.remaining() > 0) {
      start = in.position();
      partition = in.below(Integer.MAX_VALUE);
      length = in.count();
      offset = in.skip(length);
      if (partition != PROPOSAL) {
        return true;
      }
      onProposal.accept(Proposal.read(new WireReader(in.array(), offset, length)));
    }
    return false;
  }

  /** Copies this section, with its label. */
  public void copyTo(WireWriter out) {
    out.raw(in.array(), start, in.position() - start);
  }

  /** Adds this section, with its label, and does not copy it. */
  public void addTo(Slices out) {
    out.add(in.array(), start, in.position() - start);
  }

  public EventBatch events() {
    return new EventBatch(in.array(), offset, length);
  }

  public int partition() {
    return partition;
  }

  public int length() {
    return length;
  }
}
