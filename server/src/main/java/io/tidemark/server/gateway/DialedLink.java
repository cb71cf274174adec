package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Proposal;
import io.tidemark.gateway.GatewayLink;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A gateway's end of its connection to one node. Use it on the gateway's loop. */
final class DialedLink extends LinkChannel implements GatewayLink {
  private static final long CONFIRM_MICROS = 3 * Micros.SECOND;

  private final NodeLinks links;
  private final Loop loop;
  private final NodeDialer.Target target;
  private final Listener listener;
  private final SimulatedDistance outward;
  private final SimulatedDistance inward;
  private final List<byte[]> unsent = new ArrayList<>();
  private final Map<Long, CompletableFuture<OptionalLong>> confirming = new HashMap<>();
  private @Nullable Channel channel;
  private @Nullable ClusterNews news;
  private List<Proposal> knownChanges = List.of();
  private long partAtMicros = Micros.BEGINNING;
  private long lastCall;
  private long heardAtMicros;
  private boolean closed;

  DialedLink(
      NodeLinks links, Loop loop, NodeDialer.Target target, Listener listener, long delayMicros) {
    super(Frame.MAX_REPLY_BYTES);
    this.links = links;
    this.loop = loop;
    this.target = target;
    this.listener = listener;
    outward = new SimulatedDistance(loop, delayMicros);
    inward = new SimulatedDistance(loop, delayMicros);
  }

  /**
   * @param named the changes that the greeting says this gateway has
   */
  void open(CompletableFuture<Channel> dialing, byte[] hello, List<Proposal> named) {
    knownChanges = named;
    dialing.whenComplete(
        (dialed, failure) -> {
          if (failure != null) {
            loop.execute(() -> end(NodeDialer.describe(failure)));
          } else if (closed) {
            dialed.close();
          } else {
            channel = dialed;
            dialed.pipeline().addLast(this);
            write(dialed, LinkFrame.HELLO, hello);
            unsent.forEach(this::send);
            unsent.clear();
          }
        });
  }

  NodeDialer.Target target() {
    return target;
  }

  /** Null until the node has let this gateway in. */
  @Nullable ClusterNews news() {
    return news;
  }

  /** Whether it has got some of its first news since that time, and awaits the rest. */
  boolean isGettingNews(long sinceMicros) {
    return !closed && news == null && partAtMicros > sinceMicros;
  }

  @Override
  void onPartOfFrame(long bodyBytes) {
    partAtMicros = loop.nowMicros();
  }

  long heardAtMicros() {
    return heardAtMicros;
  }

  /** The recency of a layout that surely has every answered statement. Empty if it is not sure. */
  CompletableFuture<OptionalLong> confirm() {
    long call = ++lastCall;
    var answer = new CompletableFuture<OptionalLong>();
    confirming.put(call, answer);
    Cancellable timeout =
        loop.schedule(CONFIRM_MICROS, () -> answer.complete(OptionalLong.empty()));
    answer.thenRun(
        () -> {
          confirming.remove(call);
          timeout.cancel();
        });
    write(requireNonNull(channel), LinkFrame.CONFIRM, new WireWriter().varint(call).toBytes());
    return answer;
  }

  @Override
  public void send(byte[] message) {
    Channel open = channel;
    if (open != null) {
      outward.travel(() -> write(open, LinkFrame.MESSAGE, message));
    } else if (!closed) {
      unsent.add(message);
    }
  }

  @Override
  public void close() {
    Channel open = channel;
    if (!closed && open != null) {
      outward.travel(() -> closeAfterWrites(open));
    }
    closed = true;
    unsent.clear();
    links.closed(this);
  }

  @Override
  void onFrame(LinkFrame type, byte[] body) {
    heardAtMicros = loop.nowMicros();
    switch (type) {
      case MESSAGE -> arrive(() -> listener.receive(body, 0, body.length));
      case NEWS -> {
        news = ClusterNews.decode(body, knownChanges);
        knownChanges = news.directory().history();
        loop.execute(links::review);
      }
      case CONFIRMED -> {
        var in = new WireReader(body);
        CompletableFuture<OptionalLong> answer = confirming.get(in.varint());
        OptionalLong recency = in.bool() ? OptionalLong.of(in.varint()) : OptionalLong.empty();
        if (answer != null) {
          loop.execute(() -> answer.complete(recency));
        }
      }
      case REFUSED -> arrive(() -> end(new String(body, StandardCharsets.UTF_8)));
      default -> throw new MalformedException("A node may not send " + type + ".");
    }
  }

  @Override
  void onClosed(String why) {
    arrive(() -> end(why));
  }

  /** By way of the loop, which stops the process if the task fails. */
  private void arrive(Runnable task) {
    loop.execute(
        () ->
            inward.travel(
                () -> {
                  if (!closed) {
                    task.run();
                  }
                }));
  }

  private void end(String why) {
    if (!closed) {
      close();
      links.failed(target, why);
      listener.closed(why);
    }
  }
}
