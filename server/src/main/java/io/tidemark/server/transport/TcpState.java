package io.tidemark.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import io.tidemark.time.Micros;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What Linux knows of a connection's sending side, from {@code TCP_INFO}.
 *
 * @param roundTripMicros the shortest that was measured lately
 * @param queueMicros how much longer than that a round trip takes at present
 * @param unacknowledgedBytes on their way, or still waiting in the socket
 * @param roomBytes how much more would leave at once, without waiting for an acknowledgement
 * @param retransmissions packets that were sent again, since the connection began
 * @param losses those of them that the peer has not reported as duplicates
 * @param waitingBytes the part of {@code unacknowledgedBytes} that has not left the socket
 */
record TcpState(
    long roundTripMicros,
    long queueMicros,
    long unacknowledgedBytes,
    long roomBytes,
    long retransmissions,
    long losses,
    long waitingBytes) {
  /** For a closed connection, and on systems that don't tell. Nothing is then sent twice. */
  static final TcpState UNKNOWN = new TcpState(0, 0, 0, 0, 0, 0, 0);

  /** Up to this round trip, TCP repairs a loss quickly, and one connection carries any load. */
  private static final long NEAR_MICROS = 10 * Micros.MILLI;

  /** A path on which packets wait for longer is overloaded, and more would only add to that. */
  private static final long MAX_QUEUE_MICROS = 100 * Micros.MILLI;

  static final long DELAYED_ACK_MICROS = 40 * Micros.MILLI;

  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("tcp_info", /* level= */ 6, /* optname= */ 11, /* length= */ 232);

  // Offsets in struct tcp_info. An older kernel leaves the fields that it lacks at zero.
  private static final int SND_MSS = 16;
  private static final int UNACKED = 24;
  private static final int RTT = 68;
  private static final int SND_CWND = 80;
  private static final int TOTAL_RETRANS = 100;
  private static final int NOTSENT_BYTES = 144;
  private static final int MIN_RTT = 148;
  private static final int BYTES_ACKED = 120;
  private static final int BYTES_SENT = 200;
  private static final int BYTES_RETRANS = 208;
  private static final int DSACK_DUPS = 216;
  private static final int SND_WND = 228;

  /** A frame's header and its offset, and with each 16 KiB a TLS record's own bytes. */
  private static final int OVERHEAD_BYTES = 64;

  private static final int TLS_RECORD_BYTES = 16 << 10;

  /** Linux may cut an idle connection's window to this, and does so only at the next write. */
  private static final int RESTART_PACKETS = 10;

  /** The most that a frame can carry if it is to take no more than that room. May be negative. */
  static long contentBytes(long roomBytes) {
    return roomBytes - OVERHEAD_BYTES * (1 + roomBytes / TLS_RECORD_BYTES);
  }

  /** The most room that a frame with such content takes. */
  static long framedBytes(long contentBytes) {
    return contentBytes + OVERHEAD_BYTES * (1 + contentBytes / TLS_RECORD_BYTES);
  }

  boolean isFar() {
    return roundTripMicros > NEAR_MICROS;
  }

  boolean isOverloaded() {
    return queueMicros > MAX_QUEUE_MICROS;
  }

  /**
   * The part of {@link #queueMicros} that is surely a queue in the network. A near peer's few
   * packets are each acknowledged late whenever its process is slow to read.
   */
  long networkQueueMicros() {
    return isFar() ? queueMicros : Math.max(0, queueMicros - DELAYED_ACK_MICROS);
  }

  long flyingBytes() {
    return unacknowledgedBytes - waitingBytes;
  }

  /** A peer that reads slowly closes its window, so that bytes wait and few are on their way. */
  boolean isPeerReading() {
    return flyingBytes() > 0 && 4 * flyingBytes() >= waitingBytes;
  }

  /** Whether a further connection would carry more. */
  boolean isFlowing() {
    return isPeerReading() && !isOverloaded();
  }

  static TcpState of(Channel channel) {
    try {
      ByteBuffer info = channel.isActive() ? channel.config().getOption(TCP_INFO) : null;
      return info == null ? UNKNOWN : read(info.clear().order(ByteOrder.nativeOrder()));
    } catch (ChannelException notTold) {
      return UNKNOWN;
    }
  }

  private static TcpState read(ByteBuffer info) {
    long packetBytes = info.getInt(SND_MSS);
    int packets = info.getInt(UNACKED);
    long waitingBytes = info.getInt(NOTSENT_BYTES);
    long flyingBytes = packets * packetBytes;
    long sentOnceBytes = info.getLong(BYTES_SENT) - info.getLong(BYTES_RETRANS);
    // The dialer's SYN counts as one acknowledged byte.
    long countedBytes = sentOnceBytes - info.getLong(BYTES_ACKED) + 1;
    if (sentOnceBytes > 0 && countedBytes > 0) {
      flyingBytes = Math.min(flyingBytes, countedBytes);
    }
    int window = info.getInt(SND_CWND);
    long roomBytes =
        packetBytes * (packets == 0 ? Math.min(window, RESTART_PACKETS) : window - packets);
    if (info.getInt(SND_WND) > 0) {
      roomBytes = Math.min(roomBytes, info.getInt(SND_WND) - flyingBytes);
    }
    long roundTripMicros = Math.max(0, info.getInt(MIN_RTT));
    long retransmissions = Integer.toUnsignedLong(info.getInt(TOTAL_RETRANS));
    return new TcpState(
        roundTripMicros,
        Math.max(0, info.getInt(RTT) - roundTripMicros),
        flyingBytes + waitingBytes,
        Math.max(0, roomBytes - waitingBytes),
        retransmissions,
        retransmissions - Integer.toUnsignedLong(info.getInt(DSACK_DUPS)),
        waitingBytes);
  }
}
