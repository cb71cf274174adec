package io.tidemark.owner;

import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.owner.SnapshotMessages.ChunkCredit;
import io.tidemark.owner.SnapshotMessages.ChunkReply;
import io.tidemark.owner.SnapshotMessages.ChunkRequest;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.DigestRequest;
import io.tidemark.owner.SnapshotMessages.Seam;
import io.tidemark.owner.SnapshotMessages.SeamReply;
import io.tidemark.owner.SnapshotMessages.SeamRequest;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.route.FeedPosition;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers other nodes' {@link SnapshotFetch}es. Of a stream it keeps only a cursor and its credit,
 * and the receiver can open it again anywhere. Used on the node's loop, but all reading and
 * encoding is done in jobs.
 */
final class SnapshotSource {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSource.class);

  /** A job waits for several threads on its way, so it makes several chunks. */
  private static final int MAX_CHUNKS_IN_JOB = 8;

  /** More than those chunks hold. Each page that a job may read costs the shard's loop a little. */
  private static final int MAX_PAGES_IN_JOB = 128;

  /** A shard that has so much left to count is late with its finals. */
  private static final long LATE_MICROS = 2 * Timing.REFRESH_MICROS;

  /**
   * What a node with a queue sends in a second, to all receivers together: 16 MB with the usual
   * chunks. Less would make a copy outlast its two horizons.
   */
  private static final int QUEUED_CHUNKS_PER_SECOND = 64;

  private static final int QUEUED_CHUNKS_IN_JOB = 4;

  private record Receiver(int node, int partition) {}

  /** What a stream waits for. */
  private enum Wait {
    CREDIT,
    JOB,
    LINK,
    REST
  }

  /** What one job has made. */
  private record Made(List<byte[]> messages, SnapshotCursor next, boolean isLast) {}

  private final Host host;
  private final Map<Receiver, Stream> streams = new HashMap<>();

  /** The group that computes a partition here, if it has all that its feeds have passed. */
  private final IntFunction<Optional<PartitionGroup>> fedGroupOf;

  /** When all that was sent beside a queue has been made up for by rests. */
  private long restedAtMicros = Micros.BEGINNING;

  SnapshotSource(Host host, IntFunction<Optional<PartitionGroup>> groupOf) {
    this.host = host;
    this.fedGroupOf =
        partition ->
            groupOf.apply(partition).filter(group -> group.feeds().isPresent() && !group.hasGap());
  }

  void answer(int node, int partition, SeamRequest request) {
    Consumer<Optional<Seam>> reply =
        seam -> host.network().send(node, new SeamReply(request.id(), seam).toMessage(partition));
    fedGroupOf
        .apply(partition)
        .ifPresentOrElse(
            group -> {
              ShardHandle shard = group.flush(partition);
              FeedPosition position = group.position();
              shard.askReach(
                  until -> reply.accept(Optional.of(new Seam(position, until, shard.incarnation))));
            },
            () -> reply.accept(Optional.empty()));
  }

  void answer(int node, int partition, ChunkRequest request) {
    Stream stream = new Stream(new Receiver(node, partition), request);
    streams.put(stream.receiver, stream);
    stream.pump();
  }

  void take(int node, int partition, ChunkCredit credit) {
    Stream stream = streams.get(new Receiver(node, partition));
    if (stream != null && stream.request.id() == credit.id()) {
      stream.allowed = Math.max(stream.allowed, credit.chunks());
      stream.pump();
    }
  }

  void answer(int node, int partition, DigestRequest request) {
    Consumer<Optional<Snapshot.Digest>> reply =
        digest ->
            host.network().send(node, new DigestReply(request.id(), digest).toMessage(partition));
    Snapshot.Reading<Snapshot.Digest> reading =
        (snapshot, archive) ->
            snapshot.digest(archive, request.fromMicros(), request.untilMicros(), request.id());
    fedGroupOf
        .apply(partition)
        .ifPresentOrElse(
            group ->
                group
                    .flush(partition)
                    .readDigest(request.fromMicros(), request.untilMicros(), reading, reply),
            () -> reply.accept(Optional.empty()));
  }

  /** The streams take turns, so that the rate does not grow with their number. */
  private long restAfter(long bytes) {
    long now = host.loop().nowMicros();
    long bytesPerSecond =
        QUEUED_CHUNKS_PER_SECOND * Math.max(1L, SnapshotMessages.chunkBytes(host));
    long restMicros = Math.min(Timing.RETRY_MICROS, bytes * Micros.SECOND / bytesPerSecond);
    // A receiver gives a silent source up.
    restedAtMicros =
        Math.min(Math.max(restedAtMicros, now) + restMicros, now + Timing.SILENCE_MICROS);
    return restedAtMicros - now;
  }

  private static long bytesOf(List<byte[]> messages) {
    return messages.stream().mapToLong(message -> message.length).sum();
  }

  private final class Stream {
    private final Receiver receiver;
    private final ChunkRequest request;
    private final int chunkBytes;
    private SnapshotCursor cursor;
    private long allowed;
    private long sent;

    private long sentBytes;
    private Wait waitsFor = Wait.CREDIT;
    private long waitsSinceMicros = host.loop().nowMicros();
    private final Map<Wait, Long> waitedMillis = new EnumMap<>(Wait.class);

    Stream(Receiver receiver, ChunkRequest request) {
      this.receiver = receiver;
      this.request = request;
      chunkBytes = Math.max(1, Math.min(request.maxBytes(), SnapshotMessages.chunkBytes(host)));
      cursor = request.cursor();
      allowed = request.chunks();
    }

    void pump() {
      if (waitsFor != Wait.CREDIT || sent >= allowed || streams.get(receiver) != this) {
        return;
      }
      Optional<PartitionGroup> group = fedGroupOf.apply(receiver.partition());
      if (group.isEmpty()) {
        refuse();
      } else if (host.network().bulkBacklogBytes(receiver.node()) > host.busyLinkBytes()) {
        pause(Wait.LINK, Timing.QUEUE_MICROS);
      } else {
        startJob(group.get());
      }
    }

    /**
     * New events and finals come first. So a node that has a queue, or a stall's backlog to count,
     * makes few chunks at a time, and rests after those.
     */
    private void startJob(PartitionGroup group) {
      boolean isQueued =
          group.isNodeQueued()
              || group
                  .frontier()
                  .hasReached(
                      group.workedBeforeMicros() + host.layout().settings().paced(LATE_MICROS));
      long fitting = Math.max(1, host.memory().reserveBytes(MemoryBudget.Use.LINKS) / chunkBytes);
      long chunks = Math.min(Math.min(allowed - sent, fitting), MAX_CHUNKS_IN_JOB);
      long mostBytes = isQueued ? (long) QUEUED_CHUNKS_IN_JOB * chunkBytes : Long.MAX_VALUE;
      ShardHandle shard = group.flush(receiver.partition());
      boolean gaveSeam = shard.incarnation == request.incarnation();
      SnapshotCursor from = cursor;
      waitFor(Wait.JOB);
      shard.readSnapshot(
          ShardJobs.Line.SNAPSHOT,
          new Snapshot.Extent(from.completeBeforeMicros(), request.untilMicros(), MAX_PAGES_IN_JOB),
          Snapshot.bytesToMake(chunkBytes) + (chunks - 1) * chunkBytes,
          (snapshot, archive) -> make(snapshot, archive, from, chunks, mostBytes, gaveSeam),
          made -> made.ifPresentOrElse(found -> send(found, isQueued), this::refuse));
    }

    /** Runs in the job. */
    private Optional<Made> make(
        Snapshot snapshot,
        Archive archive,
        SnapshotCursor from,
        long chunks,
        long mostBytes,
        boolean gaveSeam)
        throws DamagedException {
      List<byte[]> messages = new ArrayList<>();
      for (SnapshotCursor at = from; ; ) {
        Optional<SnapshotChunk> chunk =
            snapshot.chunk(archive, at, request.untilMicros(), gaveSeam, chunkBytes);
        if (chunk.isEmpty()) {
          return Optional.empty();
        }
        messages.add(
            new ChunkReply(request.id(), chunk, at).toMessage(receiver.partition()).toBytes());
        at = chunk.get().next();
        boolean isEnough = messages.size() == chunks || bytesOf(messages) >= mostBytes;
        if (chunk.get().isLast() || isEnough || snapshot.endsAt(at)) {
          return Optional.of(new Made(messages, at, chunk.get().isLast()));
        }
      }
    }

    private void send(Made made, boolean pauses) {
      if (streams.get(receiver) != this) {
        return;
      }
      made.messages().forEach(message -> host.network().sendBulk(receiver.node(), message));
      sent += made.messages().size();
      sentBytes += bytesOf(made.messages());
      cursor = made.next();
      if (made.isLast()) {
        streams.remove(receiver);
        waitFor(Wait.CREDIT);
        reportIfLong();
      } else if (pauses) {
        pause(Wait.REST, restAfter(bytesOf(made.messages())));
      } else {
        resume();
      }
    }

    private void reportIfLong() {
      long millis = waitedMillis.values().stream().mapToLong(Long::longValue).sum();
      if (millis * Micros.MILLI > Timing.REFRESH_MICROS) {
        LOG.info(
            "It has sent {} MB of partition {} to {} in {} ms. It waited for: {}.",
            sentBytes >> 20,
            receiver.partition(),
            host.layout().cluster().name(receiver.node()),
            millis,
            waitedMillis);
      }
    }

    private void waitFor(Wait next) {
      long now = host.loop().nowMicros();
      waitedMillis.merge(waitsFor, now / Micros.MILLI - waitsSinceMicros / Micros.MILLI, Long::sum);
      waitsFor = next;
      waitsSinceMicros = now;
    }

    private void pause(Wait why, long micros) {
      waitFor(why);
      host.loop().schedule(micros, this::resume);
    }

    private void resume() {
      waitFor(Wait.CREDIT);
      pump();
    }

    private void refuse() {
      if (streams.remove(receiver, this)) {
        ChunkReply refusal = new ChunkReply(request.id(), Optional.empty(), cursor);
        host.network().send(receiver.node(), refusal.toMessage(receiver.partition()));
      }
    }
  }
}
