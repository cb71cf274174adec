package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replays the lanes of any source into each window's counted events and results. Each is run once.
 *
 * <p>It reads all lanes abreast, in <em>steps</em>, and deals their copies out to a scratch file
 * for each partition. Once those have enough, a <em>round</em> replays the windows that the lanes
 * have passed, each partition by itself. So no entry is read twice, and the scratch files don't
 * grow with the length of the history. The copies of lost entries come from {@link LostCopies}.
 */
public final class HistoryReplay {
  /**
   * What is kept for the next round is looked at twice, so a round is at least so often as long.
   */
  private static final int LOOK_BACKS_PER_ROUND = 3;

  /** So many partitions may hold what has been read ahead for them. */
  private static final int PREPARED_PARTITIONS = 16;

  private static final long LONGEST_STEP_MICROS = 86_400 * Micros.SECOND;

  /** Rounds come in the order of their windows, and one ends before the next begins. */
  public interface Listener {
    /** Some partitions are named before any is opened, so that slow reads can begin. */
    default void prepare(ReplayRound round, int partition) {}

    /** It is called for several partitions at once, each on the thread that will use its sink. */
    WindowSink open(ReplayRound round, int partition) throws IOException;

    /** All partitions have had all windows up to the round's end. */
    default void ended(ReplayRound round) throws IOException {}
  }

  /** Is shown what is read of one lane. */
  interface LaneWatcher {
    /** Each entry, from some time before the first copy that is needed. */
    default void entry(StoredEntry entry) throws IOException {}

    /** Whole {@link CopyRow}s that can affect the replayed windows. */
    default void copies(byte[] rows, int from, int until) throws IOException {}
  }

  interface LaneWatchers {
    LaneWatcher of(int lane, LaneEntries entries) throws IOException;
  }

  private final AuditSource source;
  private final WindowSpan span;
  private final Path scratch;
  private final AuditFindings findings;
  private final Settings settings;
  private final Map<Integer, AuditReplay> partitions = new TreeMap<>();
  private List<LaneScan> lanes = List.of();
  private final LostCopies lost;
  private IncompleteWindows withoutAllEvents = IncompleteWindows.NONE;

  private IntPredicate isReplayed = partition -> true;
  private Consumer<String> progress = line -> {};
  private final List<LaneWatchers> watchers = new ArrayList<>();
  private LaneWatcher lostWatcher = new LaneWatcher() {};
  private boolean takesSignals = true;
  private long leastRoundBytes = 256 << 20;
  private long stepMicros = Micros.SECOND;

  /** {@code scratch} is a folder that the caller deletes afterwards. */
  public HistoryReplay(AuditSource source, WindowSpan span, Path scratch) {
    this(source, span, scratch, new AuditFindings());
  }

  HistoryReplay(AuditSource source, WindowSpan span, Path scratch, AuditFindings findings) {
    this.source = source;
    this.span = span;
    this.scratch = scratch;
    this.findings = findings;
    settings = source.layout().settings();
    lost = new LostCopies(settings, scratch);
  }

  public HistoryReplay partitions(IntPredicate chosen) {
    isReplayed = chosen;
    return this;
  }

  public HistoryReplay progress(Consumer<String> lines) {
    progress = lines;
    return this;
  }

  /** Without signals, only the authorizations that count are right, and no result is. */
  HistoryReplay takingSignals(boolean takes) {
    takesSignals = takes;
    return this;
  }

  HistoryReplay watch(LaneWatchers all) {
    watchers.add(all);
    return this;
  }

  /** It is shown the copies that only the archives or a salvage have. */
  HistoryReplay watchLost(LaneWatcher watcher) {
    lostWatcher = watcher;
    return this;
  }

  HistoryReplay leastRoundBytes(long bytes) {
    leastRoundBytes = bytes;
    return this;
  }

  /** What was wrong with the lanes. Unless it is empty, the listener may have got wrong windows. */
  public List<Finding> damage() {
    return findings.report(0, 0, 0, 0, List.of()).findings();
  }

  /** How many saved copies have been read that can affect the windows. */
  public long copies() {
    return lanes.stream().mapToLong(LaneScan::copies).sum() + lost.found();
  }

