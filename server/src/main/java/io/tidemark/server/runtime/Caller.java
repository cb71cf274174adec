package io.tidemark.server.runtime;

import io.tidemark.ingest.Holds;
import java.util.Set;

/**
 * Who makes a call, as told by its token.
 *
 * @param name the token's name in the cluster file
 */
public record Caller(String name, Set<Permission> permissions) {
  /** Has shown no token, or an unknown one, to a cluster that has tokens. */
  public static final Caller ANONYMOUS = new Caller("(anonymous)", Set.of());

  /**
   * Has shown a token that only the nodes may know, to a gateway that has reached none. It has no
   * rights, and is told to ask again.
   */
  public static final Caller UNJUDGED = new Caller("(unjudged)", Set.of());

  public static final String WHY_UNJUDGED =
      "This gateway has reached no node yet, so it can't judge that token. Ask another.";

  /** Every caller of a cluster that runs without credentials. */
  public static final Caller ANYONE = new Caller(Holds.NO_TOKEN, Set.of(Permission.values()));

  public boolean may(Permission permission) {
    return permissions.contains(permission);
  }

  public boolean isAnonymous() {
    return permissions.isEmpty();
  }
}
