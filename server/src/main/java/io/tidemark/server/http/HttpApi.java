package io.tidemark.server.http;

import static io.tidemark.server.runtime.Right.ADMINISTER;
import static io.tidemark.server.runtime.Right.HOLD;
import static io.tidemark.server.runtime.Right.READ;
import static io.tidemark.server.runtime.Right.SEND;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.AttributeKey;
import io.tidemark.server.http.call.Engine;
import io.tidemark.server.http.connection.BoundedHeaders;
import io.tidemark.server.http.connection.Guard;
import io.tidemark.server.http.connection.HttpConnection;
import io.tidemark.server.http.connection.Route;
import io.tidemark.server.http.connection.Router;
import io.tidemark.server.http.ingest.IngestCalls;
import io.tidemark.server.http.operate.AdminCalls;
import io.tidemark.server.http.operate.MemberCalls;
import io.tidemark.server.http.operate.Metrics;
import io.tidemark.server.http.operate.StatusCalls;
import io.tidemark.server.http.operate.TimeToFinal;
import io.tidemark.server.http.operate.WebFiles;
import io.tidemark.server.http.read.ReadCalls;
import io.tidemark.server.http.read.ResultStream;
import io.tidemark.server.runtime.NodeContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;

/**
 * Every HTTP call, its query parameters, and the right that it needs. {@code openapi.yaml}
 * describes them.
 */
public final class HttpApi {
  private static final AttributeKey<Router> ROUTER = AttributeKey.valueOf(HttpApi.class, "router");
  private static final int LONGEST_HEAD = 16 << 10;

  private HttpApi() {}

  /** Makes a connection speak HTTP. */
  public static void install(ChannelPipeline pipeline, NodeContext node) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(LONGEST_HEAD)
            .setMaxHeaderSize(LONGEST_HEAD)
            .setHeadersFactory(BoundedHeaders.FACTORY)
            .setTrailersFactory(BoundedHeaders.FACTORY)
            .setMaxChunkSize(1 << 20);
    Channel channel = pipeline.channel();
    pipeline.addLast(
        new HttpServerCodec(limits),
        new HttpConnection(routerOf(Objects.requireNonNullElse(channel.parent(), channel), node)));
  }

  /** A node's connections share one router, which lives as long as its listening socket. */
  private static Router routerOf(Channel listener, NodeContext node) {
    synchronized (listener.attr(ROUTER)) {
      if (listener.attr(ROUTER).get() == null) {
        boolean loopbackOnly =
            listener.localAddress() instanceof InetSocketAddress address
                && address.getAddress().isLoopbackAddress();
        listener.attr(ROUTER).set(new Router(routes(node), new Guard(node, loopbackOnly)));
      }
      return listener.attr(ROUTER).get();
    }
  }

  private static List<Route> routes(NodeContext node) {
    Engine engine = new Engine(node);
    TimeToFinal timeToFinal = new TimeToFinal(engine);
    IngestCalls ingest = new IngestCalls(engine);
    ReadCalls read = new ReadCalls(engine);
    StatusCalls status = new StatusCalls(node, engine, timeToFinal);
    AdminCalls admin = new AdminCalls(node);
    MemberCalls members = new MemberCalls(node, engine);
    return List.of(
        Route.of("POST /v1/events", SEND, ingest::events).withLargeBody(),
        Route.of("PUT /v1/holds/{name}", HOLD, ingest::placeHold),
        Route.of("DELETE /v1/holds/{name}", HOLD, ingest::liftHold),
        Route.of("GET /v1/windows/{window}?wait&local", READ, read::window),
        Route.of("GET /v1/windows/{window}/keys/{key}?wait&local", READ, read::result),
        Route.of(
            "GET /v1/windows/{window}/keys/{key}/pairs?wait&local&limit&grade&cursor&authorization",
            READ,
            read::pairs),
        Route.of("GET /v1/windows/{window}/keys/{key}/events?wait&local&limit", READ, read::events),
        Route.of("GET /v1/keys/{key}/events/{id}?wait&local&kind&sent", READ, read::event),
        Route.of("GET /v1/busiest?limit", READ, read::busiest),
        Route.of(
            "GET /v1/results?from&key&provisional", READ, call -> ResultStream.open(engine, call)),
        Route.of("GET /v1/status", READ, status::status),
        Route.of("GET /v1/cluster", READ, status::cluster),
        Route.of("GET /metrics", READ, new Metrics(node, engine, timeToFinal)::scrape),
        Route.open("GET /healthz", status::health),
        Route.open("GET /readyz", status::readiness),
        Route.of("GET /v1/members", READ, members::list),
        Route.of("POST /v1/members/add", ADMINISTER, members::add),
        Route.of("POST /v1/members/remove", ADMINISTER, members::remove),
        Route.of("POST /v1/members/gone", ADMINISTER, members::declareGone),
        Route.of("PUT /v1/nodes/{name}/address", ADMINISTER, admin::move),
        Route.of("POST /v1/nodes/{name}/faults/{fault}", ADMINISTER, admin::passOn),
        Route.of("POST /v1/clock/accept", ADMINISTER, status::acceptClockJump),
        Route.of("POST /v1/faults/clock", ADMINISTER, admin::clock),
        Route.of("POST /v1/faults/cut", ADMINISTER, admin::cut),
        Route.of("POST /v1/faults/slow", ADMINISTER, admin::slow),
        Route.open("GET /", call -> WebFiles.get("index.html")),
        Route.open("GET /openapi.yaml", call -> WebFiles.get("openapi.yaml")),
        Route.open("GET /page/{file}", call -> WebFiles.get(call.name("file"))));
  }
}
