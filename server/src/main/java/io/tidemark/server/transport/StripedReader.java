package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.host.Network;
import io.tidemark.wire.MalformedException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Puts the pieces of a {@link StripedWriter} in order, and gives each message in them once. */
final class StripedReader {
  /** What a waiting piece takes besides its bytes. */
  private static final int OVERHEAD_BYTES = 128;

  private final Consumer<byte[]> receiver;
  private final PeerFrameCodec frames = new PeerFrameCodec(Network.MAX_MESSAGE_BYTES);
  private final Map<Long, ByteBuf> early = new HashMap<>();
  private long passedBytes;
  private long heldBytes;
  private int secondsWithGap;

  StripedReader(Consumer<byte[]> receiver) {
    this.receiver = receiver;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Returns whether it was the next piece. An early one is kept. */
  boolean take(Piece piece) {
    if (piece.offset() < passedBytes || early.put(piece.offset(), piece.bytes()) != null) {
      throw new MalformedException("A piece has come twice.");
    }
    heldBytes += OVERHEAD_BYTES + piece.bytes().readableBytes();
    long before = passedBytes;
    for (ByteBuf next; (next = early.remove(passedBytes)) != null; ) {
      passedBytes += next.readableBytes();
      heldBytes -= OVERHEAD_BYTES + next.readableBytes();
      secondsWithGap = 0;
      for (byte[] message; (message = frames.read(next)) != null; ) {
        receiver.accept(message);
      }
    }
    return passedBytes > before;
  }

  /** Call it once a second. Returns for how many the same piece has been missing. */
  int age() {
    return early.isEmpty() ? 0 : ++secondsWithGap;
  }
}
