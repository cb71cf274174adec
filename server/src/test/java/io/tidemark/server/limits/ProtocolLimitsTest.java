package io.tidemark.server.limits;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.node.NodeService;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.query.QuerySender;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.binary.BinaryApi;
import io.tidemark.server.http.HttpApi;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.AccessLog;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Both protocols against the limits, with time and the engine's answers in the test's hands. */
class ProtocolLimitsTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final String HEALTH = "GET /healthz HTTP/1.1\r\nHost: n\r\n";
  private static final String POST =
      "POST /v1/events HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer t\r\n";

  private final ClientLimits limits =
      new ClientLimits(
          ClientCapacity.of(0, 1 << 20)
              .with(Resource.CONNECTIONS, 4)
              .with(Resource.STREAMS, 2)
              .with(Resource.QUERIES, 40)
              .with(Resource.REQUEST_BYTES, 4 * MEBIBYTE)
              .with(Resource.REPLY_BYTES, 4 * MEBIBYTE));
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<Consumer<Receipts>> submitted = new ArrayList<>();
  private final List<Runnable> dueNow = new ArrayList<>();
  private final List<Consumer<Answer>> asked = new ArrayList<>();
  private final NodeContext node = node();
  private int ownReceipts;
  private final NavigableMap<Long, Runnable> timers = new TreeMap<>();
  private long lastCall;
  private Consumer<Runnable> onLoop = Runnable::run;
  private RuntimeException engineFailure;

  @AfterEach
  void allIsGivenBack() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    submitted.forEach(done -> done.accept(new Receipts(new Receipt.Unknown("late"), Map.of())));
    assertThat(limits.usage().held().values()).containsOnly(0L);
  }

  @Test
  void headersThatTrickleInHaveTenSeconds() {
    EmbeddedChannel first = http("GET /healthz HTTP/1.1\r\nHost: n\r\n");
    EmbeddedChannel later = http(HEALTH + "\r\n");
    assertThat(output(later)).startsWith("HTTP/1.1 200");
    write(later, HEALTH);

    for (int second = 0; second < 10; second++) {
      pass(1);
      write(first, "a: b\r\n");
      write(later, "a: b\r\n");
    }
    assertThat(first.isOpen() && later.isOpen()).isTrue();
    pass(1);

    assertThat(List.of(output(first), output(later))).allMatch(r -> r.startsWith("HTTP/1.1 408"));
    assertThat(first.isOpen() || later.isOpen()).isFalse();
    assertThat(limits.usage().timeouts())
        .containsEntry(ClientDeadline.FIRST_REQUEST, 1L)
        .containsEntry(ClientDeadline.HEADERS, 1L);
  }

  @Test
  void aBodyMustKeepComing() {
    EmbeddedChannel steady = http(POST + "Content-Length: 1000000\r\n\r\n");
    EmbeddedChannel trickling = http(POST + "Content-Length: 1000000\r\n\r\n");

    for (int turn = 0; turn < 3; turn++) {
      write(steady, " ".repeat(64 << 10));
      write(trickling, " ");
      pass(11);
    }

    assertThat(steady.isOpen()).isTrue();
    assertThat(output(trickling)).startsWith("HTTP/1.1 408");
  }

  @Test
  void aReplyMustBeReadAndAnIdleConnectionEndsInSilence() {
    EmbeddedChannel idle = http(HEALTH + "\r\n");
    output(idle);
    EmbeddedChannel deaf = neverReading(http(""));
    write(deaf, HEALTH + "\r\n");

    pass(61);
    assertThat(deaf.isOpen()).isFalse();
    assertThat(idle.isOpen()).isTrue();
    pass(240);
    assertThat(idle.isOpen()).isFalse();
    assertThat(output(idle)).isEmpty();
  }

  @Test
  void manyHeadersAreRefused() {
    assertThat(output(http(HEALTH + "a:b\r\n".repeat(99) + "\r\n"))).startsWith("HTTP/1.1 200");
    assertThat(output(http(HEALTH + "a:b\r\n".repeat(100) + "\r\n"))).contains("100 headers");
  }

  @Test
  void requestsThatWaitBehindAReplyCount() {
    EmbeddedChannel deaf = neverReading(http(""));

    write(
        deaf,
        HEALTH
            + "\r\n"
            + HEALTH
            + "Transfer-Encoding: chunked\r\n\r\n"
            + "1\r\n \r\n".repeat(20_000));

    assertThat(deaf.isOpen()).isFalse();
  }

  @Test
  void bodiesOverBothProtocolsShareTheirTokensMemoryAndAStalledOneGivesWay() {
    String unfinished = POST + "Content-Length: 9000000\r\n\r\n" + " ".repeat(2 * MEBIBYTE);
    EmbeddedChannel stalled = http(unfinished);
    EmbeddedChannel same = binary("t");

    assertThat(output(http(unfinished)))
        .startsWith("HTTP/1.1 429")
        .contains("token 't'", "\"retry\":true");
    send(same, Frame.SUBMIT, new WireWriter().raw(new byte[3 * MEBIBYTE / 2]));
    assertThat(output(same)).contains("token 't'", "memory for requests");
    send(binary("other"), Frame.SUBMIT, new WireWriter().raw(new byte[3 * MEBIBYTE / 2]));
    assertThat(submitted).hasSize(1);

    pass(2);
    send(same, Frame.SUBMIT, new WireWriter().raw(new byte[3 * MEBIBYTE / 2]));
    assertThat(submitted).hasSize(2);
    assertThat(output(stalled)).startsWith("HTTP/1.1 429").contains("give way");
  }

  @Test
  void receiptsThatAreLargerThanTheirFrameCount() {
    EmbeddedChannel client = binary("t");
    ownReceipts = 60_000;

    send(client, Frame.SUBMIT, new WireWriter());
    send(client, Frame.SUBMIT, new WireWriter());

    assertThat(submitted).hasSize(1);
    assertThat(output(client)).contains("memory for requests");
  }

  @Test
  void receiptsThatAreLargerThanTheirBodyCount() {
    // Small enough to be parsed on this thread.
    String body = "[" + "1,".repeat(4_000) + "1]";
    http(POST + "Content-Length: 9000000\r\n\r\n" + " ".repeat(2 * MEBIBYTE));

    EmbeddedChannel client = http(POST + "Content-Length: " + body.length() + "\r\n\r\n" + body);

    assertThat(output(client)).startsWith("HTTP/1.1 429").contains("memory for requests");
  }

  @Test
  void aFrameMustBeFinishedButAnIdleBinaryConnectionStays() {
    EmbeddedChannel idle = binary("t");
    EmbeddedChannel halfway = binary("t");
    halfway.writeInbound(Unpooled.wrappedBuffer(Frame.SUBMIT.header(1, 1_000), new byte[500]));

    pass(1_000);

    assertThat(idle.isOpen()).isTrue();
    assertThat(halfway.isOpen()).isFalse();
    assertThat(output(halfway)).contains("over 30 s");
  }

  @Test
  void aTokensConnectionsAreBoundedOverBothProtocols() {
    List.of(binary("t"), binary("t"), binary("t")).forEach(busy -> ask(busy, 1));
    pass(2);

    assertThat(output(http(POST + "\r\n"))).startsWith("HTTP/1.1 429").contains("3 connections");
    assertThat(output(greeting("t"))).contains("3 connections");
    binary("other");
  }

  @Test
  void aTokensAsksAndUnreadAnswersAreBoundedOverAllItsConnections() {
    EmbeddedChannel one = neverReading(binary("t"));
    EmbeddedChannel two = neverReading(binary("t"));
    ask(one, 20);
    ask(two, 20);
    assertThat(asked).hasSize(30);

    var block = new ResultBlock(0, 0, Stage.FINAL, true, new byte[MEBIBYTE]);
    List.copyOf(asked).forEach(reply -> reply.accept(new Answer.Blocks(0, List.of(block), 1)));

    assertThat(one.bytesBeforeWritable() + two.bytesBeforeWritable())
        .isBetween((long) MEBIBYTE, 3L * MEBIBYTE);
    ask(binary("other"), 1);
    assertThat(asked).hasSize(1);
  }

  @Test
  void streamsAreBoundedAndOneThatGetsNoRoomForItsBlocksEnds() {
    String request =
        "GET /v1/results?key=k&from=0 HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer t\r\n\r\n";
    EmbeddedChannel first = http(request);
    http(request);
    assertThat(output(http(request))).startsWith("HTTP/1.1 429").contains("2 streams");
    assertThat(output(http(request.replace("Host:", "Accept: text/event-stream\r\nHost:"))))
        .as("An EventSource comes back only after a 200")
        .startsWith("HTTP/1.1 200")
        .contains("Content-Type: text/event-stream", "event: problem", "3 connections");

    List.copyOf(dueNow).forEach(Runnable::run);
    var block = new ResultBlock(0, 0, Stage.FINAL, true, new byte[MEBIBYTE]);
    asked.get(0).accept(new Answer.Blocks(0, List.of(block, block, block, block), 1_000_000));

    assertThat(output(first)).contains("event: problem", "memory for unread replies");
  }

  @Test
  void framesThatWaitForTheLoopGoWithAConnectionThatHasToGiveWay() {
    EmbeddedChannel stalled = binary("t");
    EmbeddedChannel next = binary("t");
    List<Runnable> tasks = new ArrayList<>();
    onLoop = tasks::add;
    send(stalled, Frame.SUBMIT, new WireWriter().raw(new byte[2 * MEBIBYTE]));
    stalled.writeInbound(Unpooled.wrappedBuffer(Frame.SUBMIT.header(9, 1_000), new byte[500]));
    pass(2);

    send(next, Frame.SUBMIT, new WireWriter().raw(new byte[2 * MEBIBYTE]));
    pass(1);
    assertThat(stalled.isOpen()).isFalse();
    onLoop = Runnable::run;
    tasks.forEach(Runnable::run);

    assertThat(submitted).hasSize(1);
  }

  @Test
  void whatTheEngineThrowsForABatchOverHttpReachesTheLoopWhichStopsTheNode() {
    List<Runnable> tasks = new ArrayList<>();
    onLoop = tasks::add;
    engineFailure = new IllegalStateException("half done");
    String body = "[{\"id\":\"s\",\"key\":\"k\",\"kind\":\"signal\",\"sent\":1}]";
    http(POST + "Content-Length: " + body.length() + "\r\n\r\n" + body);

    assertThatThrownBy(() -> tasks.forEach(Runnable::run)).isSameAs(engineFailure);
  }

  @Test
  void anAskWithAShortWaitStaysOpenForAsLongAsItsReaderMayWaitForTheWork() {
    EmbeddedChannel client = binary("t");
    ask(client, 1);

    List.copyOf(timers.headMap(64 * Micros.SECOND).values()).forEach(Runnable::run);
    assertThat(asked).hasSize(1);
    List.copyOf(timers.values()).forEach(Runnable::run);
    assertThat(asked).isEmpty();
    assertThat(output(client)).contains("did not answer");
  }

  @Test
  void noHeaderButALengthGivesAGetABody() {
    String keys = "Sec-WebSocket-Key1: a\r\nSec-WebSocket-Key2: b\r\n\r\n";

    assertThat(output(http(HEALTH + keys + HEALTH + "\r\n")).split("HTTP/1.1 200")).hasSize(3);
  }

  @Test
  void aStrangersBrokenTlsRecordWritesNoLineInTheLog() {
    EmbeddedChannel stranger = accept();
    BinaryApi.install(stranger.pipeline(), node);
    var log = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(log, true, ISO_8859_1));
    try {
      stranger.pipeline().fireExceptionCaught(new DecoderException(new SSLException("bad record")));
    } finally {
      System.setErr(usual);
    }

    assertThat(stranger.isOpen()).isFalse();
    assertThat(log.toString(ISO_8859_1)).doesNotContain("bad record");
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds * ClientLimits.TICKS_PER_SECOND; i++) {
      limits.tick();
    }
    channels.forEach(EmbeddedChannel::runPendingTasks);
  }

  private EmbeddedChannel accept() {
    var channel = new EmbeddedChannel();
    channels.add(channel);
    limits.admitClient(channel);
    return channel;
  }

  private EmbeddedChannel http(String text) {
    EmbeddedChannel channel = accept();
    HttpApi.install(channel.pipeline(), node);
    write(channel, text);
    return channel;
  }

  private EmbeddedChannel greeting(String token) {
    EmbeddedChannel channel = accept();
    BinaryApi.install(channel.pipeline(), node);
    channel.writeInbound(Unpooled.copyInt(BinaryApi.MAGIC));
    send(channel, Frame.HELLO, new WireWriter().varint(Frame.VERSION).optional(token));
    return channel;
  }

  private EmbeddedChannel binary(String token) {
    EmbeddedChannel channel = greeting(token);
    assertThat((int) output(channel).charAt(Integer.BYTES)).isEqualTo(Frame.WELCOME.ordinal());
    return channel;
  }

  private static EmbeddedChannel neverReading(EmbeddedChannel channel) {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    return channel;
  }

  private void ask(EmbeddedChannel channel, int times) {
    for (int i = 0; i < times; i++) {
      send(
          channel,
          Frame.ASK,
          QueryCodec.write(new WireWriter().varint(0).varint(0), new Query.Window(0, 0)));
    }
  }

  private void send(EmbeddedChannel channel, Frame type, WireWriter body) {
    channel.writeInbound(
        Unpooled.wrappedBuffer(type.header(lastCall++, body.size()), body.toBytes()));
  }

  private static void write(EmbeddedChannel channel, String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
  }

  private static String output(EmbeddedChannel channel) {
    channel.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
      text.append(bytes.toString(ISO_8859_1));
    }
    return text.toString();
  }

  /** Any token is known, by its own text, and has every right. */
  @SuppressWarnings("unchecked")
  private NodeContext node() {
    Layout layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));
    QuerySender querySender =
        (owner, query, wait, reply) -> {
          asked.add(reply);
          return () -> asked.remove(reply);
        };
    Loop loop =
        fake(
            Loop.class,
            Map.of(
                "execute",
                args -> {
                  onLoop.accept((Runnable) args[0]);
                  return null;
                },
                "nowMicros",
                args -> 0L,
                "every",
                args -> Cancellable.NOTHING,
                "schedule",
                args -> {
                  timers.put((Long) args[0], (Runnable) args[1]);
                  if ((Long) args[0] == 0) {
                    dueNow.add((Runnable) args[1]);
                  }
                  return Cancellable.NOTHING;
                }));
    NodeService service =
        fake(
            NodeService.class,
            Map.of(
                "querySender",
                args -> querySender,
                "submit",
                args -> {
                  if (engineFailure != null) {
                    throw engineFailure;
                  }
                  submitted.add((Consumer<Receipts>) args[1]);
                  return ownReceipts;
                }));
    Host host =
        fake(
            Host.class,
            Map.of(
                "clusterId",
                args -> "test",
                "layout",
                args -> layout,
                "self",
                args -> 0,
                "loop",
                args -> loop,
                "counters",
                args -> new Counters()));
    return fake(
        NodeContext.class,
        Map.of(
            "host", args -> host,
            "service", args -> service,
            "accessLog", args -> new AccessLog("n", new Counters()),
            "caller",
                args ->
                    args[0] == null
                        ? Caller.ANONYMOUS
                        : new Caller((String) args[0], Set.of(Permission.values()))));
  }

  /** What is not listed gives null. */
  private static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) ->
                method.isDefault() && type == NodeContext.class
                    ? InvocationHandler.invokeDefault(self, method, args)
                    : methods.getOrDefault(method.getName(), any -> null).apply(args)));
  }
}
