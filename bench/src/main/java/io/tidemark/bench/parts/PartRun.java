package io.tidemark.bench.parts;

import io.tidemark.bench.check.Checksums;
import io.tidemark.bench.load.Load;
import io.tidemark.bench.load.Part;
import io.tidemark.bench.load.Site;
import io.tidemark.bench.load.Wall;
import io.tidemark.bench.meter.Meter;
import io.tidemark.bench.meter.Usage;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.Traffic;
import io.tidemark.bench.workload.Plan;
import io.tidemark.cluster.Layout;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Runs one part of a plan against a cluster that someone else keeps, and writes what it saw. */
public final class PartRun {
  private PartRun() {}

  /** Returns whether it saw no failure. Only the merge can tell whether the finals are right. */
  public static boolean run(Plan plan, Part part, Site.Access access, Path out, PrintWriter log)
      throws IOException, InterruptedException {
    // A file that can't be written should stop the run before it starts.
    Files.write(out, new byte[0]);
    Site site = Site.connect(part, access);
    // A part that is a little late catches up, and its lateness is in the report.
    if (Wall.now() > plan.start() + plan.settings().horizon() / 3) {
      site.close();
      throw new SetupException(
          "--start-at was %.1f s ago. Give all parts a time at which each has connected."
              .formatted((Wall.now() - plan.start()) / 1e6));
    }
    Observations seen = Observations.empty(new Traffic(plan));
    Checksums checksums = new Checksums(seen.traffic().busiestKeys());
    Inquiry inquiry = new Inquiry(site.reader(), seen);
    Meter meter = new Meter(plan, () -> access, ownNodes(plan, part, site.reader().layout()), null);
    try (Load load = new Load(List.of(site), seen, checksums, false, inquiry::add)) {
      load.await(() -> inquiry.pursue(load.completeBefore()), log);
    }
    seen.verdict()
        .add(
            Failure.UNRESOLVED,
            inquiry.unanswered(),
            () -> "part " + part.index() + " could not learn what became of some copies");
    Usage usage = meter.finish(seen.verdict());
    PartFile.write(out, part, seen, checksums, usage, inquiry.copies());
    seen.verdict().examples().forEach(log::println);
    log.printf(
        Locale.ROOT,
        "Wrote %s, %,d bytes. Check all parts with: tidemark bench merge FILE...%n",
        out,
        Files.size(out));
    return seen.verdict().passed();
  }

  private static List<Integer> ownNodes(Plan plan, Part part, Layout layout) {
    return IntStream.range(0, plan.workload().nodes())
        .filter(part::sendsTo)
        .mapToObj(node -> Site.Access.nodeFor(layout, node))
        .distinct()
        .toList();
  }
}
