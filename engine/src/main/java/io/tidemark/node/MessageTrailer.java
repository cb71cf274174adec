package io.tidemark.node;

import io.tidemark.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What every message between nodes ends with: the epoch of the sender's accepted losses, and the
 * identity of its cluster.
 */
public final class MessageTrailer {
  public static final int BYTES = 2 * Integer.BYTES;

  private MessageTrailer() {}

  public static byte[] append(byte[] message, int epoch, int identity) {
    byte[] longer = Arrays.copyOf(message, message.length + BYTES);
    ByteBuffer.wrap(longer).position(message.length).putInt(epoch).putInt(identity);
    return longer;
  }

  static int identityOf(byte[] message) {
    if (message.length <= BYTES) {
      throw new MalformedException("The message is too short.");
    }
    return ByteBuffer.wrap(message).getInt(message.length - Integer.BYTES);
  }

  /** For a message whose identity has been read. */
  static int epochOf(byte[] message) {
    return ByteBuffer.wrap(message).getInt(message.length - BYTES);
  }
}
