package io.tidemark.server.http.call;

import io.tidemark.event.Event;
import org.jspecify.annotations.Nullable;

/** The rule for ids, keys, devices and the names of holds. */
public final class NameValidator {
  private NameValidator() {}

  /** What is wrong with the name, or null. */
  public static @Nullable String fault(String field, String name) {
    if (name.isEmpty() || name.length() > Event.MAX_NAME_LENGTH) {
      return "'%s' has %d characters; it must have 1 to %d."
          .formatted(field, name.length(), Event.MAX_NAME_LENGTH);
    }
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) < ' ' || name.charAt(i) > '~') {
        return "'%s' has the character U+%04X; only printable ASCII is allowed."
            .formatted(field, (int) name.charAt(i));
      }
    }
    return null;
  }

  public static String require(String field, String name) {
    String fault = fault(field, name);
    if (fault != null) {
      throw Problem.malformed(field, fault);
    }
    return name;
  }

  /** Enough of a name from a client to recognize it in an error. */
  public static String shortened(String name) {
    return name.length() <= Event.MAX_NAME_LENGTH
        ? name
        : name.substring(0, Event.MAX_NAME_LENGTH) + "...";
  }
}
