package io.tidemark.server.http.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Over HTTP/1.0, a body is measured as "abc", "def" and then made again. */
class ReplyWriterTest {
  private record Pieces(Iterator<String> pieces) implements HttpReply.Chunks {
    @Override
    public CompletableFuture<byte[]> next() {
      return CompletableFuture.completedFuture(
          pieces.hasNext() ? pieces.next().getBytes(US_ASCII) : null);
    }

    @Override
    public Optional<HttpReply.Chunks> again() {
      return Optional.of(new Pieces(List.of("abc", "def").iterator()));
    }
  }

  @ParameterizedTest
  @CsvSource({"abc|def, abcdef", "a|bcdef|, abcdef", "abc|defg, abc", "abc|def||g, abc", "ab, ab"})
  void onlyAWholeBodyGetsAllTheBytesOfItsLength(String pieces, String expected) {
    var channel = new EmbeddedChannel();
    new ClientLimits(ClientCapacity.of(0, 1 << 20)).admitClient(channel);
    channel.pipeline().addLast(new ChannelInboundHandlerAdapter());
    ChannelHandlerContext context = channel.pipeline().lastContext();
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_0, HttpMethod.GET, "/");
    var body = new Pieces(List.of(pieces.split("\\|", -1)).iterator());

    new ReplyWriter(context, request, () -> {}).write(HttpReply.stream("text/plain", body));
    channel.runPendingTasks();

    assertThat(HttpUtil.getContentLength(channel.<HttpResponse>readOutbound())).isEqualTo(6);
    StringBuilder sent = new StringBuilder();
    for (HttpContent part; (part = channel.readOutbound()) != null; ) {
      sent.append(part.content().toString(US_ASCII));
    }
    assertThat(sent).hasToString(expected);
    assertThat(channel.isOpen()).as("the client is not left waiting").isFalse();
  }
}
