package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.use.FileHistory.Entry;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.input.InputRow;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** When the cluster can note nothing, following what {@code send} says counts nothing twice. */
class FileSenderTest {
  private static final SentFile FILE = new SentFile("day.csv", "", 1, 2, 1, true);

  private record FullTable(List<Entry> entries) implements FileTable {
    @Override
    public FileHistory read(SentFile file) {
      return new FileHistory(System.currentTimeMillis() * Micros.MILLI, 0, "t", entries);
    }

    @Override
    public FileHistory add(SentFile file, FileProgress progress) throws IOException {
      throw new IOException("It is full.");
    }
  }

  @TempDir Path scratch;
  private Optional<Event> copy = Optional.empty();

  @Test
  void aFileThatGoesOutUnnotedIsRepeatedBySent() throws IOException {
    for (Receipt receipt : List.of(new Receipt.Saved(new Stamp(1, 2)), new Receipt.Unknown("?"))) {
      assertThat(send(List.of(), true, receipt))
          .contains("count nothing twice, add --sent")
          .doesNotContain("For 7 days", "send the same again");
    }
  }

  @Test
  void againIsNotAdvisedForAFileThatWasBegun() throws IOException {
    var begun = new Entry(1, "t", new FileProgress(1, 2, 0, 0, 1, 1, 0, 0));

    assertThat(send(List.of(begun), false, new Receipt.Unknown("?")))
        .contains("It is full.", "Saved 0 of 1")
        .doesNotContain("add --again");
  }

  @Test
  void anotherTokensClaimPassesOffNoOlderOrOtherEventAsTheFiles() throws IOException {
    long time = 100 * Micros.SECOND;
    var claim = List.of(new Entry(time, "other", new FileProgress(1, 2, 0, 0, 1, 1, 1, 0)));
    Event real = Event.signal("s", "m").withStamp(new Stamp(time, time));

    for (Event wrong : List.of(real.withStamp(new Stamp(1, 2)), real.withDevice("d"))) {
      copy = Optional.of(wrong);
      assertThat(send(claim, false, new Receipt.Unknown("?")))
          .contains("is not of that run")
          .doesNotContain("An earlier run had saved");
    }
    copy = Optional.of(real);
    assertThat(send(claim, false, new Receipt.Unknown("?"))).contains("An earlier run had saved");
  }

  @Test
  void aRoundThatAnEarlierSenderHasNotJoinedIsOnlyLookedUp() throws IOException {
    long time = 100 * Micros.SECOND;
    var first = new Entry(1, "first", new FileProgress(1, 2, 0, 0, 1, 1, 1, 0));
    var next = new FileProgress(1, 2, 1, 0, 1, time, 0, 0);
    var opened = List.of(first, new Entry(time, "other", next));
    var unknown = new Receipt.Unknown("?");

    assertThat(send(opened, false, unknown)).contains("'first'", "'other'", "no more of it");
    assertThat(send(List.of(first, new Entry(time, "first", next)), false, unknown))
        .contains("It is full.");
    copy = Optional.of(Event.signal("s", "m").withStamp(new Stamp(time, time)));
    assertThat(send(opened, false, unknown)).contains("An earlier run had saved");
  }

  /** Returns all that it prints. */
  private String send(List<Entry> entries, boolean again, Receipt receipt) throws IOException {
    var said = new StringWriter();
    var out = new PrintWriter(said);
    var line = new CommandLine(new SendCommand()).setOut(out).setErr(out);
    line.parseArgs("--json");
    var report =
        new SendReport((ClusterOptions) line.getMixins().get("options"), Settings.DEFAULTS);
    var checked = new CheckedFile(scratch);
    checked.beginFile("");
    checked.add(new InputRow.Sound(2, Event.signal("s", "m")));
    report.finishCheck(1, checked.findConflicts(report::addMalformed));
    try (var outbox = new Outbox(report)) {
      var context =
          new FileSender.Context(
              Settings.DEFAULTS,
              new FullTable(entries),
              (events, sent) -> events.stream().map(one -> copy).toList(),
              event -> CompletableFuture.completedFuture(receipt),
              outbox,
              report,
              out,
              again,
              null);
      FileSender.sendAll(context, List.of(FILE), checked.events());
    }
    report.finish();
    return said.toString();
  }
}
