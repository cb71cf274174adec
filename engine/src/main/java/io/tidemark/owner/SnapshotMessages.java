package io.tidemark.owner;

import io.tidemark.host.Host;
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

/** The messages by which a node finds out what its gap is, copies that, and checks it. */
final class SnapshotMessages {
  private static final int MAX_CHUNK_BYTES = Network.MAX_MESSAGE_BYTES / 4;

  private SnapshotMessages() {}

  /** Several are on their way at a time, so each is smaller than a chunk that travels alone. */
  static int chunkBytes(Host host) {
    return Math.max(1, host.tuning().get(SizeLimit.SNAPSHOT_CHUNK_BYTES) / 4);
  }

  /**
   * Where a copy and the feeds meet. Every event is either brought by feeds that are opened at the
   * position, or the shard that gave this had it already.
   *
   * @param untilMicros all that the shard had then have an earlier {@code earliest}
   * @param incarnation names that shard
   */
  record Seam(FeedPosition position, long untilMicros, long incarnation) {}

  record SeamRequest(long id) {
    WireWriter toMessage(int partition) {
      return ArchiveMessage.SNAPSHOT_ASK_SEAM.about(partition).int64(id);
    }

    static SeamRequest read(WireReader in) {
      return new SeamRequest(in.int64());
    }
  }

  /** The seam is empty if the sender can't give a snapshot. */
  record SeamReply(long id, Optional<Seam> seam) {
    WireWriter toMessage(int partition) {
      WireWriter out =
          ArchiveMessage.SNAPSHOT_SEAM.about(partition).int64(id).bool(seam.isPresent());
      seam.ifPresent(
          present ->
              present
                  .position()
                  .writeTo(out)
                  .int64(present.untilMicros())
                  .int64(present.incarnation()));
      return out;
    }

    static SeamReply read(WireReader in) {
      return new SeamReply(
          in.int64(),
          in.bool()
              ? Optional.of(new Seam(FeedPosition.read(in), Micros.read(in), in.int64()))
              : Optional.empty());
    }
  }

  /**
   * Opens a stream of chunks, from the cursor up to the seam. It replaces the sender's last one.
   *
   * @param untilMicros that of the {@link Seam}, as is {@code incarnation}
   * @param chunks how many may be sent before a {@link ChunkCredit} allows more
   */
  record ChunkRequest(
      long id,
      SnapshotCursor cursor,
      long untilMicros,
      long incarnation,
      int maxBytes,
      long chunks) {
    WireWriter toMessage(int partition) {
      return cursor
          .writeTo(ArchiveMessage.SNAPSHOT_FETCH.about(partition).int64(id))
          .int64(untilMicros)
          .int64(incarnation)
          .varint(maxBytes)
          .varint(chunks);
    }

    static ChunkRequest read(WireReader in) {
      return new ChunkRequest(
          in.int64(),
          SnapshotCursor.read(in),
          Micros.read(in),
          in.int64(),
          in.below(MAX_CHUNK_BYTES + 1),
          in.varint());
    }
  }

  /** A stream may have so many chunks, counted from its start. */
  record ChunkCredit(long id, long chunks) {
    WireWriter toMessage(int partition) {
      return ArchiveMessage.SNAPSHOT_CREDIT.about(partition).int64(id).varint(chunks);
    }

    static ChunkCredit read(WireReader in) {
      return new ChunkCredit(in.int64(), in.varint());
    }
  }

  /**
   * @param chunk empty if the source can't give what was asked for
   * @param after where the chunk begins, since chunks may overtake each other
   */
  record ChunkReply(long id, Optional<SnapshotChunk> chunk, SnapshotCursor after) {
    WireWriter toMessage(int partition) {
      WireWriter out =
          ArchiveMessage.SNAPSHOT_CHUNK.about(partition).int64(id).bool(chunk.isPresent());
      chunk.ifPresent(present -> present.writeTo(out));
      return after.writeTo(out);
    }

    static ChunkReply read(WireReader in) {
      return new ChunkReply(
          in.int64(),
          in.bool() ? Optional.of(SnapshotChunk.read(in)) : Optional.empty(),
          SnapshotCursor.read(in));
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
