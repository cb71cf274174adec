package io.tidemark.bench.parts;

import io.tidemark.bench.check.FinalsCheck;
import io.tidemark.bench.check.FinalsChecksums;
import io.tidemark.bench.check.LaneSearch;
import io.tidemark.bench.check.TrueTime;
import io.tidemark.bench.meter.RunUsage;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.report.RunResult;
import io.tidemark.bench.traffic.TrafficModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins the files of all of a run's parts, and checks every final as a run on one machine does. */
public final class PartMerger {
  private static final String CLOCKS =
      "Times to final compare a subscriber's clock with the nodes' machines', and are only as exact as those agree.";

  private PartMerger() {}

  /** {@code lanes} is where to look for the events that parts have left in doubt, if anywhere. */
  public static RunResult of(List<Path> paths, LaneSearch.@Nullable Opener lanes)
      throws IOException {
    List<PartFile> files = paths.stream().map(PartFile::read).toList();
    List<PartFile.Summary> parts = files.stream().map(PartFile::summary).toList();
    requireOneWholeRun(parts);
    Observations seen = Observations.empty(new TrafficModel(parts.get(0).plan()));
    FinalsChecksums checksums = new FinalsChecksums(seen.traffic().busiestKeys());
    files.forEach(file -> file.addTo(seen, checksums));
    long[] inDoubt =
        parts.stream()
            .flatMap(part -> part.stillInDoubt().stream())
            .mapToLong(Long::longValue)
            .toArray();
    if (lanes == null) {
      seen.failures()
          .add(
              FailureKind.UNRESOLVED,
              inDoubt.length,
              () ->
                  "some events are in doubt, and their windows may seem wrong. Name the cluster with --url, --dir, --data or --cold");
    } else if (inDoubt.length > 0) {
      var unknown = new UnknownCopies(CopyStamp.NO_NODE, inDoubt);
      LaneSearch.inLanes(lanes.open().countedLanes(), List.of(unknown), lanes, seen);
    }
    return new RunResult(
        seen,
        FinalsCheck.run(seen, checksums, TrueTime.UNKNOWN),
        parts.stream().map(PartFile.Summary::usage).reduce(RunUsage::plus).orElseThrow(),
        Double.NaN,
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
