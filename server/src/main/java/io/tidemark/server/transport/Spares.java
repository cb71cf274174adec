package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;

/**
 * Further connections to a far peer, which carry copies of one connection's bytes. TCP holds back
 * all that follows a lost packet, for over a round trip. So when a final waits, all that is not yet
 * acknowledged is sent again on the spares, and the peer's {@link StreamMerge} takes whichever
 * comes first. A copy is one frame: its offset in the stream, and the bytes.
 *
 * <p>A copy that has to wait is useless, so a spare gets only what its congestion window lets out
 * at once, and the next takes the rest. No byte is copied twice. See journal/lost-packets.md.
 */
final class Spares {
  /** The most that is copied at once, and in a second. A link with more under way copies none. */
  static final int MAX_COPIED_BYTES = 1 << 20;

  static final int MAX_CONNECTIONS = 8;

  /** In a failure or an overload, many links are used briefly. Handshakes would only add load. */
  private static final long STEADY_USE_MICROS = Timing.EXPIRY_MICROS;

  private final PeerNetwork network;
  private final PeerConnection original;
  private final RecentBytes recent;
  private final List<PeerConnection> connections = new ArrayList<>();
  private long copiedUpTo;
  private long allowanceBytes = MAX_COPIED_BYTES;
  private long usedAtMicros;
  private long nextDialMicros;

  Spares(PeerNetwork network, PeerConnection original, long offset, long nowMicros) {
    this.network = network;
    this.original = original;
    recent = new RecentBytes(offset);
    usedAtMicros = nowMicros;
    nextDialMicros = nowMicros + STEADY_USE_MICROS;
  }

  long heldBytes() {
    return recent.capacityBytes();
  }

  void noteWritten(ByteBuf bytes) {
    recent.append(bytes);
  }

  /** Returns whether it takes a spare that has been dialled and greeted. */
  private boolean add(PeerConnection spare) {
    return connections.size() < MAX_CONNECTIONS && connections.add(spare);
  }

  /** Copies the last so many bytes that were written, but for those that it has copied before. */
  void copy(long unacknowledgedBytes, long nowMicros) {
    if (nowMicros - usedAtMicros > network.windowMicros() + Timing.RETRY_MICROS) {
      nextDialMicros = nowMicros + STEADY_USE_MICROS;
    }
    long earned = MAX_COPIED_BYTES * Math.min(Micros.SECOND, nowMicros - usedAtMicros);
    allowanceBytes = Math.min(MAX_COPIED_BYTES, allowanceBytes + earned / Micros.SECOND);
    usedAtMicros = nowMicros;
    if (unacknowledgedBytes > MAX_COPIED_BYTES) {
      return;
    }
    makeRoomFor((int) unacknowledgedBytes);
    copiedUpTo = Math.max(copiedUpTo, Math.max(recent.start(), recent.end() - unacknowledgedBytes));
    if (recent.end() - copiedUpTo > allowanceBytes) {
      return;
    }
    connections.removeIf(spare -> !spare.channel().isActive());
    boolean tight = true;
    for (PeerConnection spare : connections) {
      tight = copiedUpTo < recent.end() && fill(spare);
    }
    if (tight && connections.size() < MAX_CONNECTIONS && nowMicros >= nextDialMicros) {
      nextDialMicros = nowMicros + 3 * Timing.ROUND_TRIP_MICROS;
      network.dialer().dialSpare(original, this::add);
    }
  }

  /** Returns whether that took over two thirds of its room, so that the next burst may not fit. */
  private boolean fill(PeerConnection spare) {
    long from = copiedUpTo;
    long roomBytes = roomBytes(spare);
    // An idle connection shows its real window only after a first write.
    for (int writes = 0; writes < 2 && roomBytes > 0 && copiedUpTo < recent.end(); writes++) {
      int sizeBytes = (int) Math.min(roomBytes, recent.end() - copiedUpTo);
      byte[] copy = new byte[Long.BYTES + sizeBytes];
      recent.copy(
          copiedUpTo, sizeBytes, Unpooled.wrappedBuffer(copy).clear().writeLong(copiedUpTo));
      spare.sendCopy(copy);
      copiedUpTo += sizeBytes;
      allowanceBytes -= sizeBytes;
      roomBytes = roomBytes(spare);
    }
    return 2 * roomBytes <= copiedUpTo - from;
  }

  private static long roomBytes(PeerConnection spare) {
    return TcpState.contentBytes(spare.tcpState().roomBytes() - spare.unsentBytes());
  }

  /** The ring grows to twice the most that was under way, or more, if the budget allows it. */
  private void makeRoomFor(int bytes) {
    int wantedBytes = Math.min(MAX_COPIED_BYTES, 4 * Integer.highestOneBit(Math.max(bytes, 1024)));
    if (wantedBytes > recent.capacityBytes() && network.memory().canSpare(wantedBytes)) {
      recent.growTo(wantedBytes);
    }
  }
}
