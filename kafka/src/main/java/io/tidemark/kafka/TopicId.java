package io.tidemark.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Which topic an offset belongs to. Kafka takes a commit by the topic's name, even if that has been
 * deleted and made again, so each commit has this in its metadata.
 */
record TopicId(String cluster, String topic) {
  /** An offset from another cluster was translated for this one, as by MirrorMaker, and holds. */
  boolean replaces(@Nullable TopicId earlier) {
    return earlier != null && cluster.equals(earlier.cluster) && !topic.equals(earlier.topic);
  }
}
