package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.Answer;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query from when it reaches a shard until it is answered or withdrawn, on that shard's loop. */
public final class PendingQuery {
  /** What a read that did not fit in a short job needs, and how it starts again. */
  record LongRead(long bytes, Runnable again) {}

  final Query query;
  final long waitMicros;

  /** The name of the token that asked. */
  final String token;

  /** Whether the owner had caught up, so that what is not final here is worth telling. */
  final boolean ownerIsCurrent;

  /** Once the wait is over, a provisional answer will do. */
  boolean waitIsOver;

  /** Whether a look-up has turned out to need the archive, though it is for a recent copy. */
  boolean searchesArchive;

  /** Whether a read that is usually answered on the loop has turned out to need a job. */
  boolean needsJob;

  /** Whether one of its jobs has needed the cold store. */
  boolean readsCold;

  /**
   * Whether it is one that streams ask, and came while its window was among the newest. A read of
   * the cold store is not.
   */
  boolean isLive;

  /** What an earlier job has found that its answer takes, or 0. */
  long answerBytes;

  /** What its jobs claim, since one has come to large finals on the disk, or 0. */
  long finalsBytes;

  /** A claim on those, from its grant until a short job takes it. */
  @Nullable Cancellable claim;

  /** Set from when it has proved long until its long turn begins. */
  @Nullable LongRead longRead;

  /** The last long turn that it has had. */
  @Nullable LongTurn turn;

  /** Withdraws it from the timer or watermark that it sleeps on. Null while it is not asleep. */
  @Nullable Cancellable sleep;

  /** What it does in its next turn, unless its wait is over by then. Null for a full attempt. */
  @Nullable Runnable recheck;

  /** Its part of its queue's {@link JobQueue#recheckRoundMicros}. */
  long recheckMicros;

  /** Where it last took its turn, or waits for it. */
  @Nullable JobQueue queue;

  /** Null until the archive has been searched for it. */
  @Nullable EventSearch search;

  /** What a look-up does in its next turn, having found its copy in a search. */
  @Nullable Runnable count;

  /** What a count that it shared has come to, until its next turn. */
  SharedCounts.@Nullable Counted counted;

  /** It has started again since {@code keep} removed the earlier windows. */
  long knownRemovedBeforeMicros = Long.MIN_VALUE;

  /** The shard's frontier when work on the answer last began. All that it reads is newer. */
  long frontierMicros;

  /** Whether it has ended by an answer, and not by its reader's leaving. */
  boolean isAnswered;

  Cancellable timer = Cancellable.NOTHING;
  Runnable onEnd = () -> {};
  Consumer<Answer> afterAnswer = answer -> {};

  /**
   * Dropped at the end. It leads to whatever else its reader has been given, and a job or a claim
   * may hold this query for long after that has left the budget.
   */
  private Consumer<Answer> reply;

  /** Its job reads this, and stops. */
  private volatile boolean ended;

  public PendingQuery(
      Query query, String token, long waitMicros, boolean ownerIsCurrent, Consumer<Answer> reply) {
    this.query = query;
    this.token = token;
    this.waitMicros = waitMicros;
    this.ownerIsCurrent = ownerIsCurrent;
    this.reply = reply;
    this.waitIsOver = waitMicros <= 0;
  }

  boolean isOfStream() {
    return query instanceof Query.Finals
        || query instanceof Query.Page
        || query instanceof Query.Vanished;
  }

  JobQueue queue() {
    return requireNonNull(queue);
  }

  Cancellable takeClaim() {
    Cancellable taken = claim == null ? Cancellable.NOTHING : claim;
    claim = null;
    return taken;
  }

  void stopSleeping() {
    if (sleep != null) {
      sleep.cancel();
      sleep = null;
      queue().recheckRoundMicros -= recheckMicros;
      recheckMicros = 0;
    }
  }

  public void answer(Answer answer) {
    if (!ended) {
      Consumer<Answer> reader = reply;
      isAnswered = true;
      end();
      reader.accept(
          query instanceof Query.Finals ? answer : CompleteBefore.set(answer, frontierMicros));
      afterAnswer.accept(answer);
    }
  }

  public void end() {
    ended = true;
    reply = answer -> {};
    timer.cancel();
    onEnd.run();
  }

  boolean hasEnded() {
    return ended;
  }
}
