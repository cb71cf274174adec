package io.tidemark.cli.use;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Asks the cluster which events an earlier run has saved. */
interface EarlierCopies {
  /**
   * For each event, its copy with that {@code sent}. Empty means that none is saved, and none ever
   * will be. Fails by {@link IOException} if that can't be known for all.
   */
  List<Optional<Event>> find(List<Event> events, long sent) throws IOException;

  record ByLookUps(TidemarkClient client) implements EarlierCopies {
    private static final int AT_ONCE = 64;
    private static final long PAUSE_MILLIS = 500;

    /** Beyond the time for which a copy may still come. */
    private static final long PATIENCE_MICROS = 30 * Micros.SECOND;

    @Override
    public List<Optional<Event>> find(List<Event> events, long sent) throws IOException {
      if (!client.mayRead()) {
        throw new IOException("That takes a token which may also read.");
      }
      var room = new Semaphore(AT_ONCE);
      var failed = new CompletableFuture<Boolean>();
      List<CompletableFuture<Optional<Event>>> found = new ArrayList<>();
      for (int i = 0; i < events.size() && !failed.isDone(); i++) {
        room.acquireUninterruptibly();
        found.add(
            lookUp(events.get(i), sent, deadlineMicros(sent))
                .whenComplete(
                    (copy, failure) -> {
                      if (failure != null) {
                        failed.complete(true);
                      }
                      room.release();
                    }));
      }
      try {
        return found.stream().map(CompletableFuture::join).toList();
      } catch (CompletionException e) {
        throw new IOException(e.getCause() == null ? null : e.getCause().getMessage(), e);
      }
    }

    private long deadlineMicros(long sent) {
      Settings settings = client.layout().settings();
      long lastCopyMicros = sent + settings.horizonMicros() + settings.graceMicros();
      long nowMicros = System.currentTimeMillis() * Micros.MILLI;
      return Math.max(
              nowMicros, Math.min(lastCopyMicros, nowMicros + FileSender.LONGEST_WAIT_MICROS))
          + PATIENCE_MICROS;
    }

    private CompletableFuture<Optional<Event>> lookUp(Event event, long sent, long untilMicros) {
      int partition = client.layout().partitionOf(event.key());
      var query = new Query.FindEvent(partition, event.key(), event.kind(), event.id(), sent);
      return client
          .ask(query, Duration.ZERO)
          .thenCompose(
              answer -> {
                if (answer instanceof Answer.Found copy) {
                  return CompletableFuture.completedFuture(Optional.of(copy.event()));
                } else if (answer instanceof Answer.Lost
                    || (answer instanceof Answer.NotFound absent && absent.isFinal())) {
                  return CompletableFuture.completedFuture(Optional.empty());
                } else if (answer instanceof Answer.Removed) {
                  return failure("The setting 'keep' has removed that time.");
                } else if (System.currentTimeMillis() * Micros.MILLI > untilMicros) {
                  return failure(
                      "Finals have not passed that run's horizon, or no owner can say. Try again later.");
                }
                return CompletableFuture.supplyAsync(
                        () -> query,
                        CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS))
                    .thenCompose(unused -> lookUp(event, sent, untilMicros));
              });
    }

    private static CompletableFuture<Optional<Event>> failure(String why) {
      return CompletableFuture.failedFuture(new IOException(why));
    }
  }
}
