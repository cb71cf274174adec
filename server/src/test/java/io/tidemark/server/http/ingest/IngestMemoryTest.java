package io.tidemark.server.http.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.RequestBody;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.runtime.Caller;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** Nothing of a request stays on the heap once nobody pays for it. */
class IngestMemoryTest {
  @Test
  void aBodyWhoseClientHasGoneLeavesTheQueue() throws InterruptedException {
    var mayGoOn = new CompletableFuture<Void>();
    var busy = new CountDownLatch(JsonExecutor.POOL.getMaximumPoolSize());
    for (long i = busy.getCount(); i > 0; i--) {
      JsonExecutor.POOL.execute(
          () -> {
            busy.countDown();
            mayGoOn.join();
          });
    }
    try {
      busy.await();
      HttpCall call = callWithBody(1 << 20);
      new IngestCalls(null).events(call);
      assertThat(JsonExecutor.POOL.getQueue()).hasSize(1);

      call.end();

      assertThat(JsonExecutor.POOL.getQueue()).isEmpty();
    } finally {
      mayGoOn.complete(null);
    }
  }

  @Test
  void noTableKeepsAMembersNameForTheNextBody() throws IOException {
    byte[] body = ("{\"" + "n".repeat(1_000) + "\":1}").getBytes(StandardCharsets.UTF_8);

    assertThat(firstName(body)).isNotSameAs(firstName(body));
  }

  private static String firstName(byte[] body) throws IOException {
    try (JsonParser in = Json.FACTORY.createParser(body)) {
      in.nextToken();
      return in.nextFieldName();
    }
  }

  private static HttpCall callWithBody(int bytes) {
    var channel = new EmbeddedChannel();
    new ClientLimits(ClientCapacity.ofThisProcess()).admitClient(channel);
    Lease lease = ClientConnection.of(channel).newLease();
    var body = new RequestBody(RequestBody.MAX_BYTES, bytes, lease);
    body.append(Unpooled.wrappedBuffer(new byte[bytes]));
    return new HttpCall(
        Caller.ANYONE,
        Map.of(),
        Map.of(),
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        body,
        lease,
        Runnable::run);
  }
}
