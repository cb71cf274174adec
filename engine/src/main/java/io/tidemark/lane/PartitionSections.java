package io.tidemark.lane;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.cluster.Proposal;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.function.Consumer;

/**
 * Walks over the sections of an entry or a feed. Each has the events of one partition, or is
 * <i>shared</i> by several neighbours that have few. Among them there may be proposals to change
 * the cluster, which are for every node.
 *
 * <pre>
 * firstPartition:varint  furtherPartitions:varint  length:varint  {@link SavedBatch}
 * </pre>
 */
public final class PartitionSections {
  /** In place of a partition: the section is the length and the bytes of one {@link Proposal}. */
  static final int PROPOSAL = Integer.MAX_VALUE - 1;

  /** Far more partitions than any cluster has. */
  static final PartitionRange ALL = new PartitionRange(0, 1 << 20);

  /** A smaller section is worth merging with others, since its blocks' heads are much of it. */
  private static final int LARGE_BYTES = 1024;

  private final WireReader in;
  private int start;
  private int partition;
  private int endPartition;
  private int offset;
  private int length;

  public PartitionSections(byte[] bytes, int offset, int length) {
    in = new WireReader(bytes, offset, length);
  }

  public static void write(WireWriter out, int partition, SavedBatch events) {
    events.writeTo(writeLabel(out, partition, partition + 1, events.sizeBytes()));
  }

  /** Begins a section of the partitions from {@code first} up to {@code end}. */
  static WireWriter writeLabel(WireWriter out, int first, int end, int lengthBytes) {
    return out.varint(first).varint(end - first - 1L).varint(lengthBytes);
  }

  public static void write(WireWriter out, Proposal proposal) {
    out.varint(PROPOSAL).bytes(proposal.writeTo(new WireWriter()).toBytes());
  }

  public static void write(Slices out, Proposal proposal) {
    WireWriter section = new WireWriter();
    write(section, proposal);
    out.add(section);
  }

  /** Moves to the next section with events. */
  public boolean next() {
    return next(proposal -> {});
  }

  /** The same, and hands over the proposals that it passes on the way. */
  public boolean next(Consumer<Proposal> onProposal) {
    while (in.remaining() > 0) {
      start = in.position();
      partition = in.natural();
      if (partition != PROPOSAL) {
        endPartition = partition + 1 + in.below(ALL.end() - partition);
        length = in.count();
        offset = in.skip(length);
        return true;
      }
      onProposal.accept(Proposal.read(new WireReader(in.bytes())));
    }
    return false;
  }

  /** Adds this section, with its label, and does not copy it. */
  public void addTo(Slices out) {
    out.add(in.array(), start, in.position() - start);
  }

  /** Of a section that is not shared. */
  public SavedBatch events() {
    if (isShared()) {
      throw new MalformedException("A section has several partitions where one belongs.");
    }
    return new SavedBatch(in.array(), offset, length);
  }

  /** Adds this section's events of the wanted partitions to the columns. */
  public void read(BlockReader reader, PartitionRange wanted, EventColumns into) {
    PartitionRange own = new PartitionRange(partition, endPartition);
    for (WireReader blocks = new WireReader(in.array(), offset, length); blocks.remaining() > 0; ) {
      reader.read(blocks, own, wanted, into);
    }
  }

  /** The first, if the section is shared. */
  public int partition() {
    return partition;
  }

  /** One more than its last partition. */
  public int endPartition() {
    return endPartition;
  }

  public boolean isShared() {
    return endPartition > partition + 1;
  }

  public boolean isLarge() {
    return length >= LARGE_BYTES;
  }

  public int length() {
    return length;
  }
}
