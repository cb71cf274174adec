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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** When the cluster can note nothing, following what {@code send} says counts nothing twice. */
class FileSenderTest {
  private static final SentFile FILE = new SentFile("day.csv", "", 1, 2, 1, true);

  private static final List<SentFile> TIMED =
      IntStream.range(0, 20).mapToObj(i -> new SentFile("f" + i, "", i, i, 1, false)).toList();

  /** It knows no file. */
  private abstract static class NotingTable implements FileTable {
    private static final FileHistory EMPTY = new FileHistory(1, 0, "t", List.of());

    final List<SentFile> noted = new CopyOnWriteArrayList<>();

    abstract void beforeRead() throws InterruptedException;

    void beforeAdd() throws InterruptedException {}

    @Override
    public FileHistory read(SentFile file) throws IOException {
      try {
        beforeRead();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException(e);
      }
      return EMPTY;
    }

    @Override
    public FileHistory add(SentFile file, FileProgress progress) throws IOException {
      try {
        beforeAdd();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException(e);
      }
      noted.add(file);
      return EMPTY;
    }
  }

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

  /** No look-up ends before all have begun, and no note before all events are out. */
  @Test
  @Timeout(60)
  void timedFilesAreLookedUpTogetherAndWaitForNoNote() throws IOException {
    var unasked = new CountDownLatch(TIMED.size());
    var unsent = new CountDownLatch(TIMED.size());
    var table =
        new NotingTable() {
          @Override
          void beforeRead() throws InterruptedException {
            unasked.countDown();
            unasked.await();
          }

          @Override
          void beforeAdd() throws InterruptedException {
            unsent.await();
          }
        };

    assertThat(sendTimed(table, unsent)).contains("Saved 20 of 20").doesNotContain("not be noted");
    assertThat(table.noted).containsExactlyInAnyOrderElementsOf(TIMED);
  }

  @Test
  @Tag("slow")
  @Timeout(60)
  void timedFilesGoOutInAStallAndAreNotedOnceItEnds() throws IOException {
    var unsent = new CountDownLatch(TIMED.size());
    var table =
        new NotingTable() {
          @Override
          void beforeRead() throws InterruptedException {
            unsent.await();
          }
        };

    assertThat(sendTimed(table, unsent)).contains("can't tell", "Saved 20 of 20");
    assertThat(table.noted).containsExactlyInAnyOrderElementsOf(TIMED);
  }

  private String sendTimed(FileTable table, CountDownLatch unsent) throws IOException {
    return send(
        table,
        TIMED,
        false,
        event -> {
          unsent.countDown();
          return new Receipt.Saved(event.savedStamp());
        });
  }

  private String send(List<Entry> entries, boolean again, Receipt receipt) throws IOException {
    return send(new FullTable(entries), List.of(FILE), again, event -> receipt);
  }

  /** Returns all that it prints. */
  private String send(
      FileTable table, List<SentFile> files, boolean again, Function<Event, Receipt> node)
      throws IOException {
    var said = new StringWriter();
    var out = new PrintWriter(said);
    var line = new CommandLine(new SendCommand()).setOut(out).setErr(out);
    line.parseArgs("--json");
    var report =
        new SendReport((ClusterOptions) line.getMixins().get("options"), Settings.DEFAULTS);
    var checked = new CheckedFile(scratch);
    for (SentFile file : files) {
      Event event =
          file.needsSent()
              ? Event.signal("s", "m")
              : Event.signal(file.name(), "m").withStamp(new Stamp(1, 2));
      checked.beginFile("");
      checked.add(new InputRow.Sound(2, event));
    }
    report.finishCheck(files.size(), checked.findConflicts(report::addMalformed));
    try (var outbox = new Outbox(report)) {
      var context =
          new FileSender.Context(
              Settings.DEFAULTS,
              table,
              (events, sent) -> events.stream().map(one -> copy).toList(),
              event -> CompletableFuture.completedFuture(node.apply(event)),
              outbox,
              report,
              out,
              again,
              null);
      FileSender.sendAll(context, files, checked.events());
    }
    report.finish();
    return said.toString();
  }
}
