package io.tidemark.cli.audit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Says what an export of records lacks, so that an import does not call those windows final. It is
 * a file beside the export, whose readers take every line for a record.
 *
 * @param sound whether the audit has ended, has passed, and has covered all partitions
 * @param lacking where the {@code earliest} of a saved event may lie that is not in the export
 * @param checksum the wrapping sum of the records' {@code earliest}, which is the same in any
 *     order. It is 0 in the files of 0.2.0, which have none
 */
public record RecordsCoverage(
    boolean sound, long records, List<WindowSpan> lacking, long checksum) {
  static final RecordsCoverage UNFINISHED = new RecordsCoverage(false, 0, List.of(), 0);

  static RecordsCoverage of(boolean sound, long records, Ranges lacking, long checksum) {
    return new RecordsCoverage(
        sound,
        records,
        lacking.list().stream().map(one -> new WindowSpan(one.from(), one.until())).toList(),
        checksum);
  }

  /** Empty if the export has no such file, as those of earlier releases don't. */
  public static Optional<RecordsCoverage> beside(Path export) throws IOException {
    Path file = fileOf(export);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(
          AuditCommand.JSON
              .readerFor(RecordsCoverage.class)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(file.toFile()));
    } catch (JacksonException e) {
      throw new SetupException(file + " is not what `audit --records` writes there.", e);
    }
  }

  /**
   * Fails by {@link SetupException} if nobody can tell what an export of that size and checksum
   * lacks.
   */
  public Ranges lackingIn(Path export, long found, long foundChecksum) {
    if (!sound || found != records) {
      throw new SetupException(
          "%s says that %s. Export again, or delete that file and name the times with --lacking. Nothing was imported."
              .formatted(
                  fileOf(export),
                  sound
                      ? "the export had %d records, but it has %d".formatted(records, found)
                      : "its audit failed, did not end, or covered only some partitions"));
    } else if (checksum != 0 && checksum != foundChecksum) {
      throw new SetupException(
          "%s is of another export. Export again, or delete that file and name the times with --lacking. Nothing was imported."
              .formatted(fileOf(export)));
    }
    return new Ranges(
        lacking.stream().map(one -> new Range(one.fromMicros(), one.toMicros())).toList());
  }

  /**
   * An export into a pipe or a device gets none, and one through a link gets it beside the link's
   * target. One that an earlier export has left under either name is replaced.
   */
  void writeBeside(Path export) throws IOException {
    if (Files.exists(fileOf(export))
        || (Files.isRegularFile(export, LinkOption.NOFOLLOW_LINKS)
            && Files.isWritable(export.toAbsolutePath().resolveSibling(".")))) {
      Files.writeString(fileOf(export), AuditCommand.JSON.writeValueAsString(this) + "\n");
    }
    if (Files.isSymbolicLink(export) && Files.isRegularFile(export)) {
      writeBeside(export.resolveSibling(Files.readSymbolicLink(export)));
    }
  }

  private static Path fileOf(Path export) {
    return Path.of(export + ".coverage");
  }
}
