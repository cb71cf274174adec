package io.tidemark.gateway;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.binary.Frame;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.host.ClockSource;
import io.tidemark.host.Counter;
import io.tidemark.host.SimulatedClock;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Gateways before a single node, whose clock declares 100 ms either way. */
class GatewayTest {
  private static final byte[] TOKEN = "good".getBytes(UTF_8);

  private final World world = new World(1, Cluster.standard(1, Settings.of(Map.of())));
  private Node node;
  private ProducerGuard guard = ProducerGuard.OPEN;
  private long delayMicros = MILLI / 2;

  /** Towards the node. */
  private long microsPerByte;

  private int lastId;

  GatewayTest() {
    world.machine(0).setClock(0, 100 * MILLI, 0);
    world.boot(
        host -> {
          node = Node.open(host);
          return node::receive;
        });
    // An idle gateway is not awaited, so its first batch would be late at a slot itself.
    world.runFor(2 * SECOND + 5 * MILLI);
  }

  @Test
  void aBatchIsStampedByTheNodesClockWhateverTheGatewaysOwnSays() {
    Gateway gateway = start("a", 3_600 * SECOND, MILLI);
    world.runFor(2 * SECOND);
    long sentAt = world.nowMicros();

    Answer answer = submit(gateway, TOKEN, event());
    world.runFor(SECOND);

    assertThat(sentAt).isBetween(answer.stamp(0).earliest(), answer.stamp(0).latest());
    assertThat(answer.receipts.ownClock().midpoint()).isEqualTo(sentAt + 3_600 * SECOND);
    assertThat(count(Counter.GATEWAY_EVENTS)).isEqualTo(1);
    assertThat(count(Counter.GATEWAY_EVENTS_RESTAMPED)).isZero();
  }

  @Test
  void aLateBatchIsStampedAgainAndCountedButAnOwnStampStands() {
    Gateway gateway = start("a", 0, MILLI);
    world.runFor(SECOND);
    submit(gateway, TOKEN, event());
    world.runFor(SECOND);
    var own = new Stamp(world.nowMicros() + 150 * MILLI, world.nowMicros() + 151 * MILLI);

    delayMicros = 120 * MILLI;
    long sentAt = world.nowMicros();
    Answer answer = submit(gateway, TOKEN, event(), event().withStamp(own));
    world.runFor(SECOND);

    assertThat(answer.stamp(0).midpoint()).isCloseTo(sentAt + delayMicros, within(MILLI));
    assertThat(answer.stamp(1)).isEqualTo(own);
    assertThat(answer.receipts.ownClock()).isNull();
    assertThat(count(Counter.GATEWAY_EVENTS_RESTAMPED)).isEqualTo(1);
    assertThat(node.gateways().status().get(0).timesPassedOver()).isEqualTo(1);
  }

  @Test
  void twoGatewaysNarrowTheNodesClock() {
    Gateway gateway = start("a", 0, MILLI);
    start("b", 0, MILLI);
    world.runFor(4 * SECOND);

    assertThat(gateway.status().stampWidthMicros()).isBetween(2 * MILLI, 6 * MILLI);
    assertThat(node.gateways().status()).allMatch(GatewayStatus::witness);
  }

  @Test
  void aGatewayStaysAWitnessIfAConnectionThatItHasGivenUpGreetsLast() {
    start("a", 0, MILLI);
    world.runFor(4 * SECOND);

    GatewayLink late = new Machine("a", 0, MILLI).connect(0, new Deaf());
    late.send(GatewayMessage.HELLO.begin().string("virginia").toBytes());
    late.close();
    world.runFor(4 * SECOND);

    assertThat(node.gateways().status()).singleElement().matches(GatewayStatus::witness);
  }

  @Test
  void oneNameHasOneVoteHoweverManyConnectionsItHas() {
    Gateway honest = start("honest", 0, 100 * MILLI);
    for (int i = 0; i < 5; i++) {
      start("liar", 50 * MILLI, 0);
    }
    world.runFor(4 * SECOND);
    long sentAt = world.nowMicros();

    Answer answer = submit(honest, TOKEN, event());
    world.runFor(SECOND);

    assertThat(sentAt).isBetween(answer.stamp(0).earliest(), answer.stamp(0).latest());
    assertThat(node.gateways().status()).filteredOn(GatewayStatus::witness).hasSize(2);
  }

