package io.tidemark.bench.parts;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import io.tidemark.bench.check.FinalsChecksums;
import io.tidemark.bench.load.LoadPart;
import io.tidemark.bench.meter.RunUsage;
import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.record.FinalArrivals;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ProducerStatistics;
import io.tidemark.bench.record.ReceivedAlerts;
import io.tidemark.bench.record.Samples;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;

/**
 * All that one part saw: a version, a summary in JSON, and then its counts and receipt log,
 * gzipped.
 */
final class PartFile {
  private static final int VERSION = 8;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(new Jdk8Module())
          .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE);

  record Summary(
      RunPlan plan,
      LoadPart part,
      RunUsage usage,
      long copiesInDoubt,
      List<Long> stillInDoubt,
      Map<Long, FinalArrivals.Arrival> totals,
      Map<Long, FinalArrivals.Arrival> pairs,
      List<FinalsChecksums.Row> checksums,
      ReceivedAlerts.Summary alerts,
      Samples samples,
      FailureLog.Summary verdict) {}

  private final Summary summary;
  private final WireReader rest;

  private PartFile(Summary summary, WireReader rest) {
    this.summary = summary;
    this.rest = rest;
  }

  static void write(
      Path path,
      LoadPart part,
      Observations seen,
      FinalsChecksums checksums,
      RunUsage usage,
      long copiesInDoubt,
      long[] stillInDoubt)
      throws IOException {
    Summary summary =
        new Summary(
            seen.plan(),
            part,
            usage,
            copiesInDoubt,
            Arrays.stream(stillInDoubt).boxed().toList(),
            seen.totals().all(),
            seen.pairs().all(),
            checksums.rows(),
            seen.alerts().summary(),
            seen.samples(),
            seen.failures().summary());
    WireWriter out = new WireWriter().int32(VERSION).bytes(JSON.writeValueAsBytes(summary));
    writeTally(seen.tally(), out);
    ReceiptLogCodec.write(seen.receiptLog(), seen.plan(), part, out);
    try (OutputStream file = new GZIPOutputStream(Files.newOutputStream(path))) {
      file.write(out.array(), 0, out.size());
    }
  }

  static PartFile read(Path path) {
    try (InputStream file = new GZIPInputStream(Files.newInputStream(path))) {
      WireReader in = new WireReader(file.readAllBytes());
      if (in.int32() != VERSION) {
        throw new IOException("It is from another version of Tidemark.");
      }
      return new PartFile(JSON.readValue(in.bytes(), Summary.class), in);
    } catch (IOException | MalformedException e) {
      throw new IllegalArgumentException(path + " is not the --out of a part: " + e, e);
    }
  }

  Summary summary() {
    return summary;
  }

  /** Call it once. */
  void addTo(Observations seen, FinalsChecksums checksums) {
    summary.totals.forEach(seen.totals()::add);
    summary.pairs.forEach(seen.pairs()::add);
    summary.checksums.forEach(checksums::add);
    seen.samples().authorizations().addAll(summary.samples.authorizations());
    seen.samples().provisionals().addAll(summary.samples.provisionals());
    seen.alerts().add(summary.alerts);
    seen.failures().add(summary.verdict);
    seen.tally().add(readTally(rest));
    ReceiptLogCodec.read(rest, summary.plan, summary.part, seen.receiptLog());
  }

  private static void writeTally(ProducerStatistics tally, WireWriter out) {
    out.varint(tally.offered).varint(tally.saved).varint(tally.shed);
    Arrays.stream(tally.refused).forEach(out::varint);
    Arrays.stream(tally.hotRefused).forEach(out::varint);
    for (Histogram histogram : tally.histograms()) {
      histogram
          .recordedValues()
          .forEach(
              step ->
                  out.varint(step.getCountAtValueIteratedTo()).varint(step.getValueIteratedTo()));
      out.varint(0);
    }
  }

  private static ProducerStatistics readTally(WireReader in) {
    ProducerStatistics tally = new ProducerStatistics();
    tally.offered = in.varint();
    tally.saved = in.varint();
    tally.shed = in.varint();
    Arrays.setAll(tally.refused, code -> in.varint());
    Arrays.setAll(tally.hotRefused, code -> in.varint());
    for (Histogram histogram : tally.histograms()) {
      for (long count = in.varint(); count != 0; count = in.varint()) {
        histogram.recordValueWithCount(in.varint(), count);
      }
    }
    return tally;
  }
}
