package io.tidemark.query;

import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition's finals, for a {@link Subscription}: each answer says what to ask for next. */
final class FinalsPoller {
  /** The first window may be about to end, however long windows are. */
  private static final long FIRST_TIMEOUT_MICROS = Micros.SECOND;

  private final Subscription subscription;
  private final HedgedReads reads;
  private final Loop loop;
  private final long window;
  private final boolean takesIncomplete;
  private final Deque<ResultBlock> undelivered = new ArrayDeque<>();
  private Query.Finals query;
  private int owner;
  private @Nullable Cancellable asking;
  private long askedAtMicros;
  private Answer.@Nullable Lost lost;

  /** Whether the last answer's windows are. */
  private boolean isIncomplete;

  /** Those windows, until the listener has been told. */
  private @Nullable IncompleteSpan unannounced;

  /** When a window's final usually arrives: on the loop's clock, less the window's end. */
  private long usualLagMicros = Micros.NEVER;

  /** Whether the last answer was waited for. If not, it was old, and says little of the next. */
  private boolean waited;

  /** Before this, each window's {@linkplain Query.Vanished vanished} keys precede its finals. */
  private long shownBeforeMicros;

  /** The first window of the last answer whose vanished keys are still to be given, if any. */
  private long uncheckedMicros = Micros.NEVER;

  /** Gives the listener such keys, and goes on. */
  private @Nullable Runnable takingBack;

  FinalsPoller(
      Subscription subscription,
      HedgedReads reads,
      Query.Finals first,
      boolean takesIncomplete,
      long shownBeforeMicros) {
    this.shownBeforeMicros = shownBeforeMicros;
    this.subscription = subscription;
    this.reads = reads;
    this.loop = reads.loop();
    this.window = reads.layout().settings().windowMicros();
    this.query = first;
    this.takesIncomplete = takesIncomplete;
  }

  Query.Finals query() {
    return query;
  }

  /** The first window that has not been delivered. */
  long nextMicros() {
    if (unannounced != null) {
      return unannounced.fromMicros();
    }
    return Math.min(
        uncheckedMicros, undelivered.isEmpty() ? query.fromMicros() : undelivered.peek().window());
  }

  /**
   * The incomplete windows that it has come to and may not deliver, if any. It then asks no more.
   */
  Answer.@Nullable Lost lost() {
    return lost;
  }

  void ask() {
    askedAtMicros = loop.nowMicros();
    long dueIn =
        usualLagMicros == Micros.NEVER
            ? Math.min(window, FIRST_TIMEOUT_MICROS)
            : usualLagMicros + query.fromMicros() + window - askedAtMicros;
    asking =
        reads.follow(
            query, waited ? dueIn : Math.min(dueIn, HedgedRead.SLICE_MICROS), this::onAnswer);
  }

  void askIfIdle() {
    if (asking == null
        && lost == null
        && takingBack == null
        && undelivered.isEmpty()
        && subscription.mayAskFor(query.fromMicros())) {
      ask();
    }
  }

  private void onAnswer(Answer answer) {
    asking = null;
    if (answer instanceof Answer.Large large) {
      subscription.listener().onLarge(large.window());
      askForPage(large.window(), "", new ArrayList<>());
      return;
    }

    if (!(answer instanceof Answer.Blocks blocks)) {
      subscription.end(answer);
      return;
    }
    IncompleteSpan span = blocks.incomplete();
    if (span != null && !takesIncomplete) {
      lost = new Answer.Lost(query.fromMicros(), span.untilMicros());
      subscription.onLost();
      return;
    }
    take(blocks);
  }

  /**
   * An answer may have hundreds of windows, and each may take a query. So only the finals from
   * {@code fromMicros} on wait for this one, and a reader that leaves early has still moved on.
   */
  private void askForVanished(long fromMicros, String after) {
    long until = Math.min(shownBeforeMicros, query.fromMicros());
    if (fromMicros >= until || subscription.isCancelled()) {
      uncheckedMicros = Micros.NEVER;
      return;
    }
    uncheckedMicros = fromMicros;
    asking =
        reads.ask(
            new Query.Vanished(query.partition(), fromMicros, until, query.keys(), after),
            Query.Vanished.WAIT_MICROS,
            answer -> {
              asking = null;
              if (answer instanceof Answer.Page page) {
                takingBack = () -> takeBack(page);
              } else {
                shownBeforeMicros = Micros.BEGINNING;
                uncheckedMicros = Micros.NEVER;
              }
              deliver();
            });
  }

