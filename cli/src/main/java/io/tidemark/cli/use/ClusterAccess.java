package io.tidemark.cli.use;

import io.tidemark.client.ClientConfig;
import java.util.List;
import javax.net.ssl.SSLContext;

/** How to reach a cluster. {@code token} and {@code tls} may be null. */
record ClusterAccess(List<String> urls, String token, SSLContext tls) {
  ClientConfig toClientConfig() {
    return new ClientConfig(urls).token(token).tls(tls);
  }
}
