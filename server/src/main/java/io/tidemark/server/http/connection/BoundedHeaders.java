package io.tidemark.server.http.connection;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;

/** Headers that refuse to be many: a line of four bytes takes some forty times that in memory. */
public final class BoundedHeaders extends DefaultHttpHeaders {
  private static final int MAX = 100;

  public static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new BoundedHeaders();
        }
      };

  private BoundedHeaders() {}

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() >= MAX) {
      throw new IllegalArgumentException("It has more than " + MAX + " headers.");
    }
    // By a rule for WebSockets of 2010, Netty would take the next request's first bytes for a body.
    if (HttpHeaderNames.SEC_WEBSOCKET_KEY1.contentEqualsIgnoreCase(name)) {
      return this;
    }
    return super.add(name, value);
  }
}
