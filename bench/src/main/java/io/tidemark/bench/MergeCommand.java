package io.tidemark.bench;

import io.tidemark.bench.parts.Merge;
import io.tidemark.bench.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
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

  @Override
  public Integer call() {
    return Report.print(
        Merge.of(files), Map.of(), command.commandLine().getOut(), command.commandLine().getErr());
  }
}
