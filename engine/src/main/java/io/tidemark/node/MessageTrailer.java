package io.tidemark.node;

import io.tidemark.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** What every message between nodes ends with: the identity of the sender's cluster. */
public final class MessageTrailer {
  public static final int BYTES = Integer.BYTES;

  private MessageTrailer() {}

  public static byte[] append(byte[] message, int identity) {
    byte[] longer = Arrays.copyOf(message, message.length + BYTES);
    ByteBuffer.wrap(longer).putInt(message.length, identity);
    return longer;
  }

  static int identityOf(byte[] message) {
    if (message.length <= BYTES) {
      throw new MalformedException("The message is too short.");
    }
    return ByteBuffer.wrap(message).getInt(message.length - BYTES);
  }
}
