package io.tidemark.gossip;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * How far the cluster has come, as far as this node has heard: one time for each row and each
 * column, never one for each node. Times only grow, so reports merge in any order and any number of
 * times. They are hints, and never stand in for data.
 */
public final class ClusterProgress {
  private static final StateFile<List<Long>> FILE =
      new StateFile<>(
          "progress/stored",
          in -> in.list(Micros::read),
          (times, out) -> out.list(times, WireWriter::int64));

  private long[] rowFrontiers = {};
  private final long[] columnsStored;

  public ClusterProgress(Layout layout) {

    columnsStored = new long[layout.columns()];

    Arrays.fill(columnsStored, Micros.BEGINNING);
  }

  /**
   * Blocks while it reads from the disk how far each column's windows are stored, and saves that
   * from then on. Gossip forgets it when all nodes stop at once, and a partition whose owners have
   * no archive yet would then be computed from the start of history. A file that is old, missing or
   * damaged only makes such a replay longer.
   */
  public static ClusterProgress open(Host host) throws IOException {
    ClusterProgress progress = new ClusterProgress(host.layout());
    long[] stored = progress.columnsStored;
    FILE.read(host.disk())
        .filter(times -> times.size() == stored.length)
        .ifPresent(
            times -> Arrays.setAll(stored, column -> Math.max(stored[column], times.get(column))));
    StateSaver<List<Long>> saver = new StateSaver<>(host, FILE);
    host.loop().every(10 * Timing.REFRESH_MICROS, () -> saver.save(LongList.of(stored)));
    return progress;
  }

  /** Every lane of the row has promised this. */
  public void rowReached(int row, long frontier) {
    growTo(row + 1);
    rowFrontiers[row] = Math.max(rowFrontiers[row], frontier);
  }

  /** Each partition of the column has an owner that has stored all windows before this. */
  public void columnStored(int column, long time) {
    columnsStored[column] = Math.max(columnsStored[column], time);
  }

  /** Each partition of the column has had an owner that stored all windows before this. */
  public long storedBeforeMicros(int column) {
    return columnsStored[column];
  }

  public long rowFrontier(int row) {
    return row < rowFrontiers.length ? rowFrontiers[row] : Micros.BEGINNING;
  }

  /** Every lane has promised this, as some owner has seen. */
  public long frontier() {
    return Arrays.stream(rowFrontiers).min().orElse(Micros.BEGINNING);
  }

  /** No window before this is unfinished anywhere. */
  public long storedBeforeMicros() {
    return Arrays.stream(columnsStored).min().orElseThrow();
  }

  void writeTo(WireWriter out) {
    write(rowFrontiers, out.varint(rowFrontiers.length));
    write(columnsStored, out);
  }

  void merge(WireReader in) {
    int rows = in.count();
    growTo(rows);
    merge(rowFrontiers, rows, in);
    merge(columnsStored, columnsStored.length, in);
  }

  /** Rows are added as nodes join, and a peer may know of more than this node does. */
  private void growTo(int rows) {
    int known = rowFrontiers.length;
    if (rows > known) {
      rowFrontiers = Arrays.copyOf(rowFrontiers, rows);
      Arrays.fill(rowFrontiers, known, rows, Micros.BEGINNING);
    }
  }

  private static void write(long[] times, WireWriter out) {
    long before = 0;
    for (long time : times) {
      out.zigzag(time - before);
      before = time;
    }
  }

  private static void merge(long[] times, int count, WireReader in) {
    long time = 0;
    for (int i = 0; i < count; i++) {
      time += in.zigzag();
      times[i] = Math.max(times[i], time);
    }
  }
}
