package io.tidemark.server.http;

import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** The real clusters that this package's tests share. Each starts when it is first wanted. */
public final class SharedClusters implements BeforeAllCallback {
  /** One more than computes keys, so that one node has to ask others for everything. */
  public static final int NODES = 4;

  private static LocalCluster plain;
  private static LocalCluster secure;
  private static LocalCluster withGateways;
  private static boolean usesGateways;

  @Override
  public void beforeAll(ExtensionContext context) {
    context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .getOrComputeIfAbsent(SharedClusters.class, key -> (AutoCloseable) SharedClusters::stop);
  }

  /** While this is on, the plain cluster is another, whose nodes are reached through gateways. */
  static synchronized void useGateways(boolean isOn) {
    usesGateways = isOn;
    if (isOn && withGateways == null) {
      LocalSpec spec = spec().nodes(NODES).perProcess(NODES);
      withGateways =
          LocalCluster.start(spec.gateways(NODES).gatewaysPerProcess(NODES)).awaitReady();
    }
  }

  public static synchronized LocalCluster plain() {
    if (usesGateways) {
      return withGateways;
    }
    if (plain == null) {
      plain = LocalCluster.start(spec().nodes(NODES).perProcess(NODES)).awaitReady();
    }
    return plain;
  }

  /** One node, with TLS and tokens, that joins orders with clicks. */
  public static synchronized LocalCluster secure() {
    if (secure == null) {
      Map<String, String> kinds = Map.of("authorization_kind", "order", "signal_kind", "click");
      secure = LocalCluster.start(spec().nodes(1).secure(true).settings(kinds)).awaitReady();
    }
    return secure;
  }

  public static synchronized HttpTestClient node(int number) {
    return new HttpTestClient(
        usesGateways ? plain().gateways().address(number) : plain().address(number), null);
  }

  /** For a call that only nodes take: the node of that gateway's region, or else the same. */
  static synchronized HttpTestClient nodeBehind(HttpTestClient client) {
    int gateway = usesGateways ? plain().gateways().addresses().indexOf(client.url) : -1;
    return gateway < 0 ? client : new HttpTestClient(plain().address(gateway), null);
  }

  public static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  /** The test's own timeout ends a wait that is in vain. */
  public static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(20_000_000);
      if (Thread.interrupted()) {
        throw new AssertionError("The condition never held.");
      }
    }
  }

  private static LocalSpec spec() {
    try {
      return new LocalSpec(Files.createTempDirectory("tidemark-http-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static synchronized void stop() throws IOException {
    for (LocalCluster cluster :
        Stream.of(plain, secure, withGateways).filter(Objects::nonNull).toList()) {
      cluster.stop();
      Folders.delete(cluster.dir());
    }
  }
}
