package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.Timing;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Heir;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.result.ViewWindows;
import io.tidemark.time.Micros;
import io.tidemark.views.AlertRule;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import io.tidemark.views.MergedView;
import io.tidemark.views.PossibleKeys;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How owners compute one {@linkplain Schema.SavedView saved view}. It is immutable.
 *
 * <p>Steps are numbered from the epoch, plus the offset. Each is gathered in <em>rounds</em> of
 * about a second, so that the end of a long step finds little work left.
 */
final class ViewPlan {
  final ViewOutline outline;
  final ViewWindows windows;
  final Settings settings;
  final MergedView merged;

  /** It has the aggregates of all revisions, so that one state serves each HAVING. */
  final View view;

  final LiveView live;
  final PossibleKeys possibleKeys;

  /** If so, its events depend on the signals around them. */
  final boolean hasSubqueries;

  /** Null for a present view. */
  final Schema.@Nullable EndedView ended;

  /** {@link Micros#NEVER} unless the view has ended. */
  final long lastEndMicros;

  /** Where its last step ends. That is later than its last window if that is cut short. */
  final long lastEdgeMicros;

  /** Where its first statement began. Earlier versions may have further windows. */
  final long beginMicros;

  /** Null unless later alerts follow from the keys that are raised in its last window. */
  final @Nullable Heir heir;

  /** The view whose raised keys it takes over in its first window. */
  final Schema.@Nullable EndedView handingOver;

  /** The view whose raised keys get its closing alerts. */
  final Schema.@Nullable EndedView cleared;

  /** The last end whose alerts need its state: its own, or that of a later view's. */
  final long neededUntilMicros;

  /** Its last end, but only if that is within a step. */
  private final long cutMicros;

  private final long roundMicros;

  ViewPlan(Schema.SavedView saved, LiveView live, Schema schema, Settings settings) {
    this.settings = settings;
    this.live = live;
    merged = new MergedView(live);
    view = merged.view();
    possibleKeys = new PossibleKeys(view, settings);
    hasSubqueries = !view.subqueries().isEmpty();
    outline = ViewOutline.of(schema, saved);
    ended = schema.ended(saved.id()).orElse(null);
    lastEndMicros = ended == null ? Micros.NEVER : ended.lastEndMicros();
    windows = new ViewWindows(outline, lastEndMicros);
    lastEdgeMicros = outline.endFrom(lastEndMicros);
    beginMicros = saved.beginMicros();
    heir = ended == null ? null : Heir.of(schema, ended).orElse(null);
    handingOver = schema.handingOverTo(saved).orElse(null);
    cleared = ended == null ? null : schema.clearedBy(ended).orElse(null);
    neededUntilMicros = heir == null ? lastEndMicros : heir.endMicros();
    cutMicros = lastEdgeMicros == lastEndMicros ? Micros.NEVER : lastEndMicros;
    long round = Math.max(settings.windowMicros(), settings.windowOf(Micros.SECOND));
    while (outline.stepMicros() % round != 0 || outline.offsetMicros() % round != 0) {
      round -= settings.windowMicros();
    }
    roundMicros = round;
  }

  /**
   * Null unless it is a present view whose plan can't be decoded. Once it has ended, its readers
   * get past it.
   */
  @Nullable String whyUnusable() {
    return ended != null || live.defect() == null
        ? null
        : "The view '%s' can't be computed, since its saved plan can't be read (%s). Replace it, or drop it."
            .formatted(outline.name(), live.defect());
  }

