package io.tidemark.simulator.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange.Define;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.result.ViewWindows;
import io.tidemark.simulator.check.ViewTruth.LastWindow;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds every answer about a view, and all that subscribers of alerts got, to {@link ModelView}.
 */
public final class ViewChecker {
  private record Share(long view, int partition) {}

  private record Place(long view, ViewKey event) {}

  private final World world;
  private final ReplicationChecker replication;
  private final LossChecker losses;
  private final ChangeChecker changes;
  private final Map<String, ModelView> bySql = new HashMap<>();
  private final Map<Long, ViewTruth> truths = new HashMap<>();
  private final Map<Long, ViewOutline> outlines = new HashMap<>();

  /** The ends whose alerts some owner has called incomplete. */
  private final Map<Share, Ranges> incompleteEnds = new HashMap<>();

  /** For each view, wherever a statement has put its last end. */
  private final Map<Long, Set<Long>> lastEnds = new HashMap<>();

  /** Which partition has given an event's alert. The event may have been lost since. */
  private final Map<Place, Integer> givenBy = new HashMap<>();

  private final List<Runnable> checks = new ArrayList<>();
  private final FreshChecker fresh;
  private long resultsChecked;

  /** A copy that counts among all that were ever saved also counts among any fewer. */
  private Set<Event> countedAmongAll = Set.of();

  ViewChecker(
      World world, ReplicationChecker replication, LossChecker losses, ChangeChecker changes) {
    this.changes = changes;
    this.world = world;
    this.replication = replication;
    this.losses = losses;
    fresh = new FreshChecker(world, replication, losses);
  }

  public FreshChecker fresh() {
    return fresh;
  }

  /** An operator is about to run its SQL. */
  public void proposed(ModelView view) {
    bySql.put(view.sql(), view);
  }

  /** Clients are about to ask. Returns the view as it was last defined. */
  public ModelView opened(ViewOutline outline, String sql) {
    outlines.put(outline.id(), outline);
    return requireNonNull(bySql.get(sql), sql);
  }

  private ViewOutline outlineOf(long id) {
    return outlines.computeIfAbsent(
        id,
        unused ->
            Stream.concat(
                    Stream.of(world.layout()),
                    changes.lost().stream().map(ChangeChecker.Lost::layout))
                .map(Layout::schema)
                .flatMap(
                    schema ->
                        schema
                            .readable()
                            .filter(one -> one.id() == id)
                            .map(one -> ViewOutline.of(schema, one)))
                .findFirst()
                .orElseThrow());
  }

  public long resultsChecked() {
    return resultsChecked;
  }

  /** The newest final of a key may be that of a view that has handed its keys over. */
  private Query.OfView asAnswered(int owner, Query.OfView query, Answer answer) {
    if (!(query instanceof Query.KeyOfView one
        && one.endMicros() == Query.KeyOfView.NEWEST
        && answer instanceof Answer.ViewResults found
        && found.status() != Status.PROVISIONAL)) {
      return query;
    }
    long end = found.results().get(0).endMicros();
    Schema schema =
        world.machine(owner).findHost().map(Host::layout).orElseGet(world::layout).schema();
    long id = one.view();
    while (end <= outlineOf(id).fromMicros()) {
      long later = id;
      id =
          schema
              .readable()
              .filter(view -> view.id() == later)
              .findFirst()
              .flatMap(schema::handingOverTo)
              .orElseThrow()
              .view()
              .id();
    }
    return id == one.view() ? query : new Query.KeyOfView(one.partition(), id, one.key(), end);
  }

