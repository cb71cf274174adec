package io.tidemark.gateway;

import io.tidemark.binary.Frame;
import io.tidemark.clock.BorrowedClock.Moment;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.time.Alarm;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The program of a gateway. It stamps each batch as it comes, by its node's clock, and sends all
 * that it has at each of the lane's slots, with its frontier. It reads no event: the node judges
 * and saves them, and only the node's receipts say {@code saved}.
 *
 * <p>A gateway that can't stamp, or is in another region than its node, passes batches on at once,
 * and the node stamps them. Call everything on the host's loop.
 */
public final class Gateway {
  public static final int USUAL_UNCONFIRMED_BYTES = 32 << 20;
  public static final int MAX_CREDENTIAL_BYTES = 64 << 10;

  /** Holds belong to lanes, and a gateway moves from one lane to another. */
  public static final Receipt.Refused HOLDS_REFUSED =
      new Receipt.Refused(
          Refusal.MALFORMED,
          "This is a gateway, which takes no holds. Connect a producer with holds to the nodes.");

  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final Receipt.Refused SHUTTING_DOWN =
      new Receipt.Refused(
          Refusal.UNAVAILABLE, "This gateway is shutting down. Send to another gateway.");
  private static final Receipt.Refused FULL =
      new Receipt.Refused(
          Refusal.OVERLOADED,
          "This gateway has too many events that wait for receipts. Slow down, and send it again.");
  private static final Receipt UNKNOWN =
      new Receipt.Unknown("The gateway has lost its node. Send it again, to any gateway.");

  /** So much is sent without waiting for a slot. */
  private static final int FULL_MESSAGE_BYTES = 128 << 10;

  /** While its node answers late, a gateway holds only one in so many of its bytes. */
  private static final int SLOW_NODE_SHARE = 8;

  /** How long batches that no slot is awaited for wait for others. */
  private static final long LINGER_MICROS = 2 * Micros.MILLI;

  /** The borrowed clock's lower edge runs a little slower than the loop's time. */
  private static final long SLOT_MARGIN_MICROS = 50;

  /** After so long without events, a gateway lets its node go on without it. */
  private static final long IDLE_MICROS = Timing.EXPIRY_MICROS;

  /**
   * How the gateway is doing.
   *
   * @param node the one that gets its events
   * @param links how many nodes it is connected or connecting to
   * @param stamping whether it stamps batches itself now
   * @param stampWidthMicros that of such a stamp, or 0
   * @param unconfirmedBytes what the batches without an answer take
   * @param batchesRefused by the gateway itself
   * @param batchesUnknown whose node was lost before it had answered
   * @param batchesRedirected that one node refused, and that then went to another
   * @param moves from one node to another
   */
  public record Status(
      OptionalInt node,
      int links,
      boolean stamping,
      long stampWidthMicros,
      long unconfirmedBytes,
      long batches,
      long batchesRefused,
      long batchesUnknown,
      long batchesRedirected,
      long moves) {}

  private final GatewayHost host;
  private final long maxUnconfirmedBytes;
  private final Uplinks uplinks;
  private final Alarm alarm;
  private final Cancellable ticks;
  private @Nullable Uplink inUse;

  /** Stamped, and not yet sent. It is empty while no node is in use. */
  private List<HeldBatch> pending = new ArrayList<>();

  private int pendingBytes;
  private long unconfirmedBytes;

  /** The slot at which the node in use waits for this gateway, or {@link Micros#NEVER}. */
  private long slot = Micros.NEVER;

  private long submittedAtMicros = Micros.BEGINNING;
  private boolean stopping;
  private @Nullable Runnable onStopped;
  private int lastNode = -1;
  private long batches;
  private long batchesRefused;
  private long batchesUnknown;
  private long batchesRedirected;
  private long moves;

  /** Beyond {@code maxUnconfirmedBytes} without receipts, it refuses batches as overloaded. */
  public Gateway(GatewayHost host, long maxUnconfirmedBytes) {
    this.host = host;
    this.maxUnconfirmedBytes = maxUnconfirmedBytes;
    uplinks = new Uplinks(host, new UplinkEvents());
    alarm = new Alarm(host.loop(), this::sendIfDue);
    ticks = host.loop().every(Uplink.TICK_MICROS, this::tick);
    uplinks.tick(null);
  }

