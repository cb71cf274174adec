package io.tidemark.client;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.function.Supplier;

/** The way to one node: a connection that is opened when it is needed, and again when it breaks. */
final class Link {
  private static final long RECONNECT_PAUSE = 250 * Micros.MILLI;

  private final Loop loop;
  private final Supplier<Connection> opener;
  private Connection connection;
  private long openedAt;
  private boolean reopened;

  Link(Loop loop, Supplier<Connection> opener) {
    this.loop = loop;
    this.opener = opener;
  }

  /** A closed one, if the last try to connect has only just failed. */
  Connection connection() {
    if (connection == null || connection.isClosed() && loop.now() >= openedAt + RECONNECT_PAUSE) {
      reopened = connection != null;
      openedAt = loop.now();
      connection = opener.get();
    }
    return connection;
  }

  boolean isOpen() {
    return connection != null && connection.isOpen();
  }

  /**
   * False from a failure or a goodbye until the node greets us again. Asking is what makes it try.
   */
  boolean probe() {
    if (connection == null) {
      return true;
    }
    return connection().isOpen() ? !connection.saidGoodbye() : !connection.isClosed() && !reopened;
  }

  void close(String why) {
    if (connection != null) {
      connection.close(why);
    }
  }
}