  void heard(int owner, Query.OfView asked, long askedAtMicros, Answer answer) {
    if (asked instanceof Query.KeyOfView one && one.endMicros() == Query.KeyOfView.CLOSING) {
      // It is judged in the alerts that its subscription delivers.
      return;
    }
    Query.OfView query = asAnswered(owner, asked, answer);
    long now = world.nowMicros();
    String what = "%s from node %d at %d us".formatted(query, owner, now - World.EPOCH_MICROS);
    if (query instanceof Query.Raised raised && answer instanceof Answer.ViewResults found) {
      checks.add(() -> judgeRaised(raised, found, now, what));
    } else if (answer instanceof Answer.Invalid) {
      Promise.RIGHT_ANSWERS.require(
          !isOwed(query, schemaOwedBy(owner)) && answer.equals(AlertSubscription.OVER),
          "%s: %s",
          what,
          answer);
    } else if (answer instanceof Answer.Removed) {
      judgeRemoval(query, askedAtMicros, answer, what);
    } else if (answer instanceof Answer.ViewResults found) {
      found.results().stream()
          .filter(one -> one.event() != null)
          .forEach(one -> givenBy.put(new Place(query.view(), one.key()), query.partition()));
      if (found.status() != Status.PROVISIONAL) {
        checks.add(() -> judge(query, found, now, what));
      }
      if (found.status() == Status.INCOMPLETE && query instanceof Query.Alerts alerts) {
        long until = outlineOf(query.view()).endFrom(lastEndOf(query, found) + 1);
        incompleteEnds.merge(
            new Share(query.view(), query.partition()),
            Ranges.of(alerts.from().endMicros(), until),
            Ranges::with);
      }
      if (!found.isFinal()) {
        found
            .results()
            .forEach(
                one ->
                    checks.add(
                        () ->
                            judgeUnsure(
                                query.view(), one, found.completeBeforeMicros(), now, what)));
      }
    }
  }

  /** The end of the last window that an answer covers. */
  private long lastEndOf(Query.OfView query, Answer.ViewResults answer) {
    return lastEndBefore(answer.next(), outlineOf(query.view()));
  }

  private static long lastEndBefore(AlertPosition place, ViewOutline view) {
    long end = place.endMicros();
    return place.after() != null ? end : end - (view.endFrom(end) == end ? view.stepMicros() : 1);
  }

  /** A node that was given up in a cut still goes by the statements that were lost with it. */
  private Schema schemaOwedBy(int node) {
    return world
        .machine(node)
        .findHost()
        .map(Host::layout)
        .filter(changes::isGivenUp)
        .orElseGet(world::layout)
        .schema();
  }

  /** Whether its view exists, or has ended and has that window or those alerts. */
  private boolean isOwed(Query.OfView query, Schema schema) {
    Schema.EndedView ended = schema.ended(query.view()).orElse(null);
    if (ended == null) {
      return schema.views().stream().anyMatch(view -> view.id() == query.view());
    } else if (query instanceof Query.Alerts alerts) {
      return outlineOf(query.view()).nextEndMicros(alerts.from().endMicros(), schema)
          != Micros.NEVER;
    }
    long end =
        query instanceof Query.Raised raised
            ? raised.from().endMicros()
            : ((Query.KeyOfView) query).endMicros();
    return ended.hasWindows() && end <= ended.lastEndMicros();
  }

  /** A page has every raised key of its partition, from where it was asked up to where it ends. */
  private void judgeRaised(
      Query.Raised query, Answer.ViewResults page, long heardAtMicros, String what) {
    ViewTruth truth = requireNonNull(truths.get(query.view()));
    long end = query.from().endMicros();
    Promise.RIGHT_ANSWERS.require(
        page.next().compareTo(query.from()) > 0 && page.results().size() <= query.limit(),
        "%s: got %s",
        what,
        page);
    if (!page.isFinal()) {
      Promise.INCOMPLETE_ONLY_WHERE_LOST.require(
          mayTouch(truth.first(), truth.first().startOf(end), end)
              || losses.mayLackStatementAt(end),
          "%s is %s",
          what,
          page.status());
      return;
    }
    Promise.NOT_EARLY.require(
        replication.closedAt(end) <= heardAtMicros, "%s was final too soon", what);
    List<ViewResult> expected =
        truth
            .raisedAt(end)
            .filter(one -> partitionOf(query.view(), one.key()) == query.partition())
            .filter(
                one ->
                    query.from().compareTo(AlertPosition.behind(one)) < 0
                        && AlertPosition.behind(one).compareTo(page.next()) <= 0)
            .toList();
    require(Promise.RIGHT_ANSWERS, page.results(), expected, what);
  }

