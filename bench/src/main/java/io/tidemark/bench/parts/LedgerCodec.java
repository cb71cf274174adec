package io.tidemark.bench.parts;

import io.tidemark.bench.load.Part;
import io.tidemark.bench.record.Copy;
import io.tidemark.bench.record.Ledger;
import io.tidemark.bench.workload.Plan;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.stream.IntStream;

/**
 * A part's ledger, in under two bytes a batch once compressed: each stamp is told by how it differs
 * from the one before at the same node. Copies that lose to an earlier one are left out.
 */
final class LedgerCodec {
  private static final int NOT_SAVED = 0;

  private LedgerCodec() {}

  /** Like goes with like, because that compresses best. */
  static void write(Ledger ledger, Plan plan, Part part, Writer out) {
    Writer widths = new Writer();
    Writer delays = new Writer();
    for (int node : nodesOf(part, plan)) {
      long delay = 0;
      for (int tick = 0; tick < plan.ticks(); tick++) {
        Copy copy = ledger.batch(node, tick);
        widths.varint(copy == null ? NOT_SAVED : copy.latest() - copy.earliest() + 1);
        if (copy != null) {
          delays.zigzag(copy.earliest() - plan.due(tick) - delay);
          delay = copy.earliest() - plan.due(tick);
        }
      }
    }
    out.bytes(widths.toBytes()).bytes(delays.toBytes());
    writeSingles(ledger.countingSingles(), plan, out);
  }

  private static void writeSingles(Long2ObjectMap<Copy> singles, Plan plan, Writer out) {
    out.varint(singles.size());
    long serialBefore = 0;
    long earliestBefore = plan.start();
    for (long serial : singles.keySet().longStream().sorted().toArray()) {
      Copy copy = singles.get(serial);
      out.varint(serial - serialBefore)
          .zigzag(copy.earliest() - earliestBefore)
          .varint(copy.latest() - copy.earliest());
      serialBefore = serial;
      earliestBefore = copy.earliest();
    }
  }

  static void read(Reader in, Plan plan, Part part, Ledger into) {
    Reader widths = new Reader(in.bytes());
    Reader delays = new Reader(in.bytes());
    for (int node : nodesOf(part, plan)) {
      long delay = 0;
      for (int tick = 0; tick < plan.ticks(); tick++) {
        long width = widths.varint();
        if (width != NOT_SAVED) {
          delay += delays.zigzag();
          long earliest = plan.due(tick) + delay;
          into.savedBatch(node, tick, new Copy(earliest, earliest + width - 1, Copy.NO_NODE));
        }
      }
    }
    long serial = 0;
    long earliest = plan.start();
    for (long left = in.varint(); left > 0; left--) {
      serial += in.varint();
      earliest += in.zigzag();
      into.savedSingle(serial, new Copy(earliest, earliest + in.varint(), Copy.NO_NODE));
    }
  }

  private static int[] nodesOf(Part part, Plan plan) {
    return IntStream.range(0, plan.workload().nodes()).filter(part::sendsTo).toArray();
  }
}
