package io.tidemark.replay;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Kind;
import io.tidemark.result.Heir;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.time.Stamp;
import io.tidemark.views.LiveView;
import io.tidemark.views.MergedView;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the alerts of a cluster's views from the events that count, by the last two sorts of a
 * {@link Replay}. Unlike a file's views, these have a beginning, and their HAVING may change.
 */
public final class AlertReplay {
  public static final int MAX_VIEWS = 1 << Byte.SIZE;

  /**
   * A view, and the ends of the windows whose alerts are wanted.
   *
   * @param lastEndMicros its last window ends there, even within a step
   * @param crossingMicros as {@link io.tidemark.cluster.Schema.EndedView#crossingMicros}
   * @param heir another target, or this one, whose wanted alerts follow from its raised keys
   */
  public record Target(
      LiveView view,
      long fromMicros,
      long untilMicros,
      long lastEndMicros,
      long crossingMicros,
      @Nullable Heir heir) {
    /** Whether it wants the window of the step with that end. */
    boolean has(long edgeMicros) {
      long endMicros = Math.min(edgeMicros, lastEndMicros);
      return endMicros >= fromMicros && endMicros < untilMicros && reaches(edgeMicros);
    }

    /** Whether the step with that end begins before the view ends. */
    boolean reaches(long edgeMicros) {
      return edgeMicros - view.newest().hop().stepMicros() < lastEndMicros;
    }

    /** An alert depends on the window before its own too. */
    public long neededFromMicros() {
      var hop = view.newest().hop();
      return Math.max(
          view.sinceMicros(), hop.startOf(Math.min(fromMicros, lastEndMicros)) - hop.stepMicros());
    }
  }

  public interface Listener {
    void alert(int target, ViewResult alert) throws IOException;
  }

  private final List<Target> targets;
  private final List<MergedView> views;
  private final ViewCatalog catalog;
  private final Settings settings;
  private final Predicate<List<Object>> isWantedKey;
  private final ReplayResources resources;
  private final Shuffle steps;
  private final PairRows pairs;
  private final AtomicInteger inlets = new AtomicInteger();

  public AlertReplay(
      List<Target> targets,
      List<Field> fields,
      Settings settings,
      Predicate<List<Object>> isWantedKey,
      ReplayResources resources) {
    this.targets = targets;
    this.settings = settings;
    this.isWantedKey = isWantedKey;
    this.resources = resources;
    views = targets.stream().map(target -> new MergedView(target.view())).toList();
    for (int index = 0; index < targets.size(); index++) {
      if (targets.get(index).heir() != null) {
        views.get(index).stopAt(targets.get(index).lastEndMicros());
      }
    }
    catalog = new ViewCatalog(fields, views.stream().map(MergedView::view).toList());
    steps = new Shuffle(resources);
    pairs = new PairRows(catalog.views(), resources);
  }

  /** Each has one thread's share of the memory. */
  public Inlet newInlet() {
    return new Inlet();
  }

  /** Takes events in any order, from one thread at a time. */
  public final class Inlet {
    private final ViewInlet inlet =
        new ViewInlet(catalog.views(), inlets.getAndIncrement(), steps, pairs);
    private final @Nullable Object[] row = ViewCatalog.newRow();

    private Inlet() {}

    public void add(Event event) throws IOException {
      fillRow(event);
      Stamp stamp = event.savedStamp();
      for (int index = 0; index < targets.size(); index++) {
        Target target = targets.get(index);
        View view = views.get(index).view();
        inlet.offerAsSignal(index, stamp, row);
        if (view.filedAt(stamp.earliest(), stamp.latest()) >= target.view().sinceMicros()
            && stamp.latest() >= target.neededFromMicros()
            && stamp.earliest() < target.lastEndMicros()
            && inlet.mayTake(index, row)
            && ((view.hasFrame() && !view.keyColumns().equals(List.of(ViewCatalog.KEY)))
                || isWantedKey.test(view.keyOf(row)))) {
          inlet.add(index, stamp, target.lastEndMicros(), row);
        }
      }
    }

    private void fillRow(Event event) {
      row[ViewCatalog.ID] = event.id();
      row[ViewCatalog.KEY] = event.key();
      row[ViewCatalog.KIND] = settings.nameOf(event.kind());
      row[ViewCatalog.AMOUNT] = event.kind() == Kind.SIGNAL ? null : event.amount();
      row[ViewCatalog.DEVICE] = event.device();
      row[ViewCatalog.EVENT_TIME] = event.savedStamp().midpoint();
      for (int field = 0; field < catalog.fields().size(); field++) {
        row[ViewCatalog.FIRST_FIELD + field] =
            field < event.fields().size() ? event.fields().get(field) : null;
      }
    }
  }

  /** Comes after all events. The alerts are ordered by their end, their target and their key. */
  public void run(Replay.Progress progress, Listener listener) throws IOException {
    var handovers = new Handovers(targets, resources, listener);
    ExternalSorter.Source sorted;
    try (Workers workers = new Workers(resources.threads(), progress)) {
      pairs.finish(workers, steps);
      KeySweep.Wanted wanted =
          new KeySweep.Wanted() {
            @Override
            public boolean test(int view, long endMicros, boolean isRow, boolean isAlert) {
              return (isAlert && targets.get(view).has(endMicros))
                  || (targets.get(view).reaches(endMicros)
                      && handovers.needs(view, endOf(view, endMicros)));
            }

            @Override
            public long endOf(int view, long edgeMicros) {
              return Math.min(edgeMicros, targets.get(view).lastEndMicros());
            }

            @Override
            public long endOfEvent(int view, long midpointMicros, long edgeMicros) {
              return midpointMicros < targets.get(view).crossingMicros()
                  ? endOf(view, edgeMicros)
                  : edgeMicros;
            }
          };
      sorted =
          ExternalSorter.sorted(
              KeySweep.all(
                      steps,
                      catalog.fields(),
                      views,
                      settings.maxUncertaintyMicros(),
                      wanted,
                      resources,
                      workers)
                  .results());
    }
    ResultRows decoder = new ResultRows(catalog);
    for (byte[] next; (next = sorted.next()) != null; ) {
      ResultRows.Decoded decoded = decoder.decode(next);
      if (decoded instanceof ResultRows.OfEvent one) {
        ViewResult result = one.result();
        if (isWantedKey.test(result.ownKey())) {
          handovers.take(
              one.view(),
              true,
              result.with(targets.get(one.view()).view().originAt(result.endMicros())));
        }
        continue;
      }
      var row = (ResultRows.Row) decoded;
      MergedView view = views.get(row.view());
      var hop = view.view().hop();
      long edgeMicros = hop.startOf(row.endMicros()) + hop.sizeMicros();
      handovers.take(
          row.view(),
          row.isAlert() && targets.get(row.view()).has(edgeMicros),
          new ViewResult(
              ViewKey.of(row.key()),
              row.endMicros(),
              Status.FINAL,
              row.totals().grade(view.ruleAt(edgeMicros)),
              view.view().values(row.totals()),
              targets.get(row.view()).view().originAt(edgeMicros)));
    }
    handovers.finish();
  }
}
