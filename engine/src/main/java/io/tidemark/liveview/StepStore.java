package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.owner.archive.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one {@link ViewShard}, as {@link Run}s of {@linkplain Entry entries}. An entry's key
 * there is its {@linkplain KeyOrder hash}, and its time is the number of its step.
 *
 * <p>Each step is kept by itself until it leaves the window, so that it can be read in one sweep
 * then. For reading one key, neighbouring steps are also merged into longer runs, so that a window
 * of any size lies in some dozens. Any job may use it.
 */
final class StepStore {
  private static final int MOST_MERGED = 64;

  /** A merge holds a buffer for each run, and a step that came in a rush may have thousands. */
  private static final int WIDEST_MERGE = 2 * MOST_MERGED;

  private static final int BYTES_BETWEEN_PAUSES = 2 << 20;

  /** The runs of some steps. */
  private static final class Span {
    final long firstStep;
    final long untilStep;
    final List<Run> runs = new ArrayList<>(1);

    /** How many of the first runs are the result of a merge. */
    int merged;

    /** In how many of the two maps it is. */
    int uses;

    Span(long firstStep, long untilStep, int uses) {
      this.firstStep = firstStep;
      this.untilStep = untilStep;
      this.uses = uses;
    }
  }

  /** A step that will not grow. */
  record Closed(long step, List<Run> runs) {}

  /** Runs that have exactly the partials before those positions. */
  record Published(SourcePositions positions, List<Run> runs) {}

  private record Merge(long firstStep, long untilStep, List<Run> runs, boolean isOfOneStep) {}

  private final ViewScratch.Share scratch;

  /** The steps that are in the window or have just left it, and have any entries. */
  private final NavigableMap<Long, Span> bySteps = new TreeMap<>();

  /** All that it keeps, by first step. */
  private final NavigableMap<Long, Span> forKeys = new TreeMap<>();

  private final NavigableSet<Long> stepsInPieces = new TreeSet<>();

  /** For each level of merging, how many steps a run has, and before which step it is done. */
  private final long[] widths;

  private final long[] mergedBefore;

  /** Those that have been added since it was given its {@link #positions}. */
  private final Set<Run> unpublished = new HashSet<>();

  private @Nullable SourcePositions positions;
  private long keptFromStep;
  private long copiedFromStep;
  private long sweptFromStep;
  private long closedBeforeStep;

  /**
   * It will be given all steps from {@code firstStep} on, or all that there are if it is {@code
   * whole}.
   */
  StepStore(ViewScratch.Share scratch, long stepsInWindow, long firstStep, boolean isWhole) {
    this.scratch = scratch;
    keptFromStep = isWhole ? Long.MIN_VALUE : firstStep;
    copiedFromStep = firstStep;
    sweptFromStep = firstStep;
    closedBeforeStep = firstStep;
    int levels = 1;
    for (long steps = MOST_MERGED; steps < stepsInWindow; steps *= MOST_MERGED) {
      levels++;
    }
    long factor = (long) Math.ceil(StrictMath.pow((double) stepsInWindow, 1.0 / levels));
    widths = LongStream.iterate(factor, width -> width * factor).limit(levels - 1).toArray();
    mergedBefore =
        LongStream.of(widths).map(width -> Math.floorDiv(firstStep, width) * width).toArray();
  }

  /** Where its runs lie. */
  ViewScratch.Share scratch() {
    return scratch;
  }

  synchronized void add(long step, Run run) {
    if (step < closedBeforeStep) {
      throw new IllegalStateException(
          "Step %d of a view would grow after its end.".formatted(step));
    }
    Span span = bySteps.computeIfAbsent(step, unused -> new Span(step, step + 1, 2));
    forKeys.put(step, span);
    if (!span.runs.isEmpty()) {
      stepsInPieces.add(step);
    }
    span.runs.add(run);
    if (positions != null) {
      unpublished.add(run);
    }
  }

  /**
   * It now has exactly the partials before those positions. Fresh reads see no later run until the
   * next call, and no merge takes one. With null it serves no fresh reads.
   */
  synchronized void publish(@Nullable SourcePositions reached) {
    positions = reached;
    unpublished.clear();
  }

  /** As they were last published. */
  synchronized @Nullable SourcePositions positions() {
    return positions;
  }

  /** As {@link #covering}, from that step on. Empty too while nothing is published. */
  synchronized Optional<Published> published(long firstStep) {
    SourcePositions reached = positions;
    return reached == null
        ? Optional.empty()
        : covering(firstStep, Long.MAX_VALUE)
            .map(
                runs ->
                    new Published(
                        reached, runs.stream().filter(run -> !unpublished.contains(run)).toList()));
  }

  /** The runs of those steps alone. All must still be kept by themselves. */
  synchronized List<Run> steps(long firstStep, long lastStep) {
    return runsOf(bySteps.subMap(firstStep, true, lastStep, true).values());
  }

  /**
   * Few runs that have those steps, and others too, oldest first. Empty if some are no longer kept.
   */
  synchronized Optional<List<Run>> covering(long firstStep, long lastStep) {
    if (firstStep < keptFromStep) {
      return Optional.empty();
    }
    Map.Entry<Long, Span> before = forKeys.floorEntry(firstStep);
    long from =
        before != null && before.getValue().untilStep > firstStep ? before.getKey() : firstStep;
    return Optional.of(runsOf(forKeys.subMap(from, true, lastStep, true).values()));
  }

