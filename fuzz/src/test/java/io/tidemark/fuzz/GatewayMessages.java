package io.tidemark.fuzz;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.Layout;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.BatchReply;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayHost;
import io.tidemark.gateway.GatewayLink;
import io.tidemark.gateway.ProducerGuard;
import io.tidemark.host.ClockSource;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One more message between a busy gateway and its node. Its first byte says which gets it. */
final class GatewayMessages implements FuzzTarget {
  /** By then the gateway stamps, is awaited, and is a witness. */
  private static final long SETTLED_MICROS = 2 * Micros.SECOND;

  @Override
  public void read(byte[] input) {
    if (input.length > 0) {
      Pair pair = new Pair(message -> {});
      pair.world.runFor(SETTLED_MICROS);
      pair.ends[input[0] & 1].receive(input, 1, input.length - 1);
      pair.world.runFor(500 * Micros.MILLI);
    }
  }

  @Override
  public List<byte[]> seeds() {
    List<byte[]> seen = new ArrayList<>();
    new Pair(seen::add).world.runFor(SETTLED_MICROS);
    return seen;
  }

  private static final class Pair implements GatewayHost, BatchReply {
    private final LiveCluster cluster = new LiveCluster(1).boot(message -> message);
    private final World world = cluster.world();
    private final GatewayLink.Listener[] ends = new GatewayLink.Listener[2];
    private final Consumer<byte[]> tap;

    Pair(Consumer<byte[]> tap) {
      this.tap = tap;
      Gateway gateway = new Gateway(this, Gateway.USUAL_UNCONFIRMED_BYTES);
      loop()
          .every(
              199 * Micros.MILLI,
              () ->
                  gateway.submit(
                      new byte[] {1}, new EventBatch(SeedSamples.events(world.nowMicros())), this));
    }

    @Override
    public GatewayLink connect(int node, GatewayLink.Listener listener) {
      GatewayLink.Listener session =
          cluster.node(node).gateways().accept(name(), linkTo(0, listener), ProducerGuard.OPEN);
      return linkTo(1, session);
    }

    private GatewayLink linkTo(int end, GatewayLink.Listener listener) {
      ends[end] = listener;
      return new GatewayLink() {
        @Override
        public void send(byte[] message) {
          tap.accept(new WireWriter().int8(end).raw(message).toBytes());
          loop().schedule(Micros.MILLI, () -> listener.receive(message, 0, message.length));
        }

        @Override
        public void close() {
          loop().schedule(Micros.MILLI, () -> listener.closed("It was closed."));
        }
      };
    }

    @Override
    public String name() {
      return "gateway";
    }

    @Override
    public String region() {
      return layout().cluster().regions().names().get(0);
    }

    @Override
    public Layout layout() {
      return world.layout();
    }

    @Override
    public Loop loop() {
      return world.loop();
    }

    @Override
    public ClockSource clock() {
      return world.machine(0).clock();
    }

    @Override
    public void receipts(Receipts receipts) {}

    @Override
    public void rejected(Frame.ErrorCode code, String detail) {}
  }
}
