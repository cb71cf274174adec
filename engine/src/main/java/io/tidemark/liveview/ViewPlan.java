package io.tidemark.liveview;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import io.tidemark.host.Timing;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import io.tidemark.views.AlertRule;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import io.tidemark.views.MergedView;
import io.tidemark.views.View;
import java.util.List;

/**
 * How owners compute one version of a view. It is immutable.
 *
 * <p>Steps are numbered from the epoch, plus the offset. Each is gathered in <em>rounds</em> of
 * about a second, so that the end of a long step finds little work left.
 */
public final class ViewPlan {
  final ViewOutline outline;
  final Settings settings;
  final MergedView merged;

  /** It has the aggregates of all revisions, so that one state serves each HAVING. */
  final View view;

  /** {@link Micros#NEVER} unless the view has been replaced. */
  final long lastEndMicros;

  /** The same, but only if that is within a step. */
  private final long cutMicros;

  private final View newest;
  private final long roundMicros;

  public ViewPlan(LiveView live, List<Field> fields, Settings settings) {
    this(live, Micros.NEVER, fields, settings);
  }

  public static ViewPlan of(Schema.ReplacedView old, Schema schema, Settings settings) {
    return new ViewPlan(
        new LiveViews().decode(old.view()),
        ViewOutline.lastEndMicros(schema, old),
        schema.fields(),
        settings);
  }

  private ViewPlan(LiveView live, long lastEndMicros, List<Field> fields, Settings settings) {
    this.settings = settings;
    newest = live.newest();
    merged = new MergedView(live);
    view = merged.view();
    outline = newest.shape().outline(newest.name(), live.id(), live.sinceMicros(), fields);
    this.lastEndMicros = lastEndMicros;
    cutMicros = outline.endFrom(lastEndMicros) == lastEndMicros ? Micros.NEVER : lastEndMicros;
    long round = Math.max(settings.windowMicros(), settings.windowOf(Micros.SECOND));
    while (outline.stepMicros() % round != 0 || outline.offsetMicros() % round != 0) {
      round -= settings.windowMicros();
    }
    roundMicros = round;
  }

  public ViewOutline outline() {
    return outline;
  }

  /** As it was last defined. */
  public View definition() {
    return newest;
  }

  /** Whether the view has been replaced, and the query is not for the alerts that it still has. */
  boolean isOverFor(Query.OfView query) {
    return lastEndMicros != Micros.NEVER
        && !(query instanceof Query.Alerts alerts && alerts.from().endMicros() <= lastEndMicros);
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

  /** Partials do if this is. A replaced view gets no more revisions. */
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

  /** A reader's place in an {@link AlertLog}, which has each window at its step's edge. */
  AlertPosition toLog(AlertPosition place) {
    long step = stepOf(place.endMicros() - 1);
    return new AlertPosition(
        startOf(step + 1), place.endMicros() == endOf(step) ? place.after() : null);
  }

  /** Gives a window that was cut short its true end. */
  Answer.ViewResults fromLog(Answer.ViewResults page) {
    AlertPosition next = page.next();
    if (next.earliest(outline).endMicros() <= cutMicros) {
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

  /** From when on events are needed for the alerts at that end: those of the window before too. */
  long neededFromMicros(long endMicros) {
    long firstEarliest = outline.sinceMicros() - settings.maxUncertaintyMicros() / 2 - 1;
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
