package io.tidemark.cli.audit;

import io.tidemark.cli.audit.Checkpoint.Statements;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.Event;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.replay.AlertReplay;
import io.tidemark.replay.ReplayResources;
import io.tidemark.result.Heir;
import io.tidemark.result.Result;
import io.tidemark.result.ViewResult;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the views' alerts again from the logs, exports them, and holds subscribers' files to
 * them. Nodes store nothing of a view, so there is nothing else to compare.
 *
 * <p>It reads the logs by itself, since it needs a window's size more of them than the finals do,
 * and all partitions.
 */
final class ViewAudit {
  /**
   * @param names the views to compute. None means all
   * @param export where their alerts go
   * @param received each has the alerts that one subscriber got
   */
  record Request(
      List<String> names, @Nullable Path export, List<Path> received, boolean skipsFinals) {
    static final Request NONE = new Request(List.of(), null, List.of(), false);
  }

  private final AuditSource source;
  private final Layout layout;
  private final Request request;
  private final AlertScope scope;
  private final Path scratch;
  private final AuditFindings findings;
  private final List<AuditedView> views;
  private final List<ReceivedAlerts> subscribers = new ArrayList<>();

  /** How far from one of a view's windows the window can start in which an event of it is filed. */
  private final long marginMicros;

  /** How much further off it can start for a signal that a subquery needs. */
  private final long pairsMicros;

  /** The windows whose events the logs have all of. */
  private Ranges whole = Ranges.NONE;

  /** For each view, the ends of the windows whose alerts those events decide. */
  private List<Ranges> decided = List.of();

  private long computed;
  private long shownTenths;

  /** Reads the subscribers' files, so that a mistake in one shows before the long work. */
  ViewAudit(
      AuditSource source, Request request, AlertScope scope, Path scratch, AuditFindings findings)
      throws IOException {
    this.source = source;
    this.request = request;
    this.scope = scope;
    this.scratch = scratch;
    this.findings = findings;
    source.readChanges();
    layout = source.layout();
    marginMicros = layout.settings().maxUncertaintyMicros() + layout.settings().windowMicros();
    List<AuditedView> all = AuditedView.allOf(layout);
    views = chosenFrom(all);
    pairsMicros =
        views.stream().anyMatch(AuditedView::hasSubqueries)
            ? new InfluenceBounds(layout.settings()).marginMicros()
            : 0;
    for (Path file : request.received()) {
      var sorter =
          new ExternalSorter(scratch, ParallelJobs.BUDGET_BYTES / request.received().size());
      subscribers.add(
          new ReceivedAlerts(file, all, views, scope, layout.settings(), sorter, findings));
    }
  }

  private List<AuditedView> chosenFrom(List<AuditedView> all) {
    for (String name : request.names()) {
      if (all.stream().noneMatch(view -> view.isNamed(name))) {
        throw new SetupException("This history has never had a view '%s'.".formatted(name));
      }
    }
    List<AuditedView> chosen =
        all.stream()
            .filter(
                view ->
                    request.names().isEmpty() || request.names().stream().anyMatch(view::isNamed))
            .filter(view -> !scope.endsOf(view).isEmpty() || wantedHeirOf(view) != null)
            .toList();
    if (chosen.size() > AlertReplay.MAX_VIEWS) {
      throw new SetupException(
          "That time has %d views; the limit is %d. Choose fewer with --view, or with --from and --to."
              .formatted(chosen.size(), AlertReplay.MAX_VIEWS));
    }
    return chosen;
  }

  /**
   * The alerts of a view's heir need that view's last window, even from before the audit's time.
   */
  private @Nullable Heir wantedHeirOf(AuditedView view) {
    Heir heir = view.heir();
    return heir != null && scope.hasEnd(heir.endMicros()) ? heir : null;
  }

  AuditReport.Alerts run(
      ExportFile export, UnaryOperator<HistoryReplay> tuning, Consumer<String> progress)
      throws IOException {
    if (!views.isEmpty()) {
      AlertReplay replay = readEvents(tuning, line -> progress.accept("Views: " + line));
      decided = views.stream().map(this::decidedEnds).toList();
      subscribers.forEach(subscriber -> subscriber.limitTo(decided));
      replay.run(
          (stage, done, total) -> showShare(done, total, progress),
          (view, alert) -> take(view, alert, export));
    }
    long compared = 0;
    for (ReceivedAlerts subscriber : subscribers) {
      compared += subscriber.finish();
    }
    for (int view = 0; view < views.size(); view++) {
      int index = view;
      if (!subscribers.isEmpty() && subscribers.stream().noneMatch(one -> one.follows(index))) {
        findings.note(
            "No file has alerts of %s, so that view was not compared."
                .formatted(views.get(view).outline().name()));
      }
    }
    return new AuditReport.Alerts(views.size(), computed, compared);
  }

