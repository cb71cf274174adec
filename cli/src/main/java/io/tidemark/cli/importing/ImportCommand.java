package io.tidemark.cli.importing;

import io.tidemark.cli.audit.RecordsCoverage;
import io.tidemark.cli.audit.WindowSpan;
import io.tidemark.cli.use.TextFormats;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.ClusterTimes;
import io.tidemark.history.Ranges;
import io.tidemark.history.cold.ClusterNews;
import io.tidemark.history.cold.ColdImport;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SavedIdentity;
import io.tidemark.input.InputFile;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ScratchFolder;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = {
      "Makes a history in a cold store from what `audit --records` of any release wrote.",
      "It needs no node, and computes every final. `recover cold-store` then starts a cluster from it. Give the settings that the old cluster had, or the results will differ. If it is interrupted, run it again."
    },
    footer = {
      "%nExamples:",
      "  tidemark import --records saved.ndjson --cold file:/mnt/history --set window=10s",
      "  tidemark import --records saved.ndjson --cold s3://payments/tidemark --dir prod"
    })
public final class ImportCommand implements Callable<Integer> {
  private static final int USUAL_NODES = 6;
  private static final int MAX_THREADS = 4;
  private static final long MIN_THREAD_BYTES = 96 << 20;

  /** It works on disk, so more would gain little. */
  private static final long HEAP_BYTES = Math.min(1 << 30, Runtime.getRuntime().maxMemory());

  @Spec private CommandSpec spec;

  @Option(
      names = "--records",
      paramLabel = "FILE",
      required = true,
      description = "The export, in any order; - for standard input.")
  private Path records;

  @Option(
      names = "--cold",
      paramLabel = "URL",
      required = true,
      description = "The store, as the setting cold names it.")
  private String cold;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder from `init` of the cluster that is to go on with this history.")
  private @Nullable Path dir;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Instead, the size of a local cluster. Default: 6.")
  private @Nullable Integer nodes;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting of that local cluster.")
  private Map<String, String> settings = new HashMap<>();

  @Option(
      names = "--sql",
      paramLabel = "FILE",
      description =
          "Statements that add the records' fields, in the order in which they were added.")
  private @Nullable Path sql;

  @Option(
      names = "--lacking",
      paramLabel = "FROM..TO",
      description =
          "Times of which the export may lack events. Either end may be left out. Their windows become incomplete. FILE.coverage names them for an export of 0.2.0 or later.")
  private List<String> lacking = new ArrayList<>();

