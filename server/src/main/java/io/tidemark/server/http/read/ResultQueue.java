package io.tidemark.server.http.read;

import io.tidemark.host.SizeLimit;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.LimitException;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.Caller;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that one subscriber is yet to be sent. Finals join it in the order of window and
 * partition, which is the same on every node; earlier stages join as they come, but never after a
 * later stage. When it is full its subscriptions pause. Use it only on the node's loop.
 *
 * <p>Subscriptions hold whole windows of all partitions. A window for which that is too much is
 * read a page at a time instead, and new subscriptions go on after it.
 */
final class ResultQueue implements Cancellable {
  private static final int FULL_BYTES = 1 << 20;
  private static final int FULL_BLOCKS = 1_024;
  private static final long WATCH_PERIOD_MICROS = 500 * Micros.MILLI;

  private static final long PAGE_BYTES = SizeLimit.RESULT_PAGE_BYTES.usual();

  /**
   * With these blocks, all finals of the windows before {@code completeBeforeMicros} are taken.
   * Those of them that are incomplete must be named before the blocks are sent.
   */
  record Taken(
      List<IncompleteSpan> incomplete, List<ComputedBlock> blocks, long completeBeforeMicros) {
    /**
     * Notes what it shows, and takes back the provisional results that it leaves without a final.
     */
    Taken withZerosFor(ProvisionalKeys<String> shown) {
      List<ComputedBlock> all = new ArrayList<>(blocks);
      for (ComputedBlock computed : blocks) {
        if (computed.block().settled() == Stage.FINAL) {
          shown.remove(computed.block());
        } else {
          shown.add(computed.block(), computed.by());
        }
      }
      incomplete.forEach(shown::markIncomplete);
      shown.takeBackBefore(
          completeBeforeMicros,
          (zeros, by) -> all.add(placeOfFinals(all, zeros.window()), new ComputedBlock(zeros, by)));
      return new Taken(incomplete, all, completeBeforeMicros);
    }

    /** No provisional result of a window comes after its first final. */
    private static int placeOfFinals(List<ComputedBlock> blocks, long window) {
      return (int)
          blocks.stream()
              .map(ComputedBlock::block)
              .takeWhile(block -> block.settled() != Stage.FINAL || block.window() < window)
              .count();
    }
  }

  private final EngineGateway engine;
  private final Caller caller;
  private final Lease lease;
  private final Interest interest;
  private final KeyFilter keys;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Queue<ComputedBlock> gathering =
      new PriorityQueue<>(
          Comparator.<ComputedBlock>comparingLong(each -> each.block().window())
              .thenComparingInt(each -> each.block().partition()));
  private final Map<Integer, Long> newestTotals = new HashMap<>();
  private final Map<Integer, Cancellable> countingPairs = new HashMap<>();
  private List<ComputedBlock> ready = new ArrayList<>();
  private int readyBytes;
  private long gatheringBytes;

  /** The windows that some partition has called incomplete, and that have not been taken yet. */
  private Windows incomplete = Windows.NONE;

  /** So that a window is not named again before each of its pages. */
  private @Nullable IncompleteSpan lastPagedSpan;

  /** What the blocks that were last taken need, until the next are asked for. */
  private long takenBytes;

  private long takerBytes;

  /** As {@link Interest#shownBefore}. */
  private long shownBeforeMicros;

  private long completeBeforeMicros;
  private long takenBeforeMicros;
  private @Nullable CompletableFuture<Taken> taker;
  private @Nullable Problem failure;
  private final Cancellable watchdog;

  /** The place in the first window that is not complete, while there are no subscriptions. */
  private @Nullable PageCursor pages;

  private long pagedUntilMicros;
  private @Nullable Cancellable askingForPage;

  /** When finals last came, or the subscriber was last the one to hold them up. */
  private long waitingSinceMicros;

