package io.tidemark.server.http.read;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.node.NodeService;
import io.tidemark.query.QuerySender;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.RequestBody;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A cluster's only node, with 64 MiB for replies, on a loop whose time the test moves. */
class FakeNode implements Loop {
  private final NavigableMap<Long, Runnable> tasks = new TreeMap<>();
  private long nowMicros;

  EngineGateway gateway(int partitions, QuerySender owners) {
    Settings settings = Settings.of(Map.of("partitions", "" + partitions));
    Layout layout = new Layout(Cluster.standard(1, settings));
    Host host = fake(Host.class, Map.of("layout", layout, "self", 0, "loop", this));
    NodeService service = fake(NodeService.class, Map.of("startMicros", 0L, "querySender", owners));
    return new EngineGateway(fake(NodeContext.class, Map.of("host", host, "service", service)));
  }

  static HttpCall call(Map<String, List<String>> query) {
    return call(Map.of(), query);
  }

  static HttpCall call(Map<String, String> segments, Map<String, List<String>> query) {
    var channel = new EmbeddedChannel();
    new ClientLimits(ClientCapacity.of(0, 1 << 20)).admitClient(channel);
    ClientConnection.of(channel).identify(Caller.ANYONE);
    Lease lease = ClientConnection.of(channel).newLease();
    RequestBody body = new RequestBody(0, 0, lease);
    return new HttpCall(
        Caller.ANYONE,
        segments,
        query,
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        body,
        lease,
        Runnable::run);
  }

  <T> T await(CompletableFuture<T> future) {
    while (!future.isDone()) {
      assertThat(nowMicros).isLessThan(120 * SECOND);
      var task = tasks.pollFirstEntry();
      nowMicros = task.getKey();
      task.getValue().run();
    }
    return future.join();
  }

  @Override
  public long nowMicros() {
    return nowMicros;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    long atMicros = nowMicros + Math.max(0, delayMicros);
    while (tasks.putIfAbsent(atMicros, task) != null) {
      atMicros++;
    }
    long takenMicros = atMicros;
    return () -> tasks.remove(takenMicros, task);
  }

  /** What is not listed gives null. */
  private static <T> T fake(Class<T> type, Map<String, Object> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) ->
                method.isDefault() && type == NodeContext.class
                    ? InvocationHandler.invokeDefault(self, method, args)
                    : results.get(method.getName())));
  }
}
