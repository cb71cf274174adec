package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.MessageTopic;
import io.tidemark.host.Network;
import io.tidemark.read.QueryTransport;
import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Lets a peer's lanes, feeds and answers overtake its asks and its views' messages. Those come in
 * thousands, and keep only their own order. They get the loop in slices, as clients' calls do. Used
 * on the node's loop.
 */
public final class PatientMessages implements Network.Receiver {
  /** Beyond this, a peer's oldest are read at once, and so hold up its connection as any others. */
  static final int MOST_WAITING_BYTES = 2 << 20;

  private static final int OVERHEAD_BYTES = 64;

  private static final class Line {
    final Queue<byte[]> messages = new ArrayDeque<>();
    long bytes;
    boolean awaitsTurn;
  }

  private final Network.Receiver node;
  private final SlicedQueue<Line> turns;
  private final Map<Integer, Line> lines = new HashMap<>();

  public PatientMessages(Loop loop, Network.Receiver node) {
    this.node = node;
    turns = new SlicedQueue<>(loop, CallScheduler.SLICE_MICROS, 4 * CallScheduler.SLICE_MICROS);
  }

  @Override
  public void receive(int from, byte[] message) {
    if (!canWait(message)) {
      node.receive(from, message);
      return;
    }
    Line line = lines.computeIfAbsent(from, unused -> new Line());
    line.messages.add(message);
    line.bytes += OVERHEAD_BYTES + message.length;
    while (line.bytes > MOST_WAITING_BYTES) {
      readOldest(from, line);
    }
    awaitTurn(from, line);
  }

  private static boolean canWait(byte[] message) {
    return message.length > 0
        && (message[0] == MessageTopic.VIEWS.code()
            || (message[0] == MessageTopic.QUERY.code() && QueryTransport.isFromReader(message)));
  }

  private void awaitTurn(int from, Line line) {
    if (!line.awaitsTurn && !line.messages.isEmpty()) {
      line.awaitsTurn = true;
      turns.submit(
          line,
          () -> {
            line.awaitsTurn = false;
            if (!line.messages.isEmpty()) {
              readOldest(from, line);
            }
            awaitTurn(from, line);
          });
    }
  }

  private void readOldest(int from, Line line) {
    byte[] message = requireNonNull(line.messages.poll());
    line.bytes -= OVERHEAD_BYTES + message.length;
    node.receive(from, message);
  }
}