  /**
   * A provisional count has all that begins before the frontier that it names, and no more than the
   * final. An incomplete one has all that has survived. Every value lies within its bounds.
   */
  private void judgeUnsure(
      long id, ViewResult got, long completeBeforeMicros, long heardAtMicros, String what) {
    ViewTruth truth = requireNonNull(truths.get(id));
    ModelView view = truth.first();
    List<Object> key = got.key().values();
    long end = got.endMicros();
    if (truth.isPerEvent()) {
      Promise.RIGHT_ANSWERS.require(
          got.status() == Status.INCOMPLETE && got.grade() != AlertGrade.NONE,
          "%s: got %s",
          what,
          got);
      return;
    } else if (truth.cleared.containsKey(end)) {
      require(
          Promise.RIGHT_ANSWERS,
          List.of(truth.asFollowed(got)),
          List.of(truth.closingAlert(key, end).with(got.status())),
          what);
      return;
    }
    List<Event> all = truth.eventsOf(key);
    boolean isNearLoss = mayTouch(view, end - view.sizeMicros(), end);
    // A lost signal may take an event out of the view, though that event has survived.
    List<Event> owed =
        view.exists() != null && isNearLoss
            ? List.of()
            : got.status() == Status.INCOMPLETE
                ? losses.keptAt(
                    heardAtMicros, all.stream().filter(countedAmongAll::contains).toList())
                : all.stream()
                    .filter(
                        event ->
                            !isNearLoss && event.savedStamp().earliest() < completeBeforeMicros)
                    .toList();
    List<Bounds> least = view.result(key, owed, truth::passes, end).values();
    List<Bounds> most = view.result(key, all, truth::passes, end).values();
    for (int i = 0; i < least.size(); i++) {
      Bounds one = got.values().get(i);
      boolean isCount = view.aggregates().get(i).isCount();
      Promise.RIGHT_ANSWERS.require(
          (one.decimalValue() == null
                  ? least.get(i).decimalValue() == null
                  : areInOrder(one.decimalLow(), one.decimalValue())
                      && areInOrder(one.decimalValue(), one.decimalHigh()))
              && (!isCount || areInOrder(least.get(i).decimalValue(), one.decimalValue()))
              && (!isCount
                  || isNearLoss
                  || areInOrder(one.decimalValue(), most.get(i).decimalValue())),
          "%s: got %s, which must lie between %s and %s",
          what,
          got,
          least,
          most);
    }
  }

  /** A subquery also depends on the signals around those times. */
  private boolean mayTouch(ModelView view, long fromMicros, long untilMicros) {
    long margin =
        view.exists() == null ? 0 : new InfluenceBounds(world.layout().settings()).marginMicros();
    return losses.mayTouch(fromMicros - margin, untilMicros + margin);
  }

  static boolean areInOrder(@Nullable BigDecimal lower, @Nullable BigDecimal higher) {
    return lower != null && higher != null && lower.compareTo(higher) <= 0;
  }

  /** All that a subscriber got between two places, and the ends that it was told are incomplete. */
  public void followed(
      ViewOutline view,
      AlertPosition from,
      AlertPosition to,
      Ranges incomplete,
      List<ViewResult> got) {
    outlines.put(view.id(), view);
    checks.add(() -> judgeSubscriber(view.id(), from, to, incomplete, got));
  }

