package io.tidemark.bench;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.load.LoadPart;
import io.tidemark.bench.load.RegionClients;
import io.tidemark.bench.parts.PartRun;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The flags that make {@code bench} run one part of a workload against a running cluster. */
final class PartOptions {
  private static final Pattern PART = Pattern.compile("(\\d{1,5})/(\\d{1,5})");

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description =
          "Its cluster file. Beside it lie tokens/, if it is secure, and gateways.toml, if events go to those.")
  private Path cluster;

  @Option(
      names = "--part",
      required = true,
      paramLabel = "I/N",
      description = "Part I, from 0, of at least 6. It belongs in region I mod 6.")
  private String part;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "EPOCH",
      description = "When all parts start, in seconds as `date +%%s` gives them.")
  private long startAt;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "Where this part writes what it saw, for `bench merge`.")
  private Path out;

  boolean run(Path workloadFile, WorkloadOptions scaling, PrintWriter log)
      throws IOException, InterruptedException {
    Matcher numbers = PART.matcher(part);
    if (!numbers.matches()) {
      throw new IllegalArgumentException("--part is '" + part + "'. Write I/N, such as 0/6.");
    }
    ClusterFile file = ClusterFile.read(cluster);
    List<GatewayEntry> gateways = GatewaysFile.read(cluster);
    Workload workload =
        scaling.read(
            workloadFile,
            Math.max(Workload.REGIONS, file.cluster().size()),
            gateways.size(),
            Map.of());
    RunPlan plan =
        new RunPlan(
            workload,
            file.cluster().settings(),
            startAt * Micros.SECOND,
            scaling.lingerMicros(workload, 1),
            startAt);
    return PartRun.run(
        plan,
        new LoadPart(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2))),
        access(file, gateways),
        out,
        log);
  }

  private RegionClients.Endpoint access(ClusterFile file, List<GatewayEntry> gateways) {
    return file.security() == null
        ? new RegionClients.Endpoint(file, gateways, null, null)
        : new RegionClients.Endpoint(
            file,
            gateways,
            new Credentials(requireNonNull(cluster.toAbsolutePath().getParent()))
                .token(Permission.ADMINISTER),
            Credentials.trusting(file.security().authority()));
  }
}
