package io.tidemark.client;

import static io.tidemark.client.TidemarkException.CLOSED;

import io.tidemark.query.Answer;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.result.KeyTotals;
import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Hands reads of totals from any thread to the client's loop. There may be hundreds of thousands in
 * a second, so all that are waiting go over in one task.
 */
final class TotalsCalls {
  private static final class Call {
    final TotalsRead read;
    final CompletableFuture<List<KeyTotals>> results = new CompletableFuture<>();

    /** Its index among those begun. */
    int place;

    Call(TotalsRead read) {
      this.read = read;
    }
  }

  private final Loop loop;
  private final TotalsReader reader;

  /** Only for the loop, and in no order. A set would cost a seventh of its time. */
  private final List<Call> begun = new ArrayList<>();

  private List<Call> waiting = new ArrayList<>();
  private boolean closed;

  TotalsCalls(Loop loop, TotalsReader reader) {
    this.loop = loop;
    this.reader = reader;
  }

  synchronized CompletableFuture<List<KeyTotals>> start(TotalsRead read) {
    if (closed) {
      throw new TidemarkException(CLOSED);
    }
    Call call = new Call(read);
    waiting.add(call);
    if (waiting.size() == 1) {
      loop.execute(this::beginWaiting);
    }
    return call.results;
  }

  private synchronized List<Call> takeWaiting() {
    List<Call> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }

  private void beginWaiting() {
    for (Call call : takeWaiting()) {
      call.place = begun.size();
      begun.add(call);
      reader.start(call.read, () -> end(call));
    }
  }

  private void end(Call call) {
    Call last = begun.remove(begun.size() - 1);
    if (last != call) {
      last.place = call.place;
      begun.set(call.place, last);
    }
    try {
      Answer failure = call.read.failure();
      if (failure != null) {
        Answers.expect(Answer.Blocks.class, failure);
      }
      call.results.complete(call.read.results());
    } catch (RuntimeException e) {
      call.results.completeExceptionally(e);
    }
  }

  /** On the loop. */
  void close() {
    synchronized (this) {
      closed = true;
    }
    begun.addAll(takeWaiting());
    begun.forEach(call -> call.results.completeExceptionally(new TidemarkException(CLOSED)));
  }
}