  public void run(Listener listener) throws IOException {
    source.readChanges();
    Layout layout = source.layout();
    IntStream.range(0, layout.partitions())
        .filter(isReplayed)
        .forEach(
            partition ->
                partitions.put(
                    partition,
                    new AuditReplay(
                        settings, source::fieldsOf, scratch, ParallelJobs.BUDGET_BYTES)));
    try (ParallelJobs jobs = new ParallelJobs(source.laneEndsAtOnce(), this::sayProgress)) {
      lanes = List.copyOf(source.openCountedLanes(jobs, this::open).values());
    }
    int lanesAtOnce = Math.min(source.laneEndsAtOnce(), ParallelJobs.WAITING_THREADS);
    try (ParallelJobs jobs = new ParallelJobs(this::sayProgress);
        ParallelJobs readers = new ParallelJobs(lanesAtOnce, this::sayProgress)) {
      lost.open(source, span.deciding(settings), partitions.keySet(), takesSignals, findings);
      noteWhatRestsOnArchives();
      for (long fromMicros = span.fromMicros(); fromMicros < span.toMicros(); ) {
        WindowSpan windows = new WindowSpan(fromMicros, readRound(fromMicros, readers));
        lost.release(frontierOf(unfinished()), this::takeLost);
        withoutAllEvents = source.incomplete().with(lost.stillLacking(source.incomplete()));
        ReplayRound round =
            new ReplayRound(settings, windows, decided(logs()), withoutAllEvents, logs());
        replay(round, listener, jobs);
        listener.ended(round);
        fromMicros = windows.toMicros();
      }
      lanes.forEach(LaneScan::finish);
    }
  }

  /** What the lanes vouch for, as far as they have been read. */
  LaneExtent logs() {
    return lanes.stream().map(LaneScan::extent).reduce(LaneExtent::with).orElseThrow();
  }

  /** After the run. A lane that is not in the cold store is no damage, since it may yet come. */
  void requireEveryLane(String outcome) {
    if (source.lagMicros() > 0 && logs().frontier() <= 0) {
      throw new SetupException(
          outcome
              + ": the cold store has nothing of some lane. If the cluster has used it for over five minutes, that history is lost or elsewhere.");
    }
  }

  /** After the run: where the {@code earliest} may lie of a saved copy that it has not read. */
  Ranges unreadTimes() {
    WindowSpan read = span.deciding(settings);
    long removedMicros = logs().removedReachMicros();
    long fromMicros =
        Math.max(
            read.fromMicros(),
            removedMicros > Micros.BEGINNING ? removedMicros + 1 : Micros.BEGINNING);
    Ranges times =
        Ranges.of(Micros.BEGINNING, fromMicros)
            .with(Math.min(read.toMicros(), logs().committedFrontier()), Micros.NEVER);
    for (Range windows : withoutAllEvents.anywhere().totals().list()) {
      // A loss has affected the windows for that long after the times which it lacks.
      long untilMicros = windows.until() - WindowSpan.lookBackMicros(settings);
      times = times.with(windows.from(), Math.max(windows.from() + 1, untilMicros));
    }
    return times;
  }

  private LaneScan open(int lane) throws IOException {
    WindowSpan deciding = span.deciding(settings);
    LaneEntries entries = source.openLane(lane, findings);
    entries.skipTo(entries.startFor(deciding.fromMicros()));
    List<LaneWatcher> watching = new ArrayList<>(List.of(lost.watcher()));
    for (LaneWatchers all : watchers) {
      watching.add(all.of(lane, entries));
    }
    return new LaneScan(
        source.layout(),
        lane,
        entries,
        deciding,
        takesSignals,
        partitions,
        watching,
        lost.expectSalvage(source.losses().endingsOf(lane), entries, deciding),
        findings);
  }

