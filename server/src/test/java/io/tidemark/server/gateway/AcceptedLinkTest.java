package io.tidemark.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.security.Tls;
import io.tidemark.time.Loop;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway that reads its receipts more slowly than its node writes them. */
class AcceptedLinkTest {
  private static final byte[] MEBIBYTE_OF_REFUSALS = new byte[1 << 20];

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final NodeContext node = fake(NodeContext.class, fake(Loop.class, null));
  private final AcceptedLink link =
      new AcceptedLink(new GatewayPort(node, Tls.NONE, () -> null), node, Tls.NONE, channel);
  private boolean gatewayReads;

  @BeforeEach
  void connect() {
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                if (gatewayReads) {
                  context.flush();
                }
              }
            },
            link);
  }

  @AfterEach
  void release() {
    channel.finishAndReleaseAll();
  }

  @Test
  void itsBatchesWaitUntilItHasCaughtUpAndNoReceiptIsLost() {
    send(1);
    assertThat(channel.config().isAutoRead()).isTrue();

    send(39);
    assertThat(channel.isOpen()).isTrue();
    assertThat(channel.config().isAutoRead()).isFalse();

    gatewayReads = true;
    channel.flush();
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).hasSize(40);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void oneThatNeverReadsIsStillGivenUp() {
    send(70);

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aStrangerCannotMakeTheNodeGatherALongGreeting() {
    channel.writeInbound(
        Unpooled.buffer().writeIntLE(8 << 20).writeByte(LinkFrame.HELLO.ordinal()));

    assertThat(channel.isOpen()).isFalse();
  }

  private void send(int messages) {
    for (int i = 0; i < messages; i++) {
      link.send(MEBIBYTE_OF_REFUSALS);
    }
  }

  /** Each of its methods gives that result. */
  private static <T> T fake(Class<T> type, Object result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (self, method, args) -> result));
  }
}
