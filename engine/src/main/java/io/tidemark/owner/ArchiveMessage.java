package io.tidemark.owner;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireWriter;

/** The messages of {@link MessageTopic#ARCHIVE}. Each names its kind, and then a partition. */
enum ArchiveMessage {
  /** What the sender has of the partition. It asks for a {@link #STANDING} in return. */
  ANNOUNCE,
  STANDING,
  /** The rest are the {@link SnapshotMessages}. */
  SNAPSHOT_FETCH,
  SNAPSHOT_CHUNK,
  SNAPSHOT_CHECK,
  SNAPSHOT_DIGEST,
  SNAPSHOT_CREDIT,
  SNAPSHOT_ASK_SEAM,
  SNAPSHOT_SEAM;

  WireWriter about(int partition) {
    return MessageTopic.ARCHIVE.message().varint(ordinal()).varint(partition);
  }
}