  public void toldOfALostView() {
    checks.add(
        () ->
            Promise.INCOMPLETE_ONLY_WHERE_LOST.require(
                !changes.lost().isEmpty(), "a subscriber was told of a lost view, but none is"));
  }

  /**
   * A subscriber has left one view at a place, and gone on in another. It began at {@code begin}.
   */
  public void wentOn(
      ViewOutline left, AlertPosition reached, ViewOutline next, AlertPosition begin) {
    checks.add(
        () -> {
          Schema schema = world.layout().schema();
          for (Schema.EndedView old :
              changes.lost().isEmpty() ? schema.ended() : List.<Schema.EndedView>of()) {
            long id = old.view().id();
            long from = (id == left.id() ? reached : begin).endMicros();
            Promise.GAPLESS_SUBSCRIPTIONS.require(
                !old.view().isNamed(left.name())
                    || id < left.id()
                    || id >= next.id()
                    || outlineOf(id).nextEndMicros(from, schema) == Micros.NEVER,
                "a subscriber went from %s to %s, and skipped the rest of %s",
                reached,
                next,
                old);
          }
          Promise.GAPLESS_SUBSCRIPTIONS.require(
              next.id() > left.id() || !changes.lost().isEmpty(),
              "a subscriber went back from %s to %s",
              left,
              next);
        });
  }

  /**
   * A subscriber is told of an end at which any partition is incomplete. Others may be final there,
   * if the view groups by {@code key} or they answered before the loss, and owe it each of their
   * alerts.
   */
  private void judgeSubscriber(
      long id, AlertPosition from, AlertPosition to, Ranges announced, List<ViewResult> got) {
    Promise promise = Promise.GAPLESS_SUBSCRIPTIONS;
    String what = "a subscriber";
    ViewOutline view = outlineOf(id);
    int partitions = world.layout().partitions();
    Ranges unfounded =
        IntStream.of(view.partitions(partitions))
            .mapToObj(partition -> calledIncomplete(id, partition))
            .reduce(announced, Ranges::without);
    promise.require(
        unfounded.isEmpty(),
        "%s was told that the ends %s are incomplete, but no owner said so",
        what,
        unfounded);
    if (announced.isEmpty()) {
      requireAlerts(promise, id, from, to, key -> true, announced, got, what);
      return;
    }
    List<AlertPosition> places = got.stream().map(AlertPosition::behind).toList();
    promise.require(
        places.equals(places.stream().sorted().toList()), "%s got alerts out of order", what);
    for (int partition : view.partitions(partitions)) {
      Predicate<ViewKey> isHere = key -> partitionOf(id, key) == partition;
      Ranges incomplete = announced.within(calledIncomplete(id, partition));
      AlertPosition start = from;
      List<ViewResult> own = new ArrayList<>();
      for (ViewResult alert : got.stream().filter(one -> isHere.test(one.key())).toList()) {
        own.add(alert);
        if (alert.status() == Status.FINAL && incomplete.contains(alert.endMicros())) {
          // It came before the loss, and so must all that precede it at this end.
          AlertPosition behind = AlertPosition.behind(alert);
          Ranges earlier = incomplete.within(Micros.BEGINNING, alert.endMicros());
          requireAlerts(promise, id, start, behind, isHere, earlier, own, what);
          start = behind;
          own.clear();
        }
      }
      requireAlerts(promise, id, start, to, isHere, incomplete, own, what);
    }
  }

  /** Of a result's key. */
  private int partitionOf(long view, ViewKey key) {
    ViewTruth truth = requireNonNull(truths.get(view));
    ViewKey grouping = truth.isPerEvent() ? truth.keysOfEvents.get(key) : key;
    return grouping == null
        ? requireNonNull(givenBy.get(new Place(view, key)))
        : outlineOf(view).partitionOf(grouping, world.layout().partitions());
  }

  private Ranges calledIncomplete(long view, int partition) {
    return incompleteEnds.getOrDefault(new Share(view, partition), Ranges.NONE);
  }

