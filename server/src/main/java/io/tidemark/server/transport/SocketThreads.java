package io.tidemark.server.transport;

import io.netty.channel.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;

/**
 * Moves the busiest connections' TLS and system calls off a node's loop, while that is nearly full.
 * Each message then costs two more wake-ups, so a loop with room keeps them all. See
 * journal/the-nodes-loop.md.
 */
final class SocketThreads {
  /** Above this share of a core, the loop's queue delays messages more than a wake-up would. */
  static final double BUSY_SHARE = 0.6;

  /** With less in a second, a connection has mostly small messages, and a move gains nothing. */
  static final long HEAVY_BYTES = 1 << 20;

  /** A connection comes back after so long with under half of the traffic at which it left. */
  static final int LIGHT_SECONDS = 10;

  private static final class Away {
    final EventLoop thread;
    final long bytes;
    int lightSeconds;

    Away(EventLoop thread, long bytes) {
      this.thread = thread;
      this.bytes = bytes;
    }
  }

  private final List<EventLoop> threads;
  private final DoubleSupplier loopShare;
  private final Map<PeerSocket, Away> away = new HashMap<>();

  /** {@code loopShare} gives how much of a core the loop has taken since it was last called. */
  SocketThreads(List<EventLoop> threads, DoubleSupplier loopShare) {
    this.threads = threads;
    this.loopShare = loopShare;
  }

  /** Call it once a second, with the sockets that have been greeted. */
  void review(Collection<PeerSocket> sockets) {
    away.keySet().retainAll(Set.copyOf(sockets));
    boolean isBusy = loopShare.getAsDouble() > BUSY_SHARE;
    for (PeerSocket socket : sockets) {
      long bytes = socket.takeTrafficBytes();
      Away gone = away.get(socket);
      if (gone != null) {
        gone.lightSeconds = 2 * bytes < gone.bytes && !isBusy ? gone.lightSeconds + 1 : 0;
        if (gone.lightSeconds == LIGHT_SECONDS) {
          away.remove(socket);
          socket.moveBack();
        }
      } else if (isBusy && bytes >= HEAVY_BYTES) {
        EventLoop idlest = threads.stream().min(Comparator.comparing(this::bytesOn)).orElseThrow();
        away.put(socket, new Away(idlest, bytes));
        socket.moveTo(idlest);
      }
    }
  }

  private long bytesOn(EventLoop thread) {
    return away.values().stream()
        .filter(one -> one.thread == thread)
        .mapToLong(one -> one.bytes)
        .sum();
  }
}
