package io.tidemark.owner;

import io.tidemark.host.Topic;
import io.tidemark.wire.Writer;

/** The messages of {@link Topic#ARCHIVE}. Each names its kind, and then a partition. */
enum ArchiveMessage {
  /** What the sender has of the partition. It asks for a {@link #STANDING} in return. */
  ANNOUNCE,
  STANDING,
  /** Asks for the windows of some gaps. */
  FETCH,
  EXCERPT;

  Writer about(int partition) {
    return Topic.ARCHIVE.message().varint(ordinal()).varint(partition);
  }
}
