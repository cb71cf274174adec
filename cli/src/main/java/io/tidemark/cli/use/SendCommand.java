package io.tidemark.cli.use;

import io.tidemark.cli.use.CheckedFile.Row;
import io.tidemark.cli.use.PrefixClaim.Verdict;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ScratchFolder;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    description = {
      "Sends events, and resends them to other nodes until each is saved or refused.",
      "The input is CSV with a header, JSON objects or a JSON array. The columns are id, key, kind"
          + " and amount (in cents), and if you like device, sent, earliest, latest and the added fields. Any other"
          + " is an error, unless an option names it.",
      "Files are checked first. If a row is malformed, or rows share an id and differ, nothing is"
          + " sent. From a pipe, each row is sent or refused as it comes.",
      "The cluster knows a file for 7 days, so a repeat sends only what is not yet saved. To repeat"
          + " a pipe, give --sent, or else it may count twice."
    },
    footer = {
      "%nExamples:",
      "  tidemark send --dir /tmp/six examples/events.csv",
      "  tidemark send --dir /tmp/six --column key=Shop --value kind=authorization --scale 2 sales.csv",
      "  echo '{\"id\":\"s1\",\"key\":\"m42\",\"kind\":\"signal\"}' | tidemark send --dir /tmp/six",
      "%nExits with 0 if all were saved; 3 if not; " + ExitCodes.USUAL
    })
