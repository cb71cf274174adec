package io.tidemark.bench.parts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.load.LoadPart;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.ReceiptLog;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReceiptLogCodecTest {
  private static final int PARTS = 12;

  private final TrafficModel traffic =
      WorkloadFixtures.traffic("'nodes': 12, 'rate': [[0, 20000]], 'seconds': 2", Map.of());

  @Test
  void piecesFromTwoPartsOfARegionAreMerged() {
    List<GeneratedBatch> batches = WorkloadFixtures.batches(traffic);
    Map<Long, CopyStamp> saved = new HashMap<>();
    ReceiptLog merged = new ReceiptLog(traffic);
    for (int index = 0; index < PARTS; index++) {
      LoadPart part = new LoadPart(index, PARTS);
      ReceiptLog own = new ReceiptLog(traffic);
      batches.stream().filter(b -> part.sendsTo(b.node())).forEach(b -> save(b, own, saved));
      WireWriter out = new WireWriter();
      ReceiptLogCodec.write(own, traffic.plan(), part, out);
      ReceiptLogCodec.read(new WireReader(out.toBytes()), traffic.plan(), part, merged);
    }

    GeneratedEvent draw = new GeneratedEvent(traffic);
    assertThat(saved).hasSizeGreaterThan(20_000);
    for (GeneratedBatch batch : batches) {
      for (int i = 0; i < batch.size(); i++) {
        long serial = batch.serial(i);
        assertThat(merged.sharedCopy(draw.at(serial))).isEqualTo(saved.get(serial));
      }
    }
    assertThat(merged.latest()).isGreaterThan(traffic.plan().endMicros());
  }

  /** In two pieces, and every third event not at all. */
  private void save(GeneratedBatch batch, ReceiptLog log, Map<Long, CopyStamp> saved) {
    for (int i = 0; i < batch.size(); i++) {
      if (batch.sharesStamp(i) && i % 3 < 2) {
        long earliest = traffic.plan().dueMicros(batch.tick()) + i % 3 * 700_000;
        CopyStamp copy = new CopyStamp(earliest, earliest + 50, CopyStamp.NO_NODE);
        log.savedPiece(batch.node(), batch.tick(), LongList.of(batch.serial(i)), copy);
        saved.put(batch.serial(i), copy);
      }
    }
  }
}
