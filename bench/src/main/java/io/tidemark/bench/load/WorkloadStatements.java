package io.tidemark.bench.load;

import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ReceivedAlerts;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Schema;
import io.tidemark.result.ViewOutline;
import io.tidemark.server.runtime.SetupException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Runs a workload's statements before its load, and follows the cluster's views during it. */
public final class WorkloadStatements {
  private final Schema schema;
  private final long begunMicros;

  private WorkloadStatements(Schema schema, long begunMicros) {
    this.schema = schema;
    this.begunMicros = begunMicros;
  }

  /** All parts of a run may call it, with the same {@code run}. The statements take effect once. */
  public static WorkloadStatements run(
      Workload workload,
      long run,
      RegionClients.Endpoint access,
      TidemarkClient client,
      PrintWriter log) {
    long begunMicros = WallClock.nowMicros();
    if (workload.sql().isEmpty()) {
      return new WorkloadStatements(Schema.EMPTY, begunMicros);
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
    return new WorkloadStatements(client.fetchSchema().join(), begunMicros);
  }

  /** Empty unless the workload scores payments. */
  Optional<Scorer> scorer(RegionClients site, Observations seen) {
    return seen.plan().workload().shares().scored() > 0
        ? Optional.of(new Scorer(site, schema, seen))
        : Optional.empty();
  }

  /** Subscribes to the alerts of every view. */
  List<AlertRecorder> follow(TidemarkClient reader, Observations seen) {
    List<AlertRecorder> recorders = new ArrayList<>();
    for (Schema.SavedView saved : schema.views()) {
      ViewOutline view = ViewOutline.of(schema, saved);
      // The first alerts may be changes from an earlier version's grades.
      long ownFrom = view.firstEndMicros() + (schema.handingOverTo(saved).isPresent() ? 1 : 0);
      long knownFrom =
          Math.max(ownFrom, knownFromMicros(view, saved.newest().fromMicros(), seen.plan()));
      byte[] plan = saved.newest().view().plan().array();
      seen.alerts()
          .add(
              new ReceivedAlerts.Followed(
                  view.name(), saved.newest().version(), view.sinceMicros(), knownFrom, plan));
      recorders.add(AlertRecorder.start(reader.view(view), seen));
    }
    return recorders;
  }

  /** A view that is older than the statements may hold the events of an earlier run. */
  private long knownFromMicros(ViewOutline view, long revisedMicros, RunPlan plan) {
    return view.sinceMicros() >= begunMicros - plan.settings().maxUncertaintyMicros()
        ? view.sinceMicros()
        : Math.max(plan.firstWindow() + view.sizeMicros(), revisedMicros + 1) + view.stepMicros();
  }
}