public final class SendCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options;

  @Parameters(arity = "0..*", paramLabel = "FILE", description = "Default: standard input.")
  private List<Path> files = List.of(Path.of("-"));

  @Mixin private InputOptions input;

  @Option(
      names = "--sent",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description =
          "For events with no time of their own. To repeat an input, give the time that the first"
              + " run printed, or when it began. A horizon after that, they are refused.")
  private @Nullable Long sent;

  @Option(
      names = "--again",
      description =
          "Counts a file once more, though it was sent before, or the cluster can't tell.")
  private boolean again;

  @Option(
      names = "--no-totals",
      description = "Says that no row is a spreadsheet's total, even if it looks like one.")
  private boolean hasNoTotals;

  @Override
  public Integer call() throws IOException {
    InputMapping mapping = input.mapping();
    List<InputFile> sources = files.stream().map(input::file).toList();
    requireFitting(sources, mapping);
    try (TidemarkClient client = connect()) {
      var report = new SendReport(options, client.layout().settings());
      boolean allSaved =
          sources.get(0).isPipe()
              ? sendPipe(sources.get(0), mapping, client, report)
              : sendFiles(sources, mapping, client, report);
      return allSaved ? ExitCodes.OK : ExitCodes.NO;
    } catch (TidemarkException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
  }

  private void requireFitting(List<InputFile> sources, InputMapping mapping) {
    boolean hasPipe = sources.stream().anyMatch(InputFile::isPipe);
    if (hasPipe && sources.size() > 1) {
      throw options.misspelt("A pipe can't be checked first, so send it by itself.");
    } else if (hasPipe && again) {
      throw options.misspelt("--again is for files. The cluster does not remember a pipe.");
    } else if (mapping.idPrefix() != null && sources.size() > 1) {
      throw options.misspelt(
          "--id-prefix needs another text for each file, so send them one by one.");
    } else if (again && sources.size() > 1) {
      throw options.misspelt(
          "--again takes one file. After a failure, nobody could tell which had counted once more.");
    } else if (again && sent != null) {
      throw options.misspelt(
          "--again makes new events, and --sent repeats old ones. Give only one.");
    } else if (sent != null && (sent < 0 || sent > FileProgress.MAX_VALUE)) {
      throw options.misspelt("--sent is out of range. Give microseconds since 1970, or ISO 8601.");
    }
  }

  private boolean sendFiles(
      List<InputFile> sources, InputMapping mapping, TidemarkClient client, SendReport report)
      throws IOException {
    try (ScratchFolder scratch = input.newScratchFolder()) {
      var check =
          new FileCheck(client, mapping, !hasNoTotals, report, options.err(), scratch.path());
      List<SentFile> sound = check.run(sources);
      if (sound.isEmpty()) {
        return false;
      }
      String prefix = mapping.idPrefix();
      if (prefix == null || !client.maySend()) {
        return sendChecked(sound, check, client, report, client::send);
      }
      try (PrefixClaim claim = claimOf(prefix, client)) {
        Event first = firstEvent(sources.get(0), mapping, client);
        claim.identify(first, sent, sound.get(0));
        Receipt.Refused refusal = claim.admit(withGivenSent(first)).refusal();
        if (refusal != null) {
          options.err().println(refusal.detail() + " Nothing was sent.");
          releaseIfUnused(claim, report);
          return false;
        }
        boolean allSaved =
            sendChecked(sound, check, client, report, row -> send(client, claim.admit(row)));
        releaseIfUnused(claim, report);
        return allSaved;
      }
    }
  }

  private static Event firstEvent(InputFile checked, InputMapping mapping, TidemarkClient client)
      throws IOException {
    try (InputStream in = checked.open()) {
      if (new SendableRows(in, mapping, client, false).next() instanceof InputRow.Sound first) {
        return first.event();
      }
      throw new SetupException("The file has changed since it was checked. Nothing was sent.");
    }
  }

  private boolean sendChecked(
      List<SentFile> sound,
      FileCheck check,
      TidemarkClient client,
      SendReport report,
      Function<Event, CompletableFuture<Receipt>> send)
      throws IOException {
    try (var outbox = new Outbox(report)) {
      var context =
          new FileSender.Context(
              client.layout().settings(),
              tableOf(client),
              new EarlierCopies.ByLookUps(client),
              send,
              outbox,
              report,
              options.err(),
              again,
              sent);
      FileSender.sendAll(context, sound, check.events());
    }
    return report.finish();
  }

  private boolean sendPipe(
      InputFile source, InputMapping mapping, TidemarkClient client, SendReport report)
      throws IOException {
    String prefix = mapping.idPrefix();
    // The client says at once that a token may not send.
    if (prefix == null || !client.maySend()) {
      return sendRows(source, mapping, client, report, null);
    }
    try (PrefixClaim claim = claimOf(prefix, client)) {
      if (mapping.timeHeader() != null) {
        claim.leaseAhead();
      }
      boolean allSaved = sendRows(source, mapping, client, report, claim);
      releaseIfUnused(claim, report);
      if (!allSaved && report.mayHaveSaved()) {
        options
            .err()
            .printf(
                "Each run numbers its rows from 1. So give the rows that you send now another --id-prefix than '%s'.%n",
                prefix);
      }
      return allSaved;
    }
  }

  private FileTable.OverHttp tableOf(TidemarkClient client) {
    return new FileTable.OverHttp(options.connect().withMembers(client.addresses()));
  }

  private PrefixClaim claimOf(String prefix, TidemarkClient client) {
    PrefixClaim.Table table = tableOf(client).ofPrefix(prefix);
    return new PrefixClaim(
        table,
        client.layout().settings(),
        Duration.ofSeconds(FileTable.PATIENCE_SECONDS),
        () -> System.currentTimeMillis() * Micros.MILLI);
  }

  private static void releaseIfUnused(PrefixClaim claim, SendReport report) {
    if (!report.mayHaveSaved()) {
      claim.release();
    }
  }

  /** It ends at the first row whose id another run may have used. */
  private boolean sendRows(
      InputFile source,
      InputMapping mapping,
      TidemarkClient client,
      SendReport report,
      @Nullable PrefixClaim claim)
      throws IOException {
    try (InputStream in = source.open()) {
      var rows = new SendableRows(in, mapping, client, true);
      var recent = new RecentIds(2 * client.layout().settings().horizonMicros());
      var totals = new TotalsRows();
      boolean allSaved;
      try (var outbox = new Outbox(report)) {
        for (InputRow read; (read = rows.next()) != null; ) {
          InputRow row = rows.isCsv() && !hasNoTotals ? totals.judge(read) : read;
          var numbered = new Row(row.line(), false, "", row);
          if (!(row instanceof InputRow.Sound sound)) {
            outbox.add(numbered, malformed(((InputRow.Faulty) row).fault()));
            continue;
          }
          Verdict verdict = admit(sound.event(), claim, report);
          if (verdict.refusal() != null && claim != null && claim.isTaken()) {
            outbox.add(numbered, malformed(verdict.refusal().detail() + InputRow.REST_UNREAD));
            break;
          }
          outbox.add(numbered, sendUnlessInConflict(client, verdict, recent));
        }
      } finally {
        allSaved = report.finish();
      }
      totals.notice().ifPresent(options.err()::println);
      return allSaved;
    }
  }

  private Event withGivenSent(Event event) {
    return sent != null && FileSender.isUntimed(event) ? event.withSent(sent) : event;
  }

  private Verdict admit(Event event, @Nullable PrefixClaim claim, SendReport report) {
    var verdict = new Verdict(withGivenSent(event), null);
    if (claim != null) {
      claim.identify(event, sent, null);
      verdict = claim.admit(verdict.row());
    }
    if (FileSender.isUntimed(event) && verdict.refusal() == null) {
      // Without one the client reads the clock itself, once it has waited for room.
      Long given = verdict.row().sent();
      report.noteSent(given != null ? given : System.currentTimeMillis() * Micros.MILLI);
    }
    return verdict;
  }

  private static CompletableFuture<Receipt> sendUnlessInConflict(
      TidemarkClient client, Verdict verdict, RecentIds recent) {
    Event event = verdict.row();
    if (recent.admit(event, System.nanoTime() / 1000) == RecentIds.Verdict.CONFLICT) {
      return malformed(
          "An earlier row has the id '%s' too, and differs from this one. %s"
              .formatted(event.id(), RecentIds.REMEDY));
    }
    return send(client, verdict)
        .whenComplete(
            (receipt, failure) -> {
              // What was not saved may be mended and sent again.
              if (receipt instanceof Receipt.Refused) {
                recent.refused(event);
              }
            });
  }

  private static CompletableFuture<Receipt> malformed(String fault) {
    return CompletableFuture.completedFuture(SendableRows.refusalFor(fault));
  }

  private static CompletableFuture<Receipt> send(TidemarkClient client, Verdict verdict) {
    Receipt refusal = verdict.refusal();
    return refusal == null
        ? client.send(verdict.row())
        : CompletableFuture.completedFuture(refusal);
  }

  private TidemarkClient connect() {
    try {
      return TidemarkClient.connect(options.access().toClientConfig());
    } catch (IOException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
  }
}
