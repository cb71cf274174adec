package io.tidemark.cli.audit;

import io.tidemark.cli.use.NodeHttp;
import io.tidemark.history.HistoryRequest;
import io.tidemark.node.HistorySummary;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Asks one running node for its history. Once that has failed for good, it asks no more, and the
 * node counts as one that has nothing.
 */
final class ServingNode implements HistoryRequest.Sender {
  static final String PATH = "/v1/history";

  /** A request may wait behind those of many other parts of the audit. */
  private static final long WAIT_MICROS = 30 * Micros.SECOND;

  private static final int TRIES = 3;
  private static final int TRIES_WHILE_BUSY = 240;
  private static final long PAUSE_MILLIS = 250;

  private final NodeHttp cluster;
  private final String address;
  private final Consumer<String> onSilence;
  private volatile boolean isSilent;

  ServingNode(NodeHttp cluster, String address, Consumer<String> onSilence) {
    this.cluster = cluster;
    this.address = address;
    this.onSilence = onSilence;
  }

  /** Empty unless that node of that cluster answers. */
  CompletableFuture<Optional<HistorySummary>> summarize(int identity, int number) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            HistorySummary summary = HistorySummary.read(new WireReader(get(PATH, 0, 1)));
            if (summary.identity() == identity && summary.node() == number) {
              return Optional.of(summary);
            }
            onSilence.accept("another node answers at " + address + ".");
          } catch (MalformedException e) {
            onSilence.accept(String.valueOf(e.getMessage()));
          } catch (UncheckedIOException reported) {
            // Other nodes may have all that it has.
          }
          return Optional.empty();
        },
        ParallelJobs.CALLS);
  }

  @Override
  public CompletableFuture<byte[]> send(HistoryRequest request) {
    return CompletableFuture.supplyAsync(
        () -> get(pathOf(request), WAIT_MICROS, TRIES), ParallelJobs.CALLS);
  }

  private static String pathOf(HistoryRequest request) {
    String series = PATH + "/" + request.series();
    if (request instanceof HistoryRequest.Blocks blocks) {
      return series
          + "/blocks?position="
          + blocks.position()
          + "&skip="
          + blocks.skipped()
          + "&limit="
          + blocks.bytes();
    } else if (request instanceof HistoryRequest.Seek seek) {
      return series
          + "/boundary?reach="
          + seek.reachMicros()
          + "&frontier="
          + seek.frontierMicros();
    }
    return series;
  }

  private byte[] get(String path, long waitMicros, int mostFailures) {
    long giveUpAtNanos = System.nanoTime() + TimeUnit.MICROSECONDS.toNanos(WAIT_MICROS);
    for (int tries = 1; !isSilent; tries++) {
      try {
        return cluster.only(address).bytes(path, waitMicros);
      } catch (IOException | SetupException | IllegalArgumentException e) {
        boolean goesOn =
            NodeHttp.isOverloaded(e)
                ? tries < TRIES_WHILE_BUSY
                : tries < mostFailures && System.nanoTime() < giveUpAtNanos;
        if (goesOn) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS));
        } else {
          isSilent = true;
          onSilence.accept(
              "it did not answer (%s)."
                  .formatted(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        }
      }
    }
    throw new UncheckedIOException(new IOException(address + " does not answer."));
  }
}
