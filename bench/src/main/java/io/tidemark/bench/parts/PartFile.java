package io.tidemark.bench.parts;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import io.tidemark.bench.check.Checksums;
import io.tidemark.bench.load.Part;
import io.tidemark.bench.meter.Usage;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Samples;
import io.tidemark.bench.record.Tally;
import io.tidemark.bench.record.Timeline;
import io.tidemark.bench.record.Verdict;
import io.tidemark.bench.workload.Plan;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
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

/** All that one part saw: a version, a summary in JSON, and then its counts and ledger, gzipped. */
final class PartFile {
  private static final int VERSION = 2;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(new Jdk8Module())
          .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE);

  record Summary(
      Plan plan,
      Part part,
      Usage usage,
      long copiesInDoubt,
      Map<Long, Timeline.Arrival> totals,
      Map<Long, Timeline.Arrival> pairs,
      List<Checksums.Row> checksums,
      Samples samples,
      Verdict.Summary verdict) {}

  private final Summary summary;
  private final Reader rest;

  private PartFile(Summary summary, Reader rest) {
    this.summary = summary;
    this.rest = rest;
  }

  static void write(
      Path path, Part part, Observations seen, Checksums checksums, Usage usage, long copiesInDoubt)
      throws IOException {
    Summary summary =
        new Summary(
            seen.plan(),
            part,
            usage,
            copiesInDoubt,
            seen.totals().all(),
            seen.pairs().all(),
            checksums.rows(),
            seen.samples(),
            seen.verdict().summary());
    Writer out = new Writer().int32(VERSION).bytes(JSON.writeValueAsBytes(summary));
    writeTally(seen.tally(), out);
    LedgerCodec.write(seen.ledger(), seen.plan(), part, out);
    try (OutputStream file = new GZIPOutputStream(Files.newOutputStream(path))) {
      file.write(out.array(), 0, out.size());
    }
  }

  static PartFile read(Path path) {
    try (InputStream file = new GZIPInputStream(Files.newInputStream(path))) {
      Reader in = new Reader(file.readAllBytes());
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
  void addTo(Observations seen, Checksums checksums) {
    summary.totals.forEach(seen.totals()::add);
    summary.pairs.forEach(seen.pairs()::add);
    summary.checksums.forEach(checksums::add);
    seen.samples().authorizations().addAll(summary.samples.authorizations());
    seen.samples().provisionals().addAll(summary.samples.provisionals());
    seen.verdict().add(summary.verdict);
    seen.tally().add(readTally(rest));
    LedgerCodec.read(rest, summary.plan, summary.part, seen.ledger());
  }

  private static void writeTally(Tally tally, Writer out) {
    out.varint(tally.offered).varint(tally.saved).varint(tally.shed);
    Arrays.stream(tally.refused).forEach(out::varint);
    for (Histogram histogram : tally.histograms()) {
      histogram
          .recordedValues()
          .forEach(
              step ->
                  out.varint(step.getCountAtValueIteratedTo()).varint(step.getValueIteratedTo()));
      out.varint(0);
    }
  }

  private static Tally readTally(Reader in) {
    Tally tally = new Tally();
    tally.offered = in.varint();
    tally.saved = in.varint();
    tally.shed = in.varint();
    Arrays.setAll(tally.refused, code -> in.varint());
    for (Histogram histogram : tally.histograms()) {
      for (long count = in.varint(); count != 0; count = in.varint()) {
        histogram.recordValueWithCount(in.varint(), count);
      }
    }
    return tally;
  }
}