  @Test
  void theNodeJudgesEachProducersTokenAndABadBatchHarmsNoOther() {
    int[] leases = {0};
    guard =
        (credential, events) -> {
          if (!new String(credential, UTF_8).equals("good")) {
            return new ProducerGuard.Rejected(Frame.ErrorCode.FORBIDDEN, "Who is that?");
          }
          leases[0]++;
          return new ProducerGuard.Admitted(() -> leases[0]--);
        };
    Gateway gateway = start("a", 0, MILLI);
    world.runFor(SECOND);

    Answer first = submit(gateway, TOKEN, event());
    Answer stranger = submit(gateway, "bad".getBytes(UTF_8), event());
    Answer nameless = submit(gateway, new byte[0], event());
    Answer broken = new Answer();
    gateway.submit(TOKEN, new EventBatch(new byte[] {-1, -1, -1}), broken);
    Answer last = submit(gateway, TOKEN, event());
    world.runFor(SECOND);

    assertThat(List.of(first, last)).allMatch(one -> one.receipts.get(0) instanceof Receipt.Saved);
    assertThat(stranger.error).isEqualTo(Frame.ErrorCode.FORBIDDEN);
    assertThat(nameless.error).isEqualTo(Frame.ErrorCode.FORBIDDEN);
    assertThat(broken.error).isEqualTo(Frame.ErrorCode.MALFORMED);
    assertThat(count(Counter.EVENTS_SAVED)).isEqualTo(2);
    assertThat(leases[0]).isZero();
    assertThat(gateway.status().unconfirmedBytes()).isZero();
  }

  @Test
  void aGatewayRefusesWhatWouldTakeItOverItsBoundUntilReceiptsCome() {
    Gateway gateway = new Gateway(new Machine("a", 0, MILLI), 1_000);
    world.runFor(SECOND);

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      answers.add(submit(gateway, TOKEN, event()));
    }

