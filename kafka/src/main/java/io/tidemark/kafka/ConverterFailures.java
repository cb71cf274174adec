package io.tidemark.kafka;

import static io.tidemark.kafka.IntakeTask.partitionOf;

import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.RetriableException;

/**
 * Decides whether a record that its converter fails on is a dead letter, or waits. There is no
 * event to look up, so one that may have been sent waits until the converter reads it. Any other
 * waits while the converter is not shown to work, but never so long that the records behind it grow
 * late.
 */
final class ConverterFailures {
  record Failed(ConsumerRecord<byte[], byte[]> record, ConverterFormat.Failure why) {}

  private final Bookmarks bookmarks;
  private final long patienceMicros;
  private final boolean writesUnsureLetters;

  /** By the wall clock, as records' timestamps are. */
  private long waitsSinceMicros = Micros.NEVER;

  /** The rest of a batch does not wait again. */
  private boolean hasWaitedEnough;

  ConverterFailures(IntakeOptions options, Bookmarks bookmarks) {
    this.bookmarks = bookmarks;
    patienceMicros = options.getInt(IntakeOptions.MAX_PAUSE_MS) * Micros.MILLI;
    writesUnsureLetters = options.getBoolean(IntakeOptions.UNSURE_LETTERS);
  }

  /** Whether it waits for a sign that the converter works, which a further record may give. */
  boolean awaitsASign() {
    return waitsSinceMicros != Micros.NEVER;
  }

  /**
   * Returns if all those failures, of a batch's first records, may be dead letters.
   *
   * @param savableFromMicros older records are late already, so they are no reason to hurry
   * @throws RetriableException if the batch is to be delivered again
   */
  void requireFinal(
      List<Failed> failures, List<ConsumerRecord<byte[], byte[]>> batch, long savableFromMicros) {
    for (Failed one : failures) {
      if (!mayHaveBeenSent(one)) {
        bookmarks.unconverted(partitionOf(one.record()), one.record().offset());
      } else if (!writesUnsureLetters) {
        bookmarks.askAgain();
        throw new RetriableException(
            "Offset %d of %s may count already, so it gets no dead letter. Mend the converter or its registry, or set %s=true."
                .formatted(
                    one.record().offset(), partitionOf(one.record()), IntakeOptions.UNSURE_LETTERS),
            one.why());
      }
    }
    Failed unclear =
        failures.stream().filter(one -> !one.why().isOfTheRecord()).findFirst().orElse(null);
    if (unclear != null && !hasWaitedEnough && hasTimeToWait(batch, savableFromMicros)) {
      throw new RetriableException(
          "The converter's registry may be out of reach, at offset %d of %s."
              .formatted(unclear.record().offset(), partitionOf(unclear.record())),
          unclear.why());
    }
    hasWaitedEnough |= unclear != null;
    waitsSinceMicros = Micros.NEVER;
  }

  void endBatch() {
    hasWaitedEnough = false;
    waitsSinceMicros = Micros.NEVER;
  }

  private boolean hasTimeToWait(
      List<ConsumerRecord<byte[], byte[]>> batch, long savableFromMicros) {
    long nowMicros = System.currentTimeMillis() * Micros.MILLI;
    waitsSinceMicros = Math.min(waitsSinceMicros, nowMicros);
    long oldestMillis = (nowMicros - patienceMicros) / Micros.MILLI;
    return nowMicros - waitsSinceMicros < patienceMicros
        && batch.stream()
            .mapToLong(ConsumerRecord::timestamp)
            .noneMatch(
                millis -> millis >= savableFromMicros / Micros.MILLI && millis <= oldestMillis);
  }

  Receipt.Refused refusalOf(Failed one) {
    String doubt =
        mayHaveBeenSent(one)
            ? " It may have counted before, if the converter could read it then."
            : "";
    return new Receipt.Refused(Refusal.MALFORMED, one.why().getMessage() + doubt);
  }

  private boolean mayHaveBeenSent(Failed one) {
    return bookmarks.mayHaveBeenSent(partitionOf(one.record()), one.record().offset());
  }
}
