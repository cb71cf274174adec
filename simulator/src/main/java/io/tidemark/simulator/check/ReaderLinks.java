package io.tidemark.simulator.check;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.query.Answer;
import io.tidemark.query.Follow;
import io.tidemark.query.Push;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The ways from simulated readers to the nodes. Every answer and push on them is checked. */
final class ReaderLinks {
  private static final Answer SHUTTING_DOWN = new Answer.Unavailable("This node is shutting down.");

  private final SimulatedCluster nodes;

  /** By node: the calls that are open on clients' own connections to it. */
  private final Map<Integer, Set<FarCall<?>>> openCalls = new HashMap<>();

  ReaderLinks(SimulatedCluster nodes) {
    this.nodes = nodes;
  }

  /** Sends everything through one node, as a client of HTTP does. */
  QuerySender through(int via) {
    return new ThroughNode(via);
  }

  /**
   * Reaches each node over a connection of its own, from far away, as the Java client does. Like
   * that client, it goes through the nearest other node once an owner has said goodbye.
   */
  QuerySender from(int region) {
    return new FromRegion(region);
  }

  /** As the server's {@code BinaryCalls} does. */
  void sendAway(int node) {
    List.copyOf(openCalls.getOrDefault(node, Set.of())).forEach(FarCall::sendAway);
  }

  private final class ThroughNode implements QuerySender {
    private final int via;

    ThroughNode(int via) {
      this.via = via;
    }

    @Override
    public Cancellable ask(int owner, Query query, long waitMicros, Consumer<Answer> reply) {
      long askedAt = nodes.world().nowMicros();
      return call(
          (sender, back) -> sender.ask(owner, query, waitMicros, back),
          answer -> {
            new PresentCheck(nodes.world(), nodes.allowances())
                .heard(owner, query, askedAt, answer);
            if (query instanceof Query.OfView ofView) {
              nodes.views().heard(owner, ofView, askedAt, answer);
            } else if (query instanceof Query.FreshKeys fresh) {
              nodes.views().fresh().heard(owner, fresh, answer);
            } else {
              nodes.answers().heard(owner, query, askedAt, answer);
            }
          },
          reply);
    }

    @Override
    public Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
      long askedAt = nodes.world().nowMicros();
      Consumer<Push> check =
          push -> {
            Query answered = follow.query().with(push.position(), follow.query().keys());
            nodes.answers().heard(follow.owner(), answered, askedAt, push.answer());
          };
      return call((sender, back) -> sender.follow(node, follow, back), check, pushes);
    }

    private <T> Cancellable call(
        BiFunction<QuerySender, Consumer<T>, Cancellable> begin,
        Consumer<T> check,
        Consumer<T> reply) {
      Cancellable[] asked = {Cancellable.NOTHING};
      boolean[] withdrawn = {false};
      Consumer<T> relay =
          nodes.toClient(
              answer -> {
                if (!withdrawn[0]) {
                  reply.accept(answer);
                }
              });
      Optional<Host> host = nodes.world().machine(via).findHost();
      nodes.call(
          via,
          service -> {
            asked[0] = begin.apply(service.querySender(), check.andThen(relay));
            if (withdrawn[0]) {
              asked[0].cancel();
            }
          });
      return () -> {
        withdrawn[0] = true;
        host.ifPresent(process -> process.loop().execute(() -> asked[0].cancel()));
      };
    }

    @Override
    public boolean isImpaired(int node) {
      return nodes.callsImpaired(via, node);
    }
  }

  private final class FromRegion implements QuerySender {
    private final int region;

    FromRegion(int region) {
      this.region = region;
    }

    @Override
    public Cancellable ask(int owner, Query query, long waitMicros, Consumer<Answer> reply) {
      return new FarCall<>(region, wayTo(owner), reply, SHUTTING_DOWN)
          .begin((sender, back) -> sender.ask(owner, query, waitMicros, back));
    }

    @Override
    public Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
      return new FarCall<>(region, wayTo(node), pushes, Push.refusal(SHUTTING_DOWN))
          .begin((sender, back) -> sender.follow(node, follow, back));
    }

    @Override
    public boolean isImpaired(int node) {
      return nodes.callsImpaired(node, node);
    }

    @Override
    public boolean isReachable(int node) {
      return !nodes.hasSaidGoodbye(node);
    }

    private int wayTo(int owner) {
      Layout layout = nodes.world().layout();
      return isReachable(owner)
          ? owner
          : IntStream.of(layout.cluster().regions().byDistanceFrom(region))
              .flatMap(near -> IntStream.of(layout.nodesIn(near)))
              .filter(node -> nodes.world().machine(node).isUp() && isReachable(node))
              .findFirst()
              .orElse(owner);
    }
  }

  /** {@code T} is an answer or a push. */
  private final class FarCall<T> implements Cancellable {
    private final Loop loop = nodes.world().loop();
    private final int via;
    private final long oneWayMicros;
    private final Set<FarCall<?>> open;
    private final T refusal;
    private Consumer<T> reply;
    private Cancellable step = Cancellable.NOTHING;

    FarCall(int region, int via, Consumer<T> reply, T refusal) {
      Cluster cluster = nodes.world().layout().cluster();
      this.via = via;
      this.oneWayMicros = cluster.regions().roundTripMicros(region, cluster.region(via)) / 2;
      this.open = openCalls.computeIfAbsent(via, node -> new LinkedHashSet<>());
      this.refusal = refusal;
      this.reply = reply;
    }

    Cancellable begin(BiFunction<QuerySender, Consumer<T>, Cancellable> call) {
      open.add(this);
      step = loop.schedule(oneWayMicros, () -> step = call.apply(through(via), this::sendBack));
      return this;
    }

    void sendAway() {
      sendBack(refusal);
    }

    private void sendBack(T answer) {
      if (open.contains(this)) {
        if (!(answer instanceof Push push) || push.isLast()) {
          end();
        }
        loop.schedule(oneWayMicros, () -> reply.accept(answer));
      }
    }

    private void end() {
      if (open.remove(this)) {
        step.cancel();
      }
    }

    @Override
    public void cancel() {
      reply = answer -> {};
      end();
    }
  }
}
