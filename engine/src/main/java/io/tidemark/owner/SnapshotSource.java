package io.tidemark.owner;

import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.owner.SnapshotMessages.ChunkReply;
import io.tidemark.owner.SnapshotMessages.ChunkRequest;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.DigestRequest;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.route.FeedPosition;
import io.tidemark.wire.WireWriter;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Answers other nodes' {@link SnapshotFetch}es. It keeps nothing between two requests. Used on the
 * node's loop, but all reading and encoding is done in jobs.
 */
final class SnapshotSource {
  private final Host host;
  private final FailureDetector failureDetector;
  private final ChunkLimit limit;

  /** The group that computes a partition here, if its feeds are open. */
  private final IntFunction<Optional<PartitionGroup>> fedGroupOf;

  SnapshotSource(
      Host host, FailureDetector failureDetector, IntFunction<Optional<PartitionGroup>> groupOf) {
    this.host = host;
    this.failureDetector = failureDetector;
    this.limit = new ChunkLimit(host);
    this.fedGroupOf =
        partition -> groupOf.apply(partition).filter(group -> group.feeds().isPresent());
  }

  void answer(int node, int partition, ChunkRequest request) {
    if (failureDetector.ownDelayMicros() > request.timeoutMicros()) {
      // The chunk would come too late to be taken, and would only lengthen this node's queue.
      return;
    }
    WireWriter refusal = ChunkReply.refusal(request.id()).toMessage(partition);
    Optional<PartitionGroup> group = fedGroupOf.apply(partition);
    if (group.isEmpty()) {
      host.network().send(node, refusal);
      return;
    }
    ShardHandle shard = group.get().flush(partition);
    FeedPosition position = group.get().position();
    long fedBytes = shard.fedBytes();
    int maxBytes =
        limit.allow(request.maxBytes(), group.get().feeds().orElseThrow().inboundWaitMicros());

    shard.readSnapshot(
        ShardJobs.Line.SNAPSHOT,
        request.cursor().completeBeforeMicros(),
        Snapshot.bytesToMake(maxBytes),
        (snapshot, archive) ->
            snapshot
                .chunk(archive, request.cursor(), maxBytes)
                .map(chunk -> new ChunkReply(request.id(), Optional.of(chunk), fedBytes, position))
                .map(reply -> reply.toMessage(partition).toBytes()),
        message ->
            message.ifPresentOrElse(
                bytes -> host.network().send(node, bytes, bytes.length),
                () -> host.network().send(node, refusal)));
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
            group -> group.flush(partition).readDigest(request.fromMicros(), reading, reply),
            () -> reply.accept(Optional.empty()));
  }
}
