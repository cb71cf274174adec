package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.cluster.Layout;
import io.tidemark.fuzz.FuzzTarget;
import io.tidemark.fuzz.LoggedFailures;
import io.tidemark.host.Counters;
import io.tidemark.host.Network;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.ClusterFiles;
import io.tidemark.server.runtime.CurrentLayout;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Tls;
import io.tidemark.time.Loop;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Frames and the handshake. An input's first byte says how many bytes arrive at a time. If it is
 * odd, the rest is a hello that gets a sound frame; if not, the rest is the raw stream.
 */
public final class PeerPort implements FuzzTarget {
  private final ClusterFile file = ClusterFiles.parse(ClusterFiles.SOUND);

  @Override
  public void read(byte[] input) {
    if (input.length == 0) {
      return;
    }
    byte[] rest = Arrays.copyOfRange(input, 1, input.length);
    byte[] stream = input[0] % 2 == 0 ? rest : framed(rest);
    EmbeddedChannel channel = new EmbeddedChannel();
    new ClientLimits(ClientCapacity.of(0, 1_024)).admitPeer(channel);
    channel
        .pipeline()
        .addLast(new PeerConnection(network(0, channel), channel, PeerConnection.UNKNOWN));
    int step = 1 + (input[0] & 0xFF);
    for (int at = 0; at < stream.length && channel.isOpen(); at += step) {
      channel.writeInbound(Unpooled.wrappedBuffer(stream, at, Math.min(step, stream.length - at)));
    }
    channel.finishAndReleaseAll();
  }

  @Override
  public List<byte[]> seeds() {
    byte[] hello =
        network(1, new EmbeddedChannel()).handshake().hello(0, 1, PeerHello.NO_CONNECTION).encode();
    return List.of(
        new WireWriter().int8(255).raw(hello).toBytes(),
        new WireWriter().int8(4).raw(framed(hello)).raw(framed(new byte[] {1, 2, 3})).toBytes());
  }

  /** A peer that has been let in may announce a message of the largest size. */
  @Override
  public long allowanceBytes() {
    return FuzzTarget.super.allowanceBytes() + Network.MAX_MESSAGE_BYTES;
  }

  private PeerNetwork network(int self, Channel channel) {
    HaltHandler halt =
        (reason, cause) -> LoggedFailures.note(cause instanceof SetupException ? null : cause);
    Loop loop = new NettyLoop(channel.eventLoop(), halt);
    var layout = new CurrentLayout(new Layout(file.cluster()));
    AddressBook addresses = new AddressBook(file, layout, self, save -> {});
    return new PeerNetwork(
        new PeerSetup(
            file,
            layout,
            self,
            channel.eventLoop(),
            loop,
            lookUp -> {},
            Tls.NONE,
            addresses,
            new Counters(),
            halt));
  }

  private static byte[] framed(byte[] message) {
    ByteBuf frame = Unpooled.buffer();
    PeerFrameCodec.write(message, frame);
    return ByteBufUtil.getBytes(frame);
  }
}
