package io.tidemark.owner.state;

import io.tidemark.owner.archive.Run;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Runs that are read together. They stay few, since the newest are merged whenever there are
 * several of like size, and each entry is written again only a few times.
 */
final class RunSet {
  private static final int FEWEST_MERGED = 4;

  private final long mostSpanMicros;
  private final Consumer<List<ScratchFile.Piece>> onUnused;

  /** Oldest first. The list is replaced, and never changed. */
  private List<Run> runs = List.of();

  private long heapBytes;

  /** No merge makes a run's times span much more than {@code mostSpanMicros}, or than they did. */
  RunSet(long mostSpanMicros, Consumer<List<ScratchFile.Piece>> onUnused) {
    this.mostSpanMicros = mostSpanMicros;
    this.onUnused = onUnused;
  }

  List<Run> runs() {
    return runs;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Puts a run in the place of others, or if there are none, at the end. */
  void replace(List<Run> merged, Run run) {
    List<Run> changed = new ArrayList<>(runs);
    int at = merged.stream().mapToInt(runs::indexOf).max().orElse(runs.size() - 1) + 1;
    if (run.count() > 0) {
      changed.add(at, run);
      heapBytes += run.heapBytes();
    }
    runs = changed;
    remove(merged::contains);
  }

  /** Puts in the place of a run one that has all of its pieces, and more. */
  void extend(Run run, Run longer) {
    runs = runs.stream().map(one -> one == run ? longer : one).toList();
    heapBytes += longer.heapBytes() - run.heapBytes();
  }

  void expireBefore(long timeMicros) {
    remove(run -> run.lastMicros() < timeMicros);
  }

  private void remove(Predicate<Run> unwanted) {
    for (Run run : runs) {
      if (unwanted.test(run)) {
        heapBytes -= run.heapBytes();
        onUnused.accept(run.pieces());
      }
    }
    runs = runs.stream().filter(unwanted.negate()).toList();
  }

  /** The runs that should become one, or none. */
  List<Run> toMerge() {
    return toMerge(runs);
  }

  /** The same among some of them. */
  List<Run> toMerge(List<Run> some) {
    int from = some.size();
    long count = 0;
    long first = Micros.NEVER;
    long last = Micros.BEGINNING;
    long mostMicros = mostSpanMicros;
    for (; from > 0 && (count == 0 || some.get(from - 1).count() <= 2 * count); from--) {
      Run run = some.get(from - 1);
      count += run.count();
      first = Math.min(first, run.firstMicros());
      last = Math.max(last, run.lastMicros());
      mostMicros = Math.max(mostMicros, (run.lastMicros() - run.firstMicros()) / 4 * 5);
      if (last - first > mostMicros) {
        break;
      }
    }
    return some.size() - from >= FEWEST_MERGED ? some.subList(from, some.size()) : List.of();
  }
}
