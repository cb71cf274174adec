package io.tidemark.ingest;

import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Field;
import io.tidemark.event.IdCodec;
import io.tidemark.event.Names;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The contract's reasons to refuse the events of one batch. Each method returns null if there is
 * none.
 */
final class EventValidator {
  /** Wording a refusal costs the node's loop far more than saving an event, so later ones share. */
  static final int MAX_DETAILED_REFUSALS = 1_000;

  private final Settings settings;
  private final List<Field> fields;
  private final Map<String, Receipt.Refused> shared = new HashMap<>();
  private int detailedRefusals;

  EventValidator(Settings settings, List<Field> fields) {
    this.settings = settings;
    this.fields = fields;
  }

  Receipt.@Nullable Refused judgeForm(EventCursor event) {
    byte[] bytes = event.array();
    if (!Names.isKey(bytes, event.keyOffset(), event.keyLength())) {
      return badName("key", Names.KEY_RULE);
    }
    if (event.isIdPacked()
        ? IdCodec.textLength(event.flags(), event.idLength()) < 0
        : !Names.isId(bytes, event.idOffset(), event.idLength())) {
      return badName("id", Names.ID_RULE);
    }
    if (event.hasDevice() && !Names.isKey(bytes, event.deviceOffset(), event.deviceLength())) {
      return badName("device", Names.KEY_RULE);
    }
    if (event.amount() <= -Event.AMOUNT_LIMIT || event.amount() >= Event.AMOUNT_LIMIT) {
      return refuse(
          Refusal.MALFORMED,
          "The amount is %d cents; it must be below 10^11 in size.",
          event.amount());
    }
    if ((event.hasStamp() && !(isTime(event.earliest()) && isTime(event.latest())))
        || (event.hasSent() && !isTime(event.sent()))) {
      return refuse(
          Refusal.MALFORMED, "A time is out of range. Give microseconds since the Unix epoch.");
    }
    if (event.hasStamp() && event.latest() < event.earliest()) {
      return refuse(Refusal.MALFORMED, "'latest' is before 'earliest'. Swap them.");
    }
    if (!event.hasSent() && !event.hasStamp()) {
      // Ids are remembered for two horizons, so a later resend would pass for a new event.
      return refuse(
          Refusal.MALFORMED,
          "The event has no time, so a resend could count twice. Add \"sent\": the time of the first"
              + " attempt in microseconds since the Unix epoch, as from `date +%%s000000`, and keep"
              + " it the same on every resend.");
    }
    return event.fieldsLength() == 0 ? null : judgeFields(event);
  }

  private Receipt.@Nullable Refused judgeFields(EventCursor event) {
    int position =
        AddedFields.firstFault(event.array(), event.fieldsOffset(), event.fieldsLength(), fields);
    if (position == fields.size()) {
      // Its producer may have heard of a new field before this node has.
      return refuse(
          Refusal.UNAVAILABLE,
          "The event has more added fields than the %d that this node knows of. Send to another node.",
          position);
    }
    return position < 0 ? null : badName(fields.get(position).name(), fields.get(position).rule());
  }

  /**
   * @param now the node's trusted clock
   * @param earliest what the copy would be saved with
   */
  Receipt.@Nullable Refused judgeTimes(EventCursor event, Stamp now, long earliest) {
    long horizon = settings.horizonMicros();
    if (event.hasStamp()) {
      long width = event.latest() - earliest;
      if (width > settings.maxUncertaintyMicros()) {
        return refuse(
            Refusal.TOO_UNCERTAIN,
            "The stamp is %s wide; the limit is %s. Narrow it, or leave it out.",
            text(width),
            text(settings.maxUncertaintyMicros()));
      }
      if (now.earliest() - earliest > horizon) {
        return tooOld("earliest", earliest, now.earliest() - earliest);
      }
      if (earliest > now.latest()) {
        return refuse(
            Refusal.IN_THE_FUTURE,
            "'earliest' is %s ahead of this node's clock. Check the producer's clock.",
            text(earliest - now.latest()));
      }
    }
    if (event.hasSent()) {
      // All saved copies then lie within two horizons of each other, so only one of them counts.
      long age = Math.max(now.earliest(), earliest) - event.sent();
      if (age > horizon) {
        return tooOld("sent", event.sent(), age);
      }
      if (event.sent() - earliest > horizon) {
        return refuse(
            Refusal.IN_THE_FUTURE,
            "'sent' is %s after the stamp; the limit is %s. Check the producer's clock.",
            text(event.sent() - earliest),
            text(horizon));
      }
    }
    return null;
  }

  Receipt.Refused frontierPassed(String field, long timeMicros, long frontier) {
    return refuse(
        Refusal.FRONTIER_PASSED,
        "'%s' is %s behind this node's frontier, %d. Place a hold sooner, or raise 'grace'.",
        field,
        text(frontier - timeMicros),
        frontier);
  }

  private Receipt.Refused tooOld(String field, long timeMicros, long ageMicros) {
    Optional<String> unit = Micros.mistakenUnit(timeMicros);
    if (unit.isPresent()) {
      return refuse(
          Refusal.PAST_HORIZON,
          "'%s' is %d, which looks like %s. Give microseconds since the Unix epoch.",
          field,
          timeMicros,
          unit.get());
    }
    return refuse(
        Refusal.PAST_HORIZON,
        "'%s' is %s ago; the horizon is %s. It is too late to count this event.",
        field,
        text(ageMicros),
        text(settings.horizonMicros()));
  }

  private static boolean isTime(long timeMicros) {
    return timeMicros > Micros.BEGINNING && timeMicros < Micros.NEVER;
  }

  Receipt.Refused badName(String field, String rule) {
    return refuse(Refusal.MALFORMED, "'%s' must be %s.", field, rule);
  }

  private static String text(long micros) {
    return java.math.BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString() + " ms";
  }

  private Receipt.Refused refuse(Refusal refusal, String detail, Object... values) {
    if (detailedRefusals++ < MAX_DETAILED_REFUSALS) {
      return new Receipt.Refused(refusal, String.format(Locale.ROOT, detail, values));
    }
    return shared.computeIfAbsent(
        detail,
        like ->
            new Receipt.Refused(
                refusal, "One of many like this: " + String.format(Locale.ROOT, like, values)));
  }
}
