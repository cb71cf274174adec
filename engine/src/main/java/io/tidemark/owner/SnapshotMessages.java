package io.tidemark.owner;

import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Network;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.route.FeedPosition;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Optional;

/** The two requests by which a node copies a snapshot and checks it, and their replies. */
final class SnapshotMessages {
  private static final int MAX_CHUNK_BYTES = Network.MAX_MESSAGE_BYTES / 4;
  private static final int MAX_GROWTH = 32;

  private SnapshotMessages() {}

  /** The most that a node asks for or makes. A chunk takes several times its size on the way. */
  static int mostChunkBytes(Host host) {
    long leastBytes = host.tuning().get(SizeLimit.SNAPSHOT_CHUNK_BYTES);
    long roomBytes = Math.min(MAX_CHUNK_BYTES, host.memory().reserveBytes(MemoryBudget.Use.LINKS));
    return (int) Math.max(leastBytes, Math.min(roomBytes, MAX_GROWTH * leastBytes));
  }

  /**
   * @param timeoutMicros how long the asker waits for the reply. It drops one that comes later
   */
  record ChunkRequest(long id, SnapshotCursor cursor, int maxBytes, long timeoutMicros) {
    WireWriter toMessage(int partition) {
      return cursor
          .writeTo(ArchiveMessage.SNAPSHOT_FETCH.about(partition).int64(id))
          .varint(maxBytes)
          .varint(timeoutMicros);
    }

    static ChunkRequest read(WireReader in) {
      return new ChunkRequest(
          in.int64(), SnapshotCursor.read(in), in.below(MAX_CHUNK_BYTES + 1), in.varint());
    }
  }

  /**
   * @param chunk empty if the source can't give what was asked for
   * @param fedBytes all that the source's feeds have given its shard, from which the receiver
   *     learns how fast the partition grows
   * @param position of the source's feeds when it made the chunk
   */
  record ChunkReply(long id, Optional<SnapshotChunk> chunk, long fedBytes, FeedPosition position) {
    static ChunkReply refusal(long id) {
      return new ChunkReply(id, Optional.empty(), 0, FeedPosition.at(Micros.BEGINNING));
    }

    WireWriter toMessage(int partition) {
      WireWriter out =
          ArchiveMessage.SNAPSHOT_CHUNK.about(partition).int64(id).bool(chunk.isPresent());
      chunk.ifPresent(present -> present.writeTo(out));
      return position.writeTo(out.varint(fedBytes));
    }

    static ChunkReply read(WireReader in) {
      return new ChunkReply(
          in.int64(),
          in.bool() ? Optional.of(SnapshotChunk.read(in)) : Optional.empty(),
          in.varint(),
          FeedPosition.read(in));
    }
  }

  /** The id is also the seed of the digest's hash. */
  record DigestRequest(long id, long fromMicros, long untilMicros) {
    WireWriter toMessage(int partition) {
      return ArchiveMessage.SNAPSHOT_CHECK
          .about(partition)
          .int64(id)
          .int64(fromMicros)
          .int64(untilMicros);
    }

    static DigestRequest read(WireReader in) {
      return new DigestRequest(in.int64(), Micros.read(in), Micros.read(in));
    }
  }

  /** The digest is empty if the sender can't vouch for those copies. */
  record DigestReply(long id, Optional<Snapshot.Digest> digest) {
    WireWriter toMessage(int partition) {
      WireWriter out =
          ArchiveMessage.SNAPSHOT_DIGEST.about(partition).int64(id).bool(digest.isPresent());
      digest.ifPresent(present -> out.int64(present.untilMicros()).int64(present.checksum()));
      return out;
    }

    static DigestReply read(WireReader in) {
      return new DigestReply(
          in.int64(),
          in.bool()
              ? Optional.of(new Snapshot.Digest(Micros.read(in), in.int64()))
              : Optional.empty());
    }
  }
}
