package io.tidemark.server.http.connection;

import com.fasterxml.jackson.databind.node.TextNode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClientContext;
import io.tidemark.server.runtime.Permission;
import java.net.URI;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Who may call: tokens with the right, and no other web site through a user's browser. */
public final class AccessControl {

  private static final int LOGGED_BODY_BYTES = 2_000;
  private static final Pattern PORT = Pattern.compile(":\\d*$");

  private final ClientContext node;
  private final boolean loopbackOnly;

  public AccessControl(ClientContext node, boolean loopbackOnly) {
    this.node = node;
    this.loopbackOnly = loopbackOnly;
  }

  Caller callerOf(HttpHeaders headers, ClientConnection client) {
    String token = HttpCall.tokenIn(headers);
    client.noteToken(token);
    return node.caller(token);
  }

  /** An operator's call is logged with the start of its body. Quoting keeps that to one line. */
  HttpRoute.Endpoint logged(HttpRoute route, String target, ClientConnection client) {
    if (!route.permission().equals(Optional.of(Permission.ADMINISTER))) {
      return route.endpoint();
    }
    return call -> {
      String text = route.method() + " " + target + " " + call.body().start(LOGGED_BODY_BYTES);
      node.accessLog().operated(call.caller(), client, TextNode.valueOf(text.strip()).toString());
      return route.endpoint().serve(call);
    };
  }

  void require(Permission permission, Caller caller, HttpRoute route, ClientConnection client) {
    if (caller.may(permission)) {
      return;
    } else if (caller.equals(Caller.UNJUDGED)) {
      throw Problem.refused(Refusal.UNAVAILABLE, Caller.WHY_UNJUDGED);
    }
    node.accessLog()
        .denied(caller, client, route.method() + " /" + String.join("/", route.pattern()));
    String needed =
        "This call needs a token that may " + permission.name().toLowerCase(Locale.ROOT);
    if (caller.isAnonymous()) {
      throw new Problem(401, "unauthorized", needed + ". Send 'Authorization: Bearer TOKEN'.")
          .header("WWW-Authenticate", "Bearer");
    }
    throw new Problem(403, "forbidden", needed + ", and this one may not.");
  }

  /** Only browsers send Origin and Sec-Fetch-Site, and a page can't forge them. */
  void refuseOtherSites(HttpRequest request) {
    HttpHeaders headers = request.headers();
    String host = headers.get(HttpHeaderNames.HOST, "").toLowerCase(Locale.ROOT);
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String site = headers.get("Sec-Fetch-Site", "none");
    boolean linkToPage = request.method().equals(HttpMethod.GET) && request.uri().equals("/");
    boolean foreign =
        (origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host))
            || (!site.equals("none") && !site.equals("same-origin"));
    if (foreign && !linkToPage) {
      throw new Problem(403, "cross-site", "Pages of other sites may not call this node.");
    }
    if (loopbackOnly && mayBeRebound(host) && !node.caller(null).isAnonymous()) {
      throw new Problem(
          403,
          "cross-site",
          "This node listens on loopback without tokens, so it does not answer as '%s'. Use %s."
              .formatted(host, node.ownAddress()));
    }
  }

  /** A site can point its own name at 127.0.0.1, but that takes a name in a public domain. */
  private boolean mayBeRebound(String host) {
    String name = PORT.matcher(host).replaceFirst("");
    return name.contains(".")
        && !name.startsWith("[")
        && !NetUtil.isValidIpV4Address(name)
        && !name.endsWith(".localhost")
        && !name.equalsIgnoreCase(URI.create(node.ownAddress()).getHost());
  }
}
