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
    install(pipeline, node, guard -> new HttpRouter(routes(node), guard, null));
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

  private static List<HttpRoute> routes(NodeContext node) {
    EngineGateway engine = new EngineGateway(node);
    TimeToFinal timeToFinal = new TimeToFinal(engine);
    IngestCalls ingest = new IngestCalls(engine);
    HoldCalls holds = new HoldCalls(engine);
    FileCalls files = new FileCalls(engine);
    ReadCalls read = new ReadCalls(engine);
    StatusCalls status = new StatusCalls(node, engine, timeToFinal);
    FreshCalls fresh = new FreshCalls(engine);
    ViewCalls views = new ViewCalls(engine, fresh);
    AdminCalls admin = new AdminCalls(node);
    HistoryCalls history = new HistoryCalls(node, engine);
    MemberCalls members = new MemberCalls(node, engine);
    SqlCalls sql = new SqlCalls(engine);
    return List.of(
        HttpRoute.of("POST /v1/events", SEND, ingest::events).withLargeBody(),
        HttpRoute.of("GET /v1/files/{sha256}", SEND, files::read),
        HttpRoute.of("POST /v1/files/{sha256}", SEND, files::add),
        HttpRoute.of("PUT /v1/holds/{name}", HOLD, holds::placeHold),
        HttpRoute.of("DELETE /v1/holds/{name}", HOLD, holds::liftHold),
        HttpRoute.of("GET /v1/windows/{window}?wait&local", READ, read::window),
        HttpRoute.of("GET /v1/windows/{window}/keys/{key}?wait&local", READ, read::result),
        HttpRoute.of(
            "GET /v1/windows/{window}/keys/{key}/pairs?wait&local&limit&grade&cursor&authorization&unpaired&events",
            READ,
            read::pairs),
        HttpRoute.of(
            "GET /v1/windows/{window}/keys/{key}/pairs/sha256?wait",
            READ,
            call -> PairsHash.answer(engine, call)),
        HttpRoute.of(
            "GET /v1/windows/{window}/keys/{key}/events?wait&local&limit&cursor",
            READ,
            read::events),
        HttpRoute.of("GET /v1/keys/{key}/events/{id}?wait&local&kind&sent", READ, read::event),
        HttpRoute.of(
            "GET /v1/totals?key&last&allow_stale", READ, call -> TotalsCall.answer(engine, call)),
        HttpRoute.of("GET /v1/busiest?limit", READ, read::busiest),
        HttpRoute.of(
            "GET /v1/results?from&to&key&provisional",
            READ,
            call -> ResultEventStream.open(engine, call)),
        HttpRoute.of(
            "GET /v1/views/{view}/keys/{value1}?window_end&wait&local&fresh", READ, views::result),
        HttpRoute.of(
            "GET /v1/views/{view}/keys/{value1}/{value2}?window_end&wait&local&fresh",
            READ,
            views::result),
        HttpRoute.of(
            "GET /v1/views/{view}/keys/{value1}/{value2}/{value3}?window_end&wait&local&fresh",
            READ,
            views::result),
        HttpRoute.of(
            "GET /v1/views/{view}/keys/{value1}/{value2}/{value3}/{value4}?window_end&wait&local&fresh",
            READ,
            views::result),
        HttpRoute.of("POST /v1/views/read", READ, fresh::several),
        HttpRoute.of("GET /v1/views/{view}/alerts?from&to", READ, views::alerts),
        HttpRoute.of(
            "GET /v1/views/{view}/raised?cursor&limit&wait", READ, new RaisedCalls(engine)::list),
        HttpRoute.of("GET /v1/history", READ, history::summary),
        HttpRoute.of("GET /v1/history/{series}", READ, history::extent),
        HttpRoute.of("GET /v1/history/{series}/boundary?reach&frontier", READ, history::boundary),
        HttpRoute.of("GET /v1/history/{series}/blocks?position&skip&limit", READ, history::blocks),
        HttpRoute.of("GET /v1/status", READ, status::status),
        HttpRoute.of("GET /v1/cluster", READ, status::cluster),
        HttpRoute.of("GET /v1/gateways?local", READ, new GatewayCalls(node, engine)::list),
        HttpRoute.of("GET /metrics", READ, new Metrics(node, engine, timeToFinal)::scrape),
        HttpRoute.open("GET /healthz", status::health),
        HttpRoute.open("GET /readyz", status::readiness),
        HttpRoute.open("GET /wholez", status::wholeness),
        HttpRoute.of("POST /v1/found", ADMINISTER, call -> FoundCall.answer(engine, call)),
        HttpRoute.of("GET /v1/members?reached", READ, members::list),
        HttpRoute.of("POST /v1/members/add", ADMINISTER, members::add),
        HttpRoute.of("POST /v1/members/remove", ADMINISTER, members::remove),
        HttpRoute.of("POST /v1/members/gone", ADMINISTER, members::declareGone),
        HttpRoute.of("POST /v1/configure", ADMINISTER, members::configure),
        HttpRoute.of("POST /v1/sql", ADMINISTER, sql::run).withLargeBody(),
        HttpRoute.of("GET /v1/fields", READ, sql::fields),
        HttpRoute.of("GET /v1/views", READ, sql::views),
        HttpRoute.of("PUT /v1/nodes/{name}/address", ADMINISTER, admin::move),
        HttpRoute.of("POST /v1/nodes/{name}/faults/{fault}", ADMINISTER, admin::passOn),
        HttpRoute.of("POST /v1/clock/accept", ADMINISTER, status::acceptClockJump),
        HttpRoute.of("POST /v1/cold/upload", ADMINISTER, status::upload),
        HttpRoute.of("POST /v1/adopt", ADMINISTER, status::adopt),
        HttpRoute.of("POST /v1/faults/clock", ADMINISTER, admin::clock),
        HttpRoute.of("POST /v1/faults/cut", ADMINISTER, admin::cut),
        HttpRoute.of("POST /v1/faults/slow", ADMINISTER, admin::slow),
        HttpRoute.open("GET /", call -> WebFiles.get("index.html")),
        HttpRoute.open("GET /openapi.yaml", call -> WebFiles.get("openapi.yaml")),
        HttpRoute.open("GET /page/{file}", call -> WebFiles.get(call.name("file"))));
  }
}