  private void takeBack(Answer.Page page) {
    ResultBlock zeros = page.block();
    if (zeros.bytes().length > 0) {
      subscription
          .listener()
          .onVanished(ProvisionalKeys.asProvisional(zeros, window), page.owner());
    }
    if (page.next() == null) {
      askForVanished(zeros.window() + window, "");
    } else {
      askForVanished(zeros.window(), page.next());
    }
  }

  private void take(Answer.Blocks blocks) {
    IncompleteSpan span = blocks.incomplete();
    long next = Math.min(blocks.nextMicros(), subscription.endMicros());
    List<ResultBlock> wanted =
        next == blocks.nextMicros()
            ? blocks.blocks()
            : blocks.blocks().stream().filter(block -> block.window() < next).toList();
    isIncomplete = span != null;
    unannounced =
        span == null ? null : new IncompleteSpan(query.fromMicros(), next, span.totalsToo());
    // Down at once and up slowly, so that one late window does not become the usual.
    long lag = loop.nowMicros() - blocks.nextMicros();
    usualLagMicros = Math.min(lag, usualLagMicros + (lag - usualLagMicros) / 16);
    waited = loop.nowMicros() - askedAtMicros > HedgedRead.SLICE_MICROS;
    owner = blocks.owner();
    undelivered.addAll(wanted);
    subscription.countUndelivered(ResultBlock.bytesOf(wanted));
    long from = query.fromMicros();
    query = new Query.Finals(query.partition(), next, query.stage(), query.keys());
    askForVanished(from, "");
    deliver();
    subscription.onAnswer();
  }

  /** Pages go by keys, so each may come from another owner. */
  private void askForPage(long start, String after, List<ResultBlock> earlier) {
    if (subscription.isCancelled()) {
      return;
    }
    asking =
        reads.ask(
            new Query.Page(query.partition(), start, query.keys(), after),
            Micros.NEVER,
            HedgedRead.SLICE_MICROS,
            answer -> {
              if (!(answer instanceof Answer.Page page)) {
                subscription.end(answer);
                return;
              }
              earlier.add(page.block());
              if (page.next() != null) {
                askForPage(start, page.next(), earlier);
              } else {
                onAnswer(asAnswer(page.owner(), join(earlier)));
              }
            });
  }

  private Answer asAnswer(int owner, ResultBlock whole) {
    long end = whole.window() + window;
    IncompleteSpan span =
        whole.stage().compareTo(query.stage()) >= 0
            ? null
            : new IncompleteSpan(whole.window(), end, whole.totalsStatus() != Status.FINAL);
    return new Answer.Blocks(owner, List.of(whole), end, span);
  }

  /** A loss may have been accepted between two pages. */
  private static ResultBlock join(List<ResultBlock> pages) {
    ByteBuffer all =
        ByteBuffer.allocate(
            Math.toIntExact(pages.stream().mapToLong(page -> page.bytes().length).sum()));
    pages.forEach(page -> all.put(page.bytes()));
    ResultBlock first = pages.get(0);
    Stage stage = pages.stream().map(ResultBlock::stage).min(Stage::compareTo).orElseThrow();
    return new ResultBlock(
        first.partition(),
        first.window(),
        stage,
        first.hasPairs(),
        all.array(),
        first.settled(),
        Micros.NEVER);
  }

  void wake() {
    loop.execute(this::deliver);
  }

  private void deliver() {
    Runnable due = takingBack;
    if (subscription.isFlowing() && due != null) {
      takingBack = null;
      due.run();
    }
    if (subscription.isFlowing() && unannounced != null) {
      IncompleteSpan span = unannounced;
      unannounced = null;
      subscription.listener().onIncompleteWindows(query.partition(), span);
    }
    while (subscription.isFlowing()
        && !undelivered.isEmpty()
        && undelivered.peek().window() < uncheckedMicros) {
      ResultBlock block = undelivered.remove();
      subscription.countUndelivered(-block.memoryBytes());
      if (isIncomplete) {
        subscription.listener().onIncomplete(block, owner);
      } else {
        subscription.listener().onFinal(block, owner);
      }
    }
    subscription.onProgress();
    askIfIdle();
  }

  void cancel() {
    if (asking != null) {
      asking.cancel();
    }
  }
}
