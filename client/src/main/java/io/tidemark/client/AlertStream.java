package io.tidemark.client;

import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * A running subscription to the alerts of all versions of a view. Any thread may call it: from its
 * listener a call takes effect at once, and from elsewhere after the callback that may be running.
 */
public final class AlertStream implements AutoCloseable {
  /**
   * It runs on the client's thread, and must not block. If it throws, the stream ends, and its
   * {@link #position} lies before what the listener failed to take.
   */
  public interface Listener {
    /**
     * The alerts that follow have this view's key and windows. It comes before the first alert, and
     * whenever a new version has other windows or columns, or counts again. If a version ends
     * without a window, the one before it comes again for its closing alerts.
     */
    default void onView(ViewOutline view) {}

    /**
     * Once for each alert, ordered by the window's end and then by key. In a view without GROUP BY,
     * each names its {@link ViewResult#event}.
     */
    void onAlert(ViewResult alert);

    /**
     * The windows that end in this span may lack alerts, or have wrong ones, since a loss was
     * accepted. It comes before their alerts, and also if they have none. If the loss has taken a
     * version back, it also names the windows whose alerts have come from that one.
     */
    default void onIncompleteWindows(IncompleteSpan ends) {}

    /**
     * All alerts of the windows that end before this time have been delivered, unless the view is
     * replaced or dropped before then.
     */
    default void onCompleteBefore(long endMicros) {}

    /**
     * It can't go on: {@link Answer.Invalid} after the last alerts of a dropped view, if the token
     * is refused or if this listener has thrown, or {@link Answer.Removed}.
     */
    void onEnd(Answer why);
  }

  private final ClientLoop loop;
  private final AlertSubscription subscription;
  private final Listener listener;
  private final Consumer<AlertStream> onClose;

  /** The callbacks that are due. This and the next three are only for the loop. */
  private final Deque<Runnable> due = new ArrayDeque<>();

  private boolean asking;
  private long announcedView;
  private long completeBeforeMicros;
  private volatile AlertPosition position;
  private volatile boolean paused;
  private volatile boolean closed;

  /** It begins with {@link #resume}. */
  AlertStream(
      ClientLoop loop,
      AlertSubscription subscription,
      Listener listener,
      Consumer<AlertStream> onClose) {
    this.loop = loop;
    this.subscription = subscription;
    this.listener = listener;
    this.onClose = onClose;
    position = subscription.position();
  }

  /** A paused stream asks for nothing more, and loses nothing. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    loop.execute(this::deliver);
  }

  /**
   * Where a later subscription can go on: behind every alert that the listener has been given. It
   * is there also once the stream or its client is closed.
   */
  public AlertPosition position() {
    return position;
  }

  @Override
  public void close() {
    closed = true;
    onClose.accept(this);
    loop.execute(subscription::cancel);
  }

  private void deliver() {
    while (!paused && !closed && !asking) {
      if (due.isEmpty()) {
        asking = true;
        subscription.next(this::take);
      } else {
        call(due.remove());
      }
    }
  }

  private void call(Runnable callback) {
    AlertPosition before = position;
    try {
      callback.run();
    } catch (Throwable thrown) {
      position = before;
      end(GuardedListener.report(thrown));
    }
  }

  private void end(Answer why) {
    if (!closed) {
      close();
      ClientLoop.runSafely(() -> listener.onEnd(why));
    }
  }

  private void take(AlertSubscription.Batch batch) {
    asking = false;
    if (batch.view().id() != announcedView) {
      due.add(() -> announce(batch.view()));
    }
    if (batch.columns().id() != batch.view().id()) {
      due.add(() -> listener.onView(batch.columns()));
    }
    batch.notices().forEach(ends -> due.add(() -> listener.onIncompleteWindows(ends)));
    for (ViewResult alert : batch.alerts()) {
      due.add(
          () -> {
            position = batch.behind(alert);
            listener.onAlert(alert);
          });
    }
    Answer end = batch.end();
    if (end != null) {
      due.add(() -> end(end));
    } else {
      due.add(() -> completeUpTo(batch.view(), batch.position()));
    }
    deliver();
  }

  private void announce(ViewOutline view) {
    announcedView = view.id();
    completeBeforeMicros = Math.max(view.firstEndMicros(), view.endFrom(position.endMicros()));
    listener.onView(view);
  }

  private void completeUpTo(ViewOutline view, AlertPosition reached) {
    position = reached;
    // After its last window, the view's next edge may lie among a later one's windows.
    long nextEndMicros = Math.min(view.endFrom(reached.endMicros()), subscription.nextEndMicros());
    if (nextEndMicros > completeBeforeMicros) {
      completeBeforeMicros = nextEndMicros;
      listener.onCompleteBefore(nextEndMicros);
    }
  }
}
