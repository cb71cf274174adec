package io.tidemark.bench.parts;

import io.tidemark.bench.load.LoadPart;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.ReceiptLog;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.stream.IntStream;

/**
 * A part's receipt log, in under two bytes a batch once compressed: each stamp is told by how it
 * differs from the one before at the same node. Batches in pieces take a few bits an event. Copies
 * that lose to an earlier one are left out.
 */
final class ReceiptLogCodec {
  private static final int NOT_SAVED = 0;

  private ReceiptLogCodec() {}

  /** Like goes with like, because that compresses best. */
  static void write(ReceiptLog receiptLog, RunPlan plan, LoadPart part, WireWriter out) {
    WireWriter widths = new WireWriter();
    WireWriter delays = new WireWriter();
    for (int node : nodesOf(part, plan)) {
      long delay = 0;
      for (int tick = 0; tick < plan.ticks(); tick++) {
        CopyStamp copy = receiptLog.batch(node, tick);
        widths.varint(copy == null ? NOT_SAVED : copy.latest() - copy.earliest() + 1);
        if (copy != null) {
          delays.zigzag(copy.earliest() - plan.dueMicros(tick) - delay);
          delay = copy.earliest() - plan.dueMicros(tick);
        }
      }
    }
    out.bytes(widths.toBytes()).bytes(delays.toBytes());
    receiptLog.writePieces(part.region(), out);
    writeSingles(receiptLog.countingSingles(), plan, out);
  }

  private static void writeSingles(
      Long2ObjectMap<CopyStamp> singles, RunPlan plan, WireWriter out) {
    out.varint(singles.size());
    long serialBefore = 0;
    long earliestBefore = plan.startMicros();
    for (long serial : singles.keySet().longStream().sorted().toArray()) {
      CopyStamp copy = singles.get(serial);
      out.varint(serial - serialBefore)
          .zigzag(copy.earliest() - earliestBefore)
          .varint(copy.latest() - copy.earliest());
      serialBefore = serial;
      earliestBefore = copy.earliest();
    }
  }

  static void read(WireReader in, RunPlan plan, LoadPart part, ReceiptLog into) {
    WireReader widths = new WireReader(in.bytes());
    WireReader delays = new WireReader(in.bytes());
    for (int node : nodesOf(part, plan)) {
      long delay = 0;
      for (int tick = 0; tick < plan.ticks(); tick++) {
        long width = widths.varint();
        if (width != NOT_SAVED) {
          delay += delays.zigzag();
          long earliest = plan.dueMicros(tick) + delay;
          into.savedBatch(
              node, tick, new CopyStamp(earliest, earliest + width - 1, CopyStamp.NO_NODE));
        }
      }
    }
    into.readPieces(part.region(), in);
    long serial = 0;
    long earliest = plan.startMicros();
    for (long left = in.varint(); left > 0; left--) {
      serial += in.varint();
      earliest += in.zigzag();
      into.savedSingle(serial, new CopyStamp(earliest, earliest + in.varint(), CopyStamp.NO_NODE));
    }
  }

  private static int[] nodesOf(LoadPart part, RunPlan plan) {
    return IntStream.range(0, plan.workload().entrances()).filter(part::sendsTo).toArray();
  }
}