  private void judgeRemoval(Query.OfView query, long askedAtMicros, Answer removed, String what) {
    if (IntStream.range(0, world.machines().size())
        .anyMatch(
            node -> replication.allowances().removedByOwnKeep(node, askedAtMicros, removed))) {
      return;
    }
    long end =
        query instanceof Query.Alerts alerts
            ? outlineOf(query.view()).endFrom(alerts.from().endMicros())
            : ((Query.KeyOfView) query).endMicros();
    long keep = replication.keepThatPassed(end);
    long now = world.nowMicros();
    checks.add(
        () ->
            Promise.KEPT_LONG_ENOUGH.require(
                keep > 0 && now - replication.closedAt(end) >= keep - keep / 10,
                "%s: %s",
                what,
                removed));
  }

  void compareWith(Oracle oracle, Oracle withRevived) {
    if (checks.isEmpty() && !fresh.hasHeardAny()) {
      return;
    }
    Map<Long, NavigableMap<Long, ViewTruth.Version>> saved = new HashMap<>();
    long fromMicros = Long.MIN_VALUE;
    for (ChangeChecker.Lost lost : changes.lost()) {
      addRevisions(lost.layout(), fromMicros, saved);
      fromMicros = lost.untilMicros();
    }
    addRevisions(world.layout(), fromMicros, saved);
    List<Event> counted = countedBy(oracle);
    countedAmongAll = new HashSet<>(countedBy(withRevived));
    saved.forEach(
        (id, view) ->
            truths.put(id, new ViewTruth(id, view, outlineOf(id).sinceMicros(), counted)));
    changes.lost().forEach(lost -> passKeysOn(lost.layout().schema()));
    passKeysOn(world.layout().schema());
    checks.forEach(Runnable::run);
    fresh.compareWith(oracle, truths);
  }

  private static List<Event> countedBy(Oracle oracle) {
    return oracle.keysByWindow(Micros.BEGINNING, Micros.NEVER).values().stream()
        .flatMap(Set::stream)
        .distinct()
        .flatMap(key -> oracle.counted(key).stream())
        .toList();
  }

  /** A list of changes decides from that time on. A list that was lost decided until then. */
  private void addRevisions(
      Layout last, long fromMicros, Map<Long, NavigableMap<Long, ViewTruth.Version>> byView) {
    Layout layout = new Layout(last.founding());
    for (Proposal accepted : last.history()) {
      layout = layout.after(accepted);
      if (accepted.change() instanceof Define define && define.rules() == Define.Rules.VERSIONS) {
        requireNoGap(define, layout.schema());
      }
      for (Schema.EndedView old : layout.schema().ended()) {
        lastEnds
            .computeIfAbsent(old.view().id(), unused -> new HashSet<>())
            .add(old.lastEndMicros());
      }
    }
    for (Schema.SavedView view : last.schema().readable().toList()) {
      long leastMicros =
          byView.containsKey(view.id())
              ? Math.max(fromMicros, view.fromMicros())
              : view.fromMicros();
      NavigableMap<Long, ViewTruth.Version> versions =
          byView.computeIfAbsent(view.id(), unused -> new TreeMap<>());
      versions.tailMap(leastMicros).clear();
      for (Schema.Revision one : view.revisions()) {
        versions.put(
            Math.max(leastMicros, one.fromMicros()),
            new ViewTruth.Version(one.version(), requireNonNull(bySql.get(one.view().sql()))));
      }
    }
  }

