package io.tidemark.cluster;

import io.tidemark.time.Micros;
import java.util.Optional;

/**
 * The settings {@code cold} and {@code keep_local}.
 *
 * @param text a {@link ColdUrl}; empty for no cold store
 * @param keepLocalMicros how long nodes also keep what the store has
 */
public record ColdSettings(String text, long keepLocalMicros) {
  // cold is off. With it, old history is stored twice and not six times, and off the nodes' disks.
  // It is off because only the operator has a store. Set it if history is kept for more than some
  // days. See journal/cold-store.md.
  public static final ColdSettings OFF = new ColdSettings("", 86_400 * Micros.SECOND);

  public ColdSettings {
    if (!text.isEmpty()) {
      ColdUrl.parse(text);
    }
    if (keepLocalMicros < 0) {
      throw new IllegalArgumentException("Bad setting: keep_local can't be negative.");
    }
  }

  public Optional<ColdUrl> url() {
    return text.isEmpty() ? Optional.empty() : Optional.of(ColdUrl.parse(text));
  }
}
