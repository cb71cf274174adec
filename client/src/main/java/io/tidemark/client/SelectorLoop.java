package io.tidemark.client;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** A client's one thread: its sockets, its timers and its callbacks. */
final class SelectorLoop implements Loop {
  private static final System.Logger LOG = System.getLogger(TidemarkClient.class.getName());

  /** Sockets and timers get a turn after this many tasks. */
  private static final int TASKS_PER_TURN = 1024;

  private static final class Timer implements Cancellable {
    private final long atMicros;
    private final long order;
    private Runnable task;

    Timer(long atMicros, long order, Runnable task) {
      this.atMicros = atMicros;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final Selector selector;
  private final Thread thread = new Thread(this::run, "tidemark-client");
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.<Timer>comparingLong(timer -> timer.atMicros)
              .thenComparingLong(timer -> timer.order));
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(256 << 10);
  private final long startNanos = System.nanoTime();
  private long timersMade;
  private boolean stopped;

  private SelectorLoop(Selector selector) {
    this.selector = selector;
  }

  static SelectorLoop start() throws IOException {
    SelectorLoop loop = new SelectorLoop(Selector.open());
    loop.thread.setDaemon(true);
    loop.thread.start();
    return loop;
  }

  @Override
  public long nowMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isCurrent()) {
      selector.wakeup();
    }
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    Timer timer = new Timer(nowMicros() + delayMicros, timersMade++, task);
    timers.add(timer);
    return timer;
  }

  boolean isCurrent() {
    return Thread.currentThread() == thread;
  }

  SelectionKey register(SocketChannel channel, int interest, Runnable onReady) throws IOException {
    return channel.register(selector, interest, onReady);
  }

  /** An empty buffer that all sockets share for reading. */
  ByteBuffer scratch() {
    return scratch.clear();
  }

  /** Ends the thread, after the tasks given so far. */
  void stop() {
    execute(() -> stopped = true);
  }

  private void run() {
    try (selector) {
      while (!stopped) {
        select();
        for (long now = nowMicros(); !timers.isEmpty() && timers.peek().atMicros <= now; ) {
          runSafely(timers.remove().task);
        }
        for (int i = 0; i < TASKS_PER_TURN && !tasks.isEmpty(); i++) {
          runSafely(tasks.remove());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void select() throws IOException {
    while (!timers.isEmpty() && timers.peek().task == null) {
      timers.remove();
    }
    long idle = timers.isEmpty() ? Micros.NEVER : timers.peek().atMicros - nowMicros();
    Consumer<SelectionKey> onReady = key -> runSafely((Runnable) key.attachment());
    if (idle <= 0 || !tasks.isEmpty()) {
      selector.selectNow(onReady);
    } else {
      selector.select(onReady, (Math.min(idle, Micros.SECOND) + Micros.MILLI - 1) / Micros.MILLI);
    }
  }

  static void runSafely(Runnable task) {
    try {
      if (task != null) {
        task.run();
      }
    } catch (RuntimeException e) {
      LOG.log(System.Logger.Level.ERROR, "A callback on the client's thread failed.", e);
    }
  }
}
