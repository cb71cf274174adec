package io.tidemark.liveview;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * Sends the messages of the {@link Exchange}. Every view asks and answers at a window's end, and a
 * message costs the loops at both ends more than its bytes do. So beyond a few, the small ones for
 * a node wait a moment, and go in one bundle. Used on the node's loop.
 */
final class ExchangeOutbox {
  /** The other messages follow, each with its length and without its topic. */
  static final int BUNDLE = TailMessages.REPLY + 1;

  private static final long PERIOD_MICROS = Timing.BATCH_MICROS;

  /** So many in a period go at once, so that a few views lose no time. */
  private static final int UNBUNDLED = 8;

  private static final int BUNDLE_BYTES = 64 << 10;

  private static final class Peer {
    long periodEndMicros = Micros.BEGINNING;
    int unbundled;
    WireWriter bundle = new WireWriter();
    int payloadBytes;
  }

  private final Host host;
  private final Map<Integer, Peer> peers = new HashMap<>();

  ExchangeOutbox(Host host) {
    this.host = host;
  }

  /** Messages may overtake each other. {@code payloadBytes} is as for the network. */
  void send(int node, WireWriter message, int payloadBytes) {
    Peer peer = peers.computeIfAbsent(node, unused -> new Peer());
    long now = host.loop().nowMicros();
    if (now >= peer.periodEndMicros && peer.bundle.size() == 0) {
      peer.periodEndMicros = now + PERIOD_MICROS;
      peer.unbundled = 0;
    }
    if (peer.unbundled++ < UNBUNDLED || message.size() > BUNDLE_BYTES / 2) {
      sendNow(node, message, payloadBytes);
      return;
    }
    if (peer.bundle.size() == 0) {
      peer.bundle = MessageTopic.VIEWS.message().int8(BUNDLE);
      host.loop().schedule(Math.max(0, peer.periodEndMicros - now), () -> flush(node, peer));
    }
    peer.bundle.varint(message.size() - 1).raw(message.array(), 1, message.size() - 1);
    peer.payloadBytes += payloadBytes;
    if (peer.bundle.size() >= BUNDLE_BYTES) {
      flush(node, peer);
    }
  }

  /** More are likely to follow, so the next period has none that go at once. */
  private void flush(int node, Peer peer) {
    if (peer.bundle.size() > 0) {
      sendNow(node, peer.bundle, peer.payloadBytes);
      peer.bundle = new WireWriter();
      peer.payloadBytes = 0;
      peer.periodEndMicros = host.loop().nowMicros() + PERIOD_MICROS;
    }
  }

  private void sendNow(int node, WireWriter message, int payloadBytes) {
    host.network().send(node, new Slices().add(message.array(), 0, message.size()), payloadBytes);
  }
}
