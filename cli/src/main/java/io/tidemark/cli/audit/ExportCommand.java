package io.tidemark.cli.audit;

import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description =
        "Writes finals and counted events as Parquet, into FOLDER/finals and FOLDER/events.",
    sortOptions = false,
    footer = {
      "%nExits with 0 if it wrote them, 1 if the logs are damaged, and 2 on misuse or if the cold store has nothing of some lane.",
      "%nExample:",
      "  tidemark export --dir /tmp/six --from 2027-01-04T00:00:00Z --to 2027-01-05T00:00:00Z --out monday"
    })
public final class ExportCommand implements Callable<Integer> {
  private static final List<String> TABLES = List.of(ParquetExport.EVENTS, ParquetExport.FINALS);

  @Spec private CommandSpec spec;

  @Mixin private SourceOptions source;

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "Only windows that start at or after this: microseconds, or ISO 8601.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Only windows that start before this.")
  private @Nullable String to;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "It is made if need be.")
  private Path out;

  @Override
  public Integer call() throws IOException {
    return source.run(this::export);
  }

  /** The tables appear only when they are whole, so that no query sums half an export. */
  private int export(AuditSource history) throws IOException {
    WindowSpan span = WindowSpan.parse(from, to);
    if (Files.isRegularFile(out) || TABLES.stream().map(out::resolve).anyMatch(Files::exists)) {
      throw new SetupException(out + " is a file, or has an export already. Name another folder.");
    }
    PrintWriter err = spec.commandLine().getErr();
    try (var scratch = new ScratchFolder(Files.createDirectories(out), ".unfinished")) {
      var export = new ParquetExport(history, scratch.path());
      var replay = new HistoryReplay(history, span, scratch.path()).progress(err::println);
      replay.run(export);
      if (!replay.damage().isEmpty()) {
        history.requireStillReachable();
        replay.damage().forEach(finding -> err.println(finding.kind() + "  " + finding.detail()));
        err.println("Nothing was exported, since the results could be wrong.");
        return 1;
      }
      replay.requireEveryLane("Nothing was exported");
      for (String table : TABLES) {
        Files.move(scratch.path().resolve(table), out.resolve(table));
      }
      report(export.summary(), span);
      return 0;
    }
  }

  private void report(ParquetExport.Summary summary, WindowSpan asked) throws IOException {
    PrintWriter text = spec.commandLine().getOut();
    if (source.json()) {
      text.println(AuditCommand.JSON.writeValueAsString(summary));
    } else {
      text.printf(
          "Wrote %,d events and %,d finals to %s.%n", summary.events(), summary.finals(), out);
      if (summary.to() < asked.toMicros()) {
        text.printf(
            "Windows from %s on are left out: the logs end too early to decide them.%n",
            time(summary.to()));
      }
      for (ParquetExport.Span span : summary.incomplete()) {
        text.printf(
            "Windows from %s to %s are incomplete: events were lost, or removed by keep.%n",
            time(span.from()), time(span.to()));
      }
    }
    text.flush();
  }

  private static Instant time(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
