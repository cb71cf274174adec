package io.tidemark.connect;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The records from a partition's committed offset on that may count already. Only the same
 * converters and transforms make the same events of them again. A task commits this before it sends
 * any of them.
 *
 * @param conversionHash the senders' {@link WorkerSettings#conversionHash}
 * @param untilOffset no task has sent this record, or a later one
 */
record SentRecords(long conversionHash, long untilOffset) {
  private static final Pattern FORMAT = Pattern.compile("tidemark converted (-?\\d+) (\\d+)");

  /** Null if there are none. */
  static @Nullable SentRecords of(OffsetAndMetadata committed) {
    Matcher text = FORMAT.matcher(committed.metadata());
    return text.find() && committed.offset() < Long.parseLong(text.group(2))
        ? new SentRecords(Long.parseLong(text.group(1)), Long.parseLong(text.group(2)))
        : null;
  }

  SentRecords and(SentRecords other) {
    return other.untilOffset > untilOffset ? other : this;
  }

  OffsetAndMetadata keptIn(OffsetAndMetadata next) {
    if (next.offset() >= untilOffset) {
      return next;
    }
    String text = "tidemark converted " + conversionHash + " " + untilOffset;
    return new OffsetAndMetadata(
        next.offset(),
        next.leaderEpoch(),
        next.metadata().isEmpty() ? text : next.metadata() + "; " + text);
  }
}
