package io.tidemark.query;

import io.tidemark.cluster.Schema;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ViewKey;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The alerts of a view's name in their order, through all of its versions. Its law: a subscription
 * from any position that another has given delivers exactly what that one would have gone on with.
 *
 * <p>It merges a chain of long polls for each partition. It holds at most one answer of each, and
 * asks for more only as its reader takes them. Only the owners say where a version ends, so a
 * reader whose schema is behind just waits there. Use it on the loop of its reads.
 */
public final class AlertSubscription implements Cancellable {
  /** The end of a subscription that has given all alerts of a name that no view has now. */
  public static final Answer.Invalid DROPPED = new Answer.Invalid("The view has been dropped.");

  /** An owner's answer for a view that has no window or alert as late as was asked for. */
  public static final Answer.Invalid OVER =
      new Answer.Invalid("The view had been replaced or dropped by then.");

  /**
   * What comes next.
   *
   * @param view the one that has these alerts
   * @param columns the one whose columns they have. That is an earlier one if {@code view} has no
   *     windows, and only closes that one's keys
   * @param takenBack null, unless the reader has come from a view that an accepted loss has taken
   *     back. It then has the ends of that view's alerts, which no later alert follows from
   * @param incomplete spans of window ends, among those of this batch, whose alerts may be missing
   *     or wrong after an accepted loss
   * @param position behind this batch
   * @param end null, unless the subscription is over
   */
  public record Batch(
      ViewOutline view,
      ViewOutline columns,
      List<ViewResult> alerts,
      @Nullable IncompleteSpan takenBack,
      List<IncompleteSpan> incomplete,
      AlertPosition position,
      @Nullable Answer end) {
    /** What the reader must be told before the alerts. */
    public Stream<IncompleteSpan> notices() {
      return Stream.concat(Stream.ofNullable(takenBack), incomplete.stream());
    }

    /** The position behind one of its alerts. */
    public AlertPosition behind(ViewResult alert) {
      return AlertPosition.behind(alert).in(view.id());
    }
  }

  private static final long AWAIT_SCHEMA_MICROS = 100 * Micros.MILLI;
  private static final long ALL_PAGES_BYTES = 16 << 20;
  private static final long LEAST_PAGE_BYTES = 16 << 10;

  private final HedgedReads reads;
  private ViewOutline view;
  private List<Poller> pollers;
  private AlertPosition position;
  private Cancellable pause = Cancellable.NOTHING;
  private @Nullable Consumer<Batch> reader;

  /**
   * A view may be late on a sound node, so reads of totals should not share {@code reads}.
   *
   * @param known any view that has had the name
   */
  public AlertSubscription(HedgedReads reads, ViewOutline known, AlertPosition from) {
    this.reads = reads;
    Schema schema = reads.layout().schema();
    position = from;
    String name = known.name();
    follow(
        from.nextView(schema, name).or(() -> ViewOutline.newest(schema, name)).orElse(known),
        schema);
  }

