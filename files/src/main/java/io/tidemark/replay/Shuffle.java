package io.tidemark.replay;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of each group together, in order. All threads add rows, each to sorters of its
 * own, and then each takes out whole partitions.
 *
 * <p>A row begins with a hash of its group. That chooses the partition, and lets most comparisons
 * end within four bytes, however long a prefix the groups' names share.
 */
final class Shuffle {
  /** More than one, so that the other threads can make up for a partition with a busy key. */
  private static final int PARTITIONS_PER_THREAD = 4;

  private static final int ROWS_PER_REPORT = 4096;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final List<List<ExternalSorter>> byPartition;

  Shuffle(ReplayResources resources) {
    int threads = resources.threads();
    int partitions = threads * PARTITIONS_PER_THREAD;
    long budgetBytes = resources.sortBytes() / partitions / threads;
    byPartition =
        Stream.generate(
                () ->
                    Stream.generate(() -> new ExternalSorter(resources.scratch(), budgetBytes))
                        .limit(threads)
                        .toList())
            .limit(partitions)
            .toList();
  }

  /** The fields from here to {@link #endGroup} name the row's group. */
  static SortKey beginGroup(SortKey row) {
    row.clear().tail().int32(0);
    return row;
  }

  static SortKey endGroup(SortKey row) {
    byte[] bytes = row.tail().array();
    ByteBuffer.wrap(bytes).putInt(0, HASHER.hashBytesToInt(bytes, 0, row.tail().size()));
    return row;
  }

  static SortKey.Fields fieldsOf(byte[] row) {
    var fields = new SortKey.Fields(row);
    fields.tail().skip(Integer.BYTES);
    return fields;
  }

  static boolean beginAlike(byte[] row, byte[] other, int length) {
    return row.length >= length
        && other.length >= length
        && Arrays.equals(row, 0, length, other, 0, length);
  }

  void add(int thread, SortKey row) throws IOException {
    int hash = ByteBuffer.wrap(row.tail().array()).getInt(0);
    byPartition.get(Math.floorMod(hash, partitions())).get(thread).add(row);
  }

  int partitions() {
    return byPartition.size();
  }

  interface PartitionTask {
    void run(int thread, ExternalSorter.Source rows) throws IOException;
  }

  /** Takes out every partition, the largest first. */
  void drain(Workers workers, String stage, PartitionTask task) throws IOException {
    var largestFirst =
        byPartition.stream().sorted((a, b) -> Long.compare(rowsIn(b), rowsIn(a))).toList();
    workers.begin(stage, byPartition.stream().mapToLong(Shuffle::rowsIn).sum());
    workers.run(
        partitions(),
        (thread, rank) ->
            task.run(thread, reporting(ExternalSorter.sorted(largestFirst.get(rank)), workers)));
  }

  private static long rowsIn(List<ExternalSorter> partition) {
    return partition.stream().mapToLong(ExternalSorter::added).sum();
  }

  private static ExternalSorter.Source reporting(ExternalSorter.Source rows, Workers workers) {
    return new ExternalSorter.Source() {
      private long taken;

      @Override
      public byte @Nullable [] next() throws IOException {
        if (++taken % ROWS_PER_REPORT == 0) {
          workers.advance(ROWS_PER_REPORT);
        }
        return rows.next();
      }
    };
  }
}