  /**
   * Stamps a batch now, and passes it on. Both arrays must stay as they are until the reply, which
   * may come before this returns.
   *
   * @param credential says who the producer is, to the node's {@link ProducerGuard}
   */
  public void submit(byte[] credential, EventBatch events, BatchReply reply) {
    Moment now = Moment.now(host.loop(), host.clock());
    batches++;
    if (events.sizeBytes() > Frame.MAX_REQUEST_BYTES || credential.length > MAX_CREDENTIAL_BYTES) {
      batchesRefused++;
      reply.rejected(
          Frame.ErrorCode.TOO_LARGE,
          "A batch may have %d bytes, and its token and fields %d."
              .formatted(Frame.MAX_REQUEST_BYTES, MAX_CREDENTIAL_BYTES));
      return;
    }
    Stamp stamp = inUse == null ? null : inUse.stampAt(now);
    var batch = new HeldBatch(credential, events, reply, stamp, now == null ? null : now.own());
    boolean alone = unconfirmedBytes == 0;
    Receipt.Refused refused = blocker();
    if (refused == null && !alone && unconfirmedBytes + batch.sizeBytes() > roomBytes()) {
      refused = FULL;
    }
    if (refused != null) {
      batchesRefused++;
      reply.receipts(new Receipts(refused, Map.of()));
      return;
    }
    submittedAtMicros = host.loop().nowMicros();
    unconfirmedBytes += batch.sizeBytes();
    // A lone producer that waits for each receipt would gain nothing by waiting for the slot.
    add(batch, alone || (stamp != null) != (slot != Micros.NEVER));
  }

  /** Why this gateway takes no events now, overload apart, or null if it does. */
  public Receipt.@Nullable Refused blocker() {
    if (stopping) {
      return SHUTTING_DOWN;
    }
    return inUse == null ? uplinks.whyNone() : null;
  }

  /** The node that gets this gateway's events. */
  public OptionalInt node() {
    return inUse == null ? OptionalInt.empty() : OptionalInt.of(inUse.node);
  }

  /** Takes no more batches. Once all that were taken have their answers, it hangs up. */
  public void shutDown(Runnable done) {
    Runnable earlier = onStopped;
    onStopped =
        earlier == null
            ? done
            : () -> {
              earlier.run();
              done.run();
            };
    stopping = true;
    send();
    stopIfDrained();
  }

  public Status status() {
    Stamp now = readClock();
    return new Status(
        node(),
        uplinks.count(),
        now != null,
        now == null ? 0 : now.uncertainty(),
        unconfirmedBytes,
        batches,
        batchesRefused,
        batchesUnknown,
        batchesRedirected,
        moves);
  }

  /** Whether the node has refused a batch as a whole and unread, for its lane's sake. */
  static boolean isOverload(Receipts receipts) {
    return receipts.usual() instanceof Receipt.Refused refused
        && refused.refusal() == Refusal.OVERLOADED
        && refused.busy() == null
        && receipts.exceptions().isEmpty();
  }

  /** Whether a refusal is a reason to leave the node. All nodes may feel an overload. */
  static boolean blamesNode(Receipt.Refused refused) {
    return refused.refusal().tryAnotherNode() && refused.refusal() != Refusal.OVERLOADED;
  }

  /** Pings wait behind batches, so late answers with no better node may mean a full link. */
  private long roomBytes() {
    return inUse != null && inUse.isHealthy()
        ? maxUnconfirmedBytes
        : maxUnconfirmedBytes / SLOW_NODE_SHARE;
  }

  private void add(HeldBatch batch, boolean urgent) {
    pending.add(batch);
    pendingBytes += batch.sizeBytes();
    if (urgent || pendingBytes >= FULL_MESSAGE_BYTES) {
      send();
    } else if (slot == Micros.NEVER) {
      alarm.ringBy(host.loop().nowMicros() + LINGER_MICROS);
    }
  }

  private @Nullable Stamp readClock() {
    return inUse == null ? null : inUse.stampAt(Moment.now(host.loop(), host.clock()));
  }

  private void sendIfDue() {
    Stamp now = readClock();
    long aheadMicros = now == null || slot == Micros.NEVER ? 0 : slot - now.earliest();
    // A slot that is far ahead was chosen by a clock that has since been set back.
    if (aheadMicros > 0 && aheadMicros <= LINGER_MICROS) {
      alarm.ringBy(host.loop().nowMicros() + aheadMicros + SLOT_MARGIN_MICROS);
    } else {
      send();
    }
  }

