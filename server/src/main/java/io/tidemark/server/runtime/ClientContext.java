package io.tidemark.server.runtime;

import io.tidemark.cluster.Layout;
import io.tidemark.server.security.AccessLog;
import io.tidemark.time.Loop;
import org.jspecify.annotations.Nullable;

/** What the servers of HTTP and the binary protocol need of a node or a gateway. */
public interface ClientContext {
  Loop loop();

  /** The newest that is known here. Any thread may call it. */
  Layout layout();

  /** The {@code id} in the cluster file. */
  String clusterId();

  /** Where clients reach this node or gateway, as a URL. */
  String ownAddress();

  /** Whom the token, which may be null, stands for. */
  Caller caller(@Nullable String token);

  AccessLog accessLog();
}
