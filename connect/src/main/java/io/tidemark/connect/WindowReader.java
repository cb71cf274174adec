package io.tidemark.connect;

import static java.util.Objects.requireNonNullElseGet;

import io.tidemark.client.ResultStream;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Names;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A subscription that another thread reads a window at a time. It pauses while that one lags. */
final class WindowReader implements Subscription.Listener {
  private static final int WINDOWS_AHEAD = 4;

  /** One window's blocks, and the spans of incomplete windows that begin with it. */
  record Window(List<ResultBlock> blocks, List<IncompleteSpan> incomplete) {
    Window() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    /** In order of key. */
    List<Result> results() {
      return blocks.stream()
          .flatMap(block -> block.toList().stream())
          .sorted(Comparator.comparing(Result::key, Names.ORDER))
          .toList();
    }
  }

  private final NavigableMap<Long, Window> partial = new TreeMap<>();
  private final BlockingQueue<Window> whole = new LinkedBlockingQueue<>();
  private final CompletableFuture<ResultStream> stream = new CompletableFuture<>();
  private volatile long completeBeforeMicros;
  private volatile @Nullable Answer end;

  private WindowReader() {}

  static WindowReader subscribe(TidemarkClient client, Stage stage, long fromMicros) {
    WindowReader windows = new WindowReader();
    windows.stream.complete(
        client.subscribe(
            new Interest(stage, KeyFilter.ALL, false).withIncomplete(),
            Position.at(fromMicros),
            windows));
    return windows;
  }

  /** The next window, or an empty one if it does not come soon. */
  Window next() throws InterruptedException {
    if (whole.size() < WINDOWS_AHEAD) {
      stream.join().resume();
    }
    return requireNonNullElseGet(whole.poll(200, TimeUnit.MILLISECONDS), Window::new);
  }

  /** Why no more windows will come, or null. */
  @Nullable Answer end() {
    Answer why = end;
    return whole.isEmpty() ? why : null;
  }

  /** {@link #next} has given all results of the windows before this. 0 says nothing. */
  long takenBeforeMicros() {
    long window = completeBeforeMicros;
    return whole.isEmpty() ? window : 0;
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    at(block.window()).blocks().add(block);
  }

  @Override
  public void onIncomplete(ResultBlock block, int owner) {
    onFinal(block, owner);
  }

  @Override
  public void onIncompleteWindows(int partition, IncompleteSpan windows) {
    at(windows.fromMicros()).incomplete().add(windows);
  }

  private Window at(long start) {
    return partial.computeIfAbsent(start, unused -> new Window());
  }

  @Override
  public void onCompleteBefore(long window) {
    whole.addAll(partial.headMap(window).values());
    partial.headMap(window).clear();
    completeBeforeMicros = window;
    if (whole.size() >= WINDOWS_AHEAD) {
      stream.thenAccept(ResultStream::pause);
    }
  }

  @Override
  public void onEnd(Answer why) {
    end = why;
  }
}
