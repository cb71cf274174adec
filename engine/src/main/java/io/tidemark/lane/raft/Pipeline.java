package io.tidemark.lane.raft;

import io.tidemark.host.Host;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.wire.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Streams a leader's log to one follower. The library's own sender has one request in flight,
 * retreats one entry per round trip, and sends a snapshot in place of old entries. This one has a
 * window of bytes, rewinds to where the follower says, and reads any entry from the store.
 */
final class Pipeline {
  static final int BATCH_ENTRIES = 512;

  private static final int BATCH_BYTES = 1 << 20;
  private static final long WINDOW_BYTES = 8 << 20;
  private static final int WINDOW_REQUESTS = 512;
  private static final long HEARTBEAT = Lane.IDLE_PERIOD * 5 / 4;

  private record Request(long last, int bytes, long sentAt) {}

  private final Host host;
  private final Peers peers;
  private final LaneLog log;
  private final int follower;
  private final int term;
  private final LongSupplier committed;
  private final Deque<Request> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long round;
  private long sent;
  private long sentAt;
  private long matched;
  private boolean reading;
  private boolean pumping;
  private boolean stopped;

  Pipeline(Host host, Peers peers, LaneLog log, int follower, int term, LongSupplier committed) {
    this.host = host;
    this.peers = peers;
    this.log = log;
    this.follower = follower;
    this.term = term;
    this.committed = committed;
    sent = committed.getAsLong();
    sentAt = host.loop().now();
  }

  /** Sends what the window has room for. */
  void pump() {
    if (pumping) {
      return;
    }
    pumping = true;
    for (long before = -1; sent != before && canSend(); ) {
      sent = Math.max(sent, log.removed());
      before = sent;
      read(sent, round);
    }
    pumping = false;
  }

  /** An empty request keeps the follower calm, and is rejected if an earlier one was lost. */
  void tick() {
    pump();
    if (host.loop().now() - sentAt >= HEARTBEAT) {
      sent = Math.max(sent, log.removed());
      send(List.of());
    }
  }

  void onAppended(long last) {
    matched = Math.max(matched, last);
    sent = Math.max(sent, matched);
    while (!inFlight.isEmpty() && inFlight.peek().last() <= matched) {
      inFlightBytes -= inFlight.poll().bytes();
    }
    pump();
  }

  void onRejected(long rejectedRound, long hint) {
    if (rejectedRound == round) {
      rewind(Math.max(matched, Math.min(hint, sent)));
    }
  }

  /** Its new run may have an old or empty disk, so nothing that it acknowledged still counts. */
  void onRestart() {
    matched = 0;
    rewind(log.last() - 1);
  }

  /** Whether the follower has been sent everything, and has acknowledged all but the newest. */
  boolean keepsUp(long allowedLag) {
    return matched > 0
        && sent == log.last()
        && (inFlight.isEmpty() || host.loop().now() - inFlight.peek().sentAt() <= allowedLag);
  }

  void stop() {
    stopped = true;
  }

  private boolean canSend() {
    return !stopped
        && !reading
        && Math.max(sent, log.removed()) < log.last()
        && inFlightBytes < WINDOW_BYTES
        && inFlight.size() < WINDOW_REQUESTS;
  }

  private void read(long after, long askedInRound) {
    reading = true;
    log.read(
        after,
        Math.min(log.last(), after + BATCH_ENTRIES),
        BATCH_BYTES,
        entries -> {
          reading = false;
          // An empty read is a damaged entry under repair. The next tick tries again.
          if (!stopped && !entries.isEmpty()) {
            if (round == askedInRound && sent == after && after >= log.removed()) {
              send(entries);
            }
            pump();
          }
        });
  }

  private void rewind(long after) {
    round++;
    sent = after;
    inFlight.clear();
    inFlightBytes = 0;
    pump();
  }

  private void send(List<Entry> entries) {
    int bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.bytes().length;
    }
    Writer out =
        peers.message(follower, Type.APPEND, 80 + bytes + 16 * entries.size()).varint(term);
    Append.write(out, round, committed.getAsLong(), log, sent, entries);
    host.network().send(follower, out.toBytes(), bytes - Entry.HEADER_BYTES * entries.size());
    sentAt = host.loop().now();
    if (!entries.isEmpty()) {
      sent += entries.size();
      inFlight.add(new Request(sent, bytes, sentAt));
      inFlightBytes += bytes;
    }
  }
}
