package io.tidemark.client;

import io.tidemark.event.Field;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The way to one node: a connection that is opened when it is needed, and again when it breaks. */
final class NodeLink {
  private static final long RECONNECT_PAUSE_MICROS = 250 * Micros.MILLI;

  private final Loop loop;
  private final Supplier<NodeConnection> opener;
  private @Nullable NodeConnection connection;
  private long openedAtMicros;
  private boolean reopened;
  private @Nullable String lastRefusal;

  NodeLink(Loop loop, Supplier<NodeConnection> opener) {
    this.loop = loop;
    this.opener = opener;
  }

  /** A closed one, if the last try to connect has only just failed. */
  NodeConnection connection() {
    if (connection == null
        || (connection.isClosed() && loop.nowMicros() >= openedAtMicros + RECONNECT_PAUSE_MICROS)) {
      lastRefusal = refusal();
      reopened = connection != null;
      openedAtMicros = loop.nowMicros();
      connection = opener.get();
    }
    return connection;
  }

  boolean isOpen() {
    return connection != null && connection.isOpen();
  }

  /** Why the node turned this client away, if it did so at the last try that has ended. */
  @Nullable String refusal() {
    return connection != null && connection.welcome().isDone() ? connection.refusal() : lastRefusal;
  }

  boolean isImpaired() {
    return connection != null && connection.isImpaired();
  }

  boolean isReceiving() {
    return connection != null && connection.isReceiving();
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

  void declare(List<Field> fields) {
    if (connection != null) {
      connection.declare(fields);
    }
  }

  void close(String why) {
    if (connection != null) {
      connection.close(why);
    }
  }
}
