package io.tidemark.kafka;

import io.tidemark.cluster.KeyHash;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.TreeSet;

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
  /** Of the settings by which one task may save a record that another finds refused. */
  static long hash(List<String> ignored, FilingTime time) {
    String fields = String.join(",", new TreeSet<>(ignored));
    return KeyHash.hash(time == FilingTime.RECORD ? fields + ",,stamped" : fields);
  }

  static SendLimit first(long settingsHash, long untilMicros) {
    return new SendLimit(settingsHash, untilMicros, Micros.BEGINNING);
  }

  /** The same limit, as a task with that hash sees it. */
  SendLimit seenWith(long hash) {
    return hash == settingsHash ? this : new SendLimit(hash, untilMicros, untilMicros);
  }

  SendLimit raisedTo(long micros) {
    return new SendLimit(settingsHash, Math.max(untilMicros, micros), otherSettingsUntilMicros);
  }
}
