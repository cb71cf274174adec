package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayCommandTest {
  private static final String RULES = "--sql=../examples/rules.sql";
  private static final String PAYMENTS = "--file=../examples/payments.csv";

  @TempDir Path folder;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void theExampleCatchesBothOfItsAttacks() throws IOException {
    Path alerts = folder.resolve("alerts");
    Path rows = folder.resolve("rows");

    assertThat(
            replay(
                RULES,
                PAYMENTS,
                "--scale=2",
                "--uncertainty=200ms",
                "--alerts=" + alerts,
                "--rows=" + rows))
        .isZero();

    assertThat(Files.readString(Path.of("../docs/use.md"))).contains(out.toString());
    assertThat(out.toString()).containsPattern("card_testing +1 +1 +1 +1 +0 +0");
    assertThat(Files.readAllLines(rows)).hasSize(23 + 6);
    assertThat(Files.readAllLines(alerts).get(0).replace('"', '\''))
        .isEqualTo(
            "{'view':'card_testing','version':1,'key':['books'],'window_start':1797239946000000,"
                + "'window_end':1797240006000000,'status':'final','grade':'possible',"
                + "'values':{'cards':{'value':4,'low':4,'high':5}}}");
  }

  @Test
  void aKeyNeedNotBeOneThatAClusterTakes() throws IOException {
    String key = "Confeitaria São João ".repeat(4).strip();
    Path file =
        Files.writeString(
            folder.resolve("in"),
            "id;key;kind;amount;time\n1;" + key + ";authorization;150;2026-01-01 9:00");

    assertThat(replay(RULES, "--file=" + file, "--rows=" + folder.resolve("rows"), "--json"))
        .isZero();

    assertThat(Files.readString(folder.resolve("rows"))).contains(key);
    assertThat(out.toString()).startsWith("{\"events\":1,");
    assertThat(err.toString()).contains("no event has: device, card");
  }

  @Test
  void aSpreadsheetsOwnEncodingAndTimesAreReadAsDescribed() throws IOException {
    String text = "id;key;kind;amount;time;Uhr\r\n1;Café €;authorization;150;05.01.2027;9:01\r\n";
    Path rows = folder.resolve("rows");
    for (String encoding : List.of("windows-1252", "UTF-16", "UTF-16LE", "GB18030")) {
      Path file = Files.writeString(folder.resolve(encoding), text, Charset.forName(encoding));
      List<String> options =
          new ArrayList<>(
              List.of(
                  RULES,
                  "--file=" + file,
                  "--rows=" + rows,
                  "--time-of-day=Uhr",
                  "--time-format=dd.MM.yyyy H:mm",
                  "--time-zone=Europe/Berlin"));
      assertThat(replay(options.toArray(String[]::new))).isOne();
      assertThat(err.toString()).contains("--encoding");
      err.getBuffer().setLength(0);

      options.add("--encoding=" + encoding);
      assertThat(replay(options.toArray(String[]::new))).as(err.toString()).isZero();
      assertThat(rows).content(UTF_8).contains("\"Café €\"", "\"window_end\":1799136061000000");
    }
    assertThat(replay(RULES, PAYMENTS, "--encoding=ansi")).isEqualTo(2);
    assertThat(replay(RULES, PAYMENTS, "--encoding=UTF-32")).isEqualTo(2);
  }

  @Test
  void aMistakeIsExplainedAndOverwritesNothing() throws IOException {
    Path kept = Files.writeString(folder.resolve("kept"), "\n  DROP TABLE events");
    Path fresh = folder.resolve("fresh");

    assertThat(replay(RULES, PAYMENTS, "--rows=" + kept)).isOne();
    assertThat(replay("--sql=" + kept, PAYMENTS)).isOne();
    assertThat(replay(RULES, "--file=" + kept, "--alerts=" + kept)).isEqualTo(2);
    assertThat(replay(RULES, PAYMENTS, "--rows=" + fresh, "--alerts=" + fresh)).isEqualTo(2);
    assertThat(replay(RULES, PAYMENTS, "--rows=" + fresh.resolve("rows"))).isEqualTo(2);

    assertThat(err.toString())
        .contains(
            "Line 2: 'amount'", "--scale 2", "Line 2, column 8", "named twice", "Can't write");
    assertThat(folder.toFile().list()).containsExactly("kept");
    assertThat(kept).hasContent("\n  DROP TABLE events");
  }

  @Test
  @Tag("slow")
  void aFileAndEvenOneWindowMayBeLargerThanTheHeap() throws Exception {
    int cards = 1_000_000;
    Path file = folder.resolve("events");
    try (BufferedWriter csv = Files.newBufferedWriter(file)) {
      csv.write("id,key,kind,amount,card,time\n");
      for (long i = 0; i < cards; i++) {
        csv.write(
            i
                + ",shop,authorization,1,"
                + "4".repeat(50)
                + i
                + ","
                + i * 7_919 % 60_000_000
                + "\n");
      }
    }
    String rules = Files.readString(Path.of("../examples/rules.sql"));
    String exactly = "cards >= " + cards + " AND cards <= " + cards;
    Path sql = Files.writeString(folder.resolve("sql"), rules.replace("cards >= 5", exactly));
    Process replay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "replay",
                "--time=time",
                "--sql=" + sql,
                "--file=" + file,
                "--scratch=" + folder)
            .redirectErrorStream(true)
            .start();

    assertThat(Files.size(file)).isGreaterThan(64 << 20);
    assertThat(new String(replay.getInputStream().readAllBytes()))
        .containsPattern("card_velocity +1,000,000 +0 ")
        .containsPattern("card_testing +1 +1 +1 +1 +0 +0");
    assertThat(replay.waitFor()).isZero();
    assertThat(folder.toFile().list()).containsOnly("events", "sql");
  }

  @Test
  void aPipeThatEndsWithinARowIsRefused() throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    String cut = "id,key,kind,time,amount\n1,m,authorization,2026-01-01 9:00,12";
    new Thread(new FutureTask<>(() -> Files.writeString(pipe, cut))).start();

    assertThat(replay(RULES, "--file=" + pipe)).isOne();
    assertThat(err.toString()).contains("may have been cut off");
  }

  private int replay(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("replay", "--time=time", "--scratch=" + folder));
    arguments.addAll(List.of(options));
    return Main.commandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(arguments.toArray(String[]::new));
  }
}
