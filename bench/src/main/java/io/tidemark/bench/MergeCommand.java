package io.tidemark.bench;

import io.tidemark.bench.parts.PartMerger;
import io.tidemark.bench.report.BenchReport;
import io.tidemark.bench.report.RunResult;
import io.tidemark.bench.report.WindowList;
import io.tidemark.cli.audit.SourceOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "merge",
    description = "Checks a run that was made in parts, and prints its report.",
    footer = {"%nExample:", "  tidemark bench merge results/*.part"})
final class MergeCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The --out of every part.")
  private List<Path> files;

  @Option(
      names = "--windows",
      paramLabel = "FILE",
      description = "Also writes every window's time to final, as CSV.")
  private @Nullable Path windows;

  /** Only for the events that parts have left in doubt. */
  @Mixin private SourceOptions lanes;

  @Override
  public Integer call() throws IOException {
    RunResult outcome = PartMerger.of(files, lanes.isGiven() ? lanes::open : null);
    if (windows != null) {
      Files.write(windows, WindowList.csv(outcome.seen()));
    }
    return BenchReport.print(
        outcome, Map.of(), command.commandLine().getOut(), command.commandLine().getErr());
  }
}
