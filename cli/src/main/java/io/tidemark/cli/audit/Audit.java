package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Replays a cluster's logs and holds every node's stored finals against them. It only reads, so the
 * cluster may be running. Lanes are dealt out to a scratch file for each partition; then each
 * partition is replayed and compared by itself.
 */
public final class Audit {
  private static final int MOST_THREADS = 16;
  private static final long MOST_BYTES_PER_THREAD = 96 << 20;

  /** What a lane's log vouches for. */
  private record Extent(long removedReach, long frontier) {}

  private final DataFolders folders;
  private final Layout layout;
  private final Findings findings = new Findings();
  private final LongAdder copies = new LongAdder();
  private final LongAdder events = new LongAdder();
  private final LongAdder results = new LongAdder();
  private final LongAdder compared = new LongAdder();
  private final int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
  private final long budgetBytes =
      Math.min(MOST_BYTES_PER_THREAD, Runtime.getRuntime().maxMemory() / 3 / threads);
  private Span span = Span.ALL;
  private Path recordsFile;
  private Path resultsFile;
  private Path scratchParent = Path.of(System.getProperty("java.io.tmpdir"));
  private Consumer<Event> onCounted = copy -> {};
  private Consumer<String> progress = line -> {};

  /** Each audit is run once. */
  public Audit(DataFolders folders) {
    this.folders = folders;
    layout = folders.layout();
  }

  public Audit span(Span windows) {
    span = windows;
    return this;
  }

  /** Where to export every saved copy; null for nowhere. */
  public Audit records(Path file) {
    recordsFile = file;
    return this;
  }

  /** Where to export the replayed results; null for nowhere. */
  public Audit results(Path file) {
    resultsFile = file;
    return this;
  }

  /** Gets each copy that counts in the replay, on any of the audit's threads. */
  public Audit onCounted(Consumer<Event> listener) {
    onCounted = listener;
    return this;
  }

  public Audit scratch(Path folder) {
    scratchParent = folder;
    return this;
  }

  public Audit progress(Consumer<String> lines) {
    progress = lines;
    return this;
  }

  public Report run() throws IOException {
    Path scratch = Files.createTempDirectory(scratchParent, "tidemark-audit");
    try (Export records = new Export(recordsFile);
        Export replayed = new Export(resultsFile)) {
      run(scratch, records, replayed);
    } finally {
      try (Stream<Path> left = Files.list(scratch)) {
        for (Path file : left.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(scratch);
    }
    return findings.report(copies.sum(), events.sum(), results.sum(), compared.sum());
  }

  private void run(Path scratch, Export records, Export replayed) throws IOException {
    folders.reportTo(findings);
    Crew crew = new Crew(threads, progress);
    List<Comparison> comparisons = new ArrayList<>();
    List<Tape> partitions = new ArrayList<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      // Before the logs, so that on a running cluster the logs cover all of these finals.
      comparisons.add(new Comparison(folders, partition, findings));
      partitions.add(new Tape(scratch));
    }
    folders.readChanges();
    List<Extent> extents =
        crew.run(
            folders.layout().cluster().size(),
            "Read %d of %d lanes",
            () -> "%,d copies".formatted(copies.sum()),
            lane -> deal(lane, partitions, records));
    Span comparable = comparable(extents);
    long frontier = extents.stream().mapToLong(Extent::frontier).min().orElseThrow();
    List<Tape> lines =
        crew.run(
            partitions.size(),
            "Replayed %d of %d partitions",
            () -> "%,d results".formatted(results.sum()),
            partition -> {
              Comparison comparison = comparisons.get(partition);
              comparison.begin(comparable, frontier);
              return replay(partitions.get(partition), comparison, scratch);
            });
    if (compared.sum() > 0) {
      folders.reportNodesWithoutFinals(findings);
    }
    Sorter.Source merged =
        Sorter.merge(lines.stream().<Sorter.Source>map(tape -> tape::read).toList());
    for (byte[] row = merged.next(); row != null; row = merged.next()) {
      Row.Fields fields = new Row.Fields(row);
      fields.text();
      fields.number();
      replayed.write(fields.text());
    }
  }

  private Extent deal(int lane, List<Tape> partitions, Export records) throws IOException {
    // The lane of a node that is joining, or never finished, has nothing, and nobody waits for it.
    long countedFrom = folders.layout().countedFrom(lane);
    if (countedFrom == Micros.NEVER) {
      return new Extent(Micros.BEGINNING, Micros.NEVER);
    }
    Span deciding = span.deciding(layout.settings());
    CommittedLane entries = new CommittedLane(folders, lane, deciding.from(), findings);
    new LaneScan(layout, folders.name(lane), entries, findings)
        .run(
            deciding.to(),
            (partition, section) -> {
              EventWriter run = new EventWriter(section.size() * 48);
              StringBuilder lines = new StringBuilder();
              for (Event copy : section) {
                if (deciding.contains(copy.stamp().earliest())) {
                  run.add(copy);
                  lines.append(recordsFile == null ? "" : Ndjson.record(copy));
                }
              }
              partitions.get(partition).write(run.array(), 0, run.size());
              records.write(lines);
              copies.add(run.count());
            });
    return new Extent(entries.removedReach(), Math.max(countedFrom, entries.frontier()));
  }

  /** Just after what {@code keep} has removed, a repeat can't be told from a first copy. */
  private Span comparable(List<Extent> extents) {
    long removed = extents.stream().mapToLong(Extent::removedReach).max().orElseThrow();
    long whole = removed + 1 + Span.lookBack(layout.settings());
    if (removed == Micros.BEGINNING || whole <= span.from()) {
      return span;
    }
    findings.note(
        "Windows before " + whole + " were not compared: keep has removed part of their logs.");
    return new Span(whole, span.to());
  }

  /** Returns the lines to export, by key and then by window. */
  private Tape replay(Tape partition, Comparison comparison, Path scratch) throws IOException {
    Replay replay = new Replay(layout.settings(), span, scratch, budgetBytes * 3 / 4);
    for (byte[] run = partition.read(); run != null; run = partition.read()) {
      for (EventCursor cursor = new EventCursor(run); cursor.next(); ) {
        replay.add(cursor.toEvent());
      }
    }
    Sorter lines = new Sorter(scratch, budgetBytes / 4);
    events.add(
        replay.run(
            new Replay.Sink() {
              @Override
              public void copy(Event copy) {
                comparison.expect(copy);
              }

              @Override
              public void counted(Event copy) {
                onCounted.accept(copy);
              }

              @Override
              public void result(Result result) throws IOException {
                results.increment();
                comparison.expect(result);
                if (resultsFile != null) {
                  lines.add(
                      new Row()
                          .text(result.key())
                          .number(result.window())
                          .text(Ndjson.result(result))
                          .toBytes());
                }
              }
            }));
    compared.add(comparison.finish(span.equals(Span.ALL)));
    return lines.record(lines.sorted());
  }
}
