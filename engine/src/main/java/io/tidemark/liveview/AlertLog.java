package io.tidemark.liveview;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Run;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.LiveView;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The alerts of one {@link ViewShard}: for each step that has any, a {@link Run} in the order of
 * their keys. An entry's key there is its number. Any job may use it.
 */
final class AlertLog {

  private static final int MOST_WINDOWS_AHEAD = 256;

  /** An alert's origin follows from its end, so it is not stored. */
  static final ViewResult.Origin UNSTORED = new ViewResult.Origin(0, List.of(), false);

  private final ViewScratch.Share scratch;
  private final NavigableMap<Long, Run> byEnd = new TreeMap<>();
  private long keptFromMicros;
  private long readerAtMicros = Long.MAX_VALUE;

  /** It will be given the alerts of all windows from that end on. */
  AlertLog(ViewScratch.Share scratch, long firstEndMicros) {
    this.scratch = scratch;
    keptFromMicros = firstEndMicros;
  }

  synchronized boolean keeps(long endMicros) {
    return endMicros >= keptFromMicros;
  }

  /** Whether it knows that no window with an end in that closed range has an alert. */
  synchronized boolean isQuiet(long fromMicros, long toMicros) {
    return keeps(fromMicros) && byEnd.subMap(fromMicros, true, toMicros, true).isEmpty();
  }

  /** The ends in that closed range of the windows that have alerts. */
  synchronized List<Long> endsWithin(long fromMicros, long toMicros) {
    return List.copyOf(byEnd.subMap(fromMicros, true, toMicros, true).keySet());
  }

  /** A reader has come to that end, so it must forget no later one. */
  synchronized void keepFrom(long endMicros) {
    readerAtMicros = endMicros;
  }

  /** Whether it has much that its reader has not come to. */
  synchronized boolean isFarAhead() {
    return byEnd.tailMap(readerAtMicros).size() > MOST_WINDOWS_AHEAD;
  }

  synchronized void clear() {
    keepFrom(Long.MAX_VALUE);
    forgetBefore(Long.MAX_VALUE);
  }

  synchronized void forgetBefore(long oldestMicros) {
    long endMicros = Math.min(oldestMicros, readerAtMicros);
    keptFromMicros = Math.max(keptFromMicros, endMicros);
    byEnd.headMap(endMicros).values().forEach(scratch::retire);
    byEnd.headMap(endMicros).clear();
  }

  private synchronized void add(long endMicros, Run run) {
    byEnd.put(endMicros, run);
  }

  private synchronized Map.@Nullable Entry<Long, Run> firstFrom(long endMicros) {
    return byEnd.ceilingEntry(endMicros);
  }

  /**
   * The next alerts, as finals, of the windows before {@code limit}. Empty if they are no longer
   * kept.
   */
  Optional<Answer.ViewResults> page(
      LiveView view, AlertPosition from, AlertPosition limit, long mostBytes)
      throws DamagedException {
    List<ViewResult> alerts = new ArrayList<>();
    long leftBytes = mostBytes;
    for (Map.Entry<Long, Run> window = firstFrom(from.endMicros());
        window != null && window.getKey() < limit.endMicros() && leftBytes > 0;
        window = firstFrom(window.getKey() + 1)) {
      ViewKey after = window.getKey() == from.endMicros() ? from.after() : null;
      ViewResult.Origin origin = view.originAt(window.getKey());
      Run.Cursor cursor =
          window
              .getValue()
              .read(after == null ? 0 : firstAfter(window.getValue(), after), Long.MAX_VALUE);
      while (leftBytes > 0 && cursor.next()) {
        alerts.add(alertAt(cursor).with(origin));
        leftBytes -= alerts.get(alerts.size() - 1).memoryBytes();
      }
    }
    AlertPosition next =
        leftBytes > 0 ? limit : AlertPosition.behind(alerts.get(alerts.size() - 1));
    return keeps(from.endMicros())
        ? Optional.of(new Answer.ViewResults(Status.FINAL, alerts, next, 0))
        : Optional.empty();
  }

  private static long firstAfter(Run run, ViewKey key) throws DamagedException {
    long low = 0;
    for (long high = run.count(); low < high; ) {
      long middle = (low + high) >>> 1;
      Run.Cursor cursor = run.read(middle, middle);
      if (cursor.next() && alertAt(cursor).key().compareTo(key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static ViewResult alertAt(Run.Cursor cursor) {
    return ViewResult.read(cursor.value(), Status.FINAL, UNSTORED);
  }

  /**
   * Takes one window's alerts in any order. Those that don't fit in memory are sorted on the disk.
   */
  final class Window implements AutoCloseable {
    private record Head(ViewResult alert, Run.Cursor rest) {}

    private final long endMicros;
    private final long mostBytes;
    private final List<ViewResult> unsorted = new ArrayList<>();
    private final List<Run> sorted = new ArrayList<>();
    private final WireWriter out = new WireWriter();
    private long bytes;
    private long count;

    Window(long endMicros, long mostBytes) {
      this.endMicros = endMicros;
      this.mostBytes = mostBytes;
    }

    void add(ViewKey key, AlertGrade grade, List<Bounds> values) throws IOException {
      add(new ViewResult(key, endMicros, Status.FINAL, grade, values, UNSTORED));
    }

    void add(ViewResult alert) throws IOException {
      unsorted.add(alert);
      count++;
      bytes += alert.memoryBytes();
      if (bytes > mostBytes) {
        spill();
      }
    }

    /** Adds them to the log, and returns how many there are. */
    long finish() throws IOException {
      spill();
      if (count > 0) {
        AlertLog.this.add(
            endMicros, sorted.size() == 1 ? sorted.remove(0) : scratch.write(this::merge));
      }
      return count;
    }

    @Override
    public void close() {
      sorted.forEach(scratch::retire);
    }

    private void spill() throws IOException {
      if (!unsorted.isEmpty()) {
        unsorted.sort(Comparator.comparing(ViewResult::key));
        sorted.add(
            scratch.write(
                run -> {
                  for (int number = 0; number < unsorted.size(); number++) {
                    write(number, unsorted.get(number), run);
                  }
                }));
        unsorted.clear();
        bytes = 0;
      }
    }

    private void merge(Run.Writer run) throws IOException {
      PriorityQueue<Head> heads =
          new PriorityQueue<>(Comparator.comparing(head -> head.alert().key()));
      for (Run part : sorted) {
        offer(part.read(0, Long.MAX_VALUE), heads);
      }
      for (long number = 0; !heads.isEmpty(); number++) {
        Head lowest = heads.remove();
        write(number, lowest.alert(), run);
        offer(lowest.rest(), heads);
      }
    }

    private static void offer(Run.Cursor cursor, PriorityQueue<Head> heads)
        throws DamagedException {
      if (cursor.next()) {
        heads.add(new Head(alertAt(cursor), cursor));
      }
    }

    private void write(long number, ViewResult alert, Run.Writer run) throws IOException {
      out.clear();
      alert.writeTo(out);
      run.add(number, 0, out.array(), 0, out.size());
    }
  }
}
