package io.tidemark.simulator.world;

import io.tidemark.host.Topic;
import java.util.Arrays;

/** What one node has sent to the others, lost messages included. */
public final class Traffic {
  private final long[] messages = new long[Topic.values().length];
  private final long[] bytes = new long[messages.length];
  private long payloadBytes;

  void add(byte[] message, int payload) {
    messages[message[0]]++;
    bytes[message[0]] += message.length;
    payloadBytes += payload;
  }

  public long messages(Topic topic) {
    return messages[topic.ordinal()];
  }

  public long messages() {
    return Arrays.stream(messages).sum();
  }

  public long bytes(Topic topic) {
    return bytes[topic.ordinal()];
  }

  /** All bytes apart from events and results. */
  public long gossipBytes() {
    return Arrays.stream(bytes).sum() - payloadBytes;
  }
}
