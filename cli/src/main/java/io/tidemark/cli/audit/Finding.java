package io.tidemark.cli.audit;

import org.jspecify.annotations.Nullable;

/**
 * Something that an audit found. Fields that don't apply are null.
 *
 * @param cents the stored sum less the replayed one, if that fits in 64 bits
 * @param detail a sentence that says it all
 */
public record Finding(
    Kind kind,
    String node,
    @Nullable String key,
    @Nullable Long window,
    @Nullable Long cents,
    String detail) {
  public enum Kind {
    /** A stored final is not what the logs give. */
    DIFFERENCE,
    /** A log or an archive is unreadable, incomplete or altered, or breaks a promise. */
    DAMAGE
  }
}