  ResultQueue(
      EngineGateway engine,
      Interest interest,
      long fromMicros,
      long shownBeforeMicros,
      HttpCall call) {
    this.engine = engine;
    this.caller = call.caller();
    this.lease = call.lease();
    this.keys = interest.keys();
    this.completeBeforeMicros = engine.settings().windowOf(fromMicros);
    this.takenBeforeMicros = completeBeforeMicros;
    this.interest = interest;
    this.shownBeforeMicros = shownBeforeMicros;
    subscribe();
    waitingSinceMicros = engine.loop().nowMicros();
    watchdog = engine.loop().every(WATCH_PERIOD_MICROS, this::endIfBehind);
  }

  private void subscribe() {
    Position start = Position.at(completeBeforeMicros);
    subscriptions.add(
        new Subscription(engine.reads(caller), interest, start, shownBeforeMicros, new Finals()));
    if (interest.provisional()) {
      Interest totals =
          new Interest(Stage.TOTALS_FINAL, keys, false).withIncomplete().to(interest.toMicros());
      subscriptions.add(new Subscription(engine.reads(caller), totals, start, new FinalTotals()));
    }
  }

  private void unsubscribe() {
    subscriptions.forEach(Subscription::cancel);
    subscriptions.clear();
    countingPairs.values().forEach(Cancellable::cancel);
    gathering.clear();
    gatheringBytes = 0;
  }

  /** From the first window that is not complete, up to and including that one. */
  private void readInPages(long lastWindow) {
    unsubscribe();
    pagedUntilMicros = lastWindow + 1;
    beginPages();
  }

  private void beginPages() {
    pages =
        new PageCursor(engine.layout(), keys, completeBeforeMicros)
            .withVanishedBefore(shownBeforeMicros);
  }

  /** Or else each of them would be read in pages, after another try that finds no room. */
  private void skipEmptyWindows() {
    unsubscribe();
    Interest finals =
        new Interest(Stage.FINAL, keys, false).withIncomplete().to(interest.toMicros());
    Position start = Position.at(completeBeforeMicros);
    subscriptions.add(
        new Subscription(engine.reads(caller), finals, start, shownBeforeMicros, new Scout()));
  }

  private void onPage(PageCursor cursor, Answer answer) {
    askingForPage = null;
    waitingSinceMicros = engine.loop().nowMicros();
    if (cursor.isAtVanished()) {
      takeVanished(cursor, answer);
    } else if (answer instanceof Answer.Page page) {
      add(new ComputedBlock(page.block(), engine.name(page.owner())));
      cursor.pass(page);
      if (page.block().pairsStatus() == Status.INCOMPLETE) {
        long end = completeBeforeMicros + engine.settings().windowMicros();
        boolean totalsToo = page.block().totalsStatus() == Status.INCOMPLETE;
        var span = new IncompleteSpan(completeBeforeMicros, end, totalsToo);
        incomplete = span.equals(lastPagedSpan) ? incomplete : incomplete.with(span);
        lastPagedSpan = span;
      }
    } else {
      failure = EngineGateway.problemOf(answer);
    }
    if (cursor.isDone()) {
      completeBeforeMicros += engine.settings().windowMicros();
      beginPages();
    }
    handOver();
  }

  private void takeVanished(PageCursor cursor, Answer answer) {
    if (answer instanceof Answer.Page page) {
      ResultBlock zeros =
          ProvisionalKeys.asProvisional(page.block(), engine.settings().windowMicros());
      add(new ComputedBlock(zeros, engine.name(page.owner())));
      cursor.pass(page);
    } else {
      shownBeforeMicros = Micros.BEGINNING;
      beginPages();
    }
  }

  /** Only once the subscriber has been sent all that there is. */
  private void goOnFrom(PageCursor cursor) {
    if (completeBeforeMicros < pagedUntilMicros) {
      long waitMicros = cursor.isAtVanished() ? Query.Vanished.WAIT_MICROS : Micros.NEVER;
      askingForPage =
          engine.reads(caller).ask(cursor.query(), waitMicros, answer -> onPage(cursor, answer));
    } else {
      pages = null;
      subscribe();
    }
  }