  /** Reads enough for the windows from that time on to be worth a round, and returns their end. */
  private long readRound(long fromMicros, ParallelJobs jobs) throws IOException {
    long leastMicros = LOOK_BACKS_PER_ROUND * WindowSpan.lookBackMicros(settings);
    for (long startMicros = fromMicros; ; ) {
      List<HistoryScan> unfinished = unfinished();
      if (unfinished.isEmpty()) {
        return span.toMicros();
      }
      long frontier = frontierOf(unfinished);
      long endMicros = Math.min(WindowSpan.decidedBy(frontier, settings), span.toMicros() - 1);
      long bytes =
          partitions.values().stream().mapToLong(AuditReplay::sizeBytes).sum() + lost.heldBytes();
      startMicros = bytes == 0 ? Math.max(startMicros, endMicros) : startMicros;
      if (bytes > leastRoundBytes && endMicros >= startMicros + leastMicros) {
        return endMicros;
      }

      long targetMicros = frontier + stepMicros;
      boolean allGotThere =
          !jobs.run(unfinished.size(), index -> unfinished.get(index).readTo(targetMicros))
              .contains(false);
      stepMicros = allGotThere ? Math.min(2 * stepMicros, LONGEST_STEP_MICROS) : stepMicros / 2 + 1;
    }
  }

  private List<HistoryScan> unfinished() {
    return Stream.<HistoryScan>concat(lanes.stream(), lost.scans().stream())
        .filter(scan -> !scan.isFinished())
        .toList();
  }

  private static long frontierOf(List<HistoryScan> scans) {
    return scans.stream().mapToLong(HistoryScan::frontier).min().orElse(Micros.NEVER);
  }

  private void takeLost(int partition, CopyRow copy) throws IOException {
    requireNonNull(partitions.get(partition)).add(copy.bytes(), copy.start(), copy.end());
    lostWatcher.copies(copy.bytes(), copy.start(), copy.end());
  }

  /** The largest go first, so that no core has to finish one alone. */
  private void replay(ReplayRound round, Listener listener, ParallelJobs jobs) throws IOException {
    var largestFirst =
        partitions.entrySet().stream()
            .sorted(Comparator.comparingLong(one -> -one.getValue().sizeBytes()))
            .toList();
    largestFirst.stream()
        .limit(PREPARED_PARTITIONS)
        .forEach(partition -> listener.prepare(round, partition.getKey()));
    boolean isLast = round.windows().toMicros() == span.toMicros();
    jobs.run(
        largestFirst.size(),
        index -> {
          var partition = largestFirst.get(index);
          partition
              .getValue()
              .run(round.windows(), isLast, listener.open(round, partition.getKey()));
          return partition;
        });
  }

  private void sayProgress() {
    long frontier = lanes.stream().mapToLong(LaneScan::frontier).min().orElse(0);
    progress.accept(
        "Read %,d copies%s"
            .formatted(
                copies(),
                frontier > 0 && frontier < Micros.NEVER
                    ? ", up to " + Instant.ofEpochSecond(frontier / Micros.SECOND)
                    : ""));
  }

  /**
   * Just after what {@code keep} has removed, a repeat can't be told from a first copy. And in the
   * cold store, finals may have come before the events on which they rest.
   */
  private WindowSpan decided(LaneExtent logs) {
    long from = span.fromMicros();
    long whole = logs.removedReachMicros() + 1 + WindowSpan.lookBackMicros(settings);
    if (logs.removedReachMicros() > Micros.BEGINNING && whole > from) {
      findings.note(
          "Windows before " + whole + " were not compared: keep has removed part of their logs.");
      from = whole;
    }
    long end = WindowSpan.decidedBy(logs.frontier(), settings);
    if (source.lagMicros() == 0 || end >= span.toMicros()) {
      return new WindowSpan(from, span.toMicros());
    }
    findings.note(
        end <= 0
            ? "No windows were compared: the cold store has nothing yet of some lane."
            : "Windows from " + end + " on were not compared: the cold store's lanes end there.");
    return new WindowSpan(from, end);
  }

  private void noteWhatRestsOnArchives() {
    Ranges stored =
        Windows.affectedBy(lost.times(), settings)
            .pairs()
            .without(source.incomplete().anywhere().pairs());
    for (Range range : stored.within(span.fromMicros(), span.toMicros()).list()) {
      findings.note(
          "The windows "
              + range
              + " were replayed with the events that are stored beside their finals, and no log vouches for some of those: an operator has accepted the loss of part of their logs.");
    }
  }
}
