package io.tidemark.cli.use;

import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.input.TextEncoding;
import io.tidemark.input.TimeFormat;
import io.tidemark.sort.ScratchFolder;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How {@code send} and {@code replay} read their events. */
final class InputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--time",
      paramLabel = "COLUMN",
      description = "Files each event at the time in this column.")
  private @Nullable String time;

  @Option(
      names = "--time-of-day",
      paramLabel = "COLUMN",
      description =
          "If --time has only dates: the column of their times, or one time for all, such as 00:00.")
  private @Nullable String timeOfDay;

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description =
          "How times are written: seconds, milliseconds or nanoseconds since 1970, or a pattern such as"
              + " 'dd.MM.yyyy HH:mm:ss' or 'M/d/yyyy h:mm a'. Default: ISO 8601 or microseconds.")
  private @Nullable String timeFormat;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "That of times which name none, such as Europe/Berlin or +01:00. Default: UTC.")
  private @Nullable String timeZone;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "That of the input's text, such as windows-1252 or UTF-16. Default: UTF-8.")
  private String encoding = "UTF-8";

  @Option(
      names = "--uncertainty",
      paramLabel = "U",
      description =
          "Makes each such time t into [t - U/2, t + U/2]. A duration such as 200ms, or"
              + " microseconds. Default: 0.")
  private String uncertainty = "0";

  @Option(
      names = "--column",
      paramLabel = "NAME=HEADER",
      description = "Reads NAME from the column HEADER, as in key=Merchant. Repeat it for several.")
  private Map<String, String> headers = Map.of();

  @Option(
      names = "--scale",
      paramLabel = "PLACES",
      description = "How many decimal places amounts have: 2 reads 12.50 as 1250, and 45 as 4500.")
  private @Nullable Integer scale;

  @Option(
      names = "--value",
      paramLabel = "NAME=TEXT",
      description = "Gives every row what the input has no column for, as in kind=authorization.")
  private Map<String, String> constants = Map.of();

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description =
          "For an input without ids: each is this text and the row's number. Use another text for"
              + " each file.")
  private @Nullable String idPrefix;

  @Option(
      names = "--ignore",
      paramLabel = "COLUMN",
      description = "Leaves out this column or member. Repeat it for several.")
  private Set<String> ignored = Set.of();

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where to sort (default: ${DEFAULT-VALUE}).")
  private Path scratch;

  InputMapping mapping() {
    try {
      long micros = Micros.parse(uncertainty.matches("\\d+") ? uncertainty + "us" : uncertainty);
      return new InputMapping(
          time,
          timeOfDay,
          micros,
          headers,
          constants,
          idPrefix,
          scale,
          ignored,
          TimeFormat.of(timeFormat, timeZone),
          TextEncoding.named(encoding));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  InputFile file(Path path) {
    InputFile file = new InputFile(path);
    if (!file.isReadable()) {
      throw new ParameterException(spec.commandLine(), "Can't read the file " + path + ".");
    }
    return file;
  }

  ScratchFolder newScratchFolder() throws IOException {
    if (!Files.isDirectory(scratch)) {
      throw new ParameterException(spec.commandLine(), "--scratch " + scratch + " is no folder.");
    }
    return new ScratchFolder(scratch, "tidemark-" + spec.name());
  }
}
