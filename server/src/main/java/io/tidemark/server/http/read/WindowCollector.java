package io.tidemark.server.http.read;

import io.tidemark.event.Refusal;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.server.http.call.Problem;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gathers a window from all partitions, such that a listing that may lack keys shows it. Only a
 * provisional line can show that, and an owner that lags may know of no key to write one for.
 */
final class WindowCollector {
  /** Partitions become final moments apart, and that should not fail a call. */
  static final long SECOND_CHANCE_MICROS = Micros.SECOND;

  interface Source {
    CompletableFuture<ComputedBlock> ask(int partition, long waitMicros);
  }

  private final Source source;
  private final boolean overdue;

  /** {@code overdue} says that the window should be final by now, so no lines would mean none. */
  WindowCollector(Source source, boolean overdue) {
    this.source = source;
    this.overdue = overdue;
  }

  CompletableFuture<List<ComputedBlock>> read(int partitions, long waitMicros) {
    return all(IntStream.range(0, partitions).mapToObj(number -> source.ask(number, waitMicros)))
        .thenCompose(
            parts ->
                misleads(parts)
                    ? all(parts.stream().map(this::again)).thenApply(this::unlessMisleading)
                    : CompletableFuture.completedFuture(parts));
  }

  private CompletableFuture<ComputedBlock> again(ComputedBlock part) {
    return isOpen(part)
        ? source.ask(part.block().partition(), SECOND_CHANCE_MICROS)
        : CompletableFuture.completedFuture(part);
  }

  private List<ComputedBlock> unlessMisleading(List<ComputedBlock> parts) {
    if (misleads(parts)) {
      throw Problem.refused(
          Refusal.UNAVAILABLE,
          "%d of the window's %d partitions are not final here, and may have keys that this node can't list. Add ?wait=5s, or ask another node."
              .formatted(parts.stream().filter(WindowCollector::isOpen).count(), parts.size()));
    }
    return parts;
  }

  private boolean misleads(List<ComputedBlock> parts) {
    List<ComputedBlock> listed =
        parts.stream().filter(part -> part.block().bytes().length > 0).toList();
    boolean looksWhole =
        listed.isEmpty() ? overdue : listed.stream().noneMatch(WindowCollector::isOpen);
    return looksWhole && parts.stream().anyMatch(WindowCollector::isOpen);
  }

  /** How much of the whole listing is final, which a listing without lines can't show. */
  static Map<String, String> statusHeaders(List<ComputedBlock> parts) {
    Status totals = Status.FINAL;
    Status pairs = Status.FINAL;
    long completeBefore = Micros.NEVER;
    for (ComputedBlock part : parts) {
      ResultBlock block = part.block();
      totals = totals.and(block.totalsStatus());
      completeBefore = Math.min(completeBefore, block.completeBeforeMicros());
      boolean awaitsNoPair = block.bytes().length == 0 && block.settled() == Stage.TOTALS_FINAL;
      pairs = pairs.and(awaitsNoPair ? block.totalsStatus() : block.pairsStatus());
    }
    Map<String, String> headers = new LinkedHashMap<>();
    headers.put("Tidemark-Totals-Status", totals.text());
    headers.put("Tidemark-Pairs-Status", pairs.text());
    if (pairs == Status.PROVISIONAL) {
      headers.put("Tidemark-Complete-Before", String.valueOf(completeBefore));
    }
    return headers;
  }

  /** Once its totals are settled, a partition gains no more keys. */
  private static boolean isOpen(ComputedBlock part) {
    return part.block().settled() == Stage.PROVISIONAL;
  }

  static CompletableFuture<List<ComputedBlock>> all(Stream<CompletableFuture<ComputedBlock>> asks) {
    List<CompletableFuture<ComputedBlock>> parts = asks.toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> parts.stream().map(CompletableFuture::join).toList());
  }
}
