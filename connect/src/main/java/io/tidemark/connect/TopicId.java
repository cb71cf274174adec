package io.tidemark.connect;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Which topic an offset belongs to. Kafka takes a commit by the topic's name, even if that has been
 * deleted and made again, so each commit has this in its metadata.
 */
record TopicId(String cluster, String topic) {
  private static final Pattern FORMAT = Pattern.compile("tidemark topic (\\S+) ([^\\s;]+)");

  /** Null for an offset that an operator or an earlier version has set. */
  static @Nullable TopicId of(OffsetAndMetadata committed) {
    Matcher text = FORMAT.matcher(committed.metadata());
    return text.find() ? new TopicId(text.group(1), text.group(2)) : null;
  }

  /** An offset from another cluster was translated for this one, as by MirrorMaker, and holds. */
  boolean replaces(@Nullable TopicId earlier) {
    return earlier != null && cluster.equals(earlier.cluster) && !topic.equals(earlier.topic);
  }

  OffsetAndMetadata addedTo(OffsetAndMetadata next) {
    String text = "tidemark topic " + cluster + " " + topic;
    return new OffsetAndMetadata(
        next.offset(),
        next.leaderEpoch(),
        next.metadata().isEmpty() ? text : next.metadata() + "; " + text);
  }
}
