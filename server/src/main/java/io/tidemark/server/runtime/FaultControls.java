package io.tidemark.server.runtime;

import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Ways to hurt one node of a simulated cluster. Any thread may call them. */
public interface FaultControls extends ClockControls {
  /**
   * Drops all traffic between this node and those on the other side of {@code victims}. Empty
   * heals.
   */
  void cut(Set<Integer> victims);

  /** Delays all that this node sends to other nodes. 0 heals. */
  void slow(long micros);

  /** For passing a fault on to another node: trusts the cluster's authority. Null without TLS. */
  @Nullable SSLContext peerTrust();
}
