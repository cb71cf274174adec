package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Turns one region's traffic into batches, tick by tick. It reads no clock, and sends nothing. */
public final class BatchGenerator {
  /** Resends are rare, so they gather for this share of their range rather than go one by one. */
  private static final int RESEND_STEPS = 40;

  private final TrafficModel traffic;
  private final RunPlan plan;
  private final int region;
  private final IntPredicate ownNodes;
  private final GeneratedEvent draw;
  private final int resendStep;
  private final int capacity;
  private final byte[] key = new byte[8];
  private final byte[] id;
  private final byte @Nullable [] device;

  /** By tick, in a ring, and then by node. */
  private final GeneratedBatch[][] gathering;

  private final NavigableMap<Integer, Map<Integer, GeneratedBatch>> resends = new TreeMap<>();
  private int nextSlot;

  /** Only events that go first to one of {@code ownNodes} are kept; other parts send the rest. */
  public BatchGenerator(TrafficModel traffic, int region, IntPredicate ownNodes) {
    this.traffic = traffic;
    this.region = region;
    this.ownNodes = ownNodes;
    plan = traffic.plan();
    draw = new GeneratedEvent(traffic);
    Workload workload = plan.workload();
    id = new byte[workload.ids().length()];
    Workload.Range delay = workload.shares().resendDelay();
    resendStep = Math.max(1, plan.tickOf((delay.most() - delay.least()) / RESEND_STEPS));
    double mean =
        workload.rate().highest()
            * workload.shareOf(region)
            / workload.entrancesIn(region)
            * plan.lingerMicros()
            / Micros.SECOND;
    capacity = (int) (mean + 3 * Math.sqrt(mean)) + 1;
    device = plan.sendsDevices() ? new byte[8] : null;
    gathering =
        new GeneratedBatch
            [plan.tickOf(2 * (TrafficModel.COMPANION_SLOTS + 1) * TrafficModel.SLOT_MICROS) + 3]
            [workload.entrances()];
  }

  /** Whether there is anything to send at this tick or later. */
  public boolean reaches(int tick) {
    return tick < plan.ticks() || !resends.isEmpty();
  }

  /** The batches that are due at the end of a tick. Ask for each tick in turn. */
  public List<GeneratedBatch> batches(int tick) {
    long needed =
        (tick + 1) * plan.lingerMicros() / TrafficModel.SLOT_MICROS
            + TrafficModel.COMPANION_SLOTS
            + 1;
    for (; nextSlot < Math.min(needed, traffic.slots()); nextSlot++) {
      traffic.walk(region, nextSlot, draw, this::gather);
    }
    List<GeneratedBatch> due = new ArrayList<>();
    GeneratedBatch[] byNode = gathering[tick % gathering.length];
    for (int node = region; node < byNode.length; node += Workload.REGIONS) {
      if (byNode[node] != null) {
        due.add(byNode[node]);
        byNode[node] = null;
      }
    }
    if (resends.containsKey(tick)) {
      due.addAll(resends.remove(tick).values());
    }
    return due;
  }

  private void gather(GeneratedEvent event) {
    int node = event.node();
    if (!ownNodes.test(node)) {
      return;
    }
    long elapsed = event.elapsedMicros();
    int tick = plan.tickOf(elapsed);
    GeneratedBatch[] byNode = gathering[tick % gathering.length];
    if (byNode[node] == null) {
      byNode[node] = new GeneratedBatch(node, tick, false, capacity);
    }
    long due = plan.dueMicros(tick);
    EventCase role = event.role();
    EventWriter out =
        byNode[node].add(event.serial(), role, (int) (due - plan.startMicros() - elapsed));
    if (role == EventCase.PLAIN) {
      writePlain(event, due, out);
    } else {
      out.add(event.toEvent());
    }
    if (event.isResent()) {
      gatherResend(event, tick);
    }
  }

  /** The bytes of {@code out.add(event.toEvent())}, without making any object but for fields. */
  private void writePlain(GeneratedEvent event, long sent, EventWriter out) {
    IdText.write(plan.workload().ids(), event.id(), id);
    HexKeys.write(event.merchant(), key, 0);
    if (device != null) {
      HexKeys.write(event.device(), device, 0);
    }
    out.add(
        event.isSignal() ? Kind.SIGNAL : Kind.AUTHORIZATION,
        HexKeys.withName(key, plan.workload().keys().nameLength(event.merchant())),
        id,
        device,
        event.amount(),
        sent,
        event.fields());
  }

  private void gatherResend(GeneratedEvent event, int firstTick) {
    int soonest = firstTick + plan.tickOf(plan.workload().shares().resendDelay().least());
    int tick =
        Math.max(
            soonest,
            (firstTick + plan.tickOf(event.resendDelayMicros())) / resendStep * resendStep);
    resends
        .computeIfAbsent(tick, t -> new TreeMap<>())
        .computeIfAbsent(event.resendNode(), node -> new GeneratedBatch(node, tick, true, 1))
        .add(event.serial(), event.role(), 0)
        .add(event.toEvent());
  }
}
