package io.tidemark.host;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes in six regions, in simulated time. Node {@code n} is in region {@code n % 6}. */
class ForwardingNetworkTest {
  private static final int PING = 0;
  private static final int USE_ROUTE = 2;
  private static final int FORWARD = 3;
  private static final int FORWARDED = 4;

  private record Message(int from, int to, byte[] bytes) {
    boolean is(MessageTopic topic) {
      return bytes[0] == topic.code();
    }

    boolean isLink(int kind) {
      return is(MessageTopic.LINK) && bytes[1] == kind;
    }
  }

  private final ManualLoop loop = new ManualLoop();
  private final List<Message> onWire = new ArrayList<>();
  private final List<Message> delivered = new ArrayList<>();
  private List<ForwardingNetwork> nodes;
  private Layout layout;
  private BiPredicate<Integer, Integer> cut = (from, to) -> false;
  private long backlogBytes;

  @Test
  void whileLinksWorkMessagesGoUnchangedAndNothingElseIsSent() {
    start(6);
    talk(0, 1);
    talk(1, 0);
    loop.runFor(10 * SECOND);
    assertThat(onWire).isNotEmpty().allMatch(message -> message.is(MessageTopic.LANE));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void bothEndsGoRoundACutAndComeBackWhenItIsMended(boolean outward, boolean inward) {
    start(3);
    talk(0, 1);
    talk(1, 0);
    cut = (from, to) -> outward && from == 0 && to == 1 || inward && from == 1 && to == 0;
    loop.runFor(SECOND);
    observe(SECOND);
    assertThat(count(delivered, message -> message.from == 0 && message.to == 1)).isEqualTo(20);
    assertThat(count(delivered, message -> message.from == 1 && message.to == 0)).isEqualTo(20);
    assertThat(nodes.get(0).detourMicros(1)).isPositive();

    cut = (from, to) -> false;
    loop.runFor(500 * MILLI);
    observe(SECOND);
    assertThat(onWire).allMatch(message -> message.is(MessageTopic.LANE));
    assertThat(nodes.get(0).detourMicros(1)).isZero();
  }

  @Test
  void endsThatHaveTakenDifferentProxiesAgreeOnOne() {
    start(6);
    cut = (from, to) -> from * to == 0 && from + to == 3;
    receive(0, 4, forwarded(3, MessageTopic.LINK.message().int8(USE_ROUTE)));
    receive(3, 1, forwarded(0, MessageTopic.LINK.message().int8(USE_ROUTE)));
    talk(0, 3);
    talk(3, 0);
    loop.runFor(2 * SECOND);

    observe(SECOND);

    assertThat(onWire.stream().filter(message -> message.isLink(FORWARD)).map(Message::to))
        .containsOnly(4);
  }

  @Test
  void aDetourCountsThoughOnlyThePeerTakesIt() {
    start(6);
    receive(0, 4, forwarded(3, MessageTopic.LANE.message()));
    Cluster cluster = layout.cluster();
    long extraMicros =
        cluster.roundTripMicros(0, 4)
            + cluster.roundTripMicros(4, 3)
            - cluster.roundTripMicros(0, 3);
    assertThat(nodes.get(0).detourMicros(3)).isPositive().isEqualTo(extraMicros / 2);

    receive(0, 3, MessageTopic.LANE.message());
    assertThat(nodes.get(0).detourMicros(3)).isZero();
  }

  @Test
  void aSingleMessageArrivesUnderItsSendersName() {
    start(3);
    cut = (from, to) -> from + to == 1;
    nodes.get(0).send(1, MessageTopic.QUERY.message().int8(42));
    loop.runFor(2 * SECOND);
    assertThat(delivered).hasSize(1);
    assertThat(delivered.get(0).from).isZero();
    assertThat(delivered.get(0).bytes).containsExactly(MessageTopic.QUERY.code(), 42);
  }

  @Test
  void aSecondBrokenLinkIsAvoidedWhereverItIs() {
    for (int proxy = 2; proxy < 5; proxy++) {
      for (int end = 0; end < 2; end++) {
        int one = proxy;
        int other = end;
        var test = new ForwardingNetworkTest();
        test.start(5);
        test.cut = (from, to) -> from + to == 1 || from == one && to == other;
        test.talk(0, 1);
        test.loop.runFor(2 * SECOND);
        test.observe(SECOND);
        assertThat(test.delivered).as("cut from %d to %d", one, other).hasSize(20);
      }
    }
  }

  /** A real clock moves within a task, so peers stop counting as heard while they are ranked. */
  @Test
  void aDetourIsFoundWhileHundredsOfPeersFallSilent() {
    start(400);
    var random = new Random(1);
    for (int peer = 2; peer < 400; peer++) {
      int from = peer;
      loop.schedule(
          random.nextLong(4 * SECOND), () -> receive(0, from, MessageTopic.LANE.message()));
    }
    loop.runFor(Timing.FAILOVER_MICROS + SECOND);
    loop.microsPerReading = 200;
    cut = (from, to) -> from + to == 1;
    nodes.get(0).send(1, MessageTopic.QUERY.message().int8(42));
    loop.runFor(5 * SECOND);
    assertThat(count(delivered, message -> message.to == 1)).isOne();
  }

  @Test
  void feedsTakeNoDetour() {
    start(3);
    cut = (from, to) -> from + to == 1;
    talk(0, 1);
    loop.every(50 * MILLI, () -> nodes.get(0).send(1, MessageTopic.ROUTE.message()));
    loop.runFor(2 * SECOND);
    assertThat(delivered).isNotEmpty().noneMatch(message -> message.is(MessageTopic.ROUTE));
  }

  @Test
  void aDeadNodeCostsOneSearchASecondAndNoneOnceNothingIsSentToIt() {
    start(6);
    cut = (from, to) -> from == 1 || to == 1;
    Cancellable talking = talk(0, 1);
    loop.runFor(5 * SECOND);
    observe(10 * SECOND);
    assertThat(count(onWire, message -> message.isLink(FORWARD))).isEqualTo(2 * 10);
    talking.cancel();
    loop.runFor(3 * SECOND);
    observe(10 * SECOND);
    assertThat(onWire).isEmpty();
  }

  @Test
  void aRegionThatIsCutOffForwardsNothingAndEachOfItsNodesPingsTenTimesASecond() {
    start(60);
    IntStream.range(1, 60).forEach(peer -> talk(0, peer));
    IntStream.range(1, 60).forEach(peer -> talk(peer, 0));
    loop.runFor(SECOND);
    cut = (from, to) -> (from % 6 == 0) != (to % 6 == 0);
    loop.runFor(2 * SECOND);
    observe(5 * SECOND);
    assertThat(onWire).noneMatch(message -> message.from % 6 == 0 && message.isLink(FORWARD));
    assertThat(count(onWire, message -> message.from == 0 && message.isLink(PING))).isEqualTo(50);
  }

  @Test
  void twoRegionsThatDoNotReachEachOtherTalkThroughAThird() {
    start(18);
    IntStream.range(1, 18).forEach(peer -> talk(0, peer));
    IntStream.range(1, 18).forEach(peer -> talk(peer, 0));
    loop.runFor(SECOND);
    cut = (from, to) -> from % 6 + to % 6 == 1;
    loop.runFor(2 * SECOND);
    observe(SECOND);
    assertThat(count(delivered, message -> message.from == 0)).isEqualTo(17 * 20);
  }

  @Test
  void aProxyDropsWhatItsLinkHasNoRoomFor() {
    start(3);
    receive(2, 0, forward(1, MessageTopic.LANE.message()));
    assertThat(onWire).hasSize(1);
    backlogBytes = 1 << 30;
    receive(2, 0, forward(1, MessageTopic.LANE.message()));
    assertThat(onWire).hasSize(1);
  }

  @Test
  void onlyMembersAreHeardAndOnlyOverOneProxy() {
    start(4);
    receive(0, 1, forwarded(9, MessageTopic.LANE.message()));
    receive(0, 9, forwarded(1, MessageTopic.LANE.message()));
    receive(0, 1, forwarded(0, MessageTopic.LANE.message()));
    receive(0, 1, forward(9, MessageTopic.LANE.message()));
    assertThatThrownBy(() -> receive(0, 1, forwarded(2, forwarded(3, MessageTopic.LANE.message()))))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> receive(0, 1, forwarded(2, forward(3, MessageTopic.LANE.message()))))
        .isInstanceOf(MalformedException.class);
    assertThat(delivered).isEmpty();
    assertThat(onWire).isEmpty();
  }

