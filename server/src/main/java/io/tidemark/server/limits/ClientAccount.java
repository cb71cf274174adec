package io.tidemark.server.limits;

import io.tidemark.server.runtime.Caller;

/**
 * What one token holds, or the anonymous clients at one address. {@link ClientLimits} guards it.
 */
final class ClientAccount {
  /** The caller, or for anonymous clients their address. */
  final Object key;

  final Caller caller;
  final long[] held = new long[Resource.COUNT];
  int connections;

  ClientAccount(Object key, Caller caller) {
    this.key = key;
    this.caller = caller;
  }

  long held(Resource resource) {
    return held[resource.ordinal()];
  }
}
