package io.tidemark.gossip;

import io.tidemark.cluster.Layout;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.Arrays;

/**
 * How far the cluster has come, as far as this node has heard: one time for each row and each
 * column, never one for each node. Times only grow, so reports merge in any order and any number of
 * times. They are hints, and never stand in for data.
 */
public final class Progress {
  private final long[] rowFrontiers;
  private final long[] columnsStored;

  public Progress(Layout layout) {
    rowFrontiers = new long[layout.rows()];
    columnsStored = new long[layout.columns()];
    Arrays.fill(rowFrontiers, Micros.BEGINNING);
    Arrays.fill(columnsStored, Micros.BEGINNING);
  }

  /** Every lane of the row has promised this. */
  public void rowReached(int row, long frontier) {
    rowFrontiers[row] = Math.max(rowFrontiers[row], frontier);
  }

  /** Each partition of the column has an owner that has stored all windows before this. */
  public void columnStored(int column, long time) {
    columnsStored[column] = Math.max(columnsStored[column], time);
  }

  public long rowFrontier(int row) {
    return rowFrontiers[row];
  }

  /** No window before this is unfinished anywhere. */
  public long storedBefore() {
    return Arrays.stream(columnsStored).min().orElseThrow();
  }

  void writeTo(Writer out) {
    write(rowFrontiers, out);
    write(columnsStored, out);
  }

  void merge(Reader in) {
    merge(rowFrontiers, in);
    merge(columnsStored, in);
  }

  private static void write(long[] times, Writer out) {
    long before = 0;
    for (long time : times) {
      out.zigzag(time - before);
      before = time;
    }
  }

  private static void merge(long[] times, Reader in) {
    long time = 0;
    for (int i = 0; i < times.length; i++) {
      time += in.zigzag();
      times[i] = Math.max(times[i], time);
    }
  }
}
