package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerSocketTest {
  private Runnable whileClosing = () -> {};

  /** Netty drops the queue while the channel is still active, and the loop may ask just then. */
  @Test
  void aChannelThatIsHalfWayThroughItsCloseHoldsNothing() {
    var channel =
        new EmbeddedChannel() {
          @Override
          protected void doClose() throws Exception {
            whileClosing.run();
            super.doClose();
          }
        };
    var socket = new PeerSocket(channel, ByteBuf::release, () -> {});
    List<Long> unsentBytes = new ArrayList<>();
    whileClosing = () -> unsentBytes.add(socket.unsentBytes());
    socket.write(Unpooled.wrappedBuffer(new byte[1_000]));
    assertThat(socket.unsentBytes()).isBetween(1_000L, 1_200L);

    socket.close();

    assertThat(unsentBytes).containsExactly(0L);
  }
}
