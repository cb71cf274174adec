package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.host.Host;
import io.tidemark.node.GracefulShutdown;
import io.tidemark.node.NodeService;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Follow;
import io.tidemark.query.Push;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.query.QuerySender;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.PipelineEvent;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one connection may cost a node whose service answers only when the test says so. */
class BackPressureTest {
  private static final int MEBIBYTE = 1 << 20;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Layout layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));
  private final List<Consumer<Receipts>> submitted = new ArrayList<>();
  private final List<Consumer<Answer>> asked = new ArrayList<>();
  private final Map<Long, Runnable> timersByDelay = new HashMap<>();
  private final List<Consumer<Push>> followed = new ArrayList<>();
  private Executor tasks = Runnable::run;
  private long lastCall;
  private long nowMicros;
  private long withdrawalMicros;

  @BeforeEach
  void greet() {
    new ClientLimits(ClientCapacity.of(2L << 30, 65_536)).admitClient(channel);
    BinaryApi.install(channel.pipeline(), node());
    channel.writeInbound(Unpooled.copyInt(BinaryApi.MAGIC));
    send(Frame.HELLO, new WireWriter().varint(Frame.VERSION).optional(null));
    channel.releaseOutbound();
  }

  @Test
  void readingStopsWhileTooManyEventsWaitForReceipts() {
    while (channel.config().isAutoRead() && submitted.size() < 100) {
      send(Frame.SUBMIT, new WireWriter().raw(new byte[MEBIBYTE]));
    }
    assertThat(submitted).hasSize(16);

    submitted.get(0).accept(new Receipts(new Receipt.Unknown("late"), Map.of()));
    channel.runPendingTasks();

    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aClientThatNeverReadsGetsOnlySoManyAnswers() {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    ask(100);
    var block = new ResultBlock(0, 0, Stage.FINAL, true, new byte[MEBIBYTE]);
    List.copyOf(asked).forEach(reply -> reply.accept(new Answer.Blocks(0, List.of(block), 1)));
    channel.runPendingTasks();

    assertThat(channel.bytesBeforeWritable()).isBetween(16L * MEBIBYTE, 18L * MEBIBYTE);
    assertThat(channel.config().isAutoRead()).isFalse();
    channel.finishAndReleaseAll();
  }

  @Test
  void openAsksAreBoundedAndWithdrawnWhenTheClientLeaves() {
    ask(10_001);
    assertThat(asked).hasSize(10_000);
    ByteBuf reply = channel.readOutbound();
    assertThat(new String(ByteBufUtil.getBytes(reply), StandardCharsets.US_ASCII))
        .contains("10000 open asks");

    channel.close();

    assertThat(asked).isEmpty();
  }

  /** Followers take a lane over once its home has been silent for 140 ms more than usual. */
  @Test
  void theLoopGoesOnWhileThousandsOfAsksAreWithdrawn() {
    ask(10_000);
    withdrawalMicros = 20;

    channel.close();

    assertThat(nowMicros).isLessThan(1_000);
    while (!asked.isEmpty()) {
      long beforeMicros = nowMicros;
      timersByDelay.remove(0L).run();
      assertThat(nowMicros - beforeMicros).isLessThan(1_000);
    }
  }

  /** To ask again would cost the client a round trip, though its final may be a moment away. */
  @Test
  void aGoodbyeLeavesOpenAsksToBeAnsweredWhileTheNodeStillAnswers() {
    ask(2);

    channel.pipeline().fireUserEventTriggered(PipelineEvent.SHUTTING_DOWN);

    nextFrame(Frame.GOODBYE);
    assertThat(asked).hasSize(2);
    asked.get(0).accept(new Answer.Blocks(0, List.of(), 1));
    assertThat(AnswerCodec.read(nextFrame(Frame.ANSWER))).isInstanceOf(Answer.Blocks.class);

    timersByDelay.get(GracefulShutdown.ANSWERING_MICROS).run();

    assertThat(AnswerCodec.read(nextFrame(Frame.ANSWER))).isInstanceOf(Answer.Unavailable.class);
    assertThat(asked).isEmpty();
  }

  @Test
  void aCancelDoesNotPassItsFollow() {
    whileBusy(
        () -> {
          for (int i = 0; i < 5; i++) {
            follow();
          }
          lastCall--;
          send(Frame.CANCEL, new WireWriter());
        });

    assertThat(followed).hasSize(4);
  }

  @Test
  void aSmallPushDoesNotPassALargeOne() {
    follow();
    var block = new ResultBlock(0, 0, Stage.FINAL, true, new byte[10_000]);
    List<Push> pushes =
        List.of(
            new Push(Push.Kind.MORE_FOLLOW, 0, new Answer.Blocks(0, List.of(block), 1)),
            new Push(Push.Kind.LAST, 1, new Answer.Blocks(0, List.of(), 2)));

    whileBusy(() -> pushes.forEach(followed.get(0)));

    assertThat(Push.read(nextFrame(Frame.PUSH)).position()).isZero();
  }

  private void follow() {
    var query = new Query.Finals(0, 0, Stage.FINAL, KeyFilter.ALL);
    send(Frame.FOLLOW, new Follow(0, query, true).writeTo(new WireWriter()));
  }

  /** The loop's tasks wait meanwhile. */
  private void whileBusy(Runnable work) {
    List<Runnable> waiting = new ArrayList<>();
    tasks = waiting::add;
    work.run();
    tasks = Runnable::run;
    waiting.forEach(Runnable::run);
  }

  /** Returns its body. */
  private WireReader nextFrame(Frame type) {
    channel.runPendingTasks();
    WireWriter bytes = new WireWriter();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      bytes.raw(ByteBufUtil.getBytes(part));
      part.release();
    }
    WireReader frame = new WireReader(bytes.toBytes());
    frame.int32();
    assertThat(frame.oneOf(Frame.values())).isEqualTo(type);
    frame.varint();
    return frame;
  }

  private void ask(int times) {
    for (int i = 0; i < times; i++) {
      send(
          Frame.ASK,
          QueryCodec.write(new WireWriter().varint(0).varint(0), new Query.Window(0, 0)));
    }
  }

  private void send(Frame type, WireWriter body) {
    channel.writeInbound(
        Unpooled.wrappedBuffer(type.header(lastCall++, body.size()), body.toBytes()));
  }

  @SuppressWarnings("unchecked")
  private NodeContext node() {
    QuerySender querySender =
        new QuerySender() {
          @Override
          public Cancellable ask(int node, Query query, long wait, Consumer<Answer> reply) {
            asked.add(reply);
            return () -> {
              nowMicros += withdrawalMicros;
              asked.remove(reply);
            };
          }

          @Override
          public Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
            followed.add(pushes);
            return () -> followed.remove(pushes);
          }
        };
    Loop loop =
        fake(
            Loop.class,
            Map.of(
                "execute",
                args -> {
                  tasks.execute((Runnable) args[0]);
                  return null;
                },
                "nowMicros",
                args -> nowMicros,
                "schedule",
                args -> {
                  timersByDelay.put((Long) args[0], (Runnable) args[1]);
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
                  submitted.add((Consumer<Receipts>) args[1]);
                  return 0;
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
                args -> loop));
    return fake(
        NodeContext.class,
        Map.of("host", args -> host, "service", args -> service, "caller", args -> Caller.ANYONE));
  }

  private static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) ->
                method.isDefault() && type == NodeContext.class
                    ? InvocationHandler.invokeDefault(self, method, args)
                    : methods.get(method.getName()).apply(args)));
  }
}
