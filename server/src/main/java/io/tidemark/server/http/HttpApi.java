package io.tidemark.server.http;

import static io.tidemark.server.runtime.Permission.ADMINISTER;
import static io.tidemark.server.runtime.Permission.HOLD;
import static io.tidemark.server.runtime.Permission.READ;
import static io.tidemark.server.runtime.Permission.SEND;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.AttributeKey;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.connection.AccessControl;
import io.tidemark.server.http.connection.BoundedHeaders;
import io.tidemark.server.http.connection.HttpConnection;
import io.tidemark.server.http.connection.HttpRoute;
import io.tidemark.server.http.connection.HttpRouter;
import io.tidemark.server.http.connection.LongHeads;
import io.tidemark.server.http.ingest.FileCalls;
import io.tidemark.server.http.ingest.HoldCalls;
import io.tidemark.server.http.ingest.IngestCalls;
import io.tidemark.server.http.operate.AdminCalls;
import io.tidemark.server.http.operate.FoundCall;
import io.tidemark.server.http.operate.GatewayCalls;
import io.tidemark.server.http.operate.HistoryCalls;
import io.tidemark.server.http.operate.MemberCalls;
import io.tidemark.server.http.operate.Metrics;
import io.tidemark.server.http.operate.SqlCalls;
import io.tidemark.server.http.operate.StatusCalls;
import io.tidemark.server.http.operate.TimeToFinal;
import io.tidemark.server.http.operate.WebFiles;
import io.tidemark.server.http.read.FreshCalls;
import io.tidemark.server.http.read.PairsHash;
import io.tidemark.server.http.read.RaisedCalls;
import io.tidemark.server.http.read.ReadCalls;
import io.tidemark.server.http.read.ResultEventStream;
import io.tidemark.server.http.read.TotalsCall;
import io.tidemark.server.http.read.ViewCalls;
import io.tidemark.server.runtime.ClientContext;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.Permission;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Every HTTP call, its query parameters, and the right that it needs. {@code openapi.yaml}
 * describes them.
 */
public final class HttpApi {
  private static final AttributeKey<HttpRouter> ROUTER =
      AttributeKey.valueOf(HttpApi.class, "router");
  private static final int MAX_HEAD_BYTES = 16 << 10;

  private HttpApi() {}

  /** Makes a connection speak HTTP. */
  public static void install(ChannelPipeline pipeline, NodeContext node) {
    install(pipeline, node, guard -> new HttpRouter(routes(node), guard));
  }

  /** The same with other routes. {@code router} is called once for each listening socket. */
  public static void install(
      ChannelPipeline pipeline, ClientContext node, Function<AccessControl, HttpRouter> router) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(LongHeads.MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setHeadersFactory(BoundedHeaders.FACTORY)
            .setTrailersFactory(BoundedHeaders.FACTORY)
            .setMaxChunkSize(1 << 20);
    Channel channel = pipeline.channel();
    LongHeads longHeads = new LongHeads();
    pipeline.addLast(
        longHeads,
        new HttpServerCodec(limits),
        longHeads.afterDecoder(),
        new HttpConnection(
            routerOf(Objects.requireNonNullElse(channel.parent(), channel), node, router)));
  }

  /** A node's connections share one router, which lives as long as its listening socket. */
  private static HttpRouter routerOf(
      Channel listener, ClientContext node, Function<AccessControl, HttpRouter> router) {
    synchronized (listener.attr(ROUTER)) {
      if (listener.attr(ROUTER).get() == null) {
        boolean loopbackOnly =
            listener.localAddress() instanceof InetSocketAddress address
                && address.getAddress().isLoopbackAddress();
        listener.attr(ROUTER).set(router.apply(new AccessControl(node, loopbackOnly)));
      }
      return listener.attr(ROUTER).get();
    }
  }

  /** A node's routes with nothing that serves them, for a gateway that passes their calls on. */
  public static List<HttpRoute> outline() {
    return calls().stream().map(Call::route).toList();
  }

