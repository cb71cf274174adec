package io.tidemark.replay;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.wire.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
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

  /** One thread's way in. */
  static final class Inlet {
    private final ExternalSorter[] byPartition;

    private Inlet(ReplayResources resources) {
      byPartition = new ExternalSorter[resources.threads() * PARTITIONS_PER_THREAD];
      long budgetBytes = resources.sortBytes() / byPartition.length / resources.threads();
      Arrays.setAll(byPartition, unused -> new ExternalSorter(resources.scratch(), budgetBytes));
    }

    void add(SortKey row) throws IOException {
      long hash = LittleEndian.getLong(row.tail().array(), 0) & 0xFFFF_FFFFL;
      byPartition[(int) ((hash * byPartition.length) >>> Integer.SIZE)].add(row);
    }
  }

  private final ReplayResources resources;
  private final Map<Integer, Inlet> inlets = new ConcurrentHashMap<>();

  Shuffle(ReplayResources resources) {
    this.resources = resources;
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

  /** Each thread makes its own, so that no two write to the same cache line. */
  Inlet inlet(int thread) {
    return inlets.computeIfAbsent(thread, unused -> new Inlet(resources));
  }

  interface PartitionTask {
    void run(int thread, ExternalSorter.Source rows) throws IOException;
  }

  /** Takes out every partition, the largest first. */
  void drain(Workers workers, String stage, PartitionTask task) throws IOException {
    List<List<ExternalSorter>> largestFirst =
        IntStream.range(0, resources.threads() * PARTITIONS_PER_THREAD)
            .mapToObj(
                index -> inlets.values().stream().map(inlet -> inlet.byPartition[index]).toList())
            .sorted((a, b) -> Long.compare(rowsIn(b), rowsIn(a)))
            .toList();
    workers.begin(stage, largestFirst.stream().mapToLong(Shuffle::rowsIn).sum());
    workers.run(
        largestFirst.size(),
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
