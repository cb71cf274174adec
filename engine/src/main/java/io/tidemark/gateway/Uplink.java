package io.tidemark.gateway;

import io.tidemark.binary.Frame;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.clock.BorrowedClock;
import io.tidemark.clock.BorrowedClock.Moment;
import io.tidemark.clock.ClockReadingCodec;
import io.tidemark.cluster.Cluster;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.GatewayMessage.Outcome;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's end of one connection to a node: that node's health and clock, and the batches that
 * it has yet to answer. Silence is counted in ticks, so the gateway's own pause blames no node.
 */
final class Uplink implements GatewayLink.Listener {
  /** What an uplink tells its gateway. */
  interface Events {
    void answered(HeldBatch batch, Receipts receipts);

    void rejected(HeldBatch batch, Frame.ErrorCode code, String detail);

    /** The node has begun or ceased to take events. */
    void changed();

    /** The connection has ended. Those batches may or may not have been saved. */
    void lost(Uplink uplink, String why, List<HeldBatch> unanswered);
  }

  static final long TICK_MICROS = Timing.HEARTBEAT_MICROS;

  private static final GatewayMessage[] TYPES = GatewayMessage.values();
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final long STANDBY_PING_TICKS = Timing.RETRY_MICROS / TICK_MICROS;

  /** Beyond its round trip, a node is passed over after so many, and given up after so many. */
  private static final long SUSPECT_TICKS = 2;

  private static final long GIVE_UP_TICKS = Timing.SILENCE_MICROS / TICK_MICROS;

  /** Many gateways may be shaking hands with one node at once. */
  private static final long CONNECT_TICKS = Timing.EXPIRY_MICROS / TICK_MICROS;

  private record Ping(long tick, long sentAtMicros, @Nullable Moment asked) {}

  final int node;

  private final GatewayHost host;
  private final Events events;
  private final GatewayLink link;
  private final boolean near;
  private final BorrowedClock clock = new BorrowedClock();
  private final Deque<Ping> pings = new ArrayDeque<>();
  private final Map<Long, HeldBatch> unanswered = new LinkedHashMap<>();
  private byte[] lastCredential = {};
  private long lastNumber;
  private long ticks;
  private long pingedAtTick;
  private long receiptAtTick;
  private long healthyTicks;
  private long overloadedAtMicros = Micros.BEGINNING;

  /** The shortest so far, or {@link Micros#NEVER} until the node has answered. */
  private long roundTripMicros = Micros.NEVER;

  private Receipt.@Nullable Refused blocker;
  private boolean closed;

  Uplink(GatewayHost host, int node, Events events) {
    this.host = host;
    this.node = node;
    this.events = events;
    Cluster cluster = host.layout().cluster();
    near = host.region().equals(cluster.regions().names().get(cluster.region(node)));
    link = host.connect(node, this);
    link.send(GatewayMessage.HELLO.begin().string(host.region()).toBytes());
    ping();
  }

  void tick(boolean inUse) {
    ticks++;
    healthyTicks = isHealthy() ? healthyTicks + 1 : 0;
    // A node that gives receipts is alive, however many batches are ahead of the pings.
    long deadTicks = Math.min(silentTicks(), ticks - receiptAtTick);
    if (deadTicks > paced(hasAnswered() ? GIVE_UP_TICKS : CONNECT_TICKS)) {
      close("It does not answer.");
    } else if (hasAnswered()
        && (inUse || blocker != null || ticks - pingedAtTick >= STANDBY_PING_TICKS)) {
      ping();
    }
  }

  /** Whether the node takes events, by its last word. */
  boolean isWilling() {
    return !closed && hasAnswered() && blocker == null;
  }

  /** Whether it also answers on time. */
  boolean isHealthy() {
    return isWilling() && silentTicks() < paced(SUSPECT_TICKS) + roundTripMicros / TICK_MICROS;
  }

  /** Whether it is in this region, and has lately refused no batch as overloaded. */
  boolean mayHaveRoom() {
    return near
        && isHealthy()
        && overloadedAtMicros < host.loop().nowMicros() - Timing.FAILOVER_MICROS;
  }

  long healthyForMicros() {
    return healthyTicks * TICK_MICROS;
  }

  boolean isDrained() {
    return unanswered.isEmpty();
  }

  Receipt.@Nullable Refused blocker() {
    return blocker;
  }

  /** Null for a node in another region: a stamp would always reach it too late. */
  @Nullable Stamp stampAt(@Nullable Moment moment) {
    return near ? clock.at(moment) : null;
  }