  private static List<HttpRoute> routes(NodeContext node) {
    var endpoints = new Endpoints(node);
    return calls().stream()
        .map(call -> call.route.servedBy(call.endpoint.apply(endpoints)))
        .toList();
  }

  /** What serves one node's calls. */
  private static final class Endpoints {
    final NodeContext node;
    final EngineGateway engine;
    final TimeToFinal timeToFinal;
    final IngestCalls ingest;
    final HoldCalls holds;
    final FileCalls files;
    final ReadCalls read;
    final StatusCalls status;
    final FreshCalls fresh;
    final ViewCalls views;
    final AdminCalls admin;
    final HistoryCalls history;
    final MemberCalls members;
    final SqlCalls sql;

    Endpoints(NodeContext node) {
      this.node = node;
      engine = new EngineGateway(node);
      timeToFinal = new TimeToFinal(engine);
      ingest = new IngestCalls(engine);
      holds = new HoldCalls(engine);
      files = new FileCalls(engine);
      read = new ReadCalls(engine);
      status = new StatusCalls(node, engine, timeToFinal);
      fresh = new FreshCalls(engine);
      views = new ViewCalls(engine, fresh);
      admin = new AdminCalls(node);
      history = new HistoryCalls(node, engine);
      members = new MemberCalls(node, engine);
      sql = new SqlCalls(engine);
    }
  }

  private record Call(HttpRoute route, Function<Endpoints, HttpRoute.Endpoint> endpoint) {
    static Call of(
        String line, Permission right, Function<Endpoints, HttpRoute.Endpoint> endpoint) {
      return new Call(HttpRoute.of(line, right, HttpRoute.UNSERVED), endpoint);
    }

    static Call open(String line, Function<Endpoints, HttpRoute.Endpoint> endpoint) {
      return new Call(HttpRoute.open(line, HttpRoute.UNSERVED), endpoint);
    }

    Call withLargeBody() {
      return new Call(route.withLargeBody(), endpoint);
    }
  }

