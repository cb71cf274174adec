package io.tidemark.gateway;

import io.tidemark.binary.Frame;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.clock.ClockReadingCodec;
import io.tidemark.clock.NarrowedClock;
import io.tidemark.cluster.Cluster;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.GatewayMessage.Outcome;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.ingest.GatewayFrontiers;
import io.tidemark.ingest.Ingest;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of one gateway's connection. */
final class GatewaySession implements GatewayLink.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(GatewaySession.class);
  private static final GatewayMessage[] TYPES = GatewayMessage.values();

  /** Counted in ticks and not in time, so that the node's own pause ends no connection. */
  private static final long MOST_SILENT_TICKS = Timing.GIVE_UP_MICROS / Timing.REFRESH_MICROS;

  private static final int FULL_REPLY_BYTES = 256 << 10;
  private static final int MAX_REGION_LENGTH = 256;

  private final Host host;
  private final NarrowedClock clock;
  private final Ingest ingest;
  private final String name;
  private final GatewayLink link;
  private final ProducerGuard guard;
  private final Consumer<GatewaySession> onEnd;
  private final GatewayFrontiers.Source frontier;

  /** Null until the gateway has greeted. */
  private @Nullable String region;

  /** Null unless the gateway is in this node's region. */
  private NarrowedClock.@Nullable Witness witness;

  /** All that one turn of the loop owes the gateway goes in one message. */
  private @Nullable WireWriter replies;

  private byte[] credential = {};
  private boolean ended;
  private int silentTicks;
  private long savedAtMicros = Micros.BEGINNING;
  private long events;
  private long eventsRestamped;

  GatewaySession(
      Host host,
      NarrowedClock clock,
      Ingest ingest,
      String name,
      GatewayLink link,
      ProducerGuard guard,
      Consumer<GatewaySession> onEnd) {
    this.host = host;
    this.clock = clock;
    this.ingest = ingest;
    this.name = name;
    this.link = link;
    this.guard = guard;
    this.onEnd = onEnd;
    frontier = ingest.gatewayFrontiers().newSource();
  }

  @Override
  public void receive(byte[] bytes, int offset, int length) {
    if (ended) {
      return;
    }
    silentTicks = 0;
    try {
      WireReader in = new WireReader(bytes, offset, length);
      GatewayMessage type = in.oneOf(TYPES);
      if ((type == GatewayMessage.HELLO) != (region == null)) {
        throw new MalformedException("A gateway greets first, and once.");
      }
      switch (type) {
        case HELLO -> greet(in.string());
        case PING -> pong();
        case CLOCK_ANSWER -> takeReading(in);
        case BATCHES -> takeBatches(in);
        default -> throw new MalformedException("A gateway may not send " + type + ".");
      }
    } catch (MalformedException e) {
      host.counters().add(Counter.MALFORMED_MESSAGES, 1);
      LOG.warn("Closed the connection of the gateway {}: {}", name, e.getMessage());
      close();
    }
  }

  @Override
  public void closed(String why) {
    if (!ended) {
      ended = true;
      frontier.release();
      if (witness != null) {
        witness.close();
      }
      onEnd.accept(this);
    }
  }

  void tick() {
    if (++silentTicks > MOST_SILENT_TICKS) {
      close();
    }
  }

  GatewayStatus status() {
    return new GatewayStatus(
        name,
        region == null ? "" : region,
        host.loop().nowMicros() - savedAtMicros < Timing.EXPIRY_MICROS,
        frontier.isAwaited(),
        witness != null && witness.isWitness(),
        witness != null && witness.isOutvoted(),
        witness == null ? 0 : witness.widthMicros(),
        events,
        eventsRestamped,
        frontier.timesPassedOver());
  }

  private void close() {
    link.close();
    closed("This node has closed it.");
  }

  private void greet(String itsRegion) {
    if (itsRegion.length() > MAX_REGION_LENGTH) {
      throw new MalformedException("No region has so long a name.");
    }
    region = itsRegion;
    Cluster cluster = host.layout().cluster();
    if (itsRegion.equals(cluster.regions().names().get(cluster.region(host.self())))) {
      witness =
          clock.addGateway(name, () -> link.send(GatewayMessage.CLOCK_QUESTION.begin(1).toBytes()));
    }
  }

  private void pong() {
    Receipt.Refused blocker = ingest.blocker();
    WireWriter out =
        ClockReadingCodec.write(GatewayMessage.PONG.begin(), clock.trusted()).bool(blocker != null);
    link.send((blocker == null ? out : ReceiptCodec.writeRefused(out, blocker)).toBytes());
  }

  private void takeReading(WireReader in) {
    Stamp reading = ClockReadingCodec.read(in);
    if (witness != null) {
      witness.answer(reading);
    }
  }

  private void takeBatches(WireReader in) {
    for (int left = in.count(); left > 0; left--) {
      long number = in.varint();
      if (in.bool()) {
        credential = in.bytes();
      }
      Stamp stamp = ClockReadingCodec.read(in);
      takeBatch(number, stamp, EventBatch.read(in, in.count()));
    }
    if (in.bool() && witness != null) {
      frontier.advance(Micros.read(in), clock::passedMicros);
    } else {
      frontier.release();
    }
  }

  /** A bad batch gets an error of its own, and harms no other. */
  private void takeBatch(long number, @Nullable Stamp stamp, EventBatch batch) {
    Runnable release = () -> {};
    try {
      ProducerGuard.Verdict verdict = guard.admit(credential, batch);
      if (verdict instanceof ProducerGuard.Rejected rejected) {
        reject(number, rejected.code(), rejected.detail());
        return;
      }
      Runnable admitted = ((ProducerGuard.Admitted) verdict).release();
      release = admitted;
      ingest.submitFromGateway(
          batch,
          stamp,
          (receipts, accepted, stampKept) -> {
            admitted.run();
            count(receipts, accepted, stampKept);
            reply(
                number,
                stampKept ? Outcome.STAMP_KEPT : Outcome.STAMP_REPLACED,
                out -> ReceiptCodec.write(out, receipts));
          });
    } catch (MalformedException e) {
      release.run();
      reject(
          number,
          Frame.ErrorCode.MALFORMED,
          "The batch can't be read, and was ignored. " + e.getMessage());
    }
  }

  private void count(Receipts receipts, int accepted, boolean stampKept) {
    if (!(receipts.usual() instanceof Receipt.Saved)) {
      return;
    }
    savedAtMicros = host.loop().nowMicros();
    events += accepted;
    host.counters().add(Counter.GATEWAY_EVENTS, accepted);
    if (!stampKept) {
      long withOwnStamps =
          receipts.exceptions().values().stream().filter(Receipt.Saved.class::isInstance).count();
      eventsRestamped += accepted - withOwnStamps;
      host.counters().add(Counter.GATEWAY_EVENTS_RESTAMPED, accepted - withOwnStamps);
    }
  }

  private void reject(long number, Frame.ErrorCode code, String detail) {
    reply(number, Outcome.REJECTED, out -> out.varint(code.ordinal()).string(detail));
  }

  private void reply(long number, Outcome outcome, Consumer<WireWriter> details) {
    if (ended) {
      return;
    }
    if (replies == null) {
      replies = GatewayMessage.RECEIPTS.begin(256);
      host.loop().execute(this::sendReplies);
    }
    WireWriter out = replies;
    details.accept(out.varint(number).varint(outcome.ordinal()));
    if (out.size() >= FULL_REPLY_BYTES) {
      sendReplies();
    }
  }

  private void sendReplies() {
    if (replies != null && !ended) {
      link.send(replies.toBytes());
    }
    replies = null;
  }
}