  private void follow(ViewOutline next, Schema schema) {
    view = next;
    position = position.in(next, schema);
    pollers =
        IntStream.of(view.partitions(reads.layout().partitions()))
            .mapToObj(partition -> new Poller(partition, position.in(0)))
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

  /** The one that it has come to. */
  public ViewOutline view() {
    return view;
  }

  /** Behind all that has been delivered. */
  public AlertPosition position() {
    return position;
  }

  /**
   * As far as is known here, no further alert has an earlier end. Never if the name was dropped.
   */
  public long nextEndMicros() {
    return position.nextEndMicros(reads.layout().schema(), view.name());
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
    // One partition may have come to a view's end while others still have alerts.
    Answer end =
        pollers.stream()
            .filter(poller -> poller.next.equals(reached))
            .flatMap(poller -> Stream.ofNullable(poller.end))
            .findFirst()
            .orElse(null);
    if (end == null) {
      pollers.forEach(Poller::askIfDrained);
    } else if (batch == null) {
      Answer last = OVER.equals(end) ? goOnWithNextView() : end;
      batch =
          last == null ? null : new Batch(view, view, List.of(), null, List.of(), position, last);
    }
    if (batch != null) {
      reader = null;
      done.accept(batch);
    }
  }

  /** Returns why it can't, or null. */
  private @Nullable Answer goOnWithNextView() {
    Schema schema = reads.layout().schema();
    boolean isKnown = schema.readable(view.name()).anyMatch(one -> one.id() == view.id());
    boolean isSchemaBehind = isKnown && schema.ended(view.id()).isEmpty();
    // An accepted loss may have taken the view back, and left an earlier one.
    Optional<ViewOutline> next =
        !isKnown
            ? position.in(0).nextView(schema, view.name())
            : schema
                .readable(view.name())
                .filter(one -> isSchemaBehind ? one.id() == view.id() : one.id() > view.id())
                .findFirst()
                .map(one -> ViewOutline.of(schema, one));
    if (next.isEmpty()) {
      return DROPPED;
    }
    stopAsking();
    follow(next.get(), schema);
    pause = reads.loop().schedule(isSchemaBehind ? AWAIT_SCHEMA_MICROS : 0, this::deliver);
    return null;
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
        long from = Math.max(poller.incompleteFromMicros, position.endMicros());
        long firstEnd = Math.max(view.firstEndMicros(), view.endFrom(from));
        // The next edge may lie among a later version's windows.
        boolean hasEnded = reads.layout().schema().ended(view.id()).isPresent();
        long until = hasEnded ? lastEnd + 1 : view.endFrom(lastEnd + 1);
        incomplete.add(new IncompleteSpan(Math.min(firstEnd, lastEnd), until, true));
        if (poller.next.equals(reached)) {
          poller.incompleteFromMicros = Micros.NEVER;
        }
      }
    }
    alerts.sort(Comparator.comparingLong(ViewResult::endMicros).thenComparing(ViewResult::key));
    IncompleteSpan takenBack = position.takenBack(view, reads.layout().schema());
    position = reached.in(view.id());
    return new Batch(
        view, columnsOf(alerts), alerts, takenBack, List.copyOf(incomplete), position, null);
  }

  private ViewOutline columnsOf(List<ViewResult> alerts) {
    if (alerts.isEmpty() || !alerts.get(0).isClosing()) {
      return view;
    }
    Schema schema = reads.layout().schema();
    return schema
        .readable(view.name())
        .filter(one -> one.id() < view.id() && one.newest().version() >= alerts.get(0).version())
        .findFirst()
        .map(one -> ViewOutline.of(schema, one))
        .orElse(view);
  }

  @Override
  public void cancel() {
    reader = null;
    stopAsking();
  }

  private void stopAsking() {
    pause.cancel();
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
        asking = reads.ask(new Query.Alerts(partition, view.id(), next), Micros.NEVER, this::check);
      }
    }

    /** A view that closes keys before its first edge may have had no window of its own. */
    private void check(Answer answer) {
      if (answer instanceof Answer.ViewResults page
          && !page.results().isEmpty()
          && page.results().get(0).isClosing()
          && page.results().get(0).endMicros() <= view.firstEndMicros()) {
        ViewKey key = page.results().get(0).key();
        asking =
            reads.ask(
                new Query.KeyOfView(partition, view.id(), key, Query.KeyOfView.CLOSING),
                Micros.SECOND,
                closing -> takeAs(closing, page));
      } else {
        take(answer);
      }
    }

    /** Closing alerts differ only in their keys. If two owners disagree, it asks for them again. */
    private void takeAs(Answer closing, Answer.ViewResults page) {
      if (closing instanceof Answer.ViewResults found
          && found.results().get(0).endMicros() == page.results().get(0).endMicros()) {
        ViewResult form = found.results().get(0).with(page.status());
        List<ViewResult> all = page.results().stream().map(one -> form.with(one.key())).toList();
        take(new Answer.ViewResults(page.status(), all, page.next(), page.completeBeforeMicros()));
      } else {
        asking =
            reads
                .loop()
                .schedule(
                    AWAIT_SCHEMA_MICROS,
                    () -> {
                      asking = null;
                      askIfDrained();
                    });
      }
    }

    private void take(Answer answer) {
      asking = null;
      if (answer instanceof Answer.ViewResults page) {
        alerts.addAll(page.results());
        incompleteFromMicros = page.isFinal() ? Micros.NEVER : next.endMicros();
        next = page.next();
      } else {
        end = answer;
      }
      deliver();
    }
  }
}
