package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.operate.ProgressBar;
import io.tidemark.cluster.Settings;
import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.replay.Replay;
import io.tidemark.replay.ReplayReport;
import io.tidemark.replay.ReplayResources;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ScratchFolder;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.sql.SqlFault;
import io.tidemark.views.sql.SqlScript;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = {
      "Runs views over a file of events, and says how often each would have alerted.",
      "It needs no cluster. The file is CSV or JSON, of any age, order and size."
          + " docs/reference/views.md describes the SQL, and docs/reference/files.md the file."
    },
    footer = {
      "%nExample:",
      "  tidemark replay --sql examples/rules.sql --file examples/payments.csv --time time --scale 2",
      "%nExits with 0 if it ran, with or without alerts; 1 if the SQL or the file is wrong, or the"
          + " output can't be written; 2 for a bad option."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--sql",
      required = true,
      paramLabel = "FILE",
      description = "The statements that add columns and make views.")
  private Path sql;

  @Option(
      names = "--file",
      required = true,
      paramLabel = "EVENTS",
      description = "The events, or - for standard input.")
  private Path file;

  @Option(
      names = "--rows",
      paramLabel = "FILE",
      description =
          "Writes a line of JSON for each view, key and step in which an event is filed, or for each event of a view without GROUP BY.")
  private @Nullable Path rows;

  @Option(
      names = "--alerts",
      paramLabel = "FILE",
      description =
          "Writes a line of JSON for each change of a key's grade, or for each event that has one.")
  private @Nullable Path alerts;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description =
          "A cluster's setting. Only window, horizon, within, max_uncertainty and the names of the kinds matter here.")
  private Map<String, String> settings = Map.of();

  @Option(names = "--json", description = "Prints the summary as one line of JSON.")
  private boolean json;

  @Mixin private InputOptions input;

  @Override
  public Integer call() throws IOException {
    var bar = new ProgressBar(spec.commandLine().getErr(), System.nanoTime());
    InputMapping mapping = input.mapping();
    InputFile source = input.file(file);
    requireSeparateOutputs(source);
    Settings chosen = Settings.of(settings);
    ViewCatalog catalog = readViews(chosen);
    ReplayReport report;
    try (ScratchFolder scratch = input.newScratchFolder();
        Replay replay =
            new Replay(
                catalog, chosen, ReplayResources.ofThisProcess(scratch.path()), showOn(bar))) {
      // A bad input must not cost the outputs of an earlier run.
      Replay.Events events = replay.read(source, mapping);
      try (OutputStream rowLines = rows == null ? null : Files.newOutputStream(rows);
          OutputStream alertLines = alerts == null ? null : Files.newOutputStream(alerts)) {
        report = events.run(rowLines, alertLines);
      }
    } catch (IOException e) {
      throw new SetupException(
          "The replay could not finish: %s. If a disk is full, choose another with --scratch."
              .formatted(e),
          e);
    } finally {
      bar.erase();
    }
    var summary = new ReplaySummary(report);
    summary.printWarnings(spec.commandLine().getErr());
    if (json) {
      summary.printJson(spec.commandLine().getOut());
    } else {
      summary.printTable(spec.commandLine().getOut());
    }
    return ExitCodes.OK;
  }

  private static Replay.Progress showOn(ProgressBar bar) {
    return (stage, done, total) -> {
      if (total > 0) {
        bar.show(done, total, "%s: %s%%".formatted(stage, 100 * done / total));
      } else if (done > 0) {
        bar.show(0, 1, "%s: %s MB".formatted(stage, TextFormats.count(done / 1_000_000)));
      }
    };
  }

  private ViewCatalog readViews(Settings chosen) throws IOException {
    ViewCatalog catalog;
    try (InputStream in = input.file(sql).open()) {
      ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(4 * SqlScript.MAX_LENGTH));
      String text = UTF_8.newDecoder().decode(bytes).toString();
      catalog = SqlScript.apply(text, ViewCatalog.EMPTY, Replay.limits(chosen));
    } catch (CharacterCodingException e) {
      throw new SetupException(sql + " is not UTF-8 text. Save it as UTF-8.", e);
    } catch (SqlFault e) {
      throw new SetupException(sql + ": " + e.getMessage(), e);
    }
    if (catalog.views().isEmpty()) {
      throw new SetupException(
          sql + " leaves no view to run. Write CREATE VIEW name AS SELECT ...");
    }
    return catalog;
  }

  private void requireSeparateOutputs(InputFile source) throws IOException {
    List<Path> taken = new ArrayList<>(List.of(source.onDisk(), sql));
    for (Path output : Stream.of(rows, alerts).filter(Objects::nonNull).toList()) {
      Path folder = output.toAbsolutePath().resolveSibling(".");
      if (Files.isDirectory(output) || !Files.isWritable(Files.exists(output) ? output : folder)) {
        throw new ParameterException(
            spec.commandLine(), "Can't write " + output + ". Name a file in a folder that exists.");
      }
      Path real = folder.toRealPath().resolve(output.getFileName());
      for (Path other : taken) {
        boolean same =
            real.equals(other)
                || (Files.exists(real) && Files.exists(other) && Files.isSameFile(real, other));
        if (same && (Files.isRegularFile(real) || !Files.exists(real))) {
          throw new ParameterException(
              spec.commandLine(), output + " is named twice, and would be overwritten.");
        }
      }
      taken.add(real);
    }
  }
}
