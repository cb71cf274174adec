package io.tidemark.recovery.loss;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Requests to other nodes, each sent again and again until it is answered or refused. So a node may
 * get any request many times.
 *
 * <pre>
 * request  kind  id:int64  body
 * ANSWER   id:int64  body
 * REFUSAL  id:int64  the round that the node works for:varint
 * </pre>
 */
final class Calls {
  /** The order is part of the format. */
  enum Kind {
    /** Asks a node to coordinate. Like the next, it is sent once and has no answer. */
    LEAD,
    /** From a frozen node to its coordinator, which may have restarted. */
    REMIND,
    FREEZE,
    GATHER,
    READ_OWNER,
    READ_LOG,
    SAVE,
    ANSWER,
    REFUSAL,
    /** Brings a frozen node the changes with which a new record is being made. */
    LEARN,
    /** Asks what a node sees of the cold store. */
    LIST_STORE,
    /** Asks where a lane that has gone back is to be cut. */
    SEARCH_LOG,
    /** Asks what a node has witnessed of such a lane. */
    READ_TRAIL,
    /** Asks for one file of a node's {@link OwnerDump}. */
    READ_DUMP;

    WireWriter message(long id) {
      return MessageTopic.LOSS.message().varint(ordinal()).int64(id);
    }
  }

  /** Some requests that are given up together, at the latest when one is refused. */
  final class Group {
    private final Runnable onRefusal;
    private boolean closed;

    private Group(Runnable onRefusal) {
      this.onRefusal = onRefusal;
    }

    <T> void ask(
        int node,
        Kind kind,
        Consumer<WireWriter> body,
        Function<WireReader, T> decoder,
        Consumer<T> done) {
      if (!closed) {
        long id = host.random().nextLong();
        WireWriter request = kind.message(id);
        body.accept(request);
        Consumer<WireReader> onAnswer =
            in -> {
              T answer = decoder.apply(in);
              open.remove(id);
              done.accept(answer);
            };
        open.put(id, new Call(this, node, onAnswer));
        send(node, id, request.toBytes(), Timing.RETRY_MICROS);
      }
    }

    /** The nodes that have not answered yet. */
    IntStream awaited() {
      return open.values().stream()
          .filter(call -> call.group == this)
          .mapToInt(Call::node)
          .distinct()
          .sorted();
    }

    void close() {
      closed = true;
      open.values().removeIf(call -> call.group == this);
    }
  }

  private record Call(Group group, int node, Consumer<WireReader> onAnswer) {}

  private final Host host;
  private final Map<Long, Call> open = new HashMap<>();

  Calls(Host host) {
    this.host = host;
  }

  Group group(Runnable onRefusal) {
    return new Group(onRefusal);
  }

  void onAnswer(long id, WireReader body) {
    Call call = open.get(id);
    if (call != null) {
      call.onAnswer.accept(body);
    }
  }

  void onRefusal(long id) {
    Call call = open.get(id);
    if (call != null) {
      call.group.close();
      call.group.onRefusal.run();
    }
  }

  private void send(int node, long id, byte[] request, long waitMicros) {
    if (open.containsKey(id)) {
      // This node may not have heard yet that the other has joined.
      if (node < host.layout().cluster().size()) {
        host.network().send(node, request, 0);
      }
      long nextWaitMicros = Math.min(Timing.FAILOVER_MICROS, 2 * waitMicros);
      host.loop().schedule(waitMicros, () -> send(node, id, request, nextWaitMicros));
    }
  }
}
