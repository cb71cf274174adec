package io.tidemark.kafka;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A committed offset, with what its metadata tells the partition's next task. An offset that an
 * operator has set has none of that.
 *
 * @param offset each record before it counts, or has its letter
 * @param judgedBefore the same for the records before this, but a letter may be missing. Only 0.3.0
 *     sets it, which wrote letters ahead of its offset
 * @param mapping that of the last task, if one has noted it
 * @param sentBefore no task has sent a record from this offset on. It is known only if the last one
 *     gave the partition up in order, or has a converter
 * @param unconverted {@link OffsetRuns} of records that no task's converter has read, and that so
 *     were never sent. Some may be missing
 * @param leaderEpoch that of the last record before the offset, by which Kafka tells where the log
 *     has been cut back since. It is in the metadata, beside its topic's id: a consumer that finds
 *     a deleted topic's epoch in Kafka's own field would wait for the new topic to reach it
 */
record Bookmark(
    long offset,
    @Nullable TopicId topic,
    @Nullable SendLimit limit,
    long judgedBefore,
    @Nullable Mapping mapping,
    @Nullable Long sentBefore,
    String unconverted,
    Optional<Integer> leaderEpoch) {
  static final Bookmark NONE = new Bookmark(0, null, null, 0, null, null, "", Optional.empty());

  private static final Pattern JUDGED = Pattern.compile("tidemark judged (\\d+)");
  private static final Pattern TOPIC = Pattern.compile("tidemark topic (\\S+) ([^\\s;]+)");
  private static final Pattern SENT = Pattern.compile("tidemark sent (-?\\d+) (-?\\d+) (-?\\d+)");
  private static final Pattern MAPPING = Pattern.compile("tidemark mapping (-?\\d+)");
  private static final Pattern SETTINGS = Pattern.compile("tidemark settings (-?\\d+)");
  private static final Pattern EPOCH = Pattern.compile("tidemark epoch (\\d+)");
  private static final Pattern STOPPED = Pattern.compile("tidemark stopped (\\d+)");
  private static final Pattern UNCONVERTED = Pattern.compile("tidemark unconverted ([0-9a-z+,]+)");

  static Bookmark of(@Nullable OffsetAndMetadata committed) {
    if (committed == null) {
      return NONE;
    }
    String text = committed.metadata();
    Matcher topic = TOPIC.matcher(text);
    Matcher sent = SENT.matcher(text);
    Matcher unconverted = UNCONVERTED.matcher(text);
    Long judged = find(JUDGED, text);
    Long mapping = find(MAPPING, text);
    return new Bookmark(
        committed.offset(),
        topic.find() ? new TopicId(topic.group(1), topic.group(2)) : null,
        sent.find() ? new SendLimit(number(sent, 1), number(sent, 2), number(sent, 3)) : null,
        judged == null ? 0 : judged,
        mapping == null ? null : new Mapping(mapping, find(SETTINGS, text)),
        find(STOPPED, text),
        unconverted.find() ? unconverted.group(1) : "",
        Optional.ofNullable(find(EPOCH, text)).map(Long::intValue));
  }

  private static @Nullable Long find(Pattern pattern, String text) {
    Matcher found = pattern.matcher(text);
    return found.find() ? number(found, 1) : null;
  }

  private static long number(Matcher found, int group) {
    return Long.parseLong(found.group(group));
  }

  OffsetAndMetadata toCommit() {
    List<String> parts = new ArrayList<>();
    if (judgedBefore > offset) {
      parts.add("tidemark judged " + judgedBefore + " " + Micros.NEVER);
    }
    if (topic != null) {
      parts.add("tidemark topic " + topic.cluster() + " " + topic.topic());
    }
    if (limit != null) {
      parts.add(
          "tidemark sent "
              + limit.settingsHash()
              + " "
              + limit.untilMicros()
              + " "
              + limit.otherSettingsUntilMicros());
    }
    if (mapping != null) {
      parts.add("tidemark mapping " + mapping.hash());
      if (mapping.settingsHash() != null) {
        parts.add("tidemark settings " + mapping.settingsHash());
      }
    }
    leaderEpoch.ifPresent(epoch -> parts.add("tidemark epoch " + epoch));
    if (sentBefore != null) {
      parts.add("tidemark stopped " + sentBefore);
    }
    if (!unconverted.isEmpty()) {
      parts.add("tidemark unconverted " + unconverted);
    }
    return new OffsetAndMetadata(offset, String.join("; ", parts));
  }

  /** The same, if it is of that topic. Otherwise only its limit holds, which goes by time. */
  Bookmark on(TopicId current) {
    return current.replaces(topic)
        ? new Bookmark(0, current, limit, 0, null, null, "", Optional.empty())
        : this;
  }

  /** None if it is of another Kafka cluster, whose elections are not this one's. */
  Optional<Integer> leaderEpochOn(TopicId current) {
    return current.equals(topic) ? leaderEpoch : Optional.empty();
  }
}
