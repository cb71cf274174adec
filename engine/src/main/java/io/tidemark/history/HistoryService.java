package io.tidemark.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives a node's history to clients, such as an audit. It belongs to the node's loop.
 *
 * <p>No final and no repair waits for it: it has workers and a throttle of its own. They take one
 * request at a time for the disk, and one for the cold store, however many clients ask.
 *
 * <p>An answer begins with a flag. If that is not set, the node lacks what was asked for, and the
 * range and the reason follow.
 */
public final class HistoryService {
  /** Clients together get so many times the least of {@code copy_mb_per_s}. */
  private static final int COPY_RATES = 2;

  /** Takes the answer to one request. */
  public interface Asker {
    /** Its request is dropped once this is false. */
    boolean isWaiting();

    void answer(byte[] bytes);

    /** Another try, or another node, may do better. */
    void refuse(String reason);
  }

  private record Job(Worker.Job<byte[]> work, Asker asker) {}

  private interface Reading {
    WireWriter writeTo(HistoryReader reader, WireWriter out) throws IOException;
  }

  private final Host host;
  private final History history;
  private final Throttle throttle;
  private final Line local;
  private final Line cold;

  public HistoryService(Host host, History history) {
    this.host = host;
    this.history = history;
    throttle =
        new Throttle(
            host.loop(),
            COPY_RATES * (host.layout().settings().copyRate().leastMegabytes() << 20),
            () -> {});
    local = new Line(host.worker("history-for-clients", host.loop()));
    cold = new Line(host.worker("cold-history-for-clients", host.loop()));
  }

  public void serve(HistoryRequest request, Asker asker) {
    SeriesId id = request.series();
    Catalog catalog = history.catalogOrEmpty(id);
    if (!history.isLoaded(id)) {
      asker.refuse("This node has not been able to read " + id.folder() + " yet.");
    } else if (request instanceof HistoryRequest.Blocks blocks) {
      Line line = catalog.coverage().cold().contains(blocks.position()) ? cold : local;
      line.add(
          catalog,
          blocks.bytes() * 3 / 2,
          (reader, out) -> BlockRun.of(reader, blocks).writeTo(out),
          asker);
    } else if (request instanceof HistoryRequest.Seek seek) {
      SeekLimit limit = new SeekLimit(seek.reachMicros(), seek.frontierMicros());
      boolean isCold =
          catalog.coverage().coldSpans().stream()
              .anyMatch(span -> limit.admits(span.start()) && !limit.admits(span.end()));
      (isCold ? cold : local)
          .add(catalog, 0, (reader, out) -> reader.seek(limit).writeTo(out), asker);
    } else {
      long end =
          history
              .rulesOf(id)
              .map(rules -> rules.endWithMemory(id.number()))
              .orElse(Micros.BEGINNING);
      giveCoverage(catalog, end, host.loop().nowMicros() + Timing.EXPIRY_MICROS, asker);
    }
  }

  /**
   * All requests have the memory written at the same moments, so they can't make many tiny blocks.
   */
  private void giveCoverage(Catalog catalog, long end, long untilMicros, Asker asker) {
    Coverage coverage = catalog.coverage();
    long nowMicros = host.loop().nowMicros();
    if (coverage.end().position() >= end || nowMicros >= untilMicros) {
      asker.answer(coverage.writeTo(new WireWriter().bool(true)).toBytes());
    } else if (asker.isWaiting()) {
      host.loop()
          .schedule(
              Timing.HEARTBEAT_MICROS - Math.floorMod(nowMicros, Timing.HEARTBEAT_MICROS),
              () -> {
                history
                    .rulesOf(catalog.id())
                    .ifPresent(rules -> rules.onWanted(catalog.id().number()));
                host.loop()
                    .schedule(
                        Timing.BATCH_MICROS, () -> giveCoverage(catalog, end, untilMicros, asker));
              });
    }
  }

  private static byte[] read(HistoryReader reader, int capacity, Reading reading)
      throws IOException {
    try (reader) {
      return reading.writeTo(reader, new WireWriter(capacity).bool(true)).toBytes();
    } catch (MissingHistoryException e) {
      return e.range()
          .writeTo(new WireWriter().bool(false))
          .string(String.valueOf(e.getMessage()))
          .toBytes();
    }
  }

  /** Requests that take turns at one worker. */
  private final class Line {
    private final Worker worker;
    private final Deque<Job> waiting = new ArrayDeque<>();
    private boolean isBusy;
    private int sweptSize;

    Line(Worker worker) {
      this.worker = worker;
    }

    void add(Catalog catalog, int capacity, Reading reading, Asker asker) {
      if (waiting.size() > 2 * sweptSize) {
        waiting.removeIf(job -> !job.asker.isWaiting());
        sweptSize = waiting.size();
      }
      waiting.add(
          new Job(
              () -> read(this == cold ? catalog.coldReader() : catalog.reader(), capacity, reading),
              asker));
      if (!isBusy) {
        isBusy = true;
        throttle.whenAllowed(this::next);
      }
    }

    private void next() {
      while (!waiting.isEmpty() && !waiting.element().asker.isWaiting()) {
        waiting.remove();
      }
      isBusy = !waiting.isEmpty();
      if (isBusy) {
        run(waiting.remove(), host.loop().nowMicros());
      }
    }

    private void run(Job job, long begunAtMicros) {
      worker.<Runnable>submit(
          () -> {
            try {
              byte[] bytes = requireNonNull(job.work.run());
              return () -> {
                throttle.charge(bytes.length, begunAtMicros);
                job.asker.answer(bytes);
              };
            } catch (IOException | RuntimeException e) {
              // The job has written nothing, and a client's request must never halt a node.
              return () -> job.asker.refuse(String.valueOf(e.getMessage()));
            }
          },
          reply -> {
            reply.run();
            throttle.whenAllowed(this::next);
          });
    }
  }
}
