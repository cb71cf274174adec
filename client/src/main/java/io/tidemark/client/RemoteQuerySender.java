package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Follow;
import io.tidemark.query.Push;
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
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Carries a query straight to its owner or, while that can't be reached, through another node. It
 * sends a follow where it is told to.
 */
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
    Asked<Answer> asked = new Asked<>(query, reply, answer -> answer);
    int way = wayTo(node);
    ways.put(node, way);
    asked.call = nodes.forReading(way).connection().call(Frame.ASK, body, AnswerCodec::read, asked);
    return asked;
  }

  @Override
  public Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
    Asked<Push> asked = new Asked<>(follow.query(), pushes, Push::refusal);
    int way = node;
    if (node == follow.owner()) {
      way = wayTo(node);
      ways.put(node, way);
    } else if (isSoonestFarOwner(follow)) {
      // If the mirror fails, connecting only then would cost several far round trips.
      nodes.forReading(follow.owner()).connection();
    }
    byte[] body = follow.writeTo(new WireWriter()).toBytes();
    asked.call = nodes.forReading(way).connection().call(Frame.FOLLOW, body, Push::read, asked);
    return asked;
  }

  private boolean isSoonestFarOwner(Follow follow) {
    Layout layout = nodes.layout();
    int partition = follow.query().partition();
    return Mirrors.ownersBefore(layout, nodes.region(), partition, follow.owner())
        == IntStream.of(layout.owners(partition))
            .filter(owner -> layout.cluster().region(owner) == nodes.region())
            .count();
  }

  @Override
  public boolean isReachable(int node) {
    return nodes.forReading(node).probe();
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

  /** {@code T} is an answer or a push. */
  private final class Asked<T> implements PendingCall<T>, Cancellable {
    private final Query query;
    private final Function<Answer, T> asFailure;
    private Consumer<T> reply;
    private Cancellable call = Cancellable.NOTHING;

    Asked(Query query, Consumer<T> reply, Function<Answer, T> asFailure) {
      this.query = query;
      this.reply = reply;
      this.asFailure = asFailure;
    }

    @Override
    public void onReply(T answer) {
      reply.accept(answer);
    }

    @Override
    public boolean isLast(T answer) {
      return !(answer instanceof Push push) || push.isLast();
    }

    private void fail(Answer why) {
      reply.accept(asFailure.apply(why));
    }

    @Override
    public void onRejected(Frame.ErrorCode problem, String detail) {
      fail(
          problem == Frame.ErrorCode.OVERLOADED
              ? new Answer.Unavailable(detail)
              : new Answer.Invalid(detail));
    }

    @Override
    public void onLost(boolean mayHaveArrived, String why) {
      // Any other read ends by itself, but a subscription would wait in silence for ever.
      Optional<String> lockedOut =
          (query instanceof Query.Finals
                      || query instanceof Query.Page
                      || query instanceof Query.Alerts)
                  && !mayHaveArrived
              ? whyLockedOut()
              : Optional.empty();
      fail(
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
