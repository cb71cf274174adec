package io.tidemark.query;

import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view's alerts in their order, merged from a chain of long polls for each partition. It holds at
 * most one answer of each, and asks for more only as its reader takes them. Use it on the loop of
 * its reads.
 */
public final class AlertSubscription implements Cancellable {
  /**
   * What comes next.
   *
   * @param incomplete spans of window ends, among those of this batch, whose alerts may be missing
   *     or wrong after an accepted loss
   * @param position a new subscription from here misses and repeats nothing
   * @param end null, unless the subscription is over, as when the view has been dropped
   */
  public record Batch(
      List<ViewResult> alerts,
      List<IncompleteSpan> incomplete,
      AlertPosition position,
      @Nullable Answer end) {}

  private static final long ALL_PAGES_BYTES = 16 << 20;
  private static final long LEAST_PAGE_BYTES = 16 << 10;

  private final HedgedReads reads;
  private final ViewOutline view;
  private final List<Poller> pollers;
  private AlertPosition position;
  private AlertPosition place;
  private @Nullable Consumer<Batch> reader;

  /** A view may be late on a sound node, so reads of totals should not share {@code reads}. */
  public AlertSubscription(HedgedReads reads, ViewOutline view, AlertPosition from) {
    this.reads = reads;
    this.view = view;
    AlertPosition wanted = from.within(view);
    AlertPosition start =
        wanted.endMicros() > view.sinceMicros()
            ? wanted
            : AlertPosition.before(view.sinceMicros() + 1);
    position = start;
    place = from.startIn(view, reads.layout().settings());
    pollers =
        IntStream.of(view.partitions(reads.layout().partitions()))
            .mapToObj(partition -> new Poller(partition, start))
            .toList();
  }

  /** What the alerts of one answer may take on the heap, for a view with so many shares. */
  public static long pageBytes(int shares) {
    return Math.max(LEAST_PAGE_BYTES, ALL_PAGES_BYTES / shares);
  }

  /** What the alerts take that it has and has not delivered. */
  public long heldBytes() {
    return pollers.stream()
        .flatMap(poller -> poller.alerts.stream())
        .mapToLong(ViewResult::memoryBytes)
        .sum();
  }

  public ViewOutline view() {
    return view;
  }

  /** Behind all that has been delivered. */
  public AlertPosition position() {
    return position;
  }

  /** The same among all views of its name. This is what a reader keeps. */
  public AlertPosition place() {
    return place;
  }

  /** Calls back once, in a later turn, when the position has moved. There may be no alerts. */
  public void next(Consumer<Batch> done) {
    reader = done;
    reads.loop().execute(this::deliver);
  }

  private void deliver() {
    Consumer<Batch> done = reader;
    if (done == null) {
      return;
    }
    AlertPosition reached =
        pollers.stream().map(poller -> poller.next).min(Comparator.naturalOrder()).orElseThrow();
    Batch batch = reached.compareTo(position) > 0 ? takeUpTo(reached) : null;
    // One partition may have come to a replaced view's end while others still have alerts.
    Answer end =
        pollers.stream()
            .filter(poller -> poller.next.equals(reached))
            .flatMap(poller -> Stream.ofNullable(poller.end))
            .findFirst()
            .orElse(null);
    if (end == null) {
      pollers.forEach(Poller::askIfDrained);
    }
    if (batch != null || end != null) {
      reader = null;
      done.accept(batch != null ? batch : new Batch(List.of(), List.of(), position, end));
    }
  }

  private Batch takeUpTo(AlertPosition reached) {
    List<ViewResult> alerts = new ArrayList<>();
    Set<IncompleteSpan> incomplete = new LinkedHashSet<>();
    long lastEnd = reached.endMicros() - (reached.after() == null ? 1 : 0);
    for (Poller poller : pollers) {
      while (!poller.alerts.isEmpty()
          && AlertPosition.behind(poller.alerts.element()).compareTo(reached) <= 0) {
        alerts.add(poller.alerts.remove());
      }
      if (poller.incompleteFromMicros <= lastEnd) {
        long firstEnd = view.endFrom(Math.max(poller.incompleteFromMicros, position.endMicros()));
        incomplete.add(
            new IncompleteSpan(Math.min(firstEnd, lastEnd), view.endFrom(lastEnd + 1), true));
        if (poller.next.equals(reached)) {
          poller.incompleteFromMicros = Micros.NEVER;
        }
      }
    }
    alerts.sort(Comparator.comparingLong(ViewResult::endMicros).thenComparing(ViewResult::key));
    position = reached;
    place = reached.in(view.id());
    return new Batch(alerts, List.copyOf(incomplete), reached, null);
  }

  @Override
  public void cancel() {
    reader = null;
    pollers.stream()
        .flatMap(poller -> Stream.ofNullable(poller.asking))
        .forEach(Cancellable::cancel);
  }

  private final class Poller {
    final int partition;
    final Deque<ViewResult> alerts = new ArrayDeque<>();
    AlertPosition next;

    /** From there up to {@link #next}, until that has been delivered. */
    long incompleteFromMicros = Micros.NEVER;

    @Nullable Cancellable asking;

    /** Why it has nothing beyond {@link #next}. */
    @Nullable Answer end;

    Poller(int partition, AlertPosition start) {
      this.partition = partition;
      next = start;
    }

    void askIfDrained() {
      if (asking == null
          && end == null
          && alerts.isEmpty()
          && incompleteFromMicros == Micros.NEVER) {
        asking = reads.ask(new Query.Alerts(partition, view.id(), next), Micros.NEVER, this::take);
      }
    }

    private void take(Answer answer) {
      asking = null;
      if (answer instanceof Answer.ViewResults page) {
        alerts.addAll(page.results());
        incompleteFromMicros = page.isFinal() ? Micros.NEVER : next.endMicros();
        // The next window may yet be cut short, so it asks for all after the last one.
        long endMicros = page.next().endMicros();
        boolean isAtNextStep = endMicros > next.endMicros() && endMicros == view.endFrom(endMicros);
        next = isAtNextStep ? page.next().earliest(view) : page.next();
      } else {
        end = answer;
      }
      deliver();
    }
  }
}
