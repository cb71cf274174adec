package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.KeyHash;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frames of one key's events, a batch at a time. See journal/a-result-for-each-event.md.
 *
 * <p>Between batches it keeps the totals of the last frame, and no event. So the next batch reads
 * only what lies near the two ends of its frames. If the distinct values don't fit in memory, it
 * keeps nothing, and reads the whole range once for each <em>slice</em> of their hashes.
 */
public final class Frames {
  /** All events of the key. */
  public interface Members {
    /**
     * Passes on, once each and in any order, those whose {@code earliest} is in that closed range.
     */
    void read(long fromMicros, long toMicros, Consumer<EventRecord> sink) throws IOException;
  }

  public interface Results {
    /** The totals are valid only during the call. */
    void accept(EventRecord subject, ViewTotals frame) throws IOException;
  }

  /**
   * The distinct values whose hashes have those bits under the mask. Sums go by the empty value.
   */
  private static final class Slice implements UnaryOperator<Partial.Terms> {
    final long mask;
    final long bits;
    private long firstHash;
    private boolean hasAny;

    /** Whether it has seen two hashes, and so can be divided. */
    boolean hasSeveral;

    Slice(long mask, long bits) {
      this.mask = mask;
      this.bits = bits;
    }

    @Override
    public Partial.Terms apply(Partial.Terms next) {
      if (mask == 0 && hasSeveral) {
        return next;
      }
      return (aggregate, roles, weight, value, offset, length) -> {
        long hash = length == 0 ? 0 : KeyHash.hash(value, offset, length);
        if ((hash & mask) == bits) {
          hasSeveral |= hasAny && hash != firstHash;
          firstHash = hasAny ? firstHash : hash;
          hasAny = true;
          next.accept(aggregate, roles, weight, value, offset, length);
        }
      };
    }

    List<Slice> halves() {
      return List.of(new Slice(2 * mask + 1, bits), new Slice(2 * mask + 1, bits | (mask + 1)));
    }
  }

  private static final int OWN_BYTES = 160;

  /** Its six cells, and its totals if they are put together from slices. */
  private static final int SUBJECT_BYTES = 900;

  private static final int BYTES_PER_AGGREGATE = 200;

  private final View view;
  private final long rangeMicros;
  private final long widestMicros;
  private ViewTotals totals;

  /** The event whose frame the totals are. While it is null, they are empty. */
  private @Nullable EventRecord last;

  /** No stamp is wider than {@code widestMicros}. */
  public Frames(View view, long widestMicros) {
    this.view = view;
    this.widestMicros = widestMicros;
    rangeMicros = requireNonNull(view.perEvent()).shape().rangeMicros();
    totals = new ViewTotals(view);
    if (rangeMicros < 2 * widestMicros) {
      throw new IllegalStateException(
          "The view %s looks back for less than two stamps.".formatted(view.name()));
    }
  }

  /** What an event takes while it is in a batch, beside distinct values. */
  public static long bytesInBatch(View view, EventRecord subject) {
    return SUBJECT_BYTES
        + (long) BYTES_PER_AGGREGATE * view.aggregates().size()
        + subject.sizeBytes();
  }

  /** To go on from its last frame, it needs no event with a lower {@code earliest}. */
  public long neededFromMicros() {
    return last == null ? Long.MAX_VALUE : last.earliest() - rangeMicros - widestMicros;
  }

  public long heapBytes() {
    return OWN_BYTES + totals.heapBytes() + (last == null ? 0 : last.sizeBytes());
  }

  /**
   * Gives each subject's frame, in any order. If it throws, it is of no further use.
   *
   * @param subjects some of the members, and at least one
   * @param mostBytes for distinct values
   */
  public void find(List<EventRecord> subjects, Members members, long mostBytes, Results results)
      throws IOException {
    if (last != null && Math.abs(subjects.get(0).latest() - last.latest()) > rangeMicros) {
      forget();
    }
    Slice all = new Slice(0, 0);
    if (tryToSweep(
        subjects, members, all, mostBytes, index -> results.accept(subjects.get(index), totals))) {
      return;
    }
    List<ViewTotals> wholes = subjects.stream().map(any -> new ViewTotals(view)).toList();
    WireWriter measures = new WireWriter();
    Visitor addUp =
        index -> {
          measures.clear();
          totals.writeMeasures(measures);
          wholes.get(index).addMeasures(new WireReader(measures.array()));
        };
    for (Deque<Slice> left = new ArrayDeque<>(all.halves()); !left.isEmpty(); ) {
      Slice slice = left.pop();
      forget();
      if (!tryToSweep(subjects, members, slice, mostBytes, addUp)) {
        slice.halves().forEach(left::push);
      }
    }
    forget();
    for (int index = 0; index < subjects.size(); index++) {
      results.accept(subjects.get(index), wholes.get(index));
    }
  }

  private void forget() {
    last = null;
    totals = new ViewTotals(view);
  }

  private interface Visitor {
    void visit(int subject) throws IOException;
  }

  /** Returns false, having visited none, if the slice has too many distinct values. */
  private boolean tryToSweep(
      List<EventRecord> subjects, Members members, Slice slice, long mostBytes, Visitor visitor)
      throws IOException {
    FrameCells cells = new FrameCells(subjects, last, totals, rangeMicros);
    boolean hasValues =
        view.aggregates().stream()
            .anyMatch(one -> !one.isOwn() && one.function() != Aggregate.Function.SUM);
    BooleanSupplier isFull = () -> hasValues && slice.hasSeveral && cells.valuesBytes() > mostBytes;
    Consumer<EventRecord> sink =
        member -> {
          if (!isFull.getAsBoolean()) {
            cells.add(member, hasValues ? slice : UnaryOperator.identity());
          }
        };
    long nearFrom = cells.extreme(FrameEdge.Time.EARLIEST, false) - widestMicros;
    long nearTo = cells.extreme(FrameEdge.Time.LATEST, true);
    if (last == null || nearTo - rangeMicros >= nearFrom) {
      members.read(nearFrom - rangeMicros, nearTo, sink);
    } else {
      members.read(nearFrom - rangeMicros, nearTo - rangeMicros, sink);
      members.read(nearFrom, nearTo, sink);
    }
    if (isFull.getAsBoolean()) {
      return false;
    }
    for (int index : cells.tour(subjects)) {
      EventRecord subject = subjects.get(index);
      cells.moveTo(subject);
      shiftItself(subject, slice, 1);
      visitor.visit(index);
      shiftItself(subject, slice, -1);
      last = subject;
    }
    return true;
  }

  /** An event is surely in its own frame, but its stamp shows that only if it is a point. */
  private void shiftItself(EventRecord subject, Slice slice, int sign) {
    if (subject.earliest() < subject.latest()) {
      subject.forEachTerm(slice.apply(totals.shifting(sign, FrameEdge.ENTERS_SURELY.roles)));
    }
  }
}
