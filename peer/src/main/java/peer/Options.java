package peer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The command line. The help text is also the table of defaults. */
final class Options {
  static final Path CHECKOUT = Path.of(System.getenv("PEER_CHECKOUT"));
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  // Off by default, to run Kafka and Flink as they come. Their figures are in this module's
  // README.md; see also journal/switches.md. --dedupe counts a repeated id once, and lowers the
  // sustained rate from 5M to 3M a second. --fsync makes an acknowledgement outlive a power cut,
  // and holds 4M. Turn both on to compare with Tidemark. --exactly-once writes each final once, and
  // takes its p99 from 272-351 to 718-802 ms: turn it on to see that cost. --clock-jump shows what
  // one bad clock does: 9.95M of the next 10M events were dropped. --keep leaves the logs of a run
  // to debug; that gain was not measured.
  private static final String HELP = """
      --workload everyday.json  a file, or a name in workloads/; gives the ids, clocks and merchants
      --rate 100000         events per second
      --seconds 20          measured span
      --warmup 12           seconds before it; the rate ramps up over the first 8 (use 40 with --dedupe)
      --merchants 0         0 means the workload's count, scaled with the rate
      --zipf -1             -1 means the workload's
      --job both            totals | both | window (stock tumbling window) | join (stock intervalJoin) | views
      --sql two-rules.sql   for views: the Flink SQL, as a file or a name in peer/
      --join-ms 10          pairs are at most this far apart (up to 499)
      --dedupe false        drop an id repeated within 30 s; the generator then repeats 0.1%% of ids
      --exactly-once false  transactional sink and read_committed consumer; else at-least-once
      --checkpoint-ms 0     0 means 10000, or 200 with --exactly-once
      --fsync false         flush.messages=1 on both topics
      --kill-broker -1      SIGKILL this broker (0 to 2) a quarter into the measured span
      --clock-jump false    one clock jumps an hour ahead a quarter into the measured span
      --parallelism %d      Flink subtasks, and partitions per topic
      --producers %d        generator threads; also consumer threads
      --linger-ms 20
      --buffer-ms 10        Flink's network buffer timeout
      --heap 12g            Flink's heap limit, at least 4g
      --port 19000          first of 10 loopback ports
      --keep false          keep the temp folder, with its logs
      """.formatted(Math.max(1, CORES * 3 / 4), Math.max(1, CORES * 3 / 8));

  final Map<String, String> values = new LinkedHashMap<>();
  final Workload workload;

  Options(String[] args) {
    HELP.lines().map(line -> line.split(" +")).forEach(words -> values.put(words[0].substring(2), words[1]));
    for (int i = 0; i < args.length; i++) {
      String name = args[i].replaceFirst("^--", "");
      boolean isFlag = "false".equals(values.get(name));
      require(values.containsKey(name) && (isFlag || i + 1 < args.length), "Options and their defaults:");
      values.put(name, isFlag ? "true" : args[++i]);
    }
    workload = new Workload(file("workload", "workloads"));
    require(workload.maxOffsetMs() < 500, "The workload's clocks.offset_ms is too large.");
    if (number("merchants") == 0) values.put("merchants", "" + workload.merchants(number("rate")));
    if (text("zipf").equals("-1")) values.put("zipf", "" + workload.zipf());
    if (number("checkpoint-ms") == 0) values.put("checkpoint-ms", flag("exactly-once") ? "200" : "10000");
    require(List.of("totals", "both", "window", "join", "views").contains(text("job")), "Unknown job.");
    if (job("views")) values.put("producers", "" + ViewsTrial.REGIONS);
    require(!job("views") || workload.hasCardsAndViews(), "--job views needs a workload like two-rules.json.");
    require(!flag("dedupe") || job("totals") || job("both"), "--dedupe needs --job totals or both.");
    require(number("merchants") <= 1 << 24 && number("join-ms") < 500, "--merchants or --join-ms is too large.");
    require(number("producers") <= number("parallelism"), "--producers exceeds --parallelism.");
    require(number("seconds") >= 3, "--seconds must be at least 3.");
  }

  private static void require(boolean condition, String message) {
    if (condition) return;
    System.err.print(message + "\n" + HELP);
    System.exit(2);
  }

  /** The file that an option names: from where the command was given, or else in that folder of the checkout. */
  Path file(String name, String folder) {
    Path given = Path.of(System.getenv("PEER_CALLER_DIR")).resolve(text(name));
    Path file = Files.exists(given) ? given : CHECKOUT.resolve(folder).resolve(text(name));
    require(Files.isRegularFile(file), "There is no file " + text(name) + ".");
    return file;
  }

  String text(String name) { return values.get(name); }
  int number(String name) { return Integer.parseInt(text(name)); }
  boolean flag(String name) { return text(name).equals("true"); }
  boolean job(String name) { return text("job").equals(name); }

  String bootstrap() {
    int port = number("port");
    return "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
  }
}
