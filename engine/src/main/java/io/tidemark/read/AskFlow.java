package io.tidemark.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * One token's asks to one node. Lanes and feeds wait behind them on the link, and while that node's
 * loop reads them. So only so many may be unread, and the next ones wait here. An answer shows that
 * all earlier asks have been read. So does a <em>mark</em>, which the node sends back.
 */
final class AskFlow {
  /** One more ask of any size is taken while fewer bytes than this are waiting or unread. */
  private static final long MOST_BYTES = 1 << 20;

  /** A loop reads these in a few milliseconds. */
  private static final int MOST_UNREAD = 256;

  /** {@code endBytes} counts all asks up to this one. */
  private record Sent(long id, long endBytes) {}

  private final Host host;
  private final int node;
  private final LongFunction<WireWriter> markOf;

  /** By their ids, which rise. */
  private final Map<Long, WireWriter> waiting = new LinkedHashMap<>();

  private final Deque<Sent> unread = new ArrayDeque<>();

  /** When it learnt of each ask that it was read, in the last round trip. */
  private final Deque<Long> readAtMicros = new ArrayDeque<>();

  private long waitingBytes;
  private long sentBytes;
  private long markedBytes;
  private long seenBytes;
  private long markedAtMicros;
  private int unmarkedAsks;
  private boolean isWatching;

  AskFlow(Host host, int node, LongFunction<WireWriter> markOf) {
    this.host = host;
    this.node = node;
    this.markOf = markOf;
  }

  /** If not, the next ask must be refused. */
  boolean hasRoom() {
    boolean hasRoom = waitingBytes + sentBytes - seenBytes < MOST_BYTES;
    if (!hasRoom) {
      markAgain();
    }
    return hasRoom;
  }

  void send(long id, WireWriter ask) {
    waiting.put(id, ask);
    waitingBytes += ask.size();
    goOn();
  }

  /** Returns true if the ask had not been sent, and now never will be. */
  boolean withdraw(long id) {
    WireWriter ask = waiting.remove(id);
    waitingBytes -= ask == null ? 0 : ask.size();
    return ask != null;
  }

  void answered(long id) {
    while (!unread.isEmpty() && unread.element().id() - id <= 0) {
      noteRead();
    }
    goOn();
  }

  void markSeen(long bytes) {
    // A higher one was sent by an earlier run of this node.
    while (bytes <= markedBytes && !unread.isEmpty() && unread.element().endBytes() <= bytes) {
      noteRead();
    }
    goOn();
  }

  private void noteRead() {
    seenBytes = unread.remove().endBytes();
    readAtMicros.add(host.loop().nowMicros());
  }

  private void goOn() {
    int mostUnread = mostUnread();
    while (!waiting.isEmpty() && unread.size() < mostUnread) {
      long id = waiting.keySet().iterator().next();
      WireWriter ask = requireNonNull(waiting.remove(id));
      waitingBytes -= ask.size();
      sentBytes += ask.size();
      unread.add(new Sent(id, sentBytes));
      host.network().send(node, ask);
      unmarkedAsks = Math.min(unmarkedAsks + 1, unread.size());
      if (sentBytes - Math.max(markedBytes, seenBytes) >= MOST_BYTES / 4
          || unmarkedAsks >= MOST_UNREAD / 4) {
        mark();
      }
    }
    if (!waiting.isEmpty() && !isWatching) {
      isWatching = true;
      markAgain();
      host.loop()
          .schedule(
              Timing.HEARTBEAT_MICROS,
              () -> {
                isWatching = false;
                goOn();
              });
    }
  }

  /** A far node also gets what it reads in two round trips, since half of that is on the way. */
  private int mostUnread() {
    long sinceMicros =
        host.loop().nowMicros() - host.layout().cluster().roundTripMicros(host.self(), node);
    while (!readAtMicros.isEmpty() && readAtMicros.element() < sinceMicros) {
      readAtMicros.remove();
    }
    return MOST_UNREAD + 2 * readAtMicros.size();
  }

  /** The last one may have been lost. */
  private void markAgain() {
    if (host.loop().nowMicros() - markedAtMicros >= Timing.HEARTBEAT_MICROS) {
      mark();
    }
  }

  private void mark() {
    markedBytes = sentBytes;
    unmarkedAsks = 0;
    markedAtMicros = host.loop().nowMicros();
    host.network().send(node, markOf.apply(sentBytes));
  }
}
