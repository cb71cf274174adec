package io.tidemark.server.gateway;

import io.netty.channel.EventLoop;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.BatchReply;
import io.tidemark.gateway.Gateway;
import io.tidemark.host.Counters;
import io.tidemark.server.http.HttpApi;
import io.tidemark.server.http.call.EventIntake;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.connection.AccessControl;
import io.tidemark.server.http.connection.HttpRoute;
import io.tidemark.server.http.connection.HttpRouter;
import io.tidemark.server.http.ingest.IngestCalls;
import io.tidemark.server.http.operate.AdminCalls;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClockControls;
import io.tidemark.server.runtime.Permission;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A gateway's HTTP calls. It answers a few itself, and passes the others on to a node. */
public final class GatewayRoutes implements EventIntake {
  /** Calls below these concern one node alone, and a gateway may pick any. */
  private static final Set<String> OF_ONE_NODE =
      Set.of("history", "clock", "cold", "adopt", "faults", "wholez");

  private final GatewayService gateway;
  private final HttpRelay relay;
  private final GatewayMetrics metrics;
  private final @Nullable ClockControls clock;

  /** {@code clock} is null unless that is simulated. {@code thread} talks to nodes. */
  public GatewayRoutes(
      GatewayService gateway,
      EventLoop thread,
      ClientLimits limits,
      int gatewaysInProcess,
      @Nullable ClockControls clock) {
    this.gateway = gateway;
    this.clock = clock;
    relay = gateway.newRelay(thread);
    metrics = new GatewayMetrics(gateway, limits, gatewaysInProcess);
  }

  public HttpRouter router(AccessControl guard) {
    List<HttpRoute> own =
        List.of(
            HttpRoute.of("POST /v1/events", Permission.SEND, new IngestCalls(this)::events)
                .withLargeBody(),
            HttpRoute.of("GET /metrics", Permission.READ, metrics::scrape),
            HttpRoute.open(
                "GET /healthz",
                call -> gateway.call(() -> HttpReply.json(Json.object().put("alive", true)))),
            HttpRoute.open("GET /readyz", call -> gateway.call(this::readiness)),
            HttpRoute.of("POST /v1/faults/clock", Permission.ADMINISTER, this::breakClock));
    Stream<HttpRoute> others =
        HttpApi.outline().stream()
            .filter(
                route -> own.stream().map(HttpRoute::pattern).noneMatch(route.pattern()::equals))
            .map(this::passedOn);
    return new HttpRouter(Stream.concat(own.stream(), others).toList(), guard);
  }

  private HttpReply readiness() {
    Receipt.Refused blocker = gateway.blocker();
    if (blocker != null) {
      throw new Problem(503, "not-ready", blocker.detail());
    }
    return HttpReply.json(Json.object().put("ready", true));
  }

  private CompletableFuture<HttpReply> breakClock(HttpCall call) {
    if (clock == null) {
      throw Problem.notFound("Fault controls exist only on simulated clusters.");
    }
    return AdminCalls.clock(call, clock);
  }

  /** The gateway judges the caller's token by the same route as its node then does. */
  private HttpRoute passedOn(HttpRoute route) {
    List<String> path = route.pattern();
    String subject = path.get(0).equals("v1") ? path.get(1) : path.get(0);
    if (subject.equals("holds")) {
      return refused(route, Gateway.HOLDS_REFUSED.detail());
    } else if (OF_ONE_NODE.contains(subject)) {
      return refused(
          route,
          "This is a gateway, and that call concerns one node. Make it at the node's own address.");
    }
    return route.servedBy(call -> relay.pass(call, route.isRead()));
  }

  private static HttpRoute refused(HttpRoute route, String why) {
    return route.servedBy(
        call -> CompletableFuture.failedFuture(new Problem(421, "not-a-node", why)));
  }

  @Override
  public Layout layout() {
    return gateway.layout();
  }

  @Override
  public Counters counters() {
    return gateway.counters();
  }

  @Override
  public CompletableFuture<Boolean> confirmNewest(Schema schema) {
    return gateway.confirmNewest(schema);
  }

  /** A rejection becomes receipts, since another run of the same body may have been saved. */
  @Override
  public CompletableFuture<Receipts> submit(EventWriter run, Schema readBy, HttpCall call) {
    var done = new CompletableFuture<Receipts>();
    BatchReply reply =
        new BatchReply() {
          @Override
          public void receipts(Receipts receipts) {
            done.complete(receipts);
          }

          @Override
          public void rejected(Frame.ErrorCode code, String detail) {
            done.complete(new Receipts(new Receipt.Refused(code.refusal(), detail), Map.of()));
          }
        };
    String token = call.token();
    gateway.loop().execute(() -> gateway.submit(run.batch(), token, readBy.fields(), reply));
    return done;
  }
}
