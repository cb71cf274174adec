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

  /** The shard group that computes a partition here, or null. */
  private final IntFunction<ShardGroup> shardGroups;

  SnapshotSource(Host host, FailureDetector failureDetector, IntFunction<ShardGroup> shardGroups) {
    this.host = host;
    this.failureDetector = failureDetector;
    this.shardGroups = shardGroups;
  }

  void answer(int node, int partition, ChunkRequest request) {
    if (failureDetector.ownDelayMicros() > request.timeoutMicros()) {
      // The chunk would come too late to be taken, and would only lengthen this node's queue.
      return;
    }
    ShardGroup shardGroup = shardGroups.apply(partition);
    if (shardGroup == null || shardGroup.feeds() == null) {
      host.network().send(node, ChunkReply.refusal(request.id()).toMessage(partition));
      return;
    }
    ShardHandle shard = shardGroup.flush(partition);
    FeedPosition position = shardGroup.position();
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
    ShardGroup shardGroup = shardGroups.apply(partition);
    if (shardGroup == null || shardGroup.feeds() == null) {
      host.network()
          .send(node, new DigestReply(request.id(), Optional.empty()).toMessage(partition));
      return;
    }
    shardGroup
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
