package io.tidemark.host;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import java.nio.ByteBuffer;

/**
 * What every message between nodes ends with: the epoch of the sender's accepted losses, and the
 * identity of its cluster.
 */
public final class MessageTrailer {
  public static final int BYTES = 2 * Integer.BYTES;

  private MessageTrailer() {}

  public static byte[] append(byte[] message, int epoch, int identity) {
    return append(Slices.of(message), epoch, identity).toBytes();
  }

  public static Slices append(Slices message, int epoch, int identity) {
    byte[] trailer = ByteBuffer.allocate(BYTES).putInt(epoch).putInt(identity).array();
    return new Slices().add(message).add(trailer);
  }

  public static int identityOf(byte[] message) {
    if (message.length <= BYTES) {
      throw new MalformedException("The message is too short.");
    }
    return ByteBuffer.wrap(message).getInt(message.length - Integer.BYTES);
  }

  /** For a message whose identity has been read. */
  public static int epochOf(byte[] message) {
    return ByteBuffer.wrap(message).getInt(message.length - BYTES);
  }
}
