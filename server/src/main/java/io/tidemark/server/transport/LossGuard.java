package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.host.Counter;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lost packet on one connection from delaying a final: with a {@link TailProbe} if the peer
 * is near, and with {@link Spares} if it is far. The spares of both ends close with the connection,
 * so its reader gets a prefix of what was written, as with TCP alone.
 */
final class LossGuard {
  /** A message of no topic, which the receiver drops. */
  static final byte PROBE = -1;

  /**
   * A node probes for this long after it has lost a packet to some near peer. Acknowledgements are
   * mostly delayed, so probes nearly double a hub's packets while finals wait.
   */
  private static final long LOSS_MEMORY_MICROS = 60 * Micros.SECOND;

  /** Both ends' spares and stripes, and half as many again that are closing. */
  private static final int MAX_ATTACHED =
      3 * (Spares.MAX_CONNECTIONS + 2 * StripedWriter.MAX_STRIPES);

  private final PeerNetwork network;
  private final PeerConnection connection;
  private final TailProbe probe;
  private final StreamMerge merge;

  /** The spares and stripes that either end has dialled. */
  private final List<PeerConnection> attached = new ArrayList<>(0);

  private @Nullable Spares spares;
  private long writtenBytes;
  private long losses;
  private int unusedSeconds;

  LossGuard(PeerNetwork network, PeerConnection connection, Consumer<ByteBuf> reader) {
    this.network = network;
    this.connection = connection;
    probe = new TailProbe(network::thread, connection::tcpState, this::sendProbe);
    merge = new StreamMerge(reader);
  }

  long heldBytes() {
    return merge.heldBytes() + (spares == null ? 0 : spares.heldBytes());
  }

  void noteWritten(ByteBuf bytes) {
    writtenBytes += bytes.readableBytes();
    if (spares != null) {
      spares.noteWritten(bytes);
    }
  }

  /** A final waits for what has been flushed. */
  void expedite(long nowMicros) {
    TcpState state = connection.tcpState();
    if (!state.isFar()) {
      if (nowMicros - network.nearLossAtMicros() < LOSS_MEMORY_MICROS) {
        probe.watch();
      }
      return;
    } else if (state.isOverloaded()) {
      return;
    }
    if (spares == null) {
      spares = new Spares(network, connection, writtenBytes, nowMicros);
    }
    unusedSeconds = 0;
    // These count TLS's bytes too, so a little more is copied than is needed.
    spares.copy(state.unacknowledgedBytes() + connection.unsentBytes(), nowMicros);
  }

  /** Call it once a second. Idle spares close by themselves. */
  void age(TcpState state) {
    if (state.losses() > losses && !state.isFar()) {
      network.noteNearLoss();
    }
    losses = state.losses();
    if (spares != null && ++unusedSeconds > network.spareIdleSeconds()) {
      spares = null;
    }
  }

  /** Returns whether it takes a spare or a stripe that has been greeted. */
  boolean attach(PeerConnection spare) {
    attached.removeIf(other -> !other.channel().isActive());
    return connection.channel().isActive() && attached.size() < MAX_ATTACHED && attached.add(spare);
  }

  void takeOriginal(ByteBuf bytes) {
    merge.takeOriginal(bytes);
  }

  void takeCopy(byte[] copy) {
    ByteBuf bytes = Unpooled.wrappedBuffer(copy);
    long offset = copy.length > Long.BYTES ? bytes.readLong() : -1;
    if (offset < 0) {
      throw new MalformedException("A copy has no offset or no bytes.");
    }
    if (merge.takeCopy(offset, bytes)) {
      network.counters().add(Counter.SPARE_FIRST_ARRIVALS, 1);
    }
  }

  void close() {
    attached.forEach(spare -> spare.socket().close());
  }

  private void sendProbe() {
    network.counters().add(Counter.TAIL_PROBES, 1);
    connection.send(new byte[] {PROBE});
  }
}