    assertThat(gateway.status().unconfirmedBytes()).isBetween(500L, 1_000L);
    assertThat(answers.get(9).refusal()).isEqualTo(Refusal.OVERLOADED);
    world.runFor(SECOND);
    Answer later = submit(gateway, TOKEN, event());
    world.runFor(SECOND);
    assertThat(later.receipts.get(0)).isInstanceOf(Receipt.Saved.class);
    assertThat(count(Counter.EVENTS_SAVED)).isEqualTo(11 - gateway.status().batchesRefused());
  }

  @Test
  void aLinkThatIsTooNarrowGivesRefusalsAndNoUnknownReceipts() {
    Gateway gateway = new Gateway(new Machine("a", 0, MILLI), 200_000);
    world.runFor(SECOND);

    microsPerByte = 200;
    List<Answer> answers = new ArrayList<>();
    Cancellable load =
        world.loop().every(MILLI, () -> answers.add(submit(gateway, TOKEN, event())));
    world.runFor(10 * SECOND);
    load.cancel();
    world.runFor(10 * SECOND);

    assertThat(answers)
        .allMatch(
            one ->
                one.receipts.usual() instanceof Receipt.Saved
                    || one.refusal() == Refusal.OVERLOADED);
    assertThat(count(Counter.EVENTS_SAVED)).isBetween(1_000L, 2_000L);
  }

  @Test
  void aCleanStopAnswersWhatWasTakenAndRefusesTheRest() {
    Gateway gateway = start("a", 0, MILLI);
    world.runFor(SECOND);
    Answer first = submit(gateway, TOKEN, event());
    Answer pending = submit(gateway, TOKEN, event());
    List<Receipts> atStop = new ArrayList<>();

    gateway.shutDown(() -> atStop.addAll(List.of(first.receipts, pending.receipts)));
    Answer late = submit(gateway, TOKEN, event());
    world.runFor(SECOND);

    assertThat(atStop).hasSize(2).allMatch(one -> one.get(0) instanceof Receipt.Saved);
    assertThat(late.refusal()).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(node.gateways().status()).isEmpty();
    assertThat(count(Counter.GATEWAY_WAITS_EXPIRED)).isZero();
  }

  @Test
  void aSilentNodeLeavesItsBatchesUnknownAndTheGatewayNotReady() {
    Gateway gateway = start("a", 0, MILLI);
    world.runFor(SECOND);

    world.machine(0).pause();
    Answer answer = submit(gateway, TOKEN, event());
    world.runFor(2 * SECOND);

    assertThat(answer.receipts.get(0)).isInstanceOf(Receipt.Unknown.class);
    assertThat(gateway.blocker().detail()).contains("reaches no node", "does not answer");
    world.machine(0).resume();
    world.runFor(2 * SECOND);
    assertThat(gateway.blocker()).isNull();
  }

  @Test
  void noBytesFromAGatewayHaltTheNodeOrHoldItsFrontier() {
    Gateway gateway = start("a", 0, MILLI);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2_000; i++) {
      GatewayLink link = new Machine("noise", 0, 0).connect(0, new Deaf());
      link.send(GatewayMessage.HELLO.begin().string("virginia").toBytes());
      byte[] noise = new byte[1 + random.nextInt(40)];
      for (int at = 1; at < noise.length; at++) {
        noise[at] = (byte) (random.nextBoolean() ? random.nextInt(2) : random.nextInt());
      }
      noise[0] = (byte) random.nextInt(GatewayMessage.values().length + 1);
      link.send(noise);
      world.runFor(MILLI);
    }
    world.runFor(12 * SECOND);

    Answer answer = submit(gateway, TOKEN, event());
    world.runFor(SECOND);
    assertThat(answer.receipts.get(0)).isInstanceOf(Receipt.Saved.class);
    assertThat(count(Counter.MALFORMED_MESSAGES)).isGreaterThan(1_000);
    assertThat(node.gateways().status()).extracting(GatewayStatus::name).containsExactly("a");
    assertThat(node.promisedMicros()).isGreaterThan(world.nowMicros() - 300 * MILLI);
  }

  private Gateway start(String name, long errorMicros, long boundMicros) {
    return new Gateway(
        new Machine(name, errorMicros, boundMicros), Gateway.USUAL_UNCONFIRMED_BYTES);
  }

  private Event event() {
    return Event.signal("e" + ++lastId, "m").withSent(world.nowMicros());
  }

  private static Answer submit(Gateway gateway, byte[] credential, Event... events) {
    EventWriter writer = new EventWriter(64);
    List.of(events).forEach(writer::add);
    Answer answer = new Answer();
    gateway.submit(credential, writer.batch(), answer);
    return answer;
  }

  private long count(Counter counter) {
    return world.machine(0).host().counters().get(counter);
  }

  private static final class Answer implements BatchReply {
    Receipts receipts;
    Frame.ErrorCode error;

    @Override
    public void receipts(Receipts given) {
      assertThat(receipts).isNull();
      receipts = given;
    }

    @Override
    public void rejected(Frame.ErrorCode code, String detail) {
      error = code;
    }

    Stamp stamp(int position) {
      assertThat(receipts.get(position)).isInstanceOf(Receipt.Saved.class);
      return ((Receipt.Saved) receipts.get(position)).stamp();
    }

    Refusal refusal() {
      assertThat(receipts.usual()).isInstanceOf(Receipt.Refused.class);
      return ((Receipt.Refused) receipts.usual()).refusal();
    }
  }

  private static final class Deaf implements GatewayLink.Listener {
    @Override
    public void receive(byte[] bytes, int offset, int length) {}

    @Override
    public void closed(String why) {}
  }

  /** One direction of a connection. */
  private final class Pipe implements GatewayLink {
    private final Loop receiver;
    private GatewayLink.Listener listener;
    private long lastArrivalMicros;

    Pipe(Loop receiver) {
      this.receiver = receiver;
    }

    @Override
    public void send(byte[] message) {
      lastArrivalMicros =
          Math.max(lastArrivalMicros, world.nowMicros())
              + (receiver == world.loop() ? 0 : microsPerByte * message.length);
      deliver(() -> listener.receive(message, 0, message.length));
    }

    @Override
    public void close() {
      deliver(() -> listener.closed("The other end has closed it."));
    }

    void deliver(Runnable arrival) {
      lastArrivalMicros = Math.max(lastArrivalMicros, world.nowMicros() + delayMicros);
      world.loop().schedule(lastArrivalMicros - world.nowMicros(), () -> receiver.execute(arrival));
    }
  }

  private final class Machine implements GatewayHost {
    private final String name;
    private final SimulatedClock clock;

    Machine(String name, long errorMicros, long boundMicros) {
      this.name = name;
      clock = new SimulatedClock(world::nowMicros, world.nowMicros(), 0, boundMicros, 0, 0);
      clock.jump(errorMicros);
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public String region() {
      return "virginia";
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
      return clock;
    }

    @Override
    public GatewayLink connect(int number, GatewayLink.Listener listener) {
      Pipe up = new Pipe(world.machine(number).host().loop());
      Pipe down = new Pipe(world.loop());
      down.listener = listener;
      up.deliver(() -> up.listener = node.gateways().accept(name, down, guard));
      return up;
    }
  }
}
