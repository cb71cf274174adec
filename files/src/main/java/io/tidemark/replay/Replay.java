package io.tidemark.replay;

import io.tidemark.cluster.Settings;
import io.tidemark.input.EventReader;
import io.tidemark.input.FileEnd;
import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.time.Micros;
import io.tidemark.views.MergedView;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.sql.ViewLimits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs views over a file of any size and order, by three sorts.
 *
 * <pre>
 *  file --LoadedInput--> copies, by event --CopyRows, StepRows--> partials, by view, key and step
 *       --KeySweep--> results, by window, view and key --ResultLines--> rows and alerts
 * </pre>
 *
 * So a thread has only one key's window in memory at a time. The events of a view with subqueries
 * go through {@link PairRows} on their way. See journal/replay-speed.md.
 */
public final class Replay implements AutoCloseable {
  public interface Progress {
    /** {@code total} is 0 while bytes are read from a pipe. */
    void show(String stage, long done, long total);
  }

  private static final long MAX_SIZE_MICROS = Micros.parse("31d");

  private final ViewCatalog catalog;
  private final Settings settings;
  private final ReplayResources resources;
  private final Workers workers;

  public Replay(
      ViewCatalog catalog, Settings settings, ReplayResources resources, Progress progress) {
    this.catalog = catalog;
    this.settings = settings;
    this.resources = resources;
    workers = new Workers(resources.threads(), progress);
  }

  public static ViewLimits limits(Settings settings) {
    return new ViewLimits(settings, MAX_SIZE_MICROS);
  }

  /**
   * Reads all of the input, and drops its repeats.
   *
   * @throws IllegalArgumentException if anything is wrong with the input
   */
  public Events read(InputFile file, InputMapping mapping) throws IOException {
    LoadedInput input = load(file, mapping);
    ReplayReport.Input description = input.describe();
    CopyRows copies = new CopyRows(catalog, settings);
    Shuffle steps = new Shuffle(resources);
    PairRows pairs = new PairRows(catalog.views(), resources);
    input
        .copies()
        .drain(
            workers,
            "Sorting",
            (thread, rows) ->
                copies.countOnce(rows, new ViewInlet(catalog.views(), thread, steps, pairs)));
    pairs.finish(workers, steps);
    return new Events(steps, description, copies.repeats());
  }

  @Override
  public void close() {
    workers.close();
  }

  /** The events that count, of an input that was sound. */
  public final class Events {
    private final Shuffle steps;
    private final ReplayReport.Input input;
    private final ReplayReport.Repeats repeats;

    private Events(Shuffle steps, ReplayReport.Input input, ReplayReport.Repeats repeats) {
      this.steps = steps;
      this.input = input;
      this.repeats = repeats;
    }

    /** Computes the views, which uses the events up. A null stream gets nothing. */
    public ReplayReport run(@Nullable OutputStream rows, @Nullable OutputStream alerts)
        throws IOException {
      ResultLines lines = new ResultLines(catalog, rows, alerts);
      List<MergedView> views = catalog.views().stream().map(MergedView::new).toList();
      KeySweep.Swept swept =
          KeySweep.all(
              steps,
              catalog.fields(),
              views,
              settings.maxUncertaintyMicros(),
              (view, end, isRow, isAlert) -> lines.wants(isRow, isAlert),
              resources,
              workers);
      lines.write(swept.results(), workers);
      return new ReplayReport(input, repeats, swept.summaries());
    }
  }

  private LoadedInput load(InputFile file, InputMapping mapping) throws IOException {
    boolean showsRowNumbers =
        mapping.idPrefix() != null
            && catalog.views().stream()
                .anyMatch(view -> view.usedColumns().contains(ViewCatalog.ID));
    long sizeBytes = file.isPipe() ? 0 : Files.size(file.onDisk());
    if (sizeBytes > resources.partBytes()
        && !file.isStandardInput()
        && !showsRowNumbers
        && mapping.encoding().isSplittable()) {
      try {
        workers.begin("Reading", sizeBytes);
        return loadParts(FilePart.split(file.path(), resources.partBytes()), mapping);
      } catch (IllegalArgumentException e) {
        // A part that ends inside a row is always at fault: its quote or bracket stays open. Only
        // reading from the start can tell that from a real fault, and knows the fault's line.
      }
    }
    workers.begin("Reading", sizeBytes);
    try (InputStream in = FilePart.metered(file.open(), Long.MAX_VALUE, workers::advance)) {
      var end = new FileEnd(in, mapping.encoding());
      EventReader reader = new EventReader(end, mapping, settings, catalog.fields(), Set.of());
      LoadedInput input = new LoadedInput(reader, catalog, settings, resources);
      input.load(0, reader);
      if (file.isPipe() && reader.hasHeader() && end.isWithinALine()) {
        throw new IllegalArgumentException("The pipe's last line: " + EventReader.NO_LINE_END);
      }
      return input;
    }
  }

  private LoadedInput loadParts(List<FilePart> parts, InputMapping mapping) throws IOException {
    try (InputStream first = parts.get(0).open(workers::advance)) {
      EventReader head = new EventReader(first, mapping, settings, catalog.fields(), Set.of());
      LoadedInput input = new LoadedInput(head, catalog, settings, resources);
      workers.run(
          parts.size(),
          (thread, index) -> {
            FilePart part = parts.get(index);
            try (InputStream in = part.open(workers::advance)) {
              // No part has more rows than bytes, so its offset keeps rows' numbers apart.
              input.load(thread, index == 0 ? head : head.laterPart(in, part.fromBytes()));
            }
          });
      return input;
    }
  }
}