  /**
   * Sends what is pending, and tells the node whether to wait for this gateway at the next slot.
   */
  private void send() {
    if (inUse == null) {
      return;
    }
    long nowMicros = host.loop().nowMicros();
    Stamp now = stopping || nowMicros - submittedAtMicros > IDLE_MICROS ? null : readClock();
    if (now != null || slot != Micros.NEVER || !pending.isEmpty()) {
      int sizeBytes = pendingBytes;
      inUse.send(
          takePending(),
          sizeBytes,
          now == null ? OptionalLong.empty() : OptionalLong.of(now.earliest()));
    }
    alarm.cancel();
    slot = now == null ? Micros.NEVER : FrontierSteps.slotAfter(host.layout(), now.earliest());
    if (now != null) {
      alarm.ringBy(nowMicros + slot - now.earliest() + SLOT_MARGIN_MICROS);
    }
  }

  private List<HeldBatch> takePending() {
    if (pending.isEmpty()) {
      return List.of();
    }
    List<HeldBatch> taken = pending;
    pending = new ArrayList<>();
    pendingBytes = 0;
    return taken;
  }

  private void tick() {
    uplinks.tick(inUse);
    chooseNode();
  }

  private void chooseNode() {
    Uplink old = inUse;
    Uplink next = uplinks.choose(old);
    if (next == old) {
      return;
    }
    if (old != null && old.isHealthy()) {
      // It waits for these, and the next node has not.
      send();
    }
    if (old != null && slot != Micros.NEVER) {
      old.release();
    }
    inUse = next;
    slot = Micros.NEVER;
    if (next == null) {
      Receipts refusal = new Receipts(uplinks.whyNone(), Map.of());
      for (HeldBatch batch : takePending()) {
        batchesRefused++;
        settle(batch).receipts(refusal);
      }
      return;
    }
    if (next.node != lastNode) {
      moves += lastNode < 0 ? 0 : 1;
      lastNode = next.node;
      LOG.info("Events now go to {}.", host.layout().cluster().name(next.node));
    }
    send();
  }

  /** Frees a batch's room, and gives whom to answer. */
  private BatchReply settle(HeldBatch batch) {
    unconfirmedBytes -= batch.sizeBytes();
    if (stopping && unconfirmedBytes == 0) {
      host.loop().execute(this::stopIfDrained);
    }
    return batch.reply;
  }

  private void stopIfDrained() {
    Runnable done = onStopped;
    if (done != null && unconfirmedBytes == 0) {
      onStopped = null;
      ticks.cancel();
      uplinks.closeAll();
      done.run();
    }
  }

  private final class UplinkEvents implements Uplink.Events {
    @Override
    public void answered(HeldBatch batch, Receipts receipts) {
      if (receipts.usual() instanceof Receipt.Refused refused
          && blamesNode(refused)
          && !batch.redirected
          && inUse != null) {
        // Nothing of it was saved. A batch whose fate is unknown is left to its producer.
        batch.redirected = true;
        batchesRedirected++;
        add(batch, false);
      } else if (!isOverload(receipts) || !spill(batch)) {
        settle(batch).receipts(receipts);
      }
    }

    /**
     * One lane may be short of room alone, as after its node's start. Only the excess goes to a
     * neighbour: if gateways moved, a flood would herd them all onto the last node that is open.
     */
    private boolean spill(HeldBatch batch) {
      Uplink neighbour = batch.redirected ? null : uplinks.withRoom();
      if (neighbour == null) {
        return false;
      }
      batch.redirected = true;
      batchesRedirected++;
      if (neighbour == inUse) {
        add(batch, false);
      } else {
        neighbour.send(List.of(batch), batch.sizeBytes(), OptionalLong.empty());
      }
      return true;
    }

    @Override
    public void rejected(HeldBatch batch, Frame.ErrorCode code, String detail) {
      settle(batch).rejected(code, detail);
    }

    @Override
    public void changed() {
      chooseNode();
    }

    @Override
    public void lost(Uplink uplink, String why, List<HeldBatch> unanswered) {
      uplinks.remove(uplink, why);
      if (uplink == inUse && !stopping) {
        LOG.warn("Lost {}: {}", host.layout().cluster().name(uplink.node), why);
      }
      chooseNode();
      batchesUnknown += unanswered.size();
      unanswered.forEach(batch -> settle(batch).receipts(new Receipts(UNKNOWN, Map.of())));
    }
  }
}
