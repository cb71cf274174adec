package io.tidemark.server.binary;

import io.netty.channel.ChannelHandler;
import io.tidemark.binary.Welcome;
import io.tidemark.server.runtime.Caller;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What differs between a node's sessions and a gateway's. */
interface SessionServer {
  /** The node and the kind of server that a {@link Welcome} names. */
  Welcome welcome(long cluster, Caller caller);

  SessionCalls open(Caller caller, @Nullable String token, long version);

  /** Why a client of that version can't be served here, if it can't. */
  default Optional<String> whyTooOld(long version) {
    return Optional.empty();
  }

  /**
   * For a hello that asks for a node: the handler that takes the connection over, and passes it on.
   * Empty if it is served here.
   */
  default Optional<ChannelHandler> tunnelTo(int node, byte[] hello) {
    return Optional.empty();
  }
}
