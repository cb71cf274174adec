package io.tidemark.owner;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** The messages of {@link MessageTopic#ARCHIVE}. Each names its kind, and then a partition. */
enum ArchiveMessage {
  /** What the sender has of the partition. It asks for a {@link #STANDING} in return. */
  ANNOUNCE,
  STANDING,
  /** Asks for the windows of some gaps. It and its answer name their {@link Route} next. */
  FETCH,
  CHUNK,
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

    WireWriter writeTo(WireWriter out) {
      return out.varint(sender).varint(receiver);
    }

    static Route read(WireReader in) {
      return new Route(in.natural(), in.natural());
    }
  }

  WireWriter about(int partition) {
    return MessageTopic.ARCHIVE.message().varint(ordinal()).varint(partition);
  }
}