  /**
   * @param frontier empty if the node is not to wait for this gateway
   */
  void send(List<HeldBatch> batches, int sizeBytes, OptionalLong frontier) {
    WireWriter out = GatewayMessage.BATCHES.begin(sizeBytes + 16).varint(batches.size());
    for (HeldBatch batch : batches) {
      unanswered.put(++lastNumber, batch);
      boolean differs = !Arrays.equals(batch.credential, lastCredential);
      out.varint(lastNumber).bool(differs);
      if (differs) {
        lastCredential = batch.credential.clone();
        out.bytes(lastCredential);
      }
      batch.events.writeTo(
          ClockReadingCodec.write(out, batch.stamp).varint(batch.events.sizeBytes()));
    }
    frontier.ifPresentOrElse(micros -> out.bool(true).int64(micros), () -> out.bool(false));
    link.send(out.toBytes());
  }

  /** Tells the node to wait for this gateway no longer. */
  void release() {
    if (!closed) {
      send(List.of(), 0, OptionalLong.empty());
    }
  }

  void close(String why) {
    if (!closed) {
      link.close();
      closed(why);
    }
  }

  @Override
  public void closed(String why) {
    if (!closed) {
      closed = true;
      List<HeldBatch> batches = List.copyOf(unanswered.values());
      unanswered.clear();
      events.lost(this, why, batches);
    }
  }

  @Override
  public void receive(byte[] bytes, int offset, int length) {
    if (closed) {
      return;
    }
    try {
      WireReader in = new WireReader(bytes, offset, length);
      GatewayMessage type = in.oneOf(TYPES);
      switch (type) {
        case PONG -> takePong(in);
        case CLOCK_QUESTION -> {
          // Never the borrowed reading: the node would be its own witness.
          WireWriter out =
              ClockReadingCodec.write(GatewayMessage.CLOCK_ANSWER.begin(), host.clock().read());
          link.send(out.toBytes());
        }
        case RECEIPTS -> {
          receiptAtTick = ticks;
          while (in.remaining() > 0 && !closed) {
            takeAnswer(in);
          }
        }
        default -> throw new MalformedException("A node may not send " + type + ".");
      }
    } catch (MalformedException e) {
      close("Its message can't be read. " + e.getMessage());
    }
  }

  private long paced(long tickCount) {
    return tickCount * host.layout().settings().pace();
  }

  private boolean hasAnswered() {
    return roundTripMicros != Micros.NEVER;
  }

  private long silentTicks() {
    return pings.isEmpty() ? 0 : ticks - pings.getFirst().tick();
  }

  private void ping() {
    pingedAtTick = ticks;
    pings.add(new Ping(ticks, host.loop().nowMicros(), Moment.now(host.loop(), host.clock())));
    link.send(GatewayMessage.PING.begin(1).toBytes());
  }

  private void takePong(WireReader in) {
    Moment answered = Moment.now(host.loop(), host.clock());
    Stamp reading = ClockReadingCodec.read(in);
    Receipt.Refused refused = in.bool() ? ReceiptCodec.readRefused(in) : null;
    boolean first = !hasAnswered();
    boolean wasHealthy = isHealthy();
    Ping ping = pings.poll();
    if (ping == null) {
      throw new MalformedException("It answers a ping that was not sent.");
    }
    blocker = refused;
    roundTripMicros = Math.min(roundTripMicros, host.loop().nowMicros() - ping.sentAtMicros());
    if (first) {
      // This round trip had the handshake in it, and would make stamps wide.
      ping();
    } else if (reading == null) {
      clock.forget();
    } else if (ping.asked() != null && answered != null) {
      clock.take(reading, ping.asked(), answered);
    }
    if (first || wasHealthy != isHealthy()) {
      events.changed();
    }
  }

  private void takeAnswer(WireReader in) {
    long number = in.varint();
    Outcome outcome = in.oneOf(OUTCOMES);
    if (outcome == Outcome.REJECTED) {
      Frame.ErrorCode code = in.oneOf(Frame.ErrorCode.values());
      String detail = in.string();
      events.rejected(remove(number), code, detail);
      return;
    }
    Receipts receipts = ReceiptCodec.read(in);
    HeldBatch batch = remove(number);
    if (receipts.usual() instanceof Receipt.Refused refused && Gateway.blamesNode(refused)) {
      blocker = refused;
      events.changed();
    } else if (Gateway.isOverload(receipts)) {
      overloadedAtMicros = host.loop().nowMicros();
    }
    Stamp ownClock = outcome == Outcome.STAMP_KEPT ? batch.ownClock : null;
    events.answered(batch, new Receipts(receipts.usual(), receipts.exceptions(), ownClock));
  }

  private HeldBatch remove(long number) {
    HeldBatch batch = unanswered.remove(number);
    if (batch == null) {
      throw new MalformedException("It answers a batch that was not sent.");
    }
    return batch;
  }
}
