package io.tidemark.owner;

import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.owner.SnapshotMessages.ChunkReply;
import io.tidemark.owner.SnapshotMessages.ChunkRequest;
import io.tidemark.owner.SnapshotMessages.DigestReply;
import io.tidemark.owner.SnapshotMessages.DigestRequest;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.route.FeedPosition;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Answers other nodes' {@link SnapshotFetch}es. It keeps nothing between two requests. Used on the
 * node's loop, but all reading and encoding is done in jobs.
 */
final class SnapshotSource {
  private final Host host;
  private final FailureDetector failureDetector;

  /** The group that computes a partition here, if its feeds are open. */
  private final IntFunction<Optional<PartitionGroup>> fedGroupOf;

  SnapshotSource(
      Host host, FailureDetector failureDetector, IntFunction<Optional<PartitionGroup>> groupOf) {
    this.host = host;
    this.failureDetector = failureDetector;
    this.fedGroupOf =
        partition -> groupOf.apply(partition).filter(group -> group.feeds().isPresent());
  }

  void answer(int node, int partition, ChunkRequest request) {
    if (failureDetector.ownDelayMicros() > request.timeoutMicros()) {
      // The chunk would come too late to be taken, and would only lengthen this node's queue.
      return;
    }
    Optional<PartitionGroup> group = fedGroupOf.apply(partition);
    if (group.isEmpty()) {
      host.network().send(node, ChunkReply.refusal(request.id()).toMessage(partition));
      return;
    }
    ShardHandle shard = group.get().flush(partition);
    FeedPosition position = group.get().position();
    long fedBytes = shard.fedBytes();
    shard.readSnapshot(
        request.cursor().completeBeforeMicros(),
        (snapshot, archive) -> {
          Optional<SnapshotChunk> chunk =
              snapshot.chunk(archive, request.cursor(), request.maxBytes());
          return chunk.map(
              any ->
                  new ChunkReply(request.id(), chunk, fedBytes, position)
                      .toMessage(partition)
                      .toBytes());
        },
        message ->
            message.ifPresentOrElse(
                bytes -> host.network().send(node, bytes, bytes.length),
                () ->
                    host.network()
                        .send(node, ChunkReply.refusal(request.id()).toMessage(partition))));
  }

  void answer(int node, int partition, DigestRequest request) {
    Optional<PartitionGroup> group = fedGroupOf.apply(partition);
    if (group.isEmpty()) {
      host.network()
          .send(node, new DigestReply(request.id(), Optional.empty()).toMessage(partition));
      return;
    }
    group
        .get()
        .flush(partition)
        .readSnapshot(
            request.fromMicros(),
            (snapshot, archive) ->
                snapshot.digest(archive, request.fromMicros(), request.untilMicros(), request.id()),
            digest ->
                host.network()
                    .send(node, new DigestReply(request.id(), digest).toMessage(partition)));
  }
}
