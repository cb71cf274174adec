package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.history.Hash;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.OnCluster;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@OnCluster
class CommandsTest {
  private record Run(int exit, String out, String err) {}

  private final String window = "--window=" + SavedEventsFixture.window();

  @Test
  void sendTakesCsvAndSuggestsHowToReadIt(@TempDir Path folder) throws IOException {
    String csv = Files.readString(Path.of("../examples/events.csv")).replace("m4", "csv-");
    Path file = Files.writeString(folder.resolve("events.csv"), csv);

    Run send = run("send", file.toString());

    assertThat(send.exit()).isZero();
    assertThat(send.out()).contains("Saved 5 of 5 events.", "tidemark get --dir");
    assertThat(run("get", "csv-2", "--event", "a2", "--wait", "100s").out())
        .contains("35.00", "phone-9");
  }

  @Test
  void eventsListsAKeysEventsAndSaysIfThereAreMore() {
    Run all = run("events", "m42", window, "--wait=100s");

    assertThat(all.exit()).isZero();
    assertThat(all.out()).hasLineCount(6).contains("35.00", "phone", "s-possible");
    assertThat(all.err()).contains("5 events, final.");
    assertThat(run("events", "m42", window, "--limit=4").err()).contains("there are more");
  }

  @Test
  void tailEndsAtTheGivenTime() {
    String to = "--to=" + (SavedEventsFixture.window() + Micros.SECOND);

    Run tail = run("tail", "m42", "--from=0", to, "--json");

    assertThat(tail.exit()).isZero();
    assertThat(tail.out()).hasLineCount(1).contains("4700");
    assertThat(run("tail", "--to=2020-01-01T00:00:00Z").err()).contains("earlier --from");
    assertThat(run("tail", "--to=1799070000").err()).contains("looks like seconds");
  }

  @Test
  void aProvisionalAnswerSaysHowFarItIsComplete() {
    String future = "--window=" + (SavedEventsFixture.window() + 3_600 * Micros.SECOND);
    for (String command : List.of("get", "pairs", "events")) {
      assertThat(run(command, "m42", future, "--wait=0").err())
          .contains("every event stamped before 20");
    }
  }

  @Test
  void getTellsAnEventThatNeverWillBeSavedFromOneThatMayBeOnItsWay() {
    long hour = 3_600 * Micros.SECOND;
    Run soFar =
        run(
            "get",
            "m42",
            "--event=none",
            "--wait=0",
            "--sent=" + (SavedEventsFixture.window() + hour));
    Run forGood =
        run("get", "m42", "--event=none", "--sent=" + (SavedEventsFixture.window() - hour));

    assertThat(soFar.exit()).isEqualTo(3);
    assertThat(soFar.err()).contains("may be on its way");
    assertThat(forGood.exit()).isEqualTo(4);
    assertThat(forGood.err()).contains("none ever will be");
  }

  @Test
  void sendStopsAtAnUnknownColumnUnlessItIsIgnored(@TempDir Path folder) throws IOException {
    String csv = "id,key,kind,timestamp\ns1,columns,signal,2020-01-01T00:00:00Z\n";
    String file = Files.writeString(folder.resolve("rows.csv"), csv).toString();
    String json = "{\"id\": \"s2\", \"key\": \"columns\", \"kind\": \"signal\", \"till\": 4}";
    String lines = Files.writeString(folder.resolve("lines"), json).toString();

    Run stopped = run("send", file);

    assertThat(stopped.exit()).isNotZero();
    assertThat(stopped.err()).contains("Nothing was sent", "--ignore 'timestamp'");
    assertThat(SharedClusters.node(0).get("/v1/keys/columns/events/s1?kind=signal").status())
        .isNotEqualTo(200);
    assertThat(run("send", file, "--ignore", "timestamp").out()).contains("Saved 1 of 1");
    assertThat(run("send", lines).err()).contains("Line 1: malformed", "'till'");
    assertThat(run("send", lines, "--ignore", "till").exit()).isZero();
  }

