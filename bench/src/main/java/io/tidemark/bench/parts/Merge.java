package io.tidemark.bench.parts;

import io.tidemark.bench.check.Check;
import io.tidemark.bench.check.Checksums;
import io.tidemark.bench.check.TrueTime;
import io.tidemark.bench.meter.Usage;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.report.Outcome;
import io.tidemark.bench.traffic.Traffic;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Joins the files of all of a run's parts, and checks every final as a run on one machine does. */
public final class Merge {
  private static final String CLOCKS =
      "Times to final compare a subscriber's clock with the nodes' machines', and are only as exact as those agree.";

  private Merge() {}

  public static Outcome of(List<Path> paths) {
    List<PartFile> files = paths.stream().map(PartFile::read).toList();
    List<PartFile.Summary> parts = files.stream().map(PartFile::summary).toList();
    requireOneWholeRun(parts);
    Observations seen = Observations.empty(new Traffic(parts.get(0).plan()));
    Checksums checksums = new Checksums(seen.traffic().busiestKeys());
    files.forEach(file -> file.addTo(seen, checksums));
    return new Outcome(
        seen,
        Check.run(seen, checksums, TrueTime.UNKNOWN),
        parts.stream().map(PartFile.Summary::usage).reduce(Usage::plus).orElseThrow(),
        Double.NaN,
        Map.of(
            "parts",
            parts.size(),
            "copies_in_doubt",
            parts.stream().mapToLong(PartFile.Summary::copiesInDoubt).sum(),
            "note",
            CLOCKS));
  }

  private static void requireOneWholeRun(List<PartFile.Summary> parts) {
    PartFile.Summary first = parts.get(0);
    if (parts.stream()
        .anyMatch(
            other ->
                !other.plan().equals(first.plan())
                    || other.part().count() != first.part().count())) {
      throw new IllegalArgumentException(
          "These files are from different runs, or their parts were given different flags.");
    }
    List<Integer> present = parts.stream().map(summary -> summary.part().index()).sorted().toList();
    if (!present.equals(IntStream.range(0, first.part().count()).boxed().toList())) {
      throw new IllegalArgumentException(
          "The run had %d parts, but these are %s. Give each part's file once."
              .formatted(first.part().count(), present));
    }
  }
}
