package io.tidemark.server.http.read;

import io.tidemark.event.Refusal;
import io.tidemark.query.Answer;
import io.tidemark.server.http.call.Problem;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gets every partition's busiest keys of one and the same window. Partitions finish a window at
 * different moments, so those that are ahead are asked again, for the window of the slowest.
 */
record BusiestCollector(Source source) {
  interface Source {
    /** Of the newest final window that ends by that time. */
    CompletableFuture<Answer.Blocks> ask(int partition, long untilMicros);
  }

  /** Fails if some partition has no final window, since an empty list says that one was empty. */
  CompletableFuture<List<Answer.Blocks>> read(int partitions) {
    return align(
        IntStream.range(0, partitions).mapToObj(one -> source.ask(one, Micros.NEVER)).toList());
  }

  private CompletableFuture<List<Answer.Blocks>> align(
      List<CompletableFuture<Answer.Blocks>> asked) {
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            done -> {
              List<Answer.Blocks> answers = asked.stream().map(CompletableFuture::join).toList();
              long end = answers.stream().mapToLong(Answer.Blocks::nextMicros).min().orElseThrow();
              if (answers.stream().anyMatch(one -> one.blocks().isEmpty())) {
                throw Problem.refused(
                    Refusal.UNAVAILABLE,
                    "No final window can be read for all keys yet. Ask again soon.");
              } else if (answers.stream().allMatch(one -> one.nextMicros() == end)) {
                return CompletableFuture.completedFuture(answers);
              }
              // Another owner may answer this time, and be further behind.
              return align(
                  IntStream.range(0, asked.size())
                      .mapToObj(
                          i ->
                              answers.get(i).nextMicros() == end
                                  ? asked.get(i)
                                  : source.ask(i, end))
                      .toList());
            });
  }
}
