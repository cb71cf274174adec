package io.tidemark.cli.audit;

import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Kind;
import io.tidemark.history.Ranges;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** Writes a replay's settled windows as two tables, with files for each round and partition. */
final class ParquetExport implements HistoryReplay.Listener {
  static final String EVENTS = "events";
  static final String FINALS = "finals";

  private record Counted(long window, Event event) {}

  private record Final(Result result, String totalsStatus, String pairsStatus) {}

  private static final ParquetTable<Final> FINALS_TABLE =
      new ParquetTable<Final>()
          .time("window_start", row -> row.result.window())
          .text("key", row -> row.result.key())
          .text("totals_status", row -> row.totalsStatus)
          .number("count", row -> row.result.totals().count())
          .number("sum", row -> row.result.totals().exactSum().longValueExact())
          .number("sum_low", row -> row.result.totals().exactSumLow().longValueExact())
          .number("sum_high", row -> row.result.totals().exactSumHigh().longValueExact())
          .number("signals", row -> row.result.totals().signals())
          .text("pairs_status", row -> row.pairsStatus)
          .number("certain", row -> row.result.pairs().certain())
          .number("likely", row -> row.result.pairs().likely())
          .number("possible", row -> row.result.pairs().possible());

  private final AuditSource source;
  private final Path folder;
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder finalCount = new LongAdder();
  private Ranges incomplete = Ranges.NONE;
  private long untilMicros;
  private int rounds;

  ParquetExport(AuditSource source, Path folder) throws IOException {
    this.source = source;
    this.folder = folder;
    Files.createDirectory(folder.resolve(EVENTS));
    Files.createDirectory(folder.resolve(FINALS));
  }

  @Override
  public WindowSink open(ReplayRound round, int partition) throws IOException {
    return new FilePair(round, partition);
  }

  @Override
  public void ended(ReplayRound round) {
    long fromMicros = round.windows().fromMicros();
    long settledMicros =
        new InfluenceBounds(source.layout().settings()).roundUp(round.settledBeforeMicros());
    untilMicros = Math.min(round.windows().toMicros(), settledMicros);
    if (fromMicros < untilMicros) {
      Ranges lacking =
          round
              .withoutAllEvents()
              .anywhere()
              .pairs()
              .with(Ranges.of(fromMicros, round.decided().fromMicros()));
      incomplete = incomplete.with(lacking.within(fromMicros, untilMicros));
    }
    rounds++;
  }

  /**
   * @param to the windows that start before this were written
   * @param incomplete the windows among those whose logs may lack events
   */
  record Summary(long events, long finals, long to, List<Span> incomplete) {}

  record Span(long from, long to) {}

  Summary summary() {
    return new Summary(
        eventCount.sum(),
        finalCount.sum(),
        Math.max(0, untilMicros),
        incomplete.list().stream()
            .map(one -> new Span(Math.max(0, one.from()), one.until()))
            .toList());
  }

  private static ParquetTable<Counted> eventsTable(List<Field> fields) {
    var table =
        new ParquetTable<Counted>()
            .time("window_start", row -> row.window)
            .text("id", row -> row.event.id())
            .text("key", row -> row.event.key())
            .text("kind", row -> row.event.kind() == Kind.SIGNAL ? "signal" : "authorization")
            .number("amount", row -> row.event.kind() == Kind.SIGNAL ? null : row.event.amount())
            .text("device", row -> row.event.device())
            .time("earliest", row -> row.event.savedStamp().earliest())
            .time("latest", row -> row.event.savedStamp().latest());
    for (int position = 0; position < fields.size(); position++) {
      var added = new AddedField(position, fields.get(position));
      switch (added.field().type()) {
        case STRING -> table.text(added.field().name(), row -> row.event.get(added));
        case BOOLEAN -> table.truth(added.field().name(), row -> row.event.get(added));
        case BIGINT -> table.number(added.field().name(), row -> row.event.get(added));
      }
    }
    return table;
  }

  private final class FilePair implements WindowSink {
    private final List<Field> fields = source.layout().schema().fields();
    private final ReplayRound round;
    private final int partition;
    private final ParquetTable<Counted>.Output events;
    private final ParquetTable<Final>.Output finals;
    private long window;

    FilePair(ReplayRound round, int partition) throws IOException {
      this.round = round;
      this.partition = partition;
      String name = "%06d-%04d".formatted(rounds, partition);
      events = eventsTable(fields).open(folder.resolve(EVENTS), name, ParallelJobs.BUDGET_BYTES);
      finals = FINALS_TABLE.open(folder.resolve(FINALS), name, ParallelJobs.BUDGET_BYTES);
    }

    @Override
    public boolean takesEvents() {
      return true;
    }

    @Override
    public void begin(long window, LoggedCopies copies) {
      this.window = window;
    }

    @Override
    public void counted(Event saved) throws IOException {
      Event event = source.withoutLostFields(saved);
      if (window < round.settledBeforeMicros()) {
        if (event.fields().size() > fields.size()) {
          throw new SetupException("A field was added during the export. Run it again.");
        }
        events.write(new Counted(window, event));
        eventCount.increment();
      }
    }

    @Override
    public void result(Result result) throws IOException {
      if (window < round.settledBeforeMicros()) {
        finals.write(
            new Final(
                result,
                label(round.totalsStatus(partition, window)),
                label(round.pairsStatus(partition, window))));
        finalCount.increment();
      }
    }

    @Override
    public void finish() throws IOException {
      events.close();
      finals.close();
    }
  }

  private static String label(Status status) {
    return status.name().toLowerCase(Locale.ROOT);
  }
}
