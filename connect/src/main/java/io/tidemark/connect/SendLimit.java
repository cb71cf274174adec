package io.tidemark.connect;

import io.tidemark.cluster.KeyHash;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Which of a partition's records may ever have been sent. A task commits it before it sends any, so
 * the next task knows what to look for before a dead letter, whatever clocks and settings have done
 * since. Its times limit {@link FutureRecords#dueMicros}, and never fall.
 *
 * @param ignoredHash of the {@code tidemark.ignore} of the last task that raised it
 * @param untilMicros no task has sent an event that is due later
 * @param otherListsUntilMicros nor has any with another {@code tidemark.ignore}
 * @param otherListsUntilOffset where the partition ended when that list last changed, or else when
 *     the first limit was noted: a reset of the offsets may have hidden a change
 */
record SendLimit(
    long ignoredHash, long untilMicros, long otherListsUntilMicros, long otherListsUntilOffset) {
  private static final Pattern FORMAT =
      Pattern.compile("tidemark sent (-?\\d+) (-?\\d+) (-?\\d+) (\\d+)$");

  static SendLimit first(List<String> ignored, long untilMicros, long endOffset) {
    return new SendLimit(hash(ignored), untilMicros, Micros.BEGINNING, endOffset);
  }

  static @Nullable SendLimit of(@Nullable OffsetAndMetadata committed) {
    Matcher text = FORMAT.matcher(committed == null ? "" : committed.metadata());
    return text.find()
        ? new SendLimit(
            Long.parseLong(text.group(1)),
            Long.parseLong(text.group(2)),
            Long.parseLong(text.group(3)),
            Long.parseLong(text.group(4)))
        : null;
  }

  /** The same limit, as a task with that list sees it. */
  SendLimit seenWith(List<String> ignored, LongSupplier endOffset) {
    long hash = hash(ignored);
    return hash == ignoredHash
        ? this
        : new SendLimit(hash, untilMicros, untilMicros, endOffset.getAsLong());
  }

  SendLimit raisedTo(long micros) {
    return new SendLimit(
        ignoredHash, Math.max(untilMicros, micros), otherListsUntilMicros, otherListsUntilOffset);
  }

  OffsetAndMetadata addedTo(OffsetAndMetadata next) {
    String text =
        "tidemark sent "
            + ignoredHash
            + " "
            + untilMicros
            + " "
            + otherListsUntilMicros
            + " "
            + otherListsUntilOffset;
    return new OffsetAndMetadata(
        next.offset(),
        next.leaderEpoch(),
        next.metadata().isEmpty() ? text : next.metadata() + "; " + text);
  }

  private static long hash(List<String> ignored) {
    return KeyHash.hash(String.join(",", new TreeSet<>(ignored)));
  }
}
