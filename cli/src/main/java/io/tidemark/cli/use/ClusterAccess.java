package io.tidemark.cli.use;

import io.tidemark.client.ClientConfig;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** How to reach a cluster. {@code token} and {@code tls} may be null. */
record ClusterAccess(List<String> urls, @Nullable String token, @Nullable SSLContext tls) {
  ClientConfig toClientConfig() {
    return new ClientConfig(urls).token(token).tls(tls);
  }
}