  private static WireWriter forward(int to, WireWriter message) {
    return MessageTopic.LINK.message().int8(FORWARD).varint(to).varint(0).bytes(message.toBytes());
  }

  private static WireWriter forwarded(int from, WireWriter message) {
    return MessageTopic.LINK.message().int8(FORWARDED).varint(from).bytes(message.toBytes());
  }

  private static long count(List<Message> messages, Predicate<Message> test) {
    return messages.stream().filter(test).count();
  }

  private Cancellable talk(int from, int to) {
    return loop.every(50 * MILLI, () -> nodes.get(from).send(to, MessageTopic.LANE.message()));
  }

  private void observe(long micros) {
    onWire.clear();
    delivered.clear();
    loop.runFor(micros);
  }

  private void receive(int to, int hop, WireWriter message) {
    receive(to, hop, message.toBytes());
  }

  private void receive(int to, int hop, byte[] message) {
    nodes
        .get(to)
        .receive(hop, message, (from, bytes) -> delivered.add(new Message(from, to, bytes)));
  }

  private void start(int size) {
    layout = new Layout(Cluster.standard(size, Settings.DEFAULTS));
    nodes =
        IntStream.range(0, size)
            .mapToObj(node -> new ForwardingNetwork(host(node), transport(node)))
            .toList();
  }

