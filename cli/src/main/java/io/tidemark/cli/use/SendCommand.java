package io.tidemark.cli.use;

import io.tidemark.cli.use.CheckedFile.Row;
import io.tidemark.cli.use.CheckedFile.Rows;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ScratchFolder;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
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
      "A file is checked first. If a row is malformed, or rows share an id and differ, nothing is"
          + " sent. From a pipe, each row is sent or refused as it comes.",
      "An event with neither sent nor earliest gets the present as its sent. So to send any of the"
          + " input again, give --sent, or else it may count twice."
    },
    footer = {
      "%nExamples:",
      "  tidemark send --dir /tmp/six examples/events.csv",
      "  tidemark send --dir /tmp/six --column key=Shop --value kind=authorization --scale 2 sales.csv",
      "  echo '{\"id\":\"s1\",\"key\":\"m42\",\"kind\":\"signal\"}' | tidemark send --dir /tmp/six",
      "%nExits with 0 if all were saved; 3 if not; " + ExitCodes.USUAL
    })
public final class SendCommand implements Callable<Integer> {
  private static final int MAX_UNREPORTED = 100_000;

  @Mixin private ClusterOptions options;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
  private Path file = Path.of("-");

  @Mixin private InputOptions input;

  @Option(
      names = "--sent",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description =
          "For events with no time of their own. To repeat an input, give the time that the first"
              + " run printed, or when it began. A horizon after that, they are refused.")
  private @Nullable Long sent;

  /** No {@code sent} that this run gave to an event is earlier. */
  private long firstSent = Micros.NEVER;

  private final Semaphore room = new Semaphore(MAX_UNREPORTED);

  @Override
  public Integer call() throws IOException {
    InputMapping mapping = input.mapping();
    InputFile source = input.file(file);
    try (InputStream in = source.open();
        TidemarkClient client = connect()) {
      var report = new SendReport(options, client.layout().settings());
      boolean allSaved =
          source.isPipe()
              ? sendPipe(in, mapping, client, report)
              : sendFile(in, mapping, client, report);
      return allSaved ? ExitCodes.OK : ExitCodes.NO;
    } catch (TidemarkException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
  }

  private boolean sendFile(
      InputStream in, InputMapping mapping, TidemarkClient client, SendReport report)
      throws IOException {
    var end = new FileEnd(in);
    var rows = new SendableRows(end, mapping, client, false);
    try (ScratchFolder scratch = input.newScratchFolder()) {
      var checked = new CheckedFile(scratch.path());
      var progress = new ProgressLogger(options.err());
      long count = 0;
      for (InputRow row; (row = rows.next()) != null; progress.tick(++count, "rows checked")) {
        if (row instanceof InputRow.Sound sound) {
          checked.add(sound);
          rows.outsideHorizon(sound.event(), System.currentTimeMillis() * Micros.MILLI)
              .ifPresent(refused -> report.add(sound, refused));
        } else {
          report.addMalformed((InputRow.Faulty) row);
        }
      }
      if (count > 0) {
        rows.requireNamedColumns();
      }
      long repeats = checked.findConflicts(report::addMalformed);
      if (repeats > 0) {
        report.sortReceiptsIn(CheckedFile.newSorter(scratch.path()));
      }
      if (!report.finishCheck(count, repeats)) {
        return false;
      }
      if (rows.isCsv() && end.isWithinALine()) {
        end.requireNoMore();
        options
            .err()
            .println("The last row has no line end. It is taken to be whole, and not cut off.");
      }
      return sendAll(checked.rows(), event -> send(client, event), report);
    }
  }

  private boolean sendPipe(
      InputStream in, InputMapping mapping, TidemarkClient client, SendReport report)
      throws IOException {
    Settings settings = client.layout().settings();
    var rows = new SendableRows(in, mapping, client, true);
    var recent = new RecentIds(2 * settings.horizonMicros());
    Rows asTheyCome =
        () -> {
          InputRow row = rows.next();
          return row == null ? null : new Row(row.line(), false, row);
        };
    return sendAll(asTheyCome, event -> sendUnlessInConflict(client, event, recent), report);
  }

  private CompletableFuture<Receipt> sendUnlessInConflict(
      TidemarkClient client, Event event, RecentIds recent) {
    RecentIds.Verdict verdict = recent.admit(event, System.nanoTime() / 1000);
    if (verdict == RecentIds.Verdict.CONFLICT) {
      return malformed(
          "An earlier row has the id '%s' too, and differs from this one. %s"
              .formatted(event.id(), RecentIds.REMEDY));
    }
    return send(client, event)
        .whenComplete(
            (receipt, failure) -> {
              // What was not saved may be mended and sent again.
              if (receipt instanceof Receipt.Refused) {
                recent.refused(event);
              }
            });
  }

  /** Returns whether all were saved. */
  private boolean sendAll(
      Rows rows, Function<Event, CompletableFuture<Receipt>> send, SendReport report)
      throws IOException {
    // Receipts are reported by another thread, so that they show while a pipe is silent.
    ExecutorService reporter = Executors.newSingleThreadExecutor();
    boolean allSaved;
    try {
      CompletableFuture<Receipt> latest = null;
      for (Row next; (next = rows.next()) != null; ) {
        Row row = next;
        if (latest == null || !row.repeats()) {
          latest =
              row.content() instanceof InputRow.Sound sound
                  ? send.apply(sound.event())
                  : malformed(((InputRow.Faulty) row.content()).fault());
        }
        CompletableFuture<Receipt> receipt = latest;
        room.acquireUninterruptibly();
        reporter.execute(() -> report(report, row, receipt));
      }
    } finally {
      room.acquireUninterruptibly(MAX_UNREPORTED);
      reporter.shutdown();
      allSaved = report.finish(firstSent);
    }
    return allSaved;
  }

  private void report(SendReport report, Row row, CompletableFuture<Receipt> receipt) {
    try {
      report.add(
          row,
          receipt.exceptionally(e -> new Receipt.Unknown(String.valueOf(e.getMessage()))).join());
    } finally {
      room.release();
    }
  }

  private static CompletableFuture<Receipt> malformed(String fault) {
    return CompletableFuture.completedFuture(SendableRows.refusalFor(fault));
  }

  private CompletableFuture<Receipt> send(TidemarkClient client, Event event) {
    if (event.sent() != null || event.stamp() != null) {
      return client.send(event);
    }
    // Without --sent the client reads the clock itself, once it has waited for room.
    firstSent =
        Math.min(firstSent, sent != null ? sent : System.currentTimeMillis() * Micros.MILLI);
    return client.send(sent != null ? event.withSent(sent) : event);
  }

  private TidemarkClient connect() {
    try {
      return TidemarkClient.connect(options.access().toClientConfig());
    } catch (IOException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
  }
}
