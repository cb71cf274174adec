package io.tidemark.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.event.Event;
import io.tidemark.history.Hash;
import io.tidemark.time.Stamp;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;

/**
 * The SHA-256 of the events that decide one key's pairs in one window, as the contract defines it.
 * Add all authorizations and then the signals, each in the order of the lists of events.
 */
public final class DecidingEvents {
  private final MessageDigest sha256 = Hash.sha256();
  private final long withinMicros;
  private long fromMicros = Long.MAX_VALUE;
  private long toMicros = Long.MIN_VALUE;

  public DecidingEvents(long withinMicros) {
    this.withinMicros = withinMicros;
  }

  public void addAuthorization(Event event) {
    fromMicros = Math.min(fromMicros, event.savedStamp().earliest() - withinMicros);
    toMicros = Math.max(toMicros, event.savedStamp().latest() + withinMicros);
    add("authorization", event);
  }

  /** Ignores one that does not touch the authorizations' span. */
  public void addSignal(Event event) {
    if (event.savedStamp().latest() >= fromMicros && event.savedStamp().earliest() <= toMicros) {
      add("signal", event);
    }
  }

  /** The start of that span. It lies after the end if there is no authorization. */
  public long fromMicros() {
    return fromMicros;
  }

  public long toMicros() {
    return toMicros;
  }

  public String finish() {
    return HexFormat.of().formatHex(sha256.digest());
  }

  /** No id or device has a tab or a line end. */
  private void add(String kind, Event event) {
    Stamp stamp = event.savedStamp();
    String device = Objects.requireNonNullElse(event.device(), "");
    String line =
        kind + '\t' + event.id() + '\t' + stamp.earliest() + '\t' + stamp.latest() + '\t' + device;
    sha256.update((line + '\n').getBytes(UTF_8));
  }
}