  /** The ends of the windows of revisions that can't be decoded, whose alerts nobody knows. */
  Ranges ungradedEnds() {
    List<Range> ends = new ArrayList<>();
    List<LiveView.Revision> all = live.revisions();
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).defect() != null) {
        long from = outline.endFrom(all.get(i).fromMicros() + 1);
        long until =
            i + 1 < all.size() ? outline.endFrom(all.get(i + 1).fromMicros() + 1) : Micros.NEVER;
        if (from < until) {
          ends.add(new Range(from, until));
        }
      }
    }
    return new Ranges(ends);
  }

  boolean hasWindows() {
    return ended == null || ended.hasWindows();
  }

  /** As {@link Heir#closingAs}. Its heir must be a closing one. */
  LiveView closingAs() {
    return new LiveViews().decode(requireNonNull(requireNonNull(heir).closingAs()));
  }

  boolean takesOverAt(long endMicros) {
    return handingOver != null && endMicros == outline.firstEndMicros();
  }

  /** Whether the view has ended before the window or the alerts that the query is for. */
  boolean isOverFor(Query.OfView query) {
    if (ended == null) {
      return false;
    } else if (query instanceof Query.Alerts alerts) {
      long from = alerts.from().endMicros();
      return windows.nextEndMicros(from) == Micros.NEVER
          && (cleared == null || from > ended.closingMicros());
    }
    long endMicros =
        query instanceof Query.Raised raised
            ? raised.from().endMicros()
            : ((Query.KeyOfView) query).endMicros();
    return !hasWindows() || endMicros > lastEndMicros;
  }

  /** No event from this time on is needed. */
  long stopMicros() {
    return ended == null ? Micros.NEVER : roundEnd(lastEndMicros - 1);
  }

  int aggregates() {
    return view.aggregates().size();
  }

  /**
   * Closed steps of two plans of a view fit together if this is equal. A dropped aggregate changes
   * only the steps after its revision, and no owner closes those before it knows of that.
   */
  int generation() {
    return merged.additions();
  }

  /** Partials do if this is. An ended view gets no more revisions. */
  long variant() {
    return cutMicros == Micros.NEVER ? merged.changes() : cutMicros;
  }

  /** Its partials from before this time are also those of a newer plan of its generation. */
  long sameBeforeMicros(ViewPlan newer) {
    return Math.min(
        Math.min(uncutBeforeMicros(), newer.uncutBeforeMicros()),
        newer.merged.firstChangeMicrosSince(merged));
  }

  /** Its partials from before this time are what they would be without its cut. */
  private long uncutBeforeMicros() {
    return Math.max(startOf(stepOf(cutMicros)), cutMicros - settings.maxUncertaintyMicros());
  }

  long endOf(long step) {
    return step == stepOf(cutMicros) ? cutMicros : startOf(step + 1);
  }

  /** The first step that has not ended by that time. */
  long openStepAt(long timeMicros) {
    long step = stepOf(timeMicros);
    return timeMicros < endOf(step) ? step : step + 1;
  }

  /** An {@link AlertLog} has each window at its step's edge. This gives a cut one its true end. */
  Answer.ViewResults fromLog(Answer.ViewResults page) {
    AlertPosition next = page.next();
    if (next.endMicros() <= cutMicros) {
      return page;
    }
    return new Answer.ViewResults(
        page.status(),
        page.results().stream().map(alert -> alert.cutAt(cutMicros)).toList(),
        new AlertPosition(next.after() == null ? cutMicros + 1 : cutMicros, next.after()),
        page.completeBeforeMicros());
  }

  long stepOf(long timeMicros) {
    return Math.floorDiv(timeMicros - outline.offsetMicros(), outline.stepMicros());
  }

  long startOf(long step) {
    return step * outline.stepMicros() + outline.offsetMicros();
  }

  long stepsInWindow() {
    return outline.sizeMicros() / outline.stepMicros();
  }

  long roundMicros() {
    return roundMicros;
  }

  /** The end of the round that holds the time. */
  long roundEnd(long timeMicros) {
    return timeMicros - Math.floorMod(timeMicros, roundMicros) + roundMicros;
  }

  /** What grades the window that ends with that step. */
  AlertRule ruleOf(long step) {
    return merged.ruleAt(startOf(step + 1));
  }

  /**
   * A key's final, from its totals in the window with that end. A step that an earlier version
   * still has is read only provisionally, and by the rule of this view's first window.
   */
  ViewResult result(ViewKey key, long endMicros, ViewTotals totals) {
    long ruleEnd = Math.max(endMicros, outline.firstEndMicros());
    return new ViewResult(
        key,
        endMicros,
        Status.FINAL,
        totals.grade(ruleOf(stepOf(ruleEnd) - 1)),
        view.values(totals),
        live.originAt(ruleEnd));
  }

  /** From when on events are needed for the alerts at that end: those of the window before too. */
  long neededFromMicros(long endMicros) {
    long firstEarliest =
        outline.sinceMicros() - view.filedAt(0, settings.maxUncertaintyMicros()) - 1;
    return Math.max(
        roundEnd(firstEarliest) - roundMicros,
        endMicros - outline.sizeMicros() - outline.stepMicros());
  }

  /**
   * The {@code complete_before} of what is read from a store that has come so far. An event counts
   * in the step of its midpoint, and the step after the one under way is not stored yet.
   */
  long completeBeforeMicros(long storedBeforeMicros) {
    long edgeMicros = outline.endFrom(storedBeforeMicros);
    return Math.min(storedBeforeMicros, edgeMicros - settings.maxUncertaintyMicros() / 2);
  }

  /** Whether a computation that has come so far follows the present. */
  boolean isCurrent(long positionMicros, long frontierMicros) {
    long usualMicros = roundMicros + settings.maxUncertaintyMicros() + settings.withinMicros();
    return frontierMicros - positionMicros < usualMicros + settings.paced(Timing.FAILOVER_MICROS);
  }
}
