package io.tidemark.gossip;

import io.tidemark.cluster.Layout;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * How far the cluster has come, as far as this node has heard: one time for each row and each
 * column, never one for each node. Times only grow, so reports merge in any order and any number of
 * times. They are hints, and never stand in for data.
 */
public final class ClusterProgress {
  private long[] rowFrontiers = {};
  private final long[] columnsStored;

  public ClusterProgress(Layout layout) {

    columnsStored = new long[layout.columns()];

    Arrays.fill(columnsStored, Micros.BEGINNING);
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
