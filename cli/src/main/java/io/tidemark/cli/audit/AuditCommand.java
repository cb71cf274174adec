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
import io.tidemark.cluster.ColdUrl;
import io.tidemark.host.ColdStoreException;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.http.read.ResultJson;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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
      "  tidemark audit --data /backup/* --from 2027-01-04T09:00Z --to 2027-01-04T10:00Z",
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

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A cluster's folder, running or stopped, or any folder of data folders.")
  private @Nullable Path dir;

  @Option(
      names = "--data",
      arity = "1..*",
      paramLabel = "DIR",
      description = "Nodes' data folders, or copies of them.")
  private List<Path> data = new ArrayList<>();

  @Option(
      names = "--cold",
      paramLabel = "URL",
      description = "A cold store, as the setting cold names it. No node is needed.")
  private @Nullable String cold;

  @Option(
      names = "--identity",
      paramLabel = "HEX",
      description = "With --cold: which cluster, if the store has several.")
  private @Nullable String identity;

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

  @Option(names = "--json", description = "Prints the report as one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    PrintWriter err = spec.commandLine().getErr();
    AuditReport report;
    try {
      report = prepare().progress(err::println).run();
    } catch (IOException e) {
      if (!(e.getCause() instanceof ColdStoreException unreachable)) {
        throw e;
      }
      err.println(unreachable.getMessage());
      return ExitCode.USAGE;
    } catch (SetupException | ColdStoreException e) {
      err.println(e.getMessage());
      return ExitCode.USAGE;
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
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
          "Conflicting copies: %,d. Each was saved under the id of an event with another amount or device, and is in no total. --conflicts FILE lists all.%n",
          report.conflictingCopies());
    }
    out.printf(
        "Replayed %,d saved copies of %,d events into %,d results.%n",
        report.copies(), report.events(), report.results());
    String whole = report.incomplete().isEmpty() ? "whole" : "whole, but for the accepted loss";
    if (report.ok() && report.finalsCompared() == 0) {
      out.println("The logs are " + whole + ". There were no finals to compare.");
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

  private Audit prepare() throws IOException {
    List<Path> roots = new ArrayList<>(data);
    if (dir != null) {
      roots.add(dir);
    }
    require(
        !roots.isEmpty() || cold != null,
        "Say what to audit, with --dir D or --data DIR..., or with --cold URL.");
    require(
        cold == null || (roots.isEmpty() && givenUp == null),
        "--cold reads no data folder. Leave out --dir, --data and --given-up.");
    require(
        identity == null || (cold != null && identity.matches("[0-9a-f]{8}")),
        "--identity goes with --cold, and takes eight hexadecimal digits.");
    AuditPart share = AuditPart.parse(part);
    require(Files.isDirectory(scratch), "--scratch " + scratch + " is not a folder.");
    WindowSpan span =
        new WindowSpan(
            timeMicros(from, WindowSpan.ALL.fromMicros()),
            timeMicros(to, WindowSpan.ALL.toMicros()));
    require(span.fromMicros() < span.toMicros(), "--from must be before --to.");
    return new Audit(cold == null ? folders(roots) : coldHistory(cold))
        .span(span, share)
        .records(records)
        .results(results)
        .conflicts(conflicts)
        .scratch(scratch);
  }

  private DataFolders folders(List<Path> roots) throws IOException {
    DataFolders folders = DataFolders.find(roots);
    if (givenUp != null) {
      GivenUpEvents.export(folders, givenUp);
    }
    return folders;
  }

  private ColdHistory coldHistory(String text) throws IOException {
    ColdUrl url;
    try {
      url = ColdUrl.parse(text);
    } catch (IllegalArgumentException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
    return ColdHistory.find(
        ObjectStores.at(url),
        identity == null
            ? OptionalInt.empty()
            : OptionalInt.of(Integer.parseUnsignedInt(identity, 16)));
  }

  private static long timeMicros(String text, long absent) {
    if (text == null) {
      return absent;
    }
    if (text.matches("\\d{1,18}")) {
      return Long.parseLong(text);
    }
    try {
      Instant time = OffsetDateTime.parse(text).toInstant();
      return Math.multiplyExact(time.getEpochSecond(), Micros.SECOND) + time.getNano() / 1000;
    } catch (DateTimeException | ArithmeticException e) {
      throw new SetupException(
          "'"
              + text
              + "' is not a time. Write microseconds since the epoch, or 2027-01-04T09:00:00Z.",
          e);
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
