package io.tidemark.node;

import io.tidemark.host.Host;
import io.tidemark.host.Network;
import io.tidemark.host.Topic;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Asker;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Carries queries to other nodes' owners, and theirs to this node's. */
public final class Queries implements Asker {
  /**
   * This node's owner. It always replies, soon after the wait at the latest, on the node's loop.
   */
  public interface Local {
    Cancellable ask(Query query, long waitMicros, Consumer<Answer> reply);
  }

  private static final int ASK = 0;
  private static final int ANSWER = 1;
  private static final int CANCEL = 2;

  private static final int MAX_OPEN = 100_000;
  private static final long LONGEST_WAIT = 60 * Micros.SECOND;

  /** After this, an ask that nobody has withdrawn is taken as lost. */
  private static final long LIFETIME = 2 * LONGEST_WAIT;

  private record Asked(long at, Consumer<Answer> reply) {}

  private record Origin(int node, long id) {}

  private static final Answer SHUTTING_DOWN =
      new Answer.Unavailable("This node is shutting down. Ask another.");

  private final Host host;
  private final Local local;
  private final Map<Long, Asked> asked = new LinkedHashMap<>();
  private final Map<Origin, Cancellable> serving = new HashMap<>();

  /** Starts anywhere, so that an answer meant for an earlier run of this node matches nothing. */
  private long nextId;

  private boolean shuttingDown;

  public Queries(Host host, Local local) {
    this.host = host;
    this.local = local;
    this.nextId = host.random().nextLong();
  }

  @Override
  public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
    if (node == host.self()) {
      return askOwner(query, waitMicros, reply);
    }
    forgetLostAsks();
    if (asked.size() >= MAX_OPEN) {
      return replySoon(reply, tooBusy());
    }
    long id = nextId++;
    asked.put(id, new Asked(host.loop().now(), reply));
    host.network().send(node, QueryCodec.write(message(ASK, id, 64).varint(waitMicros), query));
    return () -> {
      if (asked.remove(id) != null) {
        host.network().send(node, message(CANCEL, id, 16));
      }
    };
  }

  /** Takes a message of {@link Topic#QUERY}, read up to and including its topic. */
  public void receive(int from, Reader in) {
    int type = in.below(CANCEL + 1);
    long id = in.int64();
    switch (type) {
      case ASK -> serve(new Origin(from, id), in.varint(), QueryCodec.read(in));
      case ANSWER -> {
        // Looked up first, so that the loser of a race is not even decoded.
        if (asked.containsKey(id)) {
          Answer answer = AnswerCodec.read(in);
          asked.remove(id).reply().accept(answer);
        }
      }
      default ->
          Objects.requireNonNullElse(serving.remove(new Origin(from, id)), Cancellable.NOTHING)
              .cancel();
    }
  }

  /**
   * Sends other nodes' readers away, so that they ask another owner before this one falls silent.
   */
  void shutDown() {
    shuttingDown = true;
    Map<Origin, Cancellable> open = new LinkedHashMap<>(serving);
    serving.clear();
    open.forEach(
        (origin, asking) -> {
          asking.cancel();
          answer(origin, SHUTTING_DOWN);
        });
  }

  private void serve(Origin origin, long waitMicros, Query query) {
    if (serving.size() >= MAX_OPEN) {
      answer(origin, tooBusy());
    } else if (serving.putIfAbsent(origin, Cancellable.NOTHING) == null) {
      // Replaced rather than put, because the owner may have replied already.
      serving.replace(
          origin,
          askOwner(
              query,
              waitMicros,
              answer -> {
                serving.remove(origin);
                answer(origin, answer);
              }));
    }
  }

  private Cancellable askOwner(Query query, long waitMicros, Consumer<Answer> reply) {
    if (shuttingDown) {
      return replySoon(reply, SHUTTING_DOWN);
    }
    if (query.partition() >= host.layout().partitions()) {
      return replySoon(
          reply, new Answer.Invalid("There is no partition " + query.partition() + "."));
    }
    return local.ask(query, Math.max(0, Math.min(waitMicros, LONGEST_WAIT)), reply);
  }

  private void answer(Origin origin, Answer answer) {
    Writer out = message(ANSWER, origin.id(), AnswerCodec.capacityFor(answer));
    int header = out.size();
    if (AnswerCodec.write(out, answer).size() > Network.MAX_MESSAGE_BYTES) {
      answer(
          origin,
          new Answer.Invalid(
              "The answer has %d bytes; the limit is %d. Ask for fewer keys."
                  .formatted(out.size(), Network.MAX_MESSAGE_BYTES)));
    } else {
      host.network().send(origin.node(), out.toBytes(), out.size() - header);
    }
  }

  private void forgetLostAsks() {
    Iterator<Asked> oldestFirst = asked.values().iterator();
    while (oldestFirst.hasNext() && oldestFirst.next().at() < host.loop().now() - LIFETIME) {
      oldestFirst.remove();
    }
  }

  private Cancellable replySoon(Consumer<Answer> reply, Answer answer) {
    return host.loop().schedule(0, () -> reply.accept(answer));
  }

  private static Answer tooBusy() {
    return new Answer.Unavailable(
        "This node has " + MAX_OPEN + " open queries, its limit. Try another.");
  }

  private static Writer message(int type, long id, int capacity) {
    return Topic.QUERY.message(capacity).int8(type).int64(id);
  }
}
