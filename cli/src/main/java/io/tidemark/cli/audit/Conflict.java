package io.tidemark.cli.audit;

import io.tidemark.event.Event;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A saved copy that does not count, and differs in amount or device from the one that counts in its
 * place. The cluster has kept its rules, but a producer has used one id for two things.
 */
public record Conflict(String key, String kind, String id, Content counted, Content ignored) {
  static final Comparator<Conflict> OLDEST_FIRST =
      Comparator.<Conflict>comparingLong(one -> one.ignored.earliest())
          .thenComparing(Conflict::key)
          .thenComparing(Conflict::id)
          .thenComparing(Conflict::toString);

  /** What may differ between copies. A signal's amount is 0. */
  public record Content(long amount, @Nullable String device, long earliest, long latest) {
    static Content of(Event copy) {
      return new Content(
          copy.amount(), copy.device(), copy.savedStamp().earliest(), copy.savedStamp().latest());
    }

    String describe() {
      return "%d cents%s at %d"
          .formatted(amount, device == null ? "" : " on device " + device, earliest);
    }
  }

  /** A resend gets a stamp of its own, so stamps are not compared. */
  static boolean isBetween(Event one, Event other) {
    return one.amount() != other.amount() || !Objects.equals(one.device(), other.device());
  }

  String describe() {
    return "key %s, %s %s: %s counts, and %s does not."
        .formatted(key, kind, id, counted.describe(), ignored.describe());
  }
}