  private Host host(int self) {
    Map<String, Object> parts =
        Map.of(
            "self", self,
            "layout", layout,
            "loop", loop,
            "counters", new Counters(),
            "busyLinkBytes", 16L << 20);
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (host, method, arguments) -> parts.get(method.getName()));
  }

  private Network transport(int from) {
    return new Network() {
      @Override
      public void send(int to, Slices message, int payloadBytes) {
        onWire.add(new Message(from, to, message.toBytes()));
        if (!cut.test(from, to)) {
          loop.schedule(
              layout.cluster().roundTripMicros(from, to) / 2,
              () -> receive(to, from, message.toBytes()));
        }
      }

      @Override
      public long backlogBytes(int to) {
        return backlogBytes;
      }
    };
  }

  private static final class ManualLoop implements Loop {
    private record Timer(long dueMicros, long order, Runnable task) {}

    private final PriorityQueue<Timer> timers =
        new PriorityQueue<>(
            Comparator.comparingLong(Timer::dueMicros).thenComparingLong(Timer::order));
    private long nowMicros;
    private long microsPerReading;
    private long scheduled;

    @Override
    public long nowMicros() {
      nowMicros += microsPerReading;
      return nowMicros;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      Timer timer = new Timer(nowMicros + delayMicros, scheduled++, task);
      timers.add(timer);
      return () -> timers.remove(timer);
    }

    void runFor(long micros) {
      long end = nowMicros + micros;
      while (!timers.isEmpty() && timers.peek().dueMicros <= end) {
        Timer timer = timers.remove();
        nowMicros = Math.max(nowMicros, timer.dueMicros);
        timer.task.run();
      }
      nowMicros = Math.max(nowMicros, end);
    }
  }
}
