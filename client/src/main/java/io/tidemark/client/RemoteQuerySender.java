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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
    Asked asked = new Asked(query, reply);
    int way = wayTo(node);
    ways.put(node, way);
    asked.call = nodes.forReading(way).connection().call(Frame.ASK, body, AnswerCodec::read, asked);
    return asked;
  }

  @Override
  public boolean isImpaired(int node) {
    return nodes.forReading(node).isImpaired();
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

  /**
   * Empty unless most nodes turn this client away, and none lets it in. A few nodes may only have
   * an older list of tokens.
   */
  private Optional<String> whyLockedOut() {
    List<NodeLink> links = nodes.byDistance().mapToObj(nodes::forReading).toList();
    List<String> refusals = links.stream().map(NodeLink::refusal).filter(Objects::nonNull).toList();
    return 2 * refusals.size() > links.size() && links.stream().noneMatch(NodeLink::probe)
        ? Optional.of(refusals.get(0))
        : Optional.empty();
  }

  private final class Asked implements PendingCall<Answer>, Cancellable {
    private final Query query;
    private Consumer<Answer> reply;
    private Cancellable call = Cancellable.NOTHING;

    Asked(Query query, Consumer<Answer> reply) {
      this.query = query;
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
      // Any other read ends by itself, but a subscription would wait in silence for ever.
      Optional<String> lockedOut =
          (query instanceof Query.Finals || query instanceof Query.Page) && !mayHaveArrived
              ? whyLockedOut()
              : Optional.empty();
      reply.accept(
          lockedOut.isPresent()
              ? new Answer.Invalid(lockedOut.get())
              : new Answer.Unavailable(why));
    }

    @Override
    public void cancel() {
      reply = answer -> {};
      call.cancel();
    }
  }
}
