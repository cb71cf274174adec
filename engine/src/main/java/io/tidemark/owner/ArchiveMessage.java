package io.tidemark.owner;

import io.tidemark.host.Topic;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/** The messages of {@link Topic#ARCHIVE}. Each names its kind, and then a partition. */
enum ArchiveMessage {
  /** What the sender has of the partition. It asks for a {@link #STANDING} in return. */
  ANNOUNCE,
  STANDING,
  /** Asks for the windows of some gaps. It and its answer name their {@link Route} next. */
  FETCH,
  EXCERPT,
  /** The question of a {@link RemovalSurvey}. It and its answer name their {@link Route} next. */
  SURVEY,
  OLDEST_HISTORY,
  /** The rest are the {@link SnapshotMessages}. */
  SNAPSHOT_FETCH,
  SNAPSHOT_CHUNK,
  SNAPSHOT_CHECK,
  SNAPSHOT_DIGEST;

  /** The two ends of a message that another node may pass on, to go round a broken link. */
  record Route(int sender, int receiver) {
    Route back() {
      return new Route(receiver, sender);
    }

    Writer writeTo(Writer out) {
      return out.varint(sender).varint(receiver);
    }

    static Route read(Reader in) {
      return new Route(in.natural(), in.natural());
    }
  }

  Writer about(int partition) {
    return Topic.ARCHIVE.message().varint(ordinal()).varint(partition);
  }
}