  /**
   * All that is ready, as soon as anything is, or another window is complete.
   *
   * @param keptBytes what the taker keeps of earlier blocks
   */
  CompletableFuture<Taken> take(long keptBytes) {
    takerBytes = keptBytes;
    CompletableFuture<Taken> taken = new CompletableFuture<>();
    taker = taken;
    takenBytes = 0;
    handOver();
    return taken;
  }

  @Override
  public void cancel() {
    watchdog.cancel();
    unsubscribe();
    pages = null;
    if (askingForPage != null) {
      askingForPage.cancel();
    }
  }

  private void endIfBehind() {
    long now = engine.loop().nowMicros();
    if (taker == null) {
      waitingSinceMicros = now;
    }
    String why = engine.whyBehind(completeBeforeMicros, now - waitingSinceMicros);
    if (why != null && failure == null) {
      failure = new Problem(503, "behind", why + " Resume on another node, with Last-Event-ID.");
      cancel();
      handOver();
    }
  }

  private void handOver() {
    chargeForMemory();
    // After a failure, blocks may have been dropped, so the stream's place must not move past them.
    long before = failure == null ? completeBeforeMicros : takenBeforeMicros;
    if (taker != null && (!ready.isEmpty() || before > takenBeforeMicros)) {
      takenBeforeMicros = before;
      takenBytes = readyBytes + ResultChunks.workingBytes(ready);
      List<ComputedBlock> blocks = ready;
      ready = new ArrayList<>();
      readyBytes = 0;
      subscriptions.forEach(Subscription::resume);
      // A window's pages leave before it is complete, and it must be named before the first.
      long namedMicros =
          completeBeforeMicros + (pages == null ? 0 : engine.settings().windowMicros());
      List<IncompleteSpan> spans = incomplete.within(Micros.BEGINNING, namedMicros).spans();
      incomplete = incomplete.within(namedMicros, Micros.NEVER);
      taker.complete(new Taken(spans, blocks, before));
      taker = null;
    } else if (taker != null && failure != null) {
      taker.completeExceptionally(failure);
    } else if (taker != null && pages != null && askingForPage == null) {
      goOnFrom(pages);
    } else if (readyBytes >= FULL_BYTES || ready.size() >= FULL_BLOCKS) {
      subscriptions.forEach(Subscription::pause);
    }
  }

  /**
   * If there is no room even for a page, the stream ends. Its reader misses nothing, since it can
   * resume.
   */
  private void chargeForMemory() {
    // The room to print what waits is claimed now, so that taking it never needs more. By then the
    // subscriptions may be gone, and with them the way back to pages.
    long bytes = gatheringBytes + readyBytes;
    bytes += Math.max(takenBytes, ResultChunks.workingBytes(ready));
    for (Subscription subscription : subscriptions) {
      bytes += subscription.undeliveredBytes();
    }
    try {
      lease.resize(Resource.REPLY_BYTES, bytes + takerBytes);
    } catch (LimitException full) {
      boolean hasFirstWindow =
          Stream.concat(ready.stream(), gathering.stream())
              .anyMatch(each -> each.block().window() == takenBeforeMicros);
      ready.clear();
      readyBytes = 0;
      lease.resize(Resource.REPLY_BYTES, takenBytes);
      if (!subscriptions.isEmpty() && bytes > PAGE_BYTES + ResultChunks.workingBytes(PAGE_BYTES)) {
        completeBeforeMicros = takenBeforeMicros;
        if (hasFirstWindow) {
          readInPages(completeBeforeMicros);
        } else {
          skipEmptyWindows();
        }
      } else {
        cancel();
        failure = Problem.of(full);
      }
    }
  }

  private void add(ComputedBlock computed) {
    ready.add(computed);
    readyBytes += computed.block().bytes().length;
  }

