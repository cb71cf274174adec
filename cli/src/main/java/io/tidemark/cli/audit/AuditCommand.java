package io.tidemark.cli.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.tidemark.cli.use.TextFormats;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.server.http.read.ResultJson;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    description = "Replays the logs, and compares the results with every node's stored finals.",
    sortOptions = false,
    footer = {
      "%nExits with 0 if all match, 1 on any difference or damage, and 2 on misuse.",
      "%nExamples:",
      "  tidemark audit --dir /tmp/six --records saved.ndjson --results results.ndjson",
      "  tidemark audit --dir /tmp/six --check-alerts got.ndjson",
      "  tidemark audit --data /backup/* --from 2027-01-04T09:00Z --to 2027-01-04T10:00Z",
      "  tidemark audit --url https://10.0.0.7:7400 --ca ca.pem --checkpoint monday.txt",
      "  tidemark audit --cold s3://payments/tidemark --from 2027-01-04T00:00Z --to 2027-01-05T00:00Z --part 3/100"
    })
public final class AuditCommand implements Callable<Integer> {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(IncompleteSpan.class, new SpanSerializer()))
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .build();

  private static final int FINDINGS_SHOWN = 20;

  @Spec private CommandSpec spec;

  @Mixin private SourceOptions source;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "Only windows that start at this time or later: microseconds since the epoch, or ISO 8601.")
  private String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Only windows that start before this time.")
  private String to;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Only share I of N, counted from 0: a slice of the time if --from and --to are given, and else some of the partitions.")
  private String part = "0/1";

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description =
          "What `checkpoint` printed. Fails unless the logs still hold exactly that history, from --from on.")
  private @Nullable Path checkpoint;

  @Option(
      names = "--records",
      paramLabel = "FILE",
      description = "Exports every saved copy, as NDJSON.")
  private @Nullable Path records;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "Exports the replayed results, as NDJSON.")
  private Path results;

  @Option(
      names = "--conflicts",
      paramLabel = "FILE",
      description =
          "Exports every copy that differs from the one that counts under its id, as NDJSON.")
  private @Nullable Path conflicts;

  @Option(
      names = "--alerts",
      paramLabel = "FILE",
      description =
          "Computes the views again, and exports their alerts, as NDJSON. For these, --from and --to are windows' ends.")
  private @Nullable Path alerts;

  @Option(
      names = "--check-alerts",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "What `views alerts --json` printed, one file for each subscriber. Fails unless the logs give exactly those alerts.")
  private List<Path> received = new ArrayList<>();

  @Option(
      names = "--view",
      paramLabel = "NAME",
      description = "With those two: only this view. It may be repeated.")
  private List<String> views = new ArrayList<>();

  @Option(names = "--only-views", description = "With those two: leaves the finals unchecked.")
  private boolean onlyViews;

  @Option(
      names = "--given-up",
      paramLabel = "FILE",
      description =
          "Exports the events that disks brought back after their loss was accepted, as NDJSON.")
  private @Nullable Path givenUp;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where to sort (default: ${DEFAULT-VALUE}).")
  private Path scratch;

  @Override
  public Integer call() throws IOException {
    return source.run(this::audit);
  }

  private int audit(AuditSource history) throws IOException {
    AuditReport report = prepare(history).progress(spec.commandLine().getErr()::println).run();
    PrintWriter out = spec.commandLine().getOut();
    if (source.json()) {
      out.println(JSON.writeValueAsString(report));
    } else {
      print(report, out);
    }
    out.flush();
    return report.ok() ? 0 : 1;
  }

  /** The report as a person reads it, with the verdict last. */
  public static void print(AuditReport report, PrintWriter out) {
    report.notes().forEach(note -> out.println("Note: " + note));
    report
        .incomplete()
        .forEach(
            span ->
                out.printf(
                    "Incomplete, after an accepted loss, and not compared: %s.%n",
                    TextFormats.incompleteSpan(span)));
    for (Finding.Kind kind : Finding.Kind.values()) {
      report.findings().stream()
          .filter(finding -> finding.kind() == kind)
          .limit(FINDINGS_SHOWN)
          .forEach(finding -> out.println(kind + "  " + finding.detail()));
    }
    report.conflicts().stream()
        .limit(FINDINGS_SHOWN)
        .forEach(conflict -> out.println("CONFLICT  " + conflict.describe()));
    if (report.conflictingCopies() > 0) {
      out.printf(
          "Conflicting copies: %,d. Each was saved under the id of an event with another amount, device or field, and is in no total. --conflicts FILE lists all.%n",
          report.conflictingCopies());
    }
    AuditReport.Alerts ofViews = report.alerts();
    if (ofViews == null || report.copies() > 0) {
      out.printf(
          "Replayed %,d saved copies of %,d events into %,d results.%n",
          report.copies(), report.events(), report.results());
    }
    if (ofViews != null) {
      out.printf(
          "Views computed again: %,d, with %,d alerts. Received alerts compared: %,d.%n",
          ofViews.views(), ofViews.computed(), ofViews.compared());
    }
    String whole = report.incomplete().isEmpty() ? "whole" : "whole, but for the accepted loss";
    if (report.ok() && report.finalsCompared() == 0) {
      String verdict =
          ofViews != null && ofViews.compared() > 0
              ? "The alerts match, and no finals were compared."
              : "There were no finals to compare.";
      out.println("The logs are " + whole + ". " + verdict);
    } else if (report.ok()) {
      out.printf(
          "All %,d stored finals match to the cent, and the logs are %s.%n",
          report.finalsCompared(), whole);
    } else {
      out.printf(
          "FAILED. Stored finals compared: %,d. Differences: %,d. Damage: %,d.%n",
          report.finalsCompared(), report.differences(), report.damage());
    }
  }

  private Audit prepare(AuditSource history) throws IOException {
    require(
        givenUp == null || history instanceof DataFolders, "--given-up needs the data folders.");
    require(
        (views.isEmpty() && !onlyViews) || alerts != null || !received.isEmpty(),
        "--view and --only-views go with --alerts or --check-alerts.");
    require(
        !onlyViews || Stream.of(checkpoint, records, results, conflicts).allMatch(Objects::isNull),
        "--only-views can't go with --checkpoint, --records, --results or --conflicts.");
    AuditPart share = AuditPart.parse(part);
    require(Files.isDirectory(scratch), "--scratch " + scratch + " is not a folder.");
    WindowSpan span = WindowSpan.parse(from, to);
    requireSeparateFiles();
    if (givenUp != null && history instanceof DataFolders folders) {
      try (var folder = new ScratchFolder(scratch, "tidemark-given-up")) {
        GivenUpEvents.export(folders, givenUp, span.fromMicros(), folder.path());
      }
      // Two names of a new file can be compared only now that it exists.
      requireSeparateFiles();
    }
    return new Audit(history)
        .checkpoint(checkpoint == null ? null : Checkpoint.read(checkpoint))
        .span(span, share)
        .views(new ViewAudit.Request(views, alerts, received, onlyViews))
        .records(records)
        .results(results)
        .conflicts(conflicts)
        .scratch(scratch);
  }

  /** For the files whose names {@link Audit} does not get. It compares the others. */
  private void requireSeparateFiles() throws IOException {
    for (Path export : Arrays.asList(records, results, conflicts, alerts)) {
      Audit.requireSeparate("--checkpoint and the exports", checkpoint, export);
      Audit.requireSeparate("--given-up and the other exports", givenUp, export);
    }
    Audit.requireSeparate("--checkpoint and --given-up", checkpoint, givenUp);
    for (Path file : received) {
      Audit.requireSeparate("--check-alerts and --given-up", file, givenUp);
    }
  }

  private static void require(boolean holds, String remedy) {
    if (!holds) {
      throw new SetupException(remedy);
    }
  }

  /** Spells a span as a node's status does. */
  private static final class SpanSerializer extends JsonSerializer<IncompleteSpan> {
    @Override
    public void serialize(IncompleteSpan span, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      out.writeTree(ResultJson.of(span));
    }
  }
}
