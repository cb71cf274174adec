package io.tidemark.server.http.call;

import io.tidemark.event.Names;
import org.jspecify.annotations.Nullable;

/** Makes a problem of a name that breaks its rule in {@link Names}. */
public final class NameValidator {
  private NameValidator() {}

  /** Returns an id, or the name of a hold or a node, if it is one. */
  public static String require(String field, String name) {
    return require(field, name, Names.idFault(field, name));
  }

  public static String requireKey(String key) {
    return require("key", key, Names.keyFault("key", key));
  }

  private static String require(String field, String name, @Nullable String fault) {
    if (fault != null) {
      throw Problem.malformed(field, fault);
    }
    return name;
  }

  /** Enough of a name from a client to recognize it in an error. */
  public static String shortened(String name) {
    return Names.shortened(name);
  }
}
