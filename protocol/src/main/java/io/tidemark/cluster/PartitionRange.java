package io.tidemark.cluster;

/** The partitions from {@code first} up to, but not including, {@code end}. */
public record PartitionRange(int first, int end) {
  public boolean contains(int partition) {
    return partition >= first && partition < end;
  }

  public int size() {
    return end - first;
  }
}
