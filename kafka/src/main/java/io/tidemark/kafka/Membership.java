package io.tidemark.kafka;

import io.tidemark.time.Micros;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a task belongs in its consumer group. Kafka takes any member that polls for
 * sound, so one that is stuck must give its partitions up itself. The last member stays, since
 * nobody would take them, and so goes on at once after an outage of the whole cluster.
 */
final class Membership {
  /** As long as Kafka takes to notice a dead member. A hold finds another node well within it. */
  static final long STUCK_MICROS = 10 * Micros.SECOND;

  /** A task without partitions may only look sound. Meanwhile their next one moves their holds. */
  static final long AWAY_MICROS = 15 * Micros.SECOND;

  private static final long ASK_PERIOD_MICROS = Micros.SECOND;

  private final Supplier<CompletableFuture<Integer>> countMembers;
  private @Nullable CompletableFuture<Integer> question;
  private long askedAtMicros = Micros.BEGINNING;
  private long leftAtMicros = Micros.NEVER;

  Membership(Supplier<CompletableFuture<Integer>> countMembers) {
    this.countMembers = countMembers;
  }

  boolean isMember() {
    return leftAtMicros == Micros.NEVER;
  }

  /** Returns whether {@link #isMember} has changed. It does not wait. Times are monotonic. */
  boolean update(long stuckSinceMicros, long nowMicros) {
    boolean changes;
    if (isMember()) {
      if (nowMicros - stuckSinceMicros < STUCK_MICROS) {
        question = null;
        return false;
      }
      changes = members(nowMicros) > 1;
    } else {
      boolean isRested =
          stuckSinceMicros == Micros.NEVER && nowMicros - leftAtMicros >= AWAY_MICROS;
      changes = isRested || members(nowMicros) == 0;
    }
    if (changes) {
      leftAtMicros = isMember() ? nowMicros : Micros.NEVER;
      question = null;
    }
    return changes;
  }

  /** Negative unless an answer has just come. */
  private int members(long nowMicros) {
    if (question == null && nowMicros - askedAtMicros >= ASK_PERIOD_MICROS) {
      askedAtMicros = nowMicros;
      question = countMembers.get().exceptionally(unanswered -> -1);
    }
    if (question == null || !question.isDone()) {
      return -1;
    }
    int count = question.join();
    question = null;
    return count;
  }
}
