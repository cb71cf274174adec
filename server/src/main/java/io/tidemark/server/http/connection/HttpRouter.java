package io.tidemark.server.http.connection;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.call.RequestBody;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.runtime.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Decides from a request's head alone who serves it, so that an anonymous client's body is never
 * kept.
 */
public final class HttpRouter {
  /** {@code onlyReads} as {@link HttpRoute#isRead}. */
  record Admitted(HttpRoute.Endpoint endpoint, HttpCall call, boolean onlyReads) {}

  private final List<HttpRoute> routes;
  private final AccessControl guard;

  public HttpRouter(List<HttpRoute> routes, AccessControl guard) {
    this.routes = routes;
    this.guard = guard;
  }

  Admitted admit(HttpRequest request, ClientConnection client, Executor thread) {
    requireOneHost(request);
    guard.refuseOtherSites(request);
    Caller caller = guard.callerOf(request.headers(), client);
    client.identify(caller);
    RequestTarget target = RequestTarget.parse(request.uri());
    String method = request.method().equals(HttpMethod.HEAD) ? "GET" : request.method().name();
    BiFunction<HttpRoute, Map<String, String>, Admitted> admit =
        (route, named) -> {
          Lease lease = client.newLease();
          RequestBody body =
              new RequestBody(route.maxBodyBytes(), HttpUtil.getContentLength(request, 0L), lease);
          return new Admitted(
              guard.logged(route, request.uri(), client),
              new HttpCall(caller, named, target.query(), request, body, lease, thread),
              route.isRead());
        };
    List<String> allowed = new ArrayList<>();
    for (HttpRoute route : routes) {
      Map<String, String> named = route.match(target.segments());
      if (named != null && route.method().equals(method)) {
        route
            .permission()
            .ifPresent(permission -> guard.require(permission, caller, route, client));
        refuseEncodedBody(request);
        route.refuseUnknown(target.query().keySet());
        return admit.apply(route, named);
      } else if (named != null) {
        allowed.add(route.method());
      }
    }
    if (allowed.isEmpty()) {
      throw Problem.notFound("There is no such path. /openapi.yaml lists them all.");
    }
    throw new Problem(
            405,
            "method-not-allowed",
            "This path takes " + String.join(" or ", allowed) + ", not " + method + ".")
        .header("Allow", String.join(", ", allowed));
  }

  /** RFC 9112, section 3.2. */
  private static void requireOneHost(HttpRequest request) {
    int hosts = request.headers().getAll(HttpHeaderNames.HOST).size();
    if (hosts > 1 || (hosts == 0 && request.protocolVersion().equals(HttpVersion.HTTP_1_1))) {
      throw Problem.malformed("Host", "A request needs exactly one Host header.");
    }
  }

  /** RFC 9110, section 15.5.16. */
  private static void refuseEncodedBody(HttpRequest request) {
    for (String coding : request.headers().getAll(HttpHeaderNames.CONTENT_ENCODING)) {
      if (!coding.isEmpty() && !coding.equalsIgnoreCase("identity")) {
        throw new Problem(415, "malformed", "Send the body as it is, without a Content-Encoding.")
            .header("Accept-Encoding", "identity");
      }
    }
  }
}
