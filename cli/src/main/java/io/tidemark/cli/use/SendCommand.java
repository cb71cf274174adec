package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    description = {
      "Sends events, and resends them to other nodes until each is saved or refused.",
      "The input is JSON objects, one to a line, or CSV with a header. The fields are id, key,"
          + " kind and amount (in cents), and if you like device, sent, earliest and latest.",
      "Any other is an error, unless --ignore names it.",
      "An event with neither sent nor earliest gets the present as its sent. So to send any of the"
          + " input again, give --sent, or else it may count twice."
    },
    footer = {
      "%nExamples:",
      "  tidemark send --dir /tmp/six examples/events.csv",
      "  echo '{\"id\":\"s1\",\"key\":\"m42\",\"kind\":\"signal\"}' | tidemark send --dir /tmp/six",
      "%nExits with 0 if all were saved; 3 if not; " + ExitCodes.USUAL
    })
public final class SendCommand implements Callable<Integer> {
  private static final int MAX_UNREPORTED = 100_000;

  @Mixin private ClusterOptions options;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
  private Path file = Path.of("-");

  @Option(
      names = "--ignore",
      paramLabel = "COLUMN",
      description = "Leaves out this column or member. Repeat it for several.")
  private Set<String> ignored = Set.of();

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
    // Receipts are reported by another thread, so that they show while a pipe is silent.
    ExecutorService reporter = Executors.newSingleThreadExecutor();
    try (BufferedReader in = openInput();
        TidemarkClient client = connect()) {
      var report = new SendReport(options, client.layout().settings());
      Consumer<EventLines.Line> send =
          line -> {
            CompletableFuture<Receipt> receipt = send(client, line);
            room.acquireUninterruptibly();
            reporter.submit(() -> report(report, line, receipt));
          };
      boolean allSaved;
      try {
        new EventLines(client.layout().settings(), ignored, send).read(in);
      } finally {
        room.acquireUninterruptibly(MAX_UNREPORTED);
        allSaved = report.finish(firstSent);
      }
      return allSaved ? ExitCodes.OK : ExitCodes.NO;
    } catch (TidemarkException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    } finally {
      reporter.shutdown();
    }
  }

  private Void report(SendReport report, EventLines.Line line, CompletableFuture<Receipt> receipt)
      throws IOException {
    try {
      report.add(
          line,
          receipt.exceptionally(e -> new Receipt.Unknown(String.valueOf(e.getMessage()))).join());
      return null;
    } finally {
      room.release();
    }
  }

  private CompletableFuture<Receipt> send(TidemarkClient client, EventLines.Line line) {
    Event event = line.event();
    if (event == null) {
      return CompletableFuture.completedFuture(
          new Receipt.Refused(Refusal.MALFORMED, requireNonNull(line.fault())));
    }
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

  private BufferedReader openInput() throws IOException {
    boolean piped = file.toString().equals("-");
    if (!piped && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw options.misspelt("Can't read the file " + file + ".");
    }
    InputStream in = piped ? System.in : Files.newInputStream(file);
    return new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
  }
}
