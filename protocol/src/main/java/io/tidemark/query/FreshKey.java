package io.tidemark.query;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.event.Names;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One key of a fresh read.
 *
 * @param view as {@link io.tidemark.result.ViewOutline#id}
 * @param inHand an event that is to count once, whether or not a copy of it has been saved
 */
public record FreshKey(long view, ViewKey key, @Nullable Event inHand) {
  /** The most that one call may name. */
  public static final int MAX_IN_CALL = 256;

  /** What is wrong with a call of so many, or null. */
  public static @Nullable String countFault(int keys) {
    return keys < 1 || keys > MAX_IN_CALL
        ? "The read names %d keys; give 1 to %d.".formatted(keys, MAX_IN_CALL)
        : null;
  }

  /** What is wrong with an event in hand, whatever the time is, or null. */
  public static @Nullable String eventFault(Event event, Layout layout) {
    Stamp stamp = event.stamp();
    long widestMicros = layout.settings().maxUncertaintyMicros();
    if (event.amount() <= -Event.AMOUNT_LIMIT || event.amount() >= Event.AMOUNT_LIMIT) {
      return "The event's 'amount' must be below %d in size.".formatted(Event.AMOUNT_LIMIT);
    } else if (stamp != null
        && (!Micros.isTime(stamp.earliest())
            || !Micros.isTime(stamp.latest())
            || stamp.uncertainty() > widestMicros)) {
      return "The event's stamp must be at most %s wide.".formatted(Micros.format(widestMicros));
    }
    // A node that lacks a field also lacks every view that uses it.
    Schema schema = layout.schema();
    return Names.faultOf(event)
        .orElseGet(() -> schema.fault(event.withFirstFields(schema.fields().size())));
  }

  /** About what it takes on the heap while it is being answered. */
  public int memoryBytes() {
    return 1_024 + key.bytes().length + (inHand == null ? 0 : 1_024 + inHand.fieldsMemoryBytes());
  }

  WireWriter writeTo(WireWriter out) {
    AnswerCodec.writeOptional(out.int64(view).bytes(key.bytes()), inHand);
    return out;
  }

  static FreshKey read(WireReader in) {
    return new FreshKey(
        in.int64(), ViewKey.parse(in.bytes()), in.bool() ? AnswerCodec.readEvent(in) : null);
  }
}