  /** Some window grades every time from a replaced view's beginning up to its successor's own. */
  private static void requireNoGap(Define change, Schema schema) {
    for (Schema.SavedView next : schema.views()) {
      if (change.dropped().stream().noneMatch(next::isNamed)
          || change.recounted().stream().anyMatch(next::isNamed)) {
        continue;
      }
      List<ViewWindows> all = ViewWindows.allOf(schema, next.name());
      long replacedSince = all.get(all.size() - 2).view().sinceMicros();
      long gradedBefore =
          all.subList(0, all.size() - 1).stream()
              .filter(one -> one.lastEndMicros() > one.view().fromMicros())
              .mapToLong(ViewWindows::lastEndMicros)
              .reduce(replacedSince, Math::max);
      Promise.RIGHT_ANSWERS.require(
          gradedBefore >= next.sinceMicros(),
          "no version of %s grades the time from %d to %d",
          next.name(),
          gradedBefore,
          next.sinceMicros());
    }
  }

  /** Of the schema it uses only where each view ends, and whether an old statement ended it. */
  private void passKeysOn(Schema schema) {
    Map<String, LastWindow> raised = new HashMap<>();
    for (Schema.SavedView view : schema.readable().toList()) {
      ViewTruth truth = requireNonNull(truths.get(view.id()));
      Schema.EndedView ended = schema.ended(view.id()).orElse(null);
      LastWindow last = raised.remove(view.name());
      if (last != null) {
        truth.takeOver(last);
      }
      if (ended != null && ended.ending() == Schema.Ending.JUDGES_CROSSING) {
        truth.judgeCrossing(ended.lastEndMicros());
      }
      if (ended != null && view.fromMicros() < ended.lastEndMicros()) {
        last = new LastWindow(truth, ended.lastEndMicros());
      }
      if (ended != null && last != null && ended.ending() == Schema.Ending.HANDS_OVER) {
        raised.put(view.name(), last);
      } else if (ended != null && last != null && ended.ending() == Schema.Ending.CLEARS) {
        var own = new ViewTruth.Version(view.newest().version(), truth.first());
        ViewTruth.Version closing =
            ended.rules() == Define.Rules.VERSIONS ? last.view().versionAt(last.endMicros()) : own;
        truth.clearAt(ended.untilMicros() + 1, last, closing, last.view() == truth ? closing : own);
      }
    }
  }

  /** Whether owners may differ in the grades of that window. */
  private boolean isUnsure(@Nullable LastWindow last) {
    return last != null
        && (mayTouch(
                last.view().first(),
                last.view().first().startOf(last.endMicros()),
                last.endMicros())
            || losses.mayLackStatementAt(last.endMicros()));
  }

  private void judge(
      Query.OfView query, Answer.ViewResults answer, long heardAtMicros, String what) {
    ViewOutline view = outlineOf(query.view());
    long last = lastEndOf(query, answer);
    long first =
        query instanceof Query.Alerts alerts
            ? Math.min(
                last, Math.max(view.firstEndMicros(), view.endFrom(alerts.from().endMicros())))
            : last;
    LastWindow cleared = requireNonNull(truths.get(view.id())).cleared.get(last);
    Promise.NOT_EARLY.require(
        !answer.isFinal()
            || replication.closedAt(cleared == null ? last : last - 1) <= heardAtMicros,
        "%s was final too soon",
        what);
    for (long end = first; end <= last && !answer.isFinal(); end += view.stepMicros()) {
      Promise.INCOMPLETE_ONLY_WHERE_LOST.require(
          cleared != null
              ? isUnsure(cleared) || losses.mayLackStatementAt(end - 1)
              : mayTouch(requireNonNull(truths.get(view.id())).first(), view.startMicros(end), end)
                  || losses.mayLackStatementAt(end),
          "%s is incomplete at %d",
          what,
          end);
    }
    if (query instanceof Query.Alerts alerts) {
      Predicate<ViewKey> isHere = key -> partitionOf(view.id(), key) == query.partition();
      Ranges incomplete = answer.isFinal() ? Ranges.NONE : Ranges.of(first, last + 1);
      requireAlerts(
          Promise.RIGHT_ANSWERS,
          view.id(),
          alerts.from(),
          answer.next(),
          isHere,
          incomplete,
          answer.results().stream().map(requireNonNull(truths.get(view.id()))::asFollowed).toList(),
          what);
    } else if (answer.isFinal()) {
      Query.KeyOfView one = (Query.KeyOfView) query;
      long end = one.endMicros() == Query.KeyOfView.NEWEST ? last : one.endMicros();
      require(
          Promise.RIGHT_ANSWERS,
          answer.results(),
          List.of(requireNonNull(truths.get(view.id())).result(one.key().values(), end)),
          what);
    }
  }

