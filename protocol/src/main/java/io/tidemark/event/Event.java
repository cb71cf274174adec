package io.tidemark.event;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of an event. {@code device}, {@code sent} and {@code stamp} may be null; a saved copy
 * always has a stamp. A signal's amount is 0.
 */
public record Event(
    String id,
    String key,
    Kind kind,
    long amount,
    @Nullable String device,
    @Nullable Long sent,
    @Nullable Stamp stamp) {
  /** What an event may have, by the names that JSON, CSV and Kafka records use. */
  public static final List<String> MEMBERS =
      List.of("id", "key", "kind", "amount", "device", "sent", "earliest", "latest");

  /** Of an id. */
  public static final int MAX_NAME_LENGTH = 64;

  /** The most UTF-8 that a key or a device may have. */
  public static final int MAX_KEY_BYTES = 256;

  /** Amounts are below this in size. */
  public static final long AMOUNT_LIMIT = 100_000_000_000L;

  /** Whether it can be an id. Such a name can also be a key or a device: see {@link Names}. */
  public static boolean isName(String name) {
    return Names.idFault("id", name) == null;
  }

  public static Event authorization(String id, String key, long cents) {
    return new Event(id, key, Kind.AUTHORIZATION, cents, null, null, null);
  }

  public static Event signal(String id, String key) {
    return new Event(id, key, Kind.SIGNAL, 0, null, null, null);
  }

  /** The stamp of a saved copy. It throws if this copy has none. */
  public Stamp savedStamp() {
    return requireNonNull(stamp, "The event has no stamp.");
  }

  public Event withDevice(String device) {
    return new Event(id, key, kind, amount, device, sent, stamp);
  }

  public Event withSent(long sent) {
    return new Event(id, key, kind, amount, device, sent, stamp);
  }

  public Event withStamp(Stamp stamp) {
    return new Event(id, key, kind, amount, device, sent, stamp);
  }
}
