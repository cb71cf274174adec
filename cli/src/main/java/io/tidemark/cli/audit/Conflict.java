package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A saved copy that does not count, and differs in amount, device or an added field from the one
 * that counts in its place. The cluster has kept its rules, but a producer has used one id for two
 * things.
 */
public record Conflict(String key, String kind, String id, Content counted, Content ignored) {
  static final Comparator<Conflict> OLDEST_FIRST =
      Comparator.<Conflict>comparingLong(one -> one.ignored.earliest())
          .thenComparing(Conflict::key)
          .thenComparing(Conflict::id)
          .thenComparing(Conflict::toString);

  /** What may differ between copies. A signal's amount is 0. */
  public record Content(
      long amount,
      @Nullable String device,
      @Nullable Map<String, Object> fields,
      long earliest,
      long latest) {
    static Content of(Event copy, Map<String, Object> fields) {
      return new Content(
          copy.amount(),
          copy.device(),
          fields.isEmpty() ? null : fields,
          copy.savedStamp().earliest(),
          copy.savedStamp().latest());
    }

    String describe() {
      return "%d cents%s%s at %d"
          .formatted(
              amount,
              device == null ? "" : " on device " + device,
              fields == null ? "" : " with " + fields,
              earliest);
    }
  }

  static Conflict of(
      Settings settings,
      Function<Event, Map<String, Object>> fieldsOf,
      Event counted,
      Event ignored) {
    return new Conflict(
        counted.key(),
        settings.nameOf(counted.kind()),
        counted.id(),
        Content.of(counted, fieldsOf.apply(counted)),
        Content.of(ignored, fieldsOf.apply(ignored)));
  }

  String describe() {
    return "key %s, %s %s: %s counts, and %s does not."
        .formatted(key, kind, id, counted.describe(), ignored.describe());
  }
}
