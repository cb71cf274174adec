package io.tidemark.server.security;

import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.runtime.Caller;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who was turned away, and what operators did. It never logs a token. */
public final class AccessLog {
  private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String node;
  private final Counters counters;
  private long loggedAtNanos = System.nanoTime() - PAUSE_NANOS;

  public AccessLog(String node, Counters counters) {
    this.node = node;
    this.counters = counters;
  }

  /** All are counted, but only one a second is logged, so that a flood can't fill the disk. */
  public synchronized void denied(Caller caller, ClientConnection client, String call) {
    counters.add(Counter.CALLS_DENIED, 1);
    if (System.nanoTime() - loggedAtNanos >= PAUSE_NANOS) {
      loggedAtNanos = System.nanoTime();
      LOG.warn(
          "{}: Denied {} to {}, with {}. That makes {} since the start.",
          node,
          call,
          client.address(),
          caller.isAnonymous() ? "no known token" : "the token '" + caller.name() + "'",
          counters.get(Counter.CALLS_DENIED));
    }
  }

  /** Before the call is served, since it may end the connection or the node. */
  public void operated(Caller caller, ClientConnection client, String call) {
    LOG.info("{}: The token '{}' at {} calls {}", node, caller.name(), client.address(), call);
  }
}
