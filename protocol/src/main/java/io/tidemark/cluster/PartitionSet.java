package io.tidemark.cluster;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Any set of partitions. It never changes. */
public final class PartitionSet {
  public static final PartitionSet NONE = new PartitionSet(new BitSet());

  private final BitSet members;
  private final int[] ascending;

  private PartitionSet(BitSet members) {
    this.members = members;
    this.ascending = members.stream().toArray();
  }

  public static PartitionSet of(IntStream partitions) {
    return new PartitionSet(partitions.collect(BitSet::new, BitSet::set, BitSet::or));
  }

  public static PartitionSet of(PartitionRange range) {
    return of(IntStream.range(range.first(), range.end()));
  }

  public boolean contains(int partition) {
    return members.get(partition);
  }

  public int size() {
    return ascending.length;
  }

  /** The partition at a place in ascending order. */
  public int get(int index) {
    return ascending[index];
  }

  public IntStream stream() {
    return IntStream.of(ascending);
  }

  /** The lowest partition, or 0 if there is none. */
  public int first() {
    return ascending.length == 0 ? 0 : ascending[0];
  }

  /** One more than the highest partition, or 0 if there is none. */
  public int end() {
    return members.length();
  }

  public WireWriter writeTo(WireWriter out) {
    out.varint(ascending.length);
    stream().forEach(out::varint);
    return out;
  }

  /** Reads a set of partitions of a cluster that has {@code partitions} of them. */
  public static PartitionSet read(WireReader in, int partitions) {
    return of(IntStream.range(0, in.count()).map(unused -> in.below(partitions)));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionSet set && members.equals(set.members);
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  @Override
  public String toString() {
    return members.toString();
  }
}
