package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.query.QuerySender;
import io.tidemark.time.Cancellable;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Carries a query straight to its owner or, while that can't be reached, through another node. */
final class RemoteQuerySender implements QuerySender {
  private final ClusterMetadata nodes;

  /** For each owner, the node through which it was last asked. */
  private final Map<Integer, Integer> ways = new HashMap<>();

  RemoteQuerySender(ClusterMetadata nodes) {
    this.nodes = nodes;
  }

  @Override
  public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
    byte[] body =
        QueryCodec.write(new WireWriter().varint(node).varint(waitMicros), query).toBytes();
    Asked asked = new Asked(reply);
    int way = wayTo(node);
    ways.put(node, way);
    asked.call = nodes.forReading(way).connection().call(Frame.ASK, body, AnswerCodec::read, asked);
    return asked;
  }

  @Override
  public boolean isReceivingFrom(int node) {
    return nodes.forReading(node).isReceiving();
  }

  @Override
  public boolean isWayBusyFrom(int node) {
    return isReceivingFrom(ways.getOrDefault(node, node));
  }

  private int wayTo(int owner) {
    if (nodes.forReading(owner).probe()) {
      return owner;
    }
    return nodes
        .byDistance()
        .filter(node -> nodes.forReading(node).probe())
        .findFirst()
        .orElse(owner);
  }

  private static final class Asked implements PendingCall<Answer>, Cancellable {
    private Consumer<Answer> reply;
    private Cancellable call = Cancellable.NOTHING;

    Asked(Consumer<Answer> reply) {
      this.reply = reply;
    }

    @Override
    public void onReply(Answer answer) {
      reply.accept(answer);
    }

    @Override
    public void onRejected(Frame.ErrorCode problem, String detail) {
      reply.accept(
          problem == Frame.ErrorCode.OVERLOADED
              ? new Answer.Unavailable(detail)
              : new Answer.Invalid(detail));
    }

    @Override
    public void onLost(boolean mayHaveArrived, String why) {
      reply.accept(new Answer.Unavailable(why));
    }

    @Override
    public void cancel() {
      reply = answer -> {};
      call.cancel();
    }
  }
}
