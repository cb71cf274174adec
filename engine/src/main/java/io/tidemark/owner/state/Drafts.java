package io.tidemark.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.owner.archive.PageSpill;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.time.Micros;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finals that were counted before the frontier came, and lie on the disk. In a stall most windows
 * have all their events long before that is known. Such a <em>draft</em> takes the place of the
 * window's totals, so that the stall's end leaves nothing to count.
 *
 * <p>A draft is <em>spoilt</em> when a copy that bears on its window begins or ceases to count. So
 * one that is still here when the frontier passes its reach is what a count would give then.
 */
final class Drafts {
  private static final int DRAFT_BYTES = 96;

  /** Finals in parts, which readers and the archive take from the disk as they are. */
  record SpilledFinals(WindowFinals inParts, List<PageSpill.Held> pieces) {
    long heapBytes() {
      return inParts.parts().stream()
          .mapToLong(part -> 2L * DRAFT_BYTES + part.lastKey().length)
          .sum();
    }
  }

  /** It exists from the moment at which its job is given the window's totals and pages. */
  static final class Draft {
    final long window;

    /** No copy with a higher {@code earliest} bears on it. */
    final long reachMicros;

    /** Null while its job runs. */
    @Nullable SpilledFinals finals;

    private Draft(long window, long reachMicros) {
      this.window = window;
      this.reachMicros = reachMicros;
    }
  }

  private final Settings settings;
  private final Consumer<List<PageSpill.Held>> onUnused;
  private final TreeMap<Long, Draft> byWindow = new TreeMap<>();
  private long heapBytes;

  Drafts(Settings settings, Consumer<List<PageSpill.Held>> onUnused) {
    this.settings = settings;
    this.onUnused = onUnused;
  }

  /** {@code lastLatest} is the highest {@code latest} of the window's authorizations. */
  Draft begin(WindowState window, long lastLatest) {
    Draft draft =
        new Draft(
            window.startMicros,
            Math.max(window.endMicros - 1, lastLatest + settings.withinMicros()));
    if (byWindow.put(draft.window, draft) != null) {
      throw new IllegalStateException(
          "Window %d would get a second draft.".formatted(draft.window));
    }
    heapBytes += DRAFT_BYTES;
    return draft;
  }

  /** Its job has ended, with null if the disk refused. It may have been spoilt meanwhile. */
  void end(Draft draft, @Nullable SpilledFinals finals) {
    if (byWindow.get(draft.window) != draft) {
      onUnused.accept(finals == null ? List.of() : finals.pieces());
    } else if (finals == null) {
      take(draft);
    } else {
      draft.finals = finals;
      heapBytes += finals.heapBytes();
    }
  }

  @Nullable Draft of(long window) {
    return byWindow.get(window);
  }

  /** The first window that has one, or {@code NEVER}. */
  long firstFrom(long timeMicros) {
    return Objects.requireNonNullElse(byWindow.ceilingKey(timeMicros), Micros.NEVER);
  }

  /** The caller must free its pieces. */
  void take(Draft draft) {
    byWindow.remove(draft.window);
    heapBytes -= bytesOf(draft);
  }

  /** Whether copies with no lower {@code earliest} can spoil any. It is quick. */
  boolean reachTo(long earliest) {
    return !byWindow.isEmpty() && byWindow.lastKey() >= firstThatMayReach(earliest);
  }

  /** Some copies have begun or ceased to count, whose stamps lie in this closed range. */
  void spoil(long earliest, long latest) {
    long lastWindow = latest + (settings.maxUncertaintyMicros() + 1) / 2 + settings.withinMicros();
    for (Iterator<Draft> each =
            byWindow
                .subMap(firstThatMayReach(earliest), true, lastWindow, true)
                .values()
                .iterator();
        each.hasNext(); ) {
      Draft draft = each.next();
      if (draft.reachMicros >= earliest) {
        each.remove();
        discard(draft);
      }
    }
  }

  private long firstThatMayReach(long earliest) {
    return earliest
        - settings.withinMicros()
        - settings.maxUncertaintyMicros()
        - settings.windowMicros();
  }

  /** Those windows will not be counted here. */
  void discardBefore(long window) {
    while (!byWindow.isEmpty() && byWindow.firstKey() < window) {
      discard(byWindow.pollFirstEntry().getValue());
    }
  }

  private void discard(Draft draft) {
    heapBytes -= bytesOf(draft);
    onUnused.accept(draft.finals == null ? List.of() : draft.finals.pieces());
  }

  private static long bytesOf(Draft draft) {
    return DRAFT_BYTES + (draft.finals == null ? 0 : draft.finals.heapBytes());
  }

  long heapBytes() {
    return heapBytes;
  }
}