  private void preview(ResultBlock block, int owner) {
    long totalsSent = newestTotals.getOrDefault(block.partition(), Micros.BEGINNING);
    if (block.settled() != Stage.FINAL
        && block.window() >= completeBeforeMicros
        && block.window() > totalsSent) {
      add(new ComputedBlock(block, engine.name(owner)));
      handOver();
    }
  }

  private void previewTotals(ResultBlock block, int owner) {
    if (block.settled() == Stage.TOTALS_FINAL) {
      preview(block, owner);
      newestTotals.merge(block.partition(), block.window(), Math::max);
    }
  }

  /** Incomplete results carry their status, and otherwise go the way of finals. */
  private abstract class PassingThrough implements Subscription.Listener {
    @Override
    public void onIncomplete(ResultBlock block, int owner) {
      onFinal(block, owner);
    }

    @Override
    public void onIncompleteWindows(int partition, IncompleteSpan windows) {
      incomplete = incomplete.with(windows).within(takenBeforeMicros, Micros.NEVER);
    }
  }

  private final class Finals extends PassingThrough {
    @Override
    public void onFinal(ResultBlock block, int owner) {
      gathering.add(new ComputedBlock(block, engine.name(owner)));
      gatheringBytes += block.bytes().length;
    }

    @Override
    public void onAnswer() {
      handOver();
    }

    @Override
    public void onLarge(long window) {
      readInPages(window);
      handOver();
    }

    @Override
    public void onVanished(ResultBlock zeros, int owner) {
      add(new ComputedBlock(zeros, engine.name(owner)));
      handOver();
    }

    @Override
    public void onProvisional(ResultBlock block, int owner) {
      if (block.settled() == Stage.PROVISIONAL) {
        preview(block, owner);
      }
    }

    @Override
    public void onCompleteBefore(long window) {
      completeBeforeMicros = window;
      waitingSinceMicros = engine.loop().nowMicros();
      while (!gathering.isEmpty() && gathering.peek().block().window() < window) {
        gatheringBytes -= gathering.peek().block().bytes().length;
        add(gathering.remove());
      }
      handOver();
    }

    @Override
    public void onEnd(Answer why) {
      failure = EngineGateway.problemOf(why);
      handOver();
    }
  }

  /** Keeps no block. It only finds the first window that may have one, for the pages to begin. */
  private final class Scout extends PassingThrough {
    private long firstMicros = Micros.NEVER;

    @Override
    public void onVanished(ResultBlock zeros, int owner) {
      onFinal(zeros, owner);
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {
      firstMicros = Math.min(firstMicros, block.window());
    }

    @Override
    public void onCompleteBefore(long window) {
      completeBeforeMicros = Math.min(firstMicros, window);
      onLarge(completeBeforeMicros);
    }

    @Override
    public void onLarge(long window) {
      waitingSinceMicros = engine.loop().nowMicros();
      readInPages(window);
      handOver();
    }

    @Override
    public void onEnd(Answer why) {
      failure = EngineGateway.problemOf(why);
      handOver();
    }
  }

  /** Owners leave the pairs out of these blocks for speed, so they are asked for afterwards. */
  private final class FinalTotals extends PassingThrough {
    @Override
    public void onFinal(ResultBlock block, int owner) {
      if (block.hasPairs()) {
        previewTotals(block, owner);
      } else if (block.settled() != Stage.FINAL && block.window() >= completeBeforeMicros) {
        var query = new Query.Window(block.partition(), block.window());
        countingPairs.getOrDefault(block.partition(), Cancellable.NOTHING).cancel();
        countingPairs.put(
            block.partition(),
            engine
                .windows(caller)
                .ask(owner, query, keys, counted -> previewTotals(counted, owner)));
      }
    }

    @Override
    public void onAnswer() {
      handOver();
    }

    /** The subscription to finals comes to that window too, and both begin anew after it. */
    @Override
    public void onLarge(long window) {
      subscriptions.remove(1).cancel();
    }

    /** The subscription to finals ends for the same reason, and tells the subscriber. */
    @Override
    public void onEnd(Answer why) {}
  }
}
