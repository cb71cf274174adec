package io.tidemark.server.launch;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.tidemark.gateway.Gateway;
import io.tidemark.host.ClockSource;
import io.tidemark.host.SimulatedClock;
import io.tidemark.server.binary.BinaryApi;
import io.tidemark.server.gateway.GatewayRoutes;
import io.tidemark.server.gateway.GatewayService;
import io.tidemark.server.http.HttpApi;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.PipelineEvent;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.server.security.NodeCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gateway, with a clock, credentials and clients joined to it. */
final class RunningGateway {
  private static final Logger LOG = LoggerFactory.getLogger("Gateway");

  private final GatewayEntry entry;
  private final SharedThreads threads;
  private final ClientLimits limits;
  private final EventLoop thread;
  private final InetSocketAddress port;
  private final NodeCredentials credentials;
  private final GatewayService service;
  private final GatewayRoutes routes;
  private final ChannelGroup clients;
  private final PauseGuard guard;
  private volatile @Nullable Channel listener;

  /** What the gateways of one process share. */
  record Shared(
      ClusterFile file,
      Path config,
      SharedThreads threads,
      ClientLimits limits,
      int gateways,
      boolean insecure) {}

  RunningGateway(Shared shared, GatewayEntry entry, HaltHandler halt) {
    this.entry = entry;
    threads = shared.threads();
    limits = shared.limits();
    ClusterFile file = shared.file();
    port = Machine.bindAddress(entry.client(), entry.listen(), shared.insecure(), file);
    credentials =
        new NodeCredentials(
            shared.config(),
            file.security(),
            SecurityConfig.subjectOfGateway(entry.name()),
            tokens -> {});
    thread = threads.nextNodeLoop();
    clients = new DefaultChannelGroup(thread);
    var loop = new NettyLoop(thread, halt);
    ClockSource clock = Machine.clock(file, entry.simulatedClock(), threads);
    long unconfirmedBytes =
        Math.min(Gateway.USUAL_UNCONFIRMED_BYTES, limits.capacity().total(Resource.REQUEST_BYTES));
    service =
        new GatewayService(
            new GatewayService.Setup(
                file,
                entry,
                thread,
                loop,
                threads.blocking(),
                clock,
                credentials,
                unconfirmedBytes),
            tokens -> ClientConnection.closeByToken(clients, tokens),
            () -> tellClients(PipelineEvent.MEMBERS_CHANGED));
    routes =
        new GatewayRoutes(
            service,
            threads.nextHttpLoop(),
            limits,
            shared.gateways(),
            clock instanceof SimulatedClock simulated
                ? new BreakableClock(entry.name(), simulated)
                : null);
    guard = new PauseGuard(loop::nowMicros, file.cluster().settings().horizonMicros());
  }

  /** Completes when it listens. It is ready once a node has answered. */
  CompletableFuture<?> start() {
    service.loop().execute(() -> service.loop().every(guard.beatMicros(), guard::beat));
    return Sockets.listen(thread, port, this::accept)
        .thenAccept(
            opened -> {
              listener = opened;
              service.start();
              LOG.info(
                  "{}: Serving clients at {}, in {}. It listens on {}.",
                  entry.name(),
                  service.ownAddress(),
                  entry.region(),
                  Machine.describe(port));
            });
  }

  private void accept(Channel channel) {
    if (limits.admitClient(channel)) {
      clients.add(channel);
      channel.pipeline().addLast(guard.watch());
      credentials.tls().acceptClient(channel);
      channel
          .pipeline()
          .addLast(
              new ProtocolSniffer(
                  service.loop(),
                  pipeline -> BinaryApi.installGateway(pipeline, service),
                  pipeline -> HttpApi.install(pipeline, service, routes::router),
                  threads::nextHttpLoop));
    }
  }

  /** Sends the clients away. Completes when every batch has its receipts. */
  CompletableFuture<Void> shutDown() {
    Optional.ofNullable(listener).ifPresent(Channel::close);
    tellClients(PipelineEvent.SHUTTING_DOWN);
    return service.shutDown();
  }

  void refreshCredentials() {
    credentials.refresh();
  }

  private void tellClients(PipelineEvent notice) {
    clients.forEach(client -> client.pipeline().fireUserEventTriggered(notice));
  }
}