  @Test
  void sendNamesThePipesBadLinesAndSavesTheRest(@TempDir Path folder) throws Exception {
    String lines =
        """
        {"id": "s1", "key": "lines", "kind": "signal"}

        {"id": "s2", "key":
        {"id": "s3", "key": "lines", "kind": "signal", "sent": 5}
        {"id": "s1", "key": "lines", "kind": "signal", "device": "another"}
        """;

    Run send = run("send", pipe(folder.resolve("first"), lines));

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.err())
        .contains("Line 3: malformed", "Line 4: past-horizon", "Line 5: malformed: An earlier row");
    assertThat(run("send", pipe(folder.resolve("second"), lines), "--json").out().lines())
        .map(line -> HttpTestClient.parse(line).get("status").asText())
        .containsExactly("saved", "refused", "refused", "refused");
  }

  @Test
  void aRowThatANodeRefusedMayBeMendedInTheSamePipe(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var out = new StringWriter();
    var command = Main.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(out));
    String dir = "--dir=" + SharedClusters.plain().dir();
    var send = new FutureTask<>(() -> command.execute("send", dir, pipe.toString()));
    new Thread(send).start();

    try (var rows = Files.newBufferedWriter(pipe)) {
      rows.append("id,key,kind,amount,sent\na,mended,authorization,1,5\n").flush();
      SharedClusters.await(() -> out.toString().contains("past-horizon"));
      rows.append("a,mended,authorization,2,\n");
    }

    assertThat(send.get()).isEqualTo(3);
    assertThat(out.toString()).contains("Saved 1 of 2");
  }

  @Test
  void linesWithinAnOpenQuoteAreSaidNotToBeRead(@TempDir Path folder) throws Exception {
    String rows = "id,key,kind\na,\"open,signal\n" + "b,quoted,signal\n".repeat(775);

    Run send = run("send", pipe(folder.resolve("pipe"), rows));

    assertThat(send.exit()).isEqualTo(3);
    String said = send.out() + send.err();
    assertThat(said).contains("Saved 0 of", "Line 2: malformed", "The rest was not read.");
  }

  @Test
  void soTheyAreAfterMoreBadRowsThanAreNamed(@TempDir Path folder) throws Exception {
    String rows =
        "id,key,kind\n" + "a,m,neither\n".repeat(25) + "a,\"open,signal\nb,quoted,signal\n";

    Run send = run("send", pipe(folder.resolve("pipe"), rows));

    assertThat(send.err()).contains("Line 27: malformed", "The rest was not read.");
  }

  @Test
  void norShouldTheRestOfACellWithAStrayQuoteBeSaved(@TempDir Path folder) throws Exception {
    String rows = "id,key,kind\na,\"12\" large\ninner,stray,signal\nend\",signal\n";

    Run send = run("send", pipe(folder.resolve("pipe"), rows));

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.out()).contains("Saved 0 of 1");
  }

  @Test
  void norShouldALaterHeaderThatIsAValidSignal(@TempDir Path folder) throws Exception {
    String rows = "key,device,till,day\nkey,cashier,till,day\nstray,Ann,1,2\n";

    Run send =
        run(
            "send",
            "--value",
            "kind=signal",
            "--id-prefix",
            "till-",
            "--ignore",
            "till",
            "--ignore",
            "day",
            pipe(folder.resolve("pipe"), rows));

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.out()).contains("Saved 0 of 1");
  }

  @Test
  @Tag("slow")
  void aFileThatWasSentIsKnownByItsBytesAndItsOptionsAreCompared(@TempDir Path folder)
      throws IOException {
    String csv = "id,key,kind,amount\np1,known,authorization,12\n";
    String file = Files.writeString(folder.resolve("day.csv"), csv).toString();
    String copy = Files.writeString(folder.resolve("copy.csv"), csv).toString();
    assertThat(run("send", file).out()).contains("Saved 1 of 1");

    Run repeat = run("send", copy, "--json");
    Run scaled = run("send", file, "--scale=2");
    Run renamed = run("send", file, "--id-prefix=again-", "--ignore=id", "--again");

    assertThat(repeat.exit()).isZero();
    assertThat(repeat.out()).hasLineCount(1).contains("\"saved-earlier\"");
    assertThat(repeat.err()).contains("was sent at", "--again", "Saved 0 of 1");
    assertThat(scaled.exit()).isEqualTo(3);
    assertThat(scaled.err()).contains("other events", "--again");
    assertThat(renamed.out()).contains("Saved 1 of 1");
    assertThat(run("send", file).exit()).isZero();
  }

  @Test
  @Tag("slow")
  void severalFilesAreAllCheckedBeforeAnyIsSent(@TempDir Path folder) throws IOException {
    String a =
        Files.writeString(folder.resolve("a.csv"), "id,key,kind\n1,many,signal\n").toString();
    String b =
        Files.writeString(folder.resolve("b.csv"), "key,kind,id\nmany,signal,2\nmany,signal,2\n")
            .toString();
    String c =
        Files.writeString(folder.resolve("c.csv"), "id,key,kind\n1,many,signal\n").toString();

    Run overlapping = run("send", b, a, c);

    assertThat(overlapping.exit()).isEqualTo(3);
    assertThat(overlapping.err()).contains(c + ", line 2", a + ", line 2", "Nothing was sent");
    assertThat(run("send", a).out()).contains("Saved 1 of 1");
    assertThat(run("send", b, a).out())
        .contains("Saved 2 of 3 events. An earlier run had saved 1.");
    assertThat(run("send", a, b, "--id-prefix=x-").exit()).isEqualTo(2);
    assertThat(run("send", a, b, "--again").exit()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a,10.00;b,12.50;Total,22.50|4",
        "a,10.00;a Total,10.00;b,12.50|3",
        "a,10.00;b,12.50;Summe:,22.49|4",
        "a,1.00;b,2.00;c,4.00;Razem,7.00|5"
      })
  @Tag("slow")
  void aRowOfTotalsIsSavedOnlyOnTheUsersWord(String rows, int line, @TempDir Path folder)
      throws IOException {
    String csv = "key,amount\n" + rows.replace(';', '\n') + "\n";
    String file = Files.writeString(folder.resolve("sheet.csv"), csv).toString();
    String ids = "--id-prefix=" + rows.hashCode() + "-";

    Run send = run("send", file, ids, "--scale=2", "--value=kind=authorization");

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.err()).contains("Line " + line, "row of totals", "Nothing was sent");
    assertThat(
            run("send", file, ids, "--scale=2", "--value=kind=authorization", "--no-totals").exit())
        .isZero();
  }

  @Test
  void theKeyOfTheRowAboveIsNoLabel(@TempDir Path folder) throws IOException {
    String csv = "key,amount\nTotal,40\nTotal,40\nTotal,9\n";
    String file = Files.writeString(folder.resolve("fuel.csv"), csv).toString();

    assertThat(run("send", file, "--id-prefix=fuel-", "--value=kind=authorization").out())
        .contains("Saved 3 of 3");
  }

  @Test
  void aPipeRefusesALabelledSumAndAMerchantMayBeCalledTotal(@TempDir Path folder) throws Exception {
    String rows = "key,amount\nTotal,40\nshop,2\nTotal,42\n";

    Run send =
        run(
            "send",
            pipe(folder.resolve("pipe"), rows),
            "--id-prefix=sum-",
            "--value=kind=authorization");

    assertThat(send.out()).contains("Saved 2 of 3");
    assertThat(send.err()).contains("Line 4", "row of totals");
  }

  @Test
  @Tag("slow")
  void theRestOfAPipeWithNumberedRowsIsToldToTakeAnotherPrefix(@TempDir Path folder)
      throws Exception {
    String rows = "key,amount\nshop,1\nshop,1,200\nshop,3\n";

    Run send =
        run(
            "send",
            pipe(folder.resolve("pipe"), rows),
            "--id-prefix=rest-",
            "--value=kind=authorization");

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.err()).contains("another --id-prefix than 'rest-'");
  }

  @Test
  void aLaterHeaderWithNoKnownNameIsNoSignal(@TempDir Path folder) throws IOException {
    String rows = "id,key\nh1,headers\nReference,Store\nh2,headers\n";
    String file = Files.writeString(folder.resolve("joined.csv"), rows).toString();

    Run send = run("send", file, "--value=kind=signal");

    KnownBug.expectFailure(
        "later-header-saved-as-a-signal",
        () -> assertThat(send.out()).doesNotContain("Saved 3 of 3"));
  }

  @Test
  @Tag("slow")
  void twoPipesWithOnePrefixBothCountOrOneIsRefused(@TempDir Path folder) throws Exception {
    List<Run> runs = new ArrayList<>();
    for (int amount : List.of(1, 1_200)) {
      String pipe = pipe(folder.resolve("pipe" + amount), "key,amount\ntwice," + amount + "\n");
      runs.add(run("send", pipe, "--id-prefix=same-", "--value=kind=authorization", "--json"));
    }
    assertThat(runs.get(0).out()).contains("\"same-1\"", "saved");

    assertThat(runs.get(1).exit()).isEqualTo(3);
    assertThat(runs.get(1).out()).contains("Another run has just used").doesNotContain("\"saved\"");
  }

  @Test
  @Tag("slow")
  void anEqualRowOfAnotherPipeIsRefusedUnlessThatIsARepeat(@TempDir Path folder) throws Exception {
    Path dir = SharedClusters.secure().dir();
    String token = "--token=" + new Credentials(dir).token(Permission.SEND);
    String began = "--sent=" + System.currentTimeMillis() * Micros.MILLI;
    List<Integer> exits = new ArrayList<>();

    for (String option : List.of("--json", began, "--no-totals")) {
      String pipe = pipe(folder.resolve(option), "key,kind,amount\nequal,order,1\n");
      exits.add(runAlone("send", pipe, "--id-prefix=equal-", "--dir=" + dir, token, option).exit());
    }

    assertThat(exits).containsExactly(0, 0, 3);
  }

  @Test
  @Tag("slow")
  void aFileKeepsItsPrefixFromOtherFilesAndPipes(@TempDir Path folder) throws Exception {
    String rows = "key,kind,amount\nkept,authorization,1\n";
    String file = Files.writeString(folder.resolve("a.csv"), rows).toString();
    String other =
        Files.writeString(folder.resolve("b.csv"), rows + "kept,authorization,2\n").toString();

    assertThat(List.of(file, other, pipe(folder.resolve("pipe"), rows), file))
        .map(input -> run("send", input, "--id-prefix=kept-").exit())
        .containsExactly(0, 3, 3, 0);
    assertThat(run("send", other, "--id-prefix=free-").out()).contains("Saved 2 of 2");
  }

  @Test
  @Tag("slow")
  void aFileWhoseTimesCameFromAnOptionIsKnownWithoutThatOption(@TempDir Path folder)
      throws IOException {
    long atMicros = System.currentTimeMillis() * 1_000;
    String rows = "id,key,kind,amount,at\nt1,timed,authorization,5," + atMicros + "\n";
    String file = Files.writeString(folder.resolve("timed.csv"), rows).toString();

    assertThat(run("send", file, "--column=sent=at").exit()).isZero();
    Run untimed = run("send", file, "--ignore=at");

    assertThat(untimed.exit()).isEqualTo(3);
    assertThat(untimed.err()).contains("options that made other events of it");
    assertThat(run("send", file, "--column=sent=at", "--again").err())
        .contains("can't count once more");
  }

  private static String pipe(Path path, String text) throws Exception {
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    new Thread(new FutureTask<>(() -> Files.writeString(path, text))).start();
    return path.toString();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "first,unsent,authorization,900,|on line 2 too, with another amount",
        "second,unsent,authorization,9.5,|--scale 2",
        "second,unsent,authorization,900,1799000000|looks like seconds",
        "zwölf,unsent,authorization,900,|only printable ASCII",
        "second,unsent,authorization|cut off"
      })
  void sendSavesNothingOfAFileWithABadRow(String row, String cause, @TempDir Path folder)
      throws IOException {
    String csv = "id,key,kind,amount,sent\nfirst,unsent,authorization,30,\n" + row + "\n";

    Run send = run("send", Files.writeString(folder.resolve("rows.csv"), csv).toString());

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.err()).contains("Line 3: malformed", cause, "Nothing was sent");
    assertThat(SharedClusters.node(0).get("/v1/keys/unsent/events/first").status())
        .isNotEqualTo(200);
  }

  @Test
  void sendSaysHowManyRowsRepeatAndFailsOnAnEmptyFile(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("rows.csv");

    Run repeats =
        run(
            "send",
            Files.writeString(file, "id,key,kind\n" + "s,twice,signal\n".repeat(3)).toString());
    Run empty = run("send", Files.writeString(file, "").toString());

    assertThat(repeats.exit()).isZero();
    assertThat(repeats.err()).contains("2 of 3 rows repeat");
    assertThat(empty.exit()).isEqualTo(3);
    assertThat(empty.err()).contains("no events");
  }

  @Test
  void aRepeatInAFileIsNotSentButHasItsReceiptInItsPlace(@TempDir Path folder) throws IOException {
    List<String> ids = IntStream.rangeClosed(0, 3_000).mapToObj(row -> "s" + row % 3_000).toList();
    String csv = "id,key,kind\n" + String.join(",far,signal\n", ids) + ",far,signal\n";

    Run send = run("send", Files.writeString(folder.resolve("rows"), csv).toString(), "--json");

    List<String> receipts = send.out().lines().toList();
    assertThat(receipts).map(line -> HttpTestClient.parse(line).get("id").asText()).isEqualTo(ids);
    // A copy with a stamp of its own would count, if the file took two horizons to send.
    assertThat(receipts.get(3_000)).contains("saved").isEqualTo(receipts.get(0));
  }

  @ParameterizedTest
  @CsvSource({
    "-3600,--time=t,past-horizon",
    "3600,--time=t,in-the-future",
    "-3600,--column=sent=t,past-horizon",
    "3600,--column=sent=t,in-the-future"
  })
  void sendSavesNothingOfAFileWithARowOutsideTheHorizon(
      long seconds, String option, String code, @TempDir Path folder) throws IOException {
    long now = SharedClusters.now();
    String csv =
        "id,key,kind,t\na,untimely,signal,%s\nb,untimely,signal,%s\n"
            .formatted(now, now + seconds * Micros.SECOND);

    Run send = run("send", Files.writeString(folder.resolve("rows"), csv).toString(), option);

    assertThat(send.exit()).isEqualTo(3);
    assertThat(send.err()).contains("Line 3: " + code, "Nothing was sent");
    assertThat(SharedClusters.node(0).get("/v1/keys/untimely/events/a?kind=signal").status())
        .isNotEqualTo(200);
  }

  @Test
  @Tag("slow")
  void sendTakesAnExportAsItsOptionsDescribeIt(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("may.csv"), "Shop;Total\nexport;30\nexport;7,5");

    Run send =
        run(
            "send",
            file.toString(),
            "--column=key=Shop",
            "--column=amount=Total",
            "--scale=2",
            "--value=kind=authorization",
            "--id-prefix=may-");

    assertThat(send.out()).contains("Saved 2 of 2");
    assertThat(run("get", "export", "--event=may-1", "--wait=100s").out()).contains("30.00");
    assertThat(run("get", "export", "--event=may-2", "--wait=100s").out()).contains("7.50");
  }

  @Test
  void sendSaysThatABacklogWasFiledWhenItArrived(@TempDir Path folder) throws IOException {
    String csv = "id,key,kind,sent\ns,backlog,signal," + (SharedClusters.now() - 3 * Micros.SECOND);

    Run send = run("send", Files.writeString(folder.resolve("rows.csv"), csv).toString());

    assertThat(send.err()).contains("filed when they arrived", "--time");
  }

  @Test
  @Tag("slow")
  void sendSaysHowToRepeatItsInputAndALateRepeatIsRefused(@TempDir Path folder) throws IOException {
    String csv = "id,key,kind\ns1,repeated,signal\n";
    String file = Files.writeString(folder.resolve("rows.csv"), csv).toString();
    long began = System.currentTimeMillis() * Micros.MILLI;

    Run first = run("send", file);

    long sent = Long.parseLong(first.out().replaceAll("(?s).*add --sent (\\d+).*", "$1"));
    assertThat(sent).isBetween(began, SharedClusters.now());
    assertThat(run("send", file, "--sent=" + sent).out())
        .contains("Saved 1 of 1", "--sent " + sent);
    Run late = run("send", file, "--sent=" + (sent - 600 * Micros.SECOND));
    assertThat(late.exit()).isEqualTo(3);
    assertThat(late.err()).contains("Line 2: past-horizon");
  }

  @Test
  @Tag("slow")
  void sendSavesNothingOfAFileThatIsStillBeingWritten(@TempDir Path folder) throws Exception {
    String csv = "id,key,kind,device\ns1,growing,signal,";
    Path file = Files.writeString(folder.resolve("rows.csv"), csv);

    var send = CompletableFuture.supplyAsync(() -> run("send", file.toString()));
    while (!send.isDone()) {
      // Spaces before a cell are dropped, so the row is sound wherever it is cut.
      Files.writeString(file, " ", StandardOpenOption.APPEND);
      Thread.sleep(5);
    }

    assertThat(send.get().exit()).isEqualTo(1);
    assertThat(send.get().err()).contains("still being written", "Nothing was sent");
  }

  @Test
  @Tag("slow")
  void aFileNeedsNoLastLineEndThoughThatHidesACutInItsLastCell(@TempDir Path folder)
      throws IOException {
    String whole = "id,key,kind,amount\na1,no-line-end,authorization,12";
    String cut = (whole + "00\n").substring(0, whole.length());

    Run ofWhole = run("send", Files.writeString(folder.resolve("whole.csv"), whole).toString());
    Run ofCut = run("send", Files.writeString(folder.resolve("cut.csv"), cut).toString());

    assertThat(ofWhole.out()).contains("Saved 1 of 1");
    assertThat(ofWhole.err()).contains("no line end");
    KnownBug.expectFailure("csv-cut-in-last-cell", () -> assertThat(ofCut.exit()).isNotZero());
  }

  @Test
  void getShowsATableOrJsonAndTellsFinalFromProvisional() {
    assertThat(run("get", window, "..").out())
        .containsPattern("\\.\\. +final +2 +47.00 +3 +final +1 +2 +3");
    assertThat(HttpTestClient.parse(run("get", window, "a+b c", "--json").out()).get("totals"))
        .isEqualTo(SavedEventsFixture.TOTALS);
    assertThat(run("get", window).out()).contains(SavedEventsFixture.KEYS);
    assertThat(run("get", window, "m42").exit()).isZero();
    assertThat(run("get", "--window=2200-01-01T00:00:00Z", "--wait=0", "m42").exit()).isEqualTo(3);
    assertThat(run("get", "m42", "--event=none", "--wait=0").exit()).isEqualTo(3);
    assertThat(run("get", "--window=noon").exit()).isEqualTo(2);
  }

  @Test
  void getCallsAWindowWithoutKeysFinalOnlyIfItIs() {
    Run open = run("get", "--window=2200-01-01T00:00:00Z", "--wait=0");

    assertThat(open.exit()).isEqualTo(3);
    assertThat(open.err()).contains("provisional");
    assertThat(run("get", window, "--wait=100s").exit()).isZero();
  }

  @Test
  void getFailsIfAListingEndsBeforeItsLength() throws Exception {
    try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var served =
          CompletableFuture.runAsync(
              () -> breakOffAListing(proxy), task -> new Thread(task).start());
      String url = "--url=http://127.0.0.1:" + proxy.getLocalPort();

      Run get = runAlone("get", url, window, "--json");

      assertThat(get.exit()).isEqualTo(1);
      assertThat(get.err()).contains("broke off");
      served.get();
    }
  }

  /** Passes other calls on to a node. */
  private static void breakOffAListing(ServerSocket proxy) {
    for (boolean listing = false; !listing; ) {
      try (Socket socket = proxy.accept()) {
        var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        String path =
            request.lines().takeWhile(line -> !line.isEmpty()).toList().get(0).split(" ")[1];
        listing = path.startsWith("/v1/windows/");
        String body = listing ? "" : SharedClusters.node(0).get(path).body();
        String head =
            "HTTP/1.0 200 OK\r\nTidemark-Pairs-Status: final\r\nContent-Length: %d\r\n\r\n";
        socket
            .getOutputStream()
            .write((head.formatted(listing ? 100 : body.length()) + body).getBytes(UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Test
  void pairsListsByGrade() {
    Run pairs = run("pairs", window, "a/b", "--grade", "likely");

    assertThat(pairs.out())
        .containsSubsequence("s-likely", "s-certain")
        .doesNotContain("s-possible");
    assertThat(pairs.err()).contains("2 pairs, final.");
    assertThat(run("pairs", window, "a/b", "--limit=1", "--json").out()).hasLineCount(1);
  }

  @Test
  @Tag("slow")
  void aListOfPairsHasTheSha256OfTheEventsThatDecideIt() {
    HttpTestClient node = SharedClusters.node(0);
    long start = SavedEventsFixture.holdFreshWindow(node, "hashed");
    var events = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(events, "hashed", "a", start, 900, 995)
        .put("amount", 1)
        .put("device", "d");
    SavedEventsFixture.add(events, "hashed", "early", start, 880, 889);
    SavedEventsFixture.add(events, "hashed", "here", start, 880, 890);
    SavedEventsFixture.add(events, "hashed", "next", start, 1005, 1400);
    SavedEventsFixture.add(events, "hashed", "late", start, 1006, 1007);
    SharedClusters.await(() -> SharedClusters.now() > start + 1_500_000);
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/hashed", "");
    String text =
        "authorization\ta\t%s\t%s\td\nsignal\there\t%s\t%s\t\nsignal\tnext\t%s\t%s\t\n"
            .formatted(
                Stream.of(900, 995, 880, 890, 1005, 1400).map(ms -> start + ms * 1000L).toArray());

    assertThat(run("pairs", "--window=" + start, "hashed", "--sha256", "--wait=100s").out().strip())
        .isEqualTo(HexFormat.of().formatHex(Hash.sha256().digest(text.getBytes(UTF_8))));
    Run open = run("pairs", "--window=2200-01-01T00:00:00Z", "m42", "--sha256", "--wait=0");
    assertThat(open.exit()).isEqualTo(3);
    assertThat(open.out()).isEmpty();
  }

  @Test
  void pairsListsUnpairedAuthorizationsAndEvents() {
    assertThat(run("pairs", window, "a/b", "--unpaired=certain").out())
        .hasLineCount(2)
        .containsPattern("a2 +- +certain");
    assertThat(run("pairs", window, "a/b", "--grade=certain", "--events", "--json").out())
        .contains("authorization_event", "signal_event");
    assertThat(run("pairs", window, "a/b", "--unpaired=").err()).contains("can't be empty");
  }

  @Test
  void tailFollowsFromAGivenTime() {
    Run tail = run("tail", "100%", "--from=" + SavedEventsFixture.window(), "--count=2", "--json");

    assertThat(tail.out().lines())
        .map(
            line -> HttpTestClient.parse(line).get("window").asLong() - SavedEventsFixture.window())
        .containsExactly(0L, Micros.SECOND);
  }

  @Test
  void statusGoesRoundADeadNodeAndFailsPlainlyWithoutOne() {
    String dead = "--url=127.0.0.1:1";

    assertThat(runAlone("status", dead + "," + SharedClusters.plain().address(1)).out())
        .contains("Final up to", "Waiting for", "frankfurt-0");
    assertThat(runAlone("status", dead))
        .matches(run -> run.exit() == 1 && run.err().startsWith("No node could answer."));
  }

  @Test
  void statusSaysThatWitnessesSpanRegionsInASmallCluster() {
    assertThat(run("status").out()).containsPattern("Witnesses +span regions.* virginia");
  }

  @Test
  @Tag("slow")
  void statusNamesTheHoldThatFinalsWaitFor() {
    HttpTestClient node = SharedClusters.node(1);
    try {
      SharedClusters.await(
          () ->
              node.call("PUT", "/v1/holds/backfill", "{\"from\": " + SharedClusters.now() + "}")
                      .status()
                  == 200);
      SharedClusters.await(
          () -> run("status").out().contains("us-west-0: The hold 'backfill' keeps"));
    } finally {
      node.call("DELETE", "/v1/holds/backfill", "");
    }
  }

  @Test
  @Tag("slow")
  void aSecureClusterWantsItsAuthorityAndAToken() {
    var secure = SharedClusters.secure();
    String url = "--url=" + secure.address(0);
    String authority = "--ca=" + secure.file().security().authority();

    assertThat(runAlone("status", url, authority).err()).contains("--token");
    assertThat(runAlone("status", url, "--token=" + secure.token()).exit()).isEqualTo(1);
    assertThat(runAlone("status", url, authority, "--token=" + secure.token()).exit()).isZero();
    assertThat(runAlone("status", "--dir=" + secure.dir()).exit()).isZero();
  }

  @Test
  @Tag("slow")
  void anAuthorityMeansTls() {
    var secure = SharedClusters.secure();
    String bare = secure.address(0).replace("https://", "");
    String authority = "--ca=" + secure.file().security().authority();
    String token = "--token=" + secure.token();

    assertThat(runAlone("status", "--url=" + bare, authority, token).exit()).isZero();
    assertThat(runAlone("status", "--url=http://" + bare, authority, token))
        .matches(run -> run.exit() == 2 && run.err().contains("https://"));
    assertThat(run("status", authority, token).exit()).isEqualTo(2);
  }

  @Test
  void aCommandWhoseOutputIsLostEndsAndFails() throws IOException {
    String dir = "--dir=" + SharedClusters.plain().dir();
    String from = "--from=" + SavedEventsFixture.window();
    OutputStream closed = OutputStream.nullOutputStream();
    closed.close();
    PrintStream real = System.out;
    try {
      for (String[] arguments : new String[][] {{"get", dir, window}, {"tail", dir, from}}) {
        System.setOut(new PrintStream(closed));
        var err = new StringWriter();

        assertThat(Main.commandLine().setErr(new PrintWriter(err)).execute(arguments)).isOne();
        assertThat(err.toString()).contains("output could not be written");
      }
    } finally {
      System.setOut(real);
    }
  }

  private static Run run(String... arguments) {
    String dir = "--dir=" + SharedClusters.plain().dir();
    return runAlone(Stream.concat(Stream.of(arguments), Stream.of(dir)).toArray(String[]::new));
  }

  private static Run runAlone(String... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return new Run(exit, out.toString(), err.toString());
  }
}
