package io.tidemark.connect;

import io.tidemark.cluster.KeyHash;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Which of a partition's records may ever have been sent. A task commits it before it sends any, so
 * the next task knows what to look for before a dead letter, whatever clocks and settings have done
 * since. Its times limit {@link FutureRecords#dueMicros}, and never fall.
 *
 * @param settingsHash the {@link #hash} of the last task that raised it
 * @param untilMicros no task has sent an event that is due later
 * @param otherSettingsUntilMicros nor has any with another hash
 */
record SendLimit(long settingsHash, long untilMicros, long otherSettingsUntilMicros) {
  private static final Pattern FORMAT = Pattern.compile("tidemark sent (-?\\d+) (-?\\d+) (-?\\d+)");

  /** Of the settings by which one task may save a record that another finds refused. */
  static long hash(List<String> ignored, FilingTime time) {
    String fields = String.join(",", new TreeSet<>(ignored));
    return KeyHash.hash(time == FilingTime.RECORD ? fields + ",,stamped" : fields);
  }

  static SendLimit first(long settingsHash, long untilMicros) {
    return new SendLimit(settingsHash, untilMicros, Micros.BEGINNING);
  }

  static @Nullable SendLimit of(@Nullable OffsetAndMetadata committed) {
    Matcher text = FORMAT.matcher(committed == null ? "" : committed.metadata());
    return text.find()
        ? new SendLimit(
            Long.parseLong(text.group(1)),
            Long.parseLong(text.group(2)),
            Long.parseLong(text.group(3)))
        : null;
  }

  /** The same limit, as a task with that hash sees it. */
  SendLimit seenWith(long hash) {
    return hash == settingsHash ? this : new SendLimit(hash, untilMicros, untilMicros);
  }

  SendLimit raisedTo(long micros) {
    return new SendLimit(settingsHash, Math.max(untilMicros, micros), otherSettingsUntilMicros);
  }

  OffsetAndMetadata addedTo(OffsetAndMetadata next) {
    String text =
        "tidemark sent " + settingsHash + " " + untilMicros + " " + otherSettingsUntilMicros;
    return new OffsetAndMetadata(
        next.offset(),
        next.leaderEpoch(),
        next.metadata().isEmpty() ? text : next.metadata() + "; " + text);
  }
}
