package io.tidemark.bench.load;

import io.tidemark.bench.workload.Workload;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.server.runtime.SetupException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/** Runs a workload's statements before its load. */
public final class WorkloadStatements {
  private WorkloadStatements() {}

  /** All parts of a run may call it, with the same {@code run}. The statements take effect once. */
  public static void run(
      Workload workload, long run, RegionClients.Endpoint access, PrintWriter log) {
    if (workload.sql().isEmpty()) {
      return;
    }
    List<String> urls =
        IntStream.range(0, access.file().cluster().size())
            .mapToObj(access.file()::clientUrl)
            .toList();
    List<String> fields =
        new MembersClient(urls, access.token(), access.tls())
            .runSql(workload.sql().getBytes(StandardCharsets.UTF_8), "bench-" + run, log)
            .get("fields")
            .findValuesAsText("name");
    Workload.Cards cards = workload.cards();
    if (cards != null
        && (fields.indexOf("card") != cards.cardPosition()
            || fields.indexOf("country") != cards.countryPosition())) {
      throw new SetupException(
          "The cluster has the fields %s. Have the workload's statements add them in that order, with IF NOT EXISTS."
              .formatted(fields));
    }
  }
}