  private static List<Call> calls() {
    return List.of(
        Call.of("POST /v1/events", SEND, on -> on.ingest::events).withLargeBody(),
        Call.of("GET /v1/files/{sha256}?prefix", SEND, on -> on.files::read),
        Call.of("POST /v1/files/{sha256}?prefix", SEND, on -> on.files::add),
        Call.of("PUT /v1/holds/{name}", HOLD, on -> on.holds::placeHold),
        Call.of("DELETE /v1/holds/{name}", HOLD, on -> on.holds::liftHold),
        Call.of("GET /v1/windows/{window}?wait&local", READ, on -> on.read::window),
        Call.of("GET /v1/windows/{window}/keys/{key}?wait&local", READ, on -> on.read::result),
        Call.of(
            "GET /v1/windows/{window}/keys/{key}/pairs?wait&local&limit&grade&cursor&authorization&unpaired&events",
            READ,
            on -> on.read::pairs),
        Call.of(
            "GET /v1/windows/{window}/keys/{key}/pairs/sha256?wait",
            READ,
            on -> call -> PairsHash.answer(on.engine, call)),
        Call.of(
            "GET /v1/windows/{window}/keys/{key}/events?wait&local&limit&cursor",
            READ,
            on -> on.read::events),
        Call.of("GET /v1/keys/{key}/events/{id}?wait&local&kind&sent", READ, on -> on.read::event),
        Call.of(
            "GET /v1/totals?key&last&allow_stale",
            READ,
            on -> call -> TotalsCall.answer(on.engine, call)),
        Call.of("GET /v1/busiest?limit", READ, on -> on.read::busiest),
        Call.of(
            "GET /v1/results?from&to&key&provisional",
            READ,
            on -> call -> ResultEventStream.open(on.engine, call)),
        Call.of(
            "GET /v1/views/{view}/keys/{value1}?window_end&wait&local&fresh&allow_stale",
            READ,
            on -> on.views::result),
        Call.of(
            "GET /v1/views/{view}/keys/{value1}/{value2}?window_end&wait&local&fresh&allow_stale",
            READ,
            on -> on.views::result),
        Call.of(
            "GET /v1/views/{view}/keys/{value1}/{value2}/{value3}?window_end&wait&local&fresh&allow_stale",
            READ,
            on -> on.views::result),
        Call.of(
            "GET /v1/views/{view}/keys/{value1}/{value2}/{value3}/{value4}?window_end&wait&local&fresh&allow_stale",
            READ,
            on -> on.views::result),
        Call.of("POST /v1/views/read?allow_stale", READ, on -> on.fresh::several),
        Call.of("GET /v1/views/{view}/alerts?from&to", READ, on -> on.views::alerts),
        Call.of(
            "GET /v1/views/{view}/raised?cursor&limit&wait",
            READ,
            on -> new RaisedCalls(on.engine)::list),
        Call.of("GET /v1/history", READ, on -> on.history::summary),
        Call.of("GET /v1/history/{series}", READ, on -> on.history::extent),
        Call.of(
            "GET /v1/history/{series}/boundary?reach&frontier", READ, on -> on.history::boundary),
        Call.of(
            "GET /v1/history/{series}/blocks?position&skip&limit", READ, on -> on.history::blocks),
        Call.of("GET /v1/status", READ, on -> on.status::status),
        Call.of("GET /v1/cluster", READ, on -> on.status::cluster),
        Call.of("GET /v1/gateways?local", READ, on -> new GatewayCalls(on.node, on.engine)::list),
        Call.of(
            "GET /metrics", READ, on -> new Metrics(on.node, on.engine, on.timeToFinal)::scrape),
        Call.open("GET /healthz", on -> on.status::health),
        Call.open("GET /readyz", on -> on.status::readiness),
        Call.open("GET /wholez", on -> on.status::wholeness),
        Call.of("POST /v1/found", ADMINISTER, on -> call -> FoundCall.answer(on.engine, call)),
        Call.of("GET /v1/members?reached", READ, on -> on.members::list),
        Call.of("POST /v1/members/add", ADMINISTER, on -> on.members::add),
        Call.of("POST /v1/members/remove", ADMINISTER, on -> on.members::remove),
        Call.of("POST /v1/members/gone", ADMINISTER, on -> on.members::declareGone),
        Call.of("POST /v1/configure", ADMINISTER, on -> on.members::configure),
        Call.of("POST /v1/sql", ADMINISTER, on -> on.sql::run).withLargeBody(),
        Call.of("GET /v1/fields", READ, on -> on.sql::fields),
        Call.of("GET /v1/views", READ, on -> on.sql::views),
        Call.of("PUT /v1/nodes/{name}/address", ADMINISTER, on -> on.admin::move),
        Call.of("POST /v1/nodes/{name}/faults/{fault}", ADMINISTER, on -> on.admin::passOn),
        Call.of("POST /v1/clock/accept", ADMINISTER, on -> on.status::acceptClockJump),
        Call.of("POST /v1/cold/upload", ADMINISTER, on -> on.status::upload),
        Call.of("POST /v1/adopt", ADMINISTER, on -> on.status::adopt),
        Call.of("POST /v1/faults/clock", ADMINISTER, on -> on.admin::clock),
        Call.of("POST /v1/faults/cut", ADMINISTER, on -> on.admin::cut),
        Call.of("POST /v1/faults/slow", ADMINISTER, on -> on.admin::slow),
        Call.open("GET /", on -> call -> WebFiles.get("index.html")),
        Call.open("GET /openapi.yaml", on -> call -> WebFiles.get("openapi.yaml")),
        Call.open("GET /page/{file}", on -> call -> WebFiles.get(call.name("file"))));
  }
}