  private void requireAlerts(
      Promise promise,
      long id,
      AlertPosition from,
      AlertPosition to,
      Predicate<ViewKey> isWanted,
      Ranges incomplete,
      List<ViewResult> got,
      String what) {
    ViewTruth truth = requireNonNull(truths.get(id));
    ModelView view = truth.first();
    AlertPosition previous = from;
    for (ViewResult alert : got) {
      AlertPosition place = AlertPosition.behind(alert);
      promise.require(
          previous.compareTo(place) < 0
              && place.compareTo(to) <= 0
              && incomplete.contains(alert.endMicros()) == (alert.status() == Status.INCOMPLETE),
          "%s: %s came unannounced, twice or out of order",
          what,
          alert);
      previous = place;
    }
    Map<Long, List<ViewResult>> byEnd =
        got.stream().collect(Collectors.groupingBy(ViewResult::endMicros));
    Set<Long> ends = new TreeSet<>(byEnd.keySet());
    ends.addAll(truth.alerts.subMap(from.endMicros(), true, to.endMicros(), true).keySet());
    long last = lastEndBefore(to, outlineOf(id));
    // Closing alerts may follow a window that is cut short.
    LastWindow closed = truth.cleared.get(last);
    long lastWindow = closed != null && closed.view() == truth ? closed.endMicros() : last;
    if (closed != null && from.endMicros() <= last) {
      ends.add(last);
      if (from.endMicros() <= lastWindow) {
        ends.add(lastWindow);
      }
    } else if (view.endFrom(last) != last
        && from.endMicros() <= last
        && world.layout().settings().windowOf(last) == last) {
      promise.require(
          lastEnds.getOrDefault(id, Set.of()).contains(last),
          "%s: no statement ends a window at %d",
          what,
          last);
      ends.add(last);
    }
    for (long end : ends) {
      long start = view.startOf(end);
      LastWindow cleared = truth.cleared.get(end);
      List<ViewResult> all =
          cleared != null
              ? truth.closingAlerts(end)
              : end == lastWindow && view.endFrom(end) != end
                  ? truth.alertsOfCut(end)
                  : truth.alerts.getOrDefault(end, List.of());
      List<ViewResult> given = byEnd.getOrDefault(end, List.of());
      if (incomplete.contains(end)) {
        continue;
      }
      // Which keys have an alert also depends on the window before, and that may be incomplete.
      boolean isAfterUnsure =
          cleared != null
              ? isUnsure(cleared)
              : mayTouch(view, start - view.stepMicros(), start)
                  || (view.endFrom(end) == truth.firstEnd() && isUnsure(truth.inherited));
      Stream<ViewResult> expected =
          isAfterUnsure && !truth.isPerEvent()
              ? given.stream()
                  .map(alert -> alert.key().values())
                  .map(
                      key ->
                          cleared != null ? truth.closingAlert(key, end) : truth.result(key, end))
              : all.stream()
                  .filter(alert -> isWanted.test(alert.key()))
                  .filter(alert -> from.compareTo(AlertPosition.behind(alert)) < 0)
                  .filter(alert -> AlertPosition.behind(alert).compareTo(to) <= 0);
      require(promise, given, expected.toList(), what);
    }
  }

  private void require(
      Promise promise, List<ViewResult> got, List<ViewResult> expected, String what) {
    resultsChecked += got.size();
    promise.require(got.equals(expected), "%s: got %s instead of %s", what, got, expected);
  }
}
