package io.tidemark.bench;

import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.HexKeys;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Gives a workload's events to {@code replay}, or to another system. */
@Command(
    name = "events",
    description =
        "Prints the valid events that a run would send, each once, as CSV. The column time has"
            + " the microsecond at which each arises.")
final class EventsCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private WorkloadOptions scaling;

  @Parameters(paramLabel = "WORKLOAD", description = "A file like those in workloads/.")
  private Path file;

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "When the run begins, in seconds since 1970. Default: now.")
  private long startSeconds = System.currentTimeMillis() / 1000;

  @Option(names = "--region", paramLabel = "I", description = "Only this region's, from 0 to 5.")
  private @Nullable Integer onlyRegion;

  @Override
  public Integer call() throws IOException {
    if (onlyRegion != null && (onlyRegion < 0 || onlyRegion >= Workload.REGIONS)) {
      throw new ParameterException(
          command.commandLine(), "--region is " + onlyRegion + "; it must be from 0 to 5.");
    }
    Workload workload = scaling.read(file, null, null, Map.of());
    Settings settings = Settings.of(workload.settings());
    var plan = new RunPlan(workload, settings, startSeconds * Micros.SECOND, Micros.MILLI, 0);
    var traffic = new TrafficModel(plan);
    var draw = new GeneratedEvent(traffic);
    PrintWriter out = command.commandLine().getOut();
    StringBuilder rows = new StringBuilder("time,id,key,kind,amount,device");
    rows.append(workload.cards() == null ? "\n" : ",card,country\n");
    for (int slot = 0; slot < traffic.slots() && !out.checkError(); slot++) {
      for (int region = 0; region < Workload.REGIONS; region++) {
        if (onlyRegion == null || onlyRegion == region) {
          traffic.walk(region, slot, draw, event -> appendIfValid(event, plan, rows));
        }
      }
      out.append(rows);
      rows.setLength(0);
    }
    return out.checkError() ? 1 : 0;
  }

  private static void appendIfValid(GeneratedEvent drawn, RunPlan plan, StringBuilder rows) {
    if (drawn.role().refusal() != null) {
      return;
    }
    Event event = drawn.toEvent();
    rows.append(plan.startMicros() + drawn.elapsedMicros());
    rows.append(',').append(event.id()).append(',').append(event.key());
    rows.append(',').append(plan.settings().nameOf(event.kind()));
    rows.append(',').append(drawn.isSignal() ? "" : String.valueOf(event.amount()));
    rows.append(',').append(Objects.requireNonNullElse(event.device(), ""));
    if (plan.workload().cards() != null) {
      rows.append(',').append(drawn.isSignal() ? "" : HexKeys.of(drawn.card()));
      rows.append(',').append(drawn.isSignal() ? "" : drawn.country());
    }
    rows.append('\n');
  }
}
