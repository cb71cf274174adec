package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The way to one peer. It dials when there is something to send, and uses the peer's call too. */
final class PeerLink {
  private static final int IDLE_SECONDS = 5;
  private static final int REPLACED_IDLE_SECONDS = 2;

  private final PeerNetwork network;
  private final Loop loop;
  private final int peer;
  private final Outbox outbox = new Outbox();
  private final Outbox bulkOutbox = new Outbox();
  private @Nullable PeerConnection current;
  private boolean dialing;
  private boolean expedited;
  private boolean awaitsFlush;
  private boolean unreachable;
  private boolean everReached;
  private int failedDials;
  private int unansweredGreetings;
  private long nextDialMicros = Long.MIN_VALUE;

  PeerLink(PeerNetwork network, Loop loop, int peer) {
    this.network = network;
    this.loop = loop;
    this.peer = peer;
  }

  int peer() {
    return peer;
  }

  /** Whether the last attempt to reach the peer failed. */
  boolean unreachable() {
    return unreachable;
  }

  boolean heardLately() {
    return current != null && current.heardLately();
  }

  long backlogBytes() {
    return outbox.sizeBytes()
        + (current == null ? 0 : current.unsentBytes() + current.live().queuedBytes());
  }

  long bulkBacklogBytes() {
    return bulkOutbox.sizeBytes() + (current == null ? 0 : current.bulk().queuedBytes());
  }

  boolean isTheLimit() {
    return current != null && current.live().isTheLimit();
  }

  /** Both backlogs, and what the connection keeps. */
  long heldBytes() {
    return backlogBytes() + bulkBacklogBytes() + (current == null ? 0 : current.heldBytes());
  }

  Optional<PeerConnection> connection() {
    return Optional.ofNullable(current);
  }

  void expedite() {
    if (current != null) {
      expedited = true;
      flushSoon();
    }
  }

  void send(Slices message) {
    outbox.add(message);
    flushSoon();
  }

  void sendBulk(Slices message) {
    bulkOutbox.add(message);
    flushSoon();
  }

  private void flushSoon() {
    if (!awaitsFlush) {
      awaitsFlush = true;
      network.flushSoon(this);
    }
  }

  /** Ends the turn's batch. Returns when {@link #release} may send it. */
  long seal(long dueMicros) {
    awaitsFlush = false;
    if (current == null) {
      connect();
    }
    bulkOutbox.seal(dueMicros);
    return outbox.seal(dueMicros);
  }

  void release(long nowMicros) {
    if (current == null) {
      if (!outbox.isEmpty() || !bulkOutbox.isEmpty()) {
        connect();
      }
      return;
    }
    PeerConnection connection = current;
    for (ByteBuf bytes; (bytes = outbox.take(nowMicros)) != null; ) {
      connection.write(bytes);
    }
    connection.live().flush();
    for (ByteBuf bytes; (bytes = bulkOutbox.take(nowMicros)) != null; ) {
      connection.bulk().add(bytes);
    }
    if (expedited) {
      expedited = false;
      connection.guard().expedite(nowMicros);
    }
  }

  /** Dials, unless there is a connection or one is on its way. */
  void connect() {
    if (current == null && !dialing) {
      dialing = true;
      loop.schedule(Math.max(nextDialMicros, loop.nowMicros()) - loop.nowMicros(), this::dial);
    }
  }

  /** The newest connection wins, because an older one may lead to a machine that has restarted. */
  void established(PeerConnection connection) {
    dialing &= !connection.dialed();
    current = connection;
    setUnreachable(false);
    everReached = true;
    failedDials = 0;
    unansweredGreetings = 0;
    release(loop.nowMicros());
  }

  void noteUnansweredGreeting() {
    unansweredGreetings++;
  }

  /** How many dials the peer has taken and not answered, since it was last reached. */
  int unansweredGreetings() {
    return unansweredGreetings;
  }

  void dialFailed() {
    dialing = false;
    if (current == null) {
      setUnreachable(true);
      failedDials++;
      outbox.dropDue(loop.nowMicros());
      bulkOutbox.dropDue(loop.nowMicros());
      nextDialMicros = loop.nowMicros() + network.dialer().pauseMicros();
    }
  }

  /** If both dialed at once, the higher number follows the lower, and the other one goes idle. */
  void heardOn(PeerConnection connection) {
    if (current == null || (current != connection && peer < network.self())) {
      current = connection;
      release(loop.nowMicros());
    }
  }

  int idleSeconds(PeerConnection connection) {
    return connection == current ? IDLE_SECONDS : REPLACED_IDLE_SECONDS;
  }

  void lost(PeerConnection connection) {
    if (connection == current) {
      current = null;
      // One that is closed for being idle has been quiet for longer.
      if (connection.heardJustNow()) {
        network.lost(peer);
      }
    }
  }

  void disconnect() {
    if (current != null) {
      current.socket().close();
      current = null;
    }
  }

  /** The peer has been removed, so it no longer counts among those that can't be reached. */
  void retire() {
    disconnect();
    outbox.dropDue(Micros.NEVER);
    bulkOutbox.dropDue(Micros.NEVER);
    if (unreachable) {
      unreachable = false;
      network.dialer().reachabilityChanged(peer, true, false);
    }
  }

  private void dial() {
    if (current != null || !network.isMember(peer)) {
      dialing = false;
      return;
    }
    network.dialer().dial(peer, failedDials);
  }

  private void setUnreachable(boolean now) {
    if (now != unreachable && network.isMember(peer)) {
      unreachable = now;
      network.dialer().reachabilityChanged(peer, !now, everReached);
    }
  }
}