  @Option(
      names = "--whole",
      description =
          "Your word that the export has every saved event. One without FILE.coverage needs this or --lacking.")
  private boolean whole;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      description = "Needs about as much room as the export. Default: the temporary folder.")
  private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    ObjectStore objects = ObjectStores.at(ColdUrl.parse(cold));
    Layout founding = new Layout(cluster());
    Optional<MemberChange.Define> statements =
        sql == null
            ? Optional.empty()
            : SqlChange.compile(Files.readString(sql), founding.schema(), founding.settings(), 0);
    LongFunction<Layout> definedAt =
        micros ->
            statements
                .map(change -> founding.after(new Proposal(micros, 1, change)))
                .orElse(founding);
    var input = new InputFile(records);
    if (!input.isReadable() || !Files.isDirectory(scratch)) {
      throw new SetupException(
          input.isReadable()
              ? "--scratch " + scratch + " is not a folder."
              : "Can't read " + records + ".");
    }
    Ranges named = namedTimes();
    Optional<RecordsCoverage> coverage = RecordsCoverage.beside(records);
    if (whole && !lacking.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Give --whole or --lacking, and not both.");
    } else if (coverage.isEmpty() && lacking.isEmpty() && !whole) {
      throw new ParameterException(
          spec.commandLine(),
          "The export does not say what it lacks, and its finals would be short if it lacks anything. Give --whole if it has every saved event, or else name the times with --lacking. Nothing was imported.");
    }
    List<Integer> others = ColdStore.identitiesIn(objects);
    try (var folder = new ScratchFolder(scratch, "tidemark-import");
        InputStream in = input.open()) {
      var sorted = new SortedRecords(definedAt.apply(0), folder.path(), HEAP_BYTES / 4);
      sorted.read(in, System.currentTimeMillis() * Micros.MILLI);
      long endMicros = endAfter(sorted.span(), founding.settings());
      Ranges absent =
          named.with(
              coverage
                  .map(one -> one.lackingIn(records, sorted.count(), sorted.checksum()))
                  .orElse(Ranges.NONE));
      Windows incomplete =
          Windows.affectedBy(absent.within(Micros.BEGINNING, endMicros), founding.settings());
      LossRecords losses = LossRecords.imported(new IncompleteWindows(incomplete, Map.of()));
      awaitEnd(endMicros);
      // The same input gives the same cluster, so a second run goes on with the first's objects.
      UUID name = sorted.nameWith(losses);
      int identity = SavedIdentity.draw(new SplittableRandom(name.getMostSignificantBits()));
      var store = new ColdStore(objects, new Counters(), 0).enter(identity);
      // Windows before the start are denied, and the old cluster ran wherever it may have had
      // events.
      long startedMicros = Math.min(sorted.span().earliest(), incomplete.pairs().firstFrom(0));
      var times = new ClusterTimes(startedMicros, endMicros);
      store.takeNewsFrom(() -> ClusterNews.withoutKeys(times));
      var cluster =
          new ClusterDescription(
              file().map(ClusterFile::id).orElse(name.toString()),
              definedAt.apply(endMicros - 1),
              losses);
      writeAll(sorted, endMicros, folder.path(), store, cluster);
      incomplete
          .spans()
          .forEach(
              span ->
                  spec.commandLine()
                      .getOut()
                      .printf(
                          "Incomplete, since the export may lack events: %s.%n",
                          TextFormats.incompleteSpan(span)));
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "Imported %,d records, from %s until %s, as the cluster %08x.%nNext: ./tidemark recover cold-store --cold '%s' --dir %s%s%n",
              sorted.count(),
              time(sorted.span().earliest()),
              time(endMicros),
              identity,
              cold,
              dir == null ? "NEW_FOLDER" : dir,
              others.stream().allMatch(other -> other == identity)
                  ? ""
                  : " --identity %08x".formatted(identity));
    }
    return 0;
  }

  private Ranges namedTimes() {
    Ranges times = Ranges.NONE;
    for (String text : lacking) {
      String[] ends = text.split("\\.\\.", -1);
      if (ends.length != 2) {
        throw new ParameterException(
            spec.commandLine(), "--lacking takes FROM..TO, and not " + text + ".");
      }
      var span =
          WindowSpan.parse(ends[0].isEmpty() ? null : ends[0], ends[1].isEmpty() ? null : ends[1]);
      times = times.with(span.fromMicros(), span.toMicros());
    }
    return times;
  }

  private Optional<ClusterFile> file() {
    return Optional.ofNullable(dir)
        .map(folder -> ClusterFile.read(folder.resolve(ClusterFile.NAME)));
  }

  private Cluster cluster() {
    if (dir != null && (nodes != null || !settings.isEmpty())) {
      throw new ParameterException(
          spec.commandLine(),
          "The cluster file in --dir has the nodes and the settings. Leave out --nodes and --set.");
    } else if (file()
        .filter(one -> !one.joined().isEmpty() || !one.removed().isEmpty())
        .isPresent()) {
      throw new SetupException(
          "The cluster in "
              + dir
              + " has had changes to its members. Make a new one with `tidemark init`.");
    } else if (nodes != null && (nodes < 1 || nodes > 4_000)) {
      throw new ParameterException(spec.commandLine(), "--nodes must be from 1 to 4000.");
    }
    return file()
        .map(ClusterFile::cluster)
        .orElseGet(
            () -> Cluster.standard(nodes == null ? USUAL_NODES : nodes, Settings.of(settings)));
  }

  /**
   * The time after the end will be incomplete, and with it the pairs of the windows just before.
   */
  private static long endAfter(Stamp span, Settings settings) {
    var influence = new InfluenceBounds(settings);
    return influence.roundUp(span.latest() + 1) + influence.marginMicros();
  }

  /** The end becomes every lane's frontier, which must not be ahead of the time. */
  private void awaitEnd(long endMicros) throws InterruptedException {
    Duration left = Duration.between(Instant.now(), time(endMicros));
    if (!left.isNegative()) {
      spec.commandLine()
          .getErr()
          .printf(
              "Waiting until %s, when the newest records' windows have ended.%n", time(endMicros))
          .flush();
      Thread.sleep(left.toMillis() + 1);
    }
  }

  private static void writeAll(
      SortedRecords sorted,
      long endMicros,
      Path folder,
      ColdStore store,
      ClusterDescription cluster)
      throws Exception {
    int threads = (int) Math.max(1, Math.min(MAX_THREADS, HEAP_BYTES * 3 / 4 / MIN_THREAD_BYTES));
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      List<Callable<Integer>> jobs = new ArrayList<>();
      for (int lane : cluster.layout().members()) {
        jobs.add(
            () -> {
              var host =
                  new OfflineHost(cluster, new FolderDisk(folder), HEAP_BYTES * 3 / 4 / threads);
              int[] partitions =
                  IntStream.range(0, cluster.layout().partitions())
                      .filter(partition -> sorted.laneOf(partition) == lane)
                      .toArray();
              var uploads = new ColdImport(store, cluster, host.tuning(), host.random());
              for (Catalog series :
                  new LaneImport(host, lane, partitions, endMicros).write(sorted.of(lane))) {
                uploads.upload(series);
              }
              return lane;
            });
      }
      for (Future<Integer> job : pool.invokeAll(jobs)) {
        job.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    } finally {
      pool.shutdownNow();
    }
  }

  private static Instant time(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
