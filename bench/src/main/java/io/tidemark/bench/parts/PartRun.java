package io.tidemark.bench.parts;

import io.tidemark.bench.check.FinalsChecksums;
import io.tidemark.bench.load.LoadPart;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.RegionClients;
import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.load.WorkloadStatements;
import io.tidemark.bench.meter.GatewayMeter;
import io.tidemark.bench.meter.RunUsage;
import io.tidemark.bench.meter.UsageMeter;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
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
  public static boolean run(
      RunPlan plan, LoadPart part, RegionClients.Endpoint access, Path out, PrintWriter log)
      throws IOException, InterruptedException {
    // A file that can't be written should stop the run before it starts.
    Files.write(out, new byte[0]);
    RegionClients site = RegionClients.connect(part, access);
    var statements =
        WorkloadStatements.run(plan.workload(), plan.startMicros(), access, site.reader(), log);
    // A part that is a little late catches up, and its lateness is in the report.
    if (WallClock.nowMicros() > plan.startMicros() + plan.settings().horizonMicros() / 3) {
      site.close();
      throw new SetupException(
          "--start-at was %.1f s ago. Give all parts a time at which each has connected."
              .formatted((WallClock.nowMicros() - plan.startMicros()) / 1e6));
    }
    Observations seen = Observations.empty(new TrafficModel(plan));
    FinalsChecksums checksums = new FinalsChecksums(seen.traffic().busiestKeys());
    UnknownReceiptResolver resolver = new UnknownReceiptResolver(site.reader(), seen);
    UsageMeter meter =
        new UsageMeter(
            plan,
            () -> access,
            ownNodes(plan, part, site.reader().layout()),
            null,
            new GatewayMeter(
                () -> access,
                IntStream.range(0, plan.workload().gateways())
                    .filter(part::sendsTo)
                    .boxed()
                    .toList(),
                List::of));
    try (LoadRun load =
        new LoadRun(List.of(site), statements, seen, checksums, false, resolver::add)) {
      load.await(() -> resolver.pursue(load.completeBeforeMicros()), log);
    }
    long[] inDoubt = resolver.unanswered();
    if (inDoubt.length > 0) {
      log.printf(
          Locale.ROOT,
          "%,d events are still in doubt, so give the merge the cluster's --url or --data.%n",
          inDoubt.length);
    }
    RunUsage usage = meter.finish(seen.failures());
    PartFile.write(out, part, seen, checksums, usage, resolver.copies(), inDoubt);
    seen.failures().examples().forEach(log::println);
    log.printf(
        Locale.ROOT,
        "Wrote %s, %,d bytes. Check all parts with: tidemark bench merge FILE...%n",
        out,
        Files.size(out));
    return seen.failures().passed();
  }

  private static List<Integer> ownNodes(RunPlan plan, LoadPart part, Layout layout) {
    return IntStream.range(0, plan.workload().nodes())
        .filter(part::sendsTo)
        .mapToObj(node -> RegionClients.Endpoint.nodeFor(layout, node))
        .distinct()
        .toList();
  }
}