  /**
   * The first closed step in that range that has entries, or else the last. Empty if the range's
   * first is not closed, or no longer kept by itself.
   */
  synchronized Optional<Closed> nextClosed(long fromStep, long untilStep) {
    long last = Math.min(untilStep, closedBeforeStep) - 1;
    if (fromStep < copiedFromStep || fromStep > last) {
      return Optional.empty();
    }
    long step = Math.min(last, requireNonNullElse(bySteps.ceilingKey(fromStep), last));
    return Optional.of(new Closed(step, steps(step, step)));
  }

  /** Whether the open step and the window before it are empty. */
  synchronized boolean isIdle() {
    return bySteps.ceilingKey(sweptFromStep) == null;
  }

  synchronized boolean keeps(long step) {
    return step >= keptFromStep;
  }

  /**
   * No earlier step will grow. Those before the other three are no longer swept, copied and read.
   */
  synchronized void advance(
      long openStep, long sweptFromStep, long copyFromStep, long readFromStep) {
    this.sweptFromStep = sweptFromStep;
    copiedFromStep = Math.max(copiedFromStep, copyFromStep);
    closedBeforeStep = openStep;
    keptFromStep = Math.max(keptFromStep, readFromStep);
    while (!bySteps.isEmpty() && bySteps.firstKey() < copiedFromStep) {
      release(bySteps.pollFirstEntry().getValue());
    }
    while (!forKeys.isEmpty() && forKeys.firstEntry().getValue().untilStep <= keptFromStep) {
      release(forKeys.pollFirstEntry().getValue());
    }
    stepsInPieces.headSet(sweptFromStep).clear();
  }

  void clear() {
    publish(null);
    advance(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  boolean needsMerge() {
    return nextMerge().isPresent();
  }

  /**
   * Does one merge, if any is due. One job at a time may call it. It runs {@code pause} now and
   * then, since a merge may take minutes. It tells {@code holds} what memory it will take.
   */
  boolean merge(boolean combines, LongConsumer holds, Runnable pause) throws IOException {
    Optional<Merge> due = nextMerge();
    if (due.isPresent()) {
      long readBytes =
          due.get().runs().stream().mapToLong(run -> run.cursorBytes(Combiner.ENTRY_BYTES)).sum();
      holds.accept(readBytes + Math.min(2 * readBytes, Combiner.MOST_BYTES));
      Run run =
          scratch.write(
              writer -> {
                Combiner combiner = new Combiner(combines, writer);
                long[] bytesSincePause = {0};
                Run.readMerged(
                    due.get().runs(),
                    (hash, step, entry, offset, length) -> {
                      combiner.add(hash, step, entry, offset, length);
                      bytesSincePause[0] += length;
                      if (bytesSincePause[0] >= BYTES_BETWEEN_PAUSES) {
                        bytesSincePause[0] = 0;
                        pause.run();
                      }
                    });
                combiner.flush();
              });
      install(due.get(), run);
    }
    return due.isPresent();
  }

  private synchronized Optional<Merge> nextMerge() {
    return dueMerge().filter(merge -> merge.runs().stream().noneMatch(unpublished::contains));
  }

  private Optional<Merge> dueMerge() {
    if (!stepsInPieces.isEmpty()) {
      Span span = requireNonNull(bySteps.get(stepsInPieces.first()));
      boolean isClosed = span.firstStep < closedBeforeStep;
      if (isClosed || span.runs.size() - span.merged >= MOST_MERGED) {
        int size = span.runs.size();
        boolean takesMerged =
            (isClosed || span.merged >= MOST_MERGED)
                && (size <= WIDEST_MERGE || size - span.merged < 2);
        int from = takesMerged ? 0 : span.merged;
        return Optional.of(
            new Merge(
                span.firstStep,
                span.untilStep,
                List.copyOf(span.runs.subList(from, Math.min(size, from + WIDEST_MERGE))),
                true));
      }
    }
    for (int level = 0; level < widths.length; level++) {
      for (Long next; (next = forKeys.ceilingKey(mergedBefore[level])) != null; ) {
        long from = Math.floorDiv(next, widths[level]) * widths[level];
        long until = from + widths[level];
        if (until > closedBeforeStep) {
          break;
        }
        Collection<Span> spans = forKeys.subMap(from, until).values();
        if (spans.size() > 1) {
          return Optional.of(new Merge(from, until, runsOf(spans), false));
        }
        mergedBefore[level] = until;
      }
    }
    return Optional.empty();
  }

  private synchronized void install(Merge merge, Run run) {
    Span step = bySteps.get(merge.firstStep());
    if (merge.isOfOneStep() ? step == null : merge.untilStep() <= keptFromStep) {
      scratch.retire(run);
    } else if (step != null && merge.isOfOneStep()) {
      int place = step.runs.indexOf(merge.runs().get(0));
      step.runs.subList(place, place + merge.runs().size()).clear();
      merge.runs().forEach(scratch::retire);
      step.runs.add(place, run);
      step.merged = place + 1;
      if (step.runs.size() == 1) {
        stepsInPieces.remove(step.firstStep);
      }
    } else {
      Map<Long, Span> replaced = forKeys.subMap(merge.firstStep(), merge.untilStep());
      replaced.values().forEach(this::release);
      replaced.clear();
      Span span = new Span(merge.firstStep(), merge.untilStep(), 1);
      span.runs.add(run);
      forKeys.put(span.firstStep, span);
    }
  }

  private void release(Span span) {
    if (--span.uses == 0) {
      span.runs.forEach(scratch::retire);
    }
  }

  private static List<Run> runsOf(Collection<Span> spans) {
    return spans.stream().flatMap(span -> span.runs.stream()).toList();
  }
}