  private AlertReplay readEvents(UnaryOperator<HistoryReplay> tuning, Consumer<String> progress)
      throws IOException {
    List<AlertReplay.Target> targets = new ArrayList<>();
    for (AuditedView view : views) {
      List<Range> ends = scope.endsOf(view).list();
      long from = ends.isEmpty() ? view.lastEndMicros() + 1 : ends.get(0).from();
      long until = ends.isEmpty() ? from : ends.get(ends.size() - 1).until();
      targets.add(
          new AlertReplay.Target(
              view.live(),
              from,
              until,
              view.lastEndMicros(),
              view.crossingMicros(),
              wantedHeirOf(view)));
    }
    long shareBytes = ParallelJobs.BUDGET_BYTES;
    var resources =
        new ReplayResources(
            scratch, ParallelJobs.THREADS, shareBytes * ParallelJobs.THREADS / 2, shareBytes, 0);
    var replay =
        new AlertReplay(
            targets, layout.schema().fields(), layout.settings(), scope::hasKey, resources);

    var windows =
        new WindowSpan(
            targets.stream().mapToLong(AlertReplay.Target::neededFromMicros).min().orElseThrow()
                - 2 * marginMicros
                - pairsMicros,
            Math.min(
                Micros.NEVER,
                targets.stream().mapToLong(AlertReplay.Target::untilMicros).max().orElseThrow()
                    + marginMicros
                    + pairsMicros));
    HistoryReplay logs =
        tuning.apply(new HistoryReplay(source, windows, scratch)).progress(progress);
    String signal = layout.settings().signalKind();
    logs.takingSignals(
        views.stream()
            .anyMatch(view -> view.hasSubqueries() || view.live().newest().mayTake(signal)));
    logs.run(new Feeding(replay));
    logs.damage().forEach(findings::damage);
    source.readChanges();
    return replay;
  }

  /** Notes the rest. A statement that has come since the audit began may have changed the view. */
  private Ranges decidedEnds(AuditedView view) {
    List<Proposal> scripts = Statements.before(Micros.NEVER, source.layout());
    int known = layout.schema().version();
    Ranges sure =
        whole
            .without(source.losses().lostStatements().times())
            .within(
                Micros.BEGINNING,
                scripts.size() > known ? scripts.get(known).timeMicros() : Micros.NEVER);
    Ranges wanted = scope.endsOf(view);
    Ranges unsure = Ranges.of(Micros.BEGINNING, Micros.NEVER).without(sure);
    Ranges open = wanted.within(endsNeeding(view, unsure));
    for (AuditedView earlier : views) {
      Heir heir = wantedHeirOf(earlier);
      if (heir != null
          && heir.view() == view.outline().id()
          && endsNeeding(earlier, unsure).contains(earlier.lastEndMicros())) {
        open = open.with(heir.endMicros(), heir.endMicros() + 1);
      }
    }
    for (Range ends : open.list()) {
      findings.note(
          "The alerts of %s from %d %s were left out: the logs may lack events or statements of that time."
              .formatted(
                  view.outline().name(),
                  ends.from(),
                  ends.until() == Micros.NEVER ? "on" : "to " + ends.until()));
    }
    return wanted.without(open);
  }

  private Ranges endsNeeding(AuditedView view, Ranges times) {
    return view.endsNeeding(
        view.hasSubqueries() ? times.widenedBy(pairsMicros) : times, marginMicros);
  }

  private void showShare(long done, long total, Consumer<String> progress) {
    if (total > 0 && 10 * done / total > shownTenths) {
      shownTenths = 10 * done / total;
      progress.accept("Views: Computed %d%%".formatted(10 * shownTenths));
    }
  }

  private void take(int view, ViewResult alert, ExportFile export) throws IOException {
    if (!decided.get(view).contains(alert.endMicros())) {
      return;
    }
    computed++;
    if (request.export() != null) {
      export.write(views.get(view).toJson(alert) + "\n");
    }
    for (ReceivedAlerts subscriber : subscribers) {
      subscriber.expect(view, alert);
    }
  }

  /** Passes on the events that count, and notes for which windows those are all. */
  private final class Feeding implements HistoryReplay.Listener {
    private final AlertReplay replay;
    private final Map<Thread, AlertReplay.Inlet> inlets = new ConcurrentHashMap<>();

    Feeding(AlertReplay replay) {
      this.replay = replay;
    }

    @Override
    public WindowSink open(ReplayRound round, int partition) {
      AlertReplay.Inlet inlet =
          inlets.computeIfAbsent(Thread.currentThread(), unused -> replay.newInlet());
      return new WindowSink() {
        @Override
        public boolean takesEvents() {
          return true;
        }

        @Override
        public void counted(Event event) throws IOException {
          inlet.add(source.withoutLostFields(event));
        }

        @Override
        public void result(Result result) {}
      };
    }

    @Override
    public void ended(ReplayRound round) {
      long untilMicros =
          new InfluenceBounds(layout.settings())
              .roundUp(Math.min(round.decided().toMicros(), round.settledBeforeMicros()));
      if (round.decided().fromMicros() < untilMicros) {
        whole =
            whole
                .with(round.decided().fromMicros(), untilMicros)
                .without(round.withoutAllEvents().anywhere().totals());
      }
    }
  }
}
