package io.tidemark.testkit.world;

import io.tidemark.host.MessageTopic;
import java.util.Arrays;

/** What one node has sent to the others, lost messages included. */
public final class NetworkUsage {
  private final long[] messages = new long[MessageTopic.values().length];
  private final long[] bytes = new long[messages.length];
  private long payloadBytes;

  void add(byte[] message, int payload) {
    int topic = MessageTopic.of(message[0]).ordinal();
    messages[topic]++;
    bytes[topic] += message.length;
    payloadBytes += payload;
  }

  public long messages(MessageTopic topic) {
    return messages[topic.ordinal()];
  }

  public long messages() {
    return Arrays.stream(messages).sum();
  }

  public long bytes(MessageTopic topic) {
    return bytes[topic.ordinal()];
  }

  /** All bytes apart from events and results. */
  public long gossipBytes() {
    return Arrays.stream(bytes).sum() - payloadBytes;
  }
}
