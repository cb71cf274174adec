package io.tidemark.query;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one chain's asks from what its owners push. Once the chain has taken a step, each {@link
 * Follow} stands, and later asks to that owner send nothing: their answers are already on the way.
 * An ask that no follow will answer opens a new one, so the position stays the reader's.
 */
public final class PushInbox implements Cancellable {
  /** Sends a follow to some node, as {@link QuerySender#follow} does. */
  public interface Opener {
    Cancellable open(Follow follow, Consumer<Push> pushes);
  }

  /** A follow is closed once it has brought so many answers since the last ask. */
  private static final int MOST_UNASKED = 3;

  private final Loop loop;
  private final Opener opener;
  private final Map<Integer, Following> newestByOwner = new TreeMap<>();

  /** The query that the chain is at, and the one before. */
  private Query.@Nullable Chained present;

  private Query.@Nullable Chained previous;

  public PushInbox(Loop loop, Opener opener) {
    this.loop = loop;
    this.opener = opener;
  }

  /** Replies at most once, in a later turn. All queries must have the same keys. */
  public Cancellable ask(int owner, Query.Chained query, Consumer<Answer> reply) {
    if (present == null || present.position() != query.position()) {
      previous = present;
      present = query;
    }
    Following following = newestByOwner.get(owner);
    Answer arrived = following == null ? null : following.takeAnswerTo(query);
    if (arrived != null) {
      return loop.schedule(0, () -> reply.accept(arrived));
    }
    Waiter waiter = new Waiter(query, reply);
    (following != null && following.willAnswer(query) ? following : open(owner, query)).add(waiter);
    return waiter;
  }

  /** An older follow stays open for its waiter: that answer may only be large, or slow. */
  private Following open(int owner, Query.Chained query) {
    Following following = new Following(new Follow(owner, query, previous != null));
    Following older = newestByOwner.put(owner, following);
    if (older != null) {
      older.closeIfUnwanted();
    }
    return following;
  }

  /** An ask that is still open gets its answer, or its owner would be taken for a silent one. */
  @Override
  public void cancel() {
    List<Following> all = List.copyOf(newestByOwner.values());
    newestByOwner.clear();
    all.forEach(Following::closeIfUnwanted);
    previous = null;
  }

  /** Null if the push says nothing about that query. */
  private static @Nullable Answer answerTo(Query.Chained query, Push push) {
    if (push.kind() == Push.Kind.REFUSED || push.position() == query.position()) {
      return push.answer();
    }
    if (query instanceof Query.Finals && push.answer() instanceof Answer.Blocks) {
      // Two owners may cut a backlog into answers at different windows.
      Stretch stretch = new Stretch(query.with(push.position(), query.keys()), push.answer());
      return stretch.answers(query) ? stretch.cutFor(query) : null;
    }
    return null;
  }

  private static final class Waiter implements Cancellable {
    final Query.Chained query;
    final Consumer<Answer> reply;
    @Nullable Following following;

    Waiter(Query.Chained query, Consumer<Answer> reply) {
      this.query = query;
      this.reply = reply;
    }

    @Override
    public void cancel() {
      if (following != null) {
        following.remove(this);
      }
    }
  }

  private final class Following {
    private final Follow follow;
    private final Cancellable call;
    private final Deque<Push> unasked = new ArrayDeque<>(MOST_UNASKED);

    /** What the next push should answer. */
    private Query.Chained expected;

    private long heardAtMicros = loop.nowMicros();
    private boolean isOpen = true;

    /** An ask that has lost a race may still wait beside the next one. */
    private final List<Waiter> waiters = new ArrayList<>(2);

    Following(Follow follow) {
      this.follow = follow;
      this.expected = follow.query();
      this.call = opener.open(follow, push -> loop.execute(() -> onPush(push)));
    }

    @Nullable Answer takeAnswerTo(Query.Chained query) {
      Answer answer = null;
      while (answer == null && !unasked.isEmpty()) {
        answer = answerTo(query, unasked.remove());
      }
      return answer;
    }

    /** An owner that stands by may still owe the window that another has just given. */
    boolean willAnswer(Query.Chained query) {
      boolean isAStepBehind =
          previous instanceof Query.Finals
              && previous.place() <= expected.place()
              && expected.place() < query.place();
      return isOpen
          && waiters.stream().noneMatch(other -> other.query.position() == query.position())
          && loop.nowMicros() - heardAtMicros <= query.quietMicros()
          && (expected.position() == query.position() || isAStepBehind);
    }

    void add(Waiter added) {
      waiters.add(added);
      added.following = this;
    }

    void remove(Waiter removed) {
      waiters.remove(removed);
      removed.following = null;
      closeIfUnwanted();
    }

    void closeIfUnwanted() {
      if (waiters.isEmpty() && !(follow.standing() && newestByOwner.get(follow.owner()) == this)) {
        close();
      }
    }

    private void onPush(Push push) {
      if (!isOpen) {
        return;
      }
      heardAtMicros = loop.nowMicros();
      Query.Chained answered = expected.with(push.position(), expected.keys());
      expected = answered.after(push.answer()).orElse(answered);
      if (push.isLast()) {
        close();
      }
      if (!waiters.isEmpty()) {
        List.copyOf(waiters).forEach(waiter -> offer(push, waiter));
      } else if (expected.position() != answered.position()) {
        unasked.add(push);
        if (unasked.size() == MOST_UNASKED) {
          close();
        }
      }
    }

    private void offer(Push push, Waiter waiting) {
      if (waiting.following != this) {
        return;
      }
      Answer answer = answerTo(waiting.query, push);
      if (answer != null) {
        remove(waiting);
        waiting.reply.accept(answer);
      } else if (!isOpen
          || expected instanceof Query.Changes
          || expected.place() > waiting.query.place()) {
        // The follow has ended before the answer, or the answer was lost.
        remove(waiting);
        close();
        open(follow.owner(), waiting.query).add(waiting);
      }
    }

    void close() {
      isOpen = false;
      call.cancel();
    }
  }
}
