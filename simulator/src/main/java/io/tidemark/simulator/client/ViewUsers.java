package io.tidemark.simulator.client;

import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshKey;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.simulator.check.ModelView;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.OldStatements;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes, changes and drops views at any moment, reads their keys, and follows their alerts. */
public final class ViewUsers {
  private static final Logger LOG = LoggerFactory.getLogger(ViewUsers.class);
  private static final List<String> NAMES = List.of("v0", "v1", "v2");

  private record Open(ModelView model, ViewOutline view) {}

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;
  private final RandomDraws freshDraws;
  private final EventGenerator events;
  private final ViewGenerator generator;

  private final Map<Long, Open> open = new TreeMap<>();

  /** Those that have ended, whose windows can still be read. */
  private final List<Open> ended = new ArrayList<>();

  private final Map<String, AlertSubscriber> subscribers = new TreeMap<>();

  /** Until the schema has come so far, views are replaced as release 0.3.0 did. */
  private final int oldStatements;

  private Cancellable changing = Cancellable.NOTHING;

  public ViewUsers(
      SimulatedCluster nodes, EventGenerator events, RandomDraws draws, RandomDraws freshDraws) {
    this.freshDraws = freshDraws;
    this.nodes = nodes;
    this.world = nodes.world();
    this.events = events;
    this.draws = draws;
    generator = new ViewGenerator(world, draws);
    oldStatements = draws.pick(0, 0, 0, 16);
  }

  /**
   * With small ones, a short run comes to old windows, and to windows that take several answers.
   */
  public Map<SizeLimit, Integer> sizes() {
    return Map.of(
        SizeLimit.RECENT_VIEW_SECONDS, draws.pick(8, 8, SizeLimit.RECENT_VIEW_SECONDS.usual()),
        SizeLimit.ALERT_PAGE_BYTES, draws.pick(1 << 14, SizeLimit.ALERT_PAGE_BYTES.usual()));
  }

  public void start() {
    changing = world.loop().every(700 * Micros.MILLI, this::change);
    world.loop().every(250 * Micros.MILLI, this::read);
    world.loop().every(170 * Micros.MILLI, this::score);
    world
        .loop()
        .every(
            draws.between(2 * Micros.SECOND, 5 * Micros.SECOND),
            () -> subscribers.values().forEach(one -> one.moveTo(anyReads())));
  }

  public void stopChanging() {
    changing.cancel();
  }

  /** The subscribers that have not had all alerts up to that time. */
  public List<String> behind(long timeMicros) {
    return subscribers.entrySet().stream()
        .filter(one -> one.getValue().nextEndMicros() <= timeMicros)
        .map(one -> "%s at %d".formatted(one.getKey(), one.getValue().nextEndMicros()))
        .toList();
  }

  /**
   * Asks every owner for its alerts of about that time. Returns the asks that are still unanswered.
   */
  public Set<String> askAllOwners(long timeMicros) {
    Set<String> left = new TreeSet<>();
    for (Open one : open.values()) {
      ViewOutline view = one.view();
      long end = view.endFrom(timeMicros - view.stepMicros());
      for (int partition : view.partitions(world.layout().partitions())) {
        Query query =
            new Query.Alerts(
                partition, view.id(), AlertPosition.before(Math.max(end, view.firstEndMicros())));
        IntStream.of(world.layout().owners(partition))
            .forEach(owner -> askUntilAnswered(owner, query, left));
      }
    }
    return left;
  }

  private void askUntilAnswered(int owner, Query query, Set<String> left) {
    String name = "node " + owner + ": " + query;
    left.add(name);
    Consumer<Answer> take =
        answer -> {
          if (answer instanceof Answer.Removed
              || answer instanceof Answer.Invalid
              || (answer instanceof Answer.ViewResults page
                  && page.status() != Status.PROVISIONAL)) {
            left.remove(name);
          }
        };
    world
        .loop()
        .every(
            Timing.RETRY_MICROS,
            () -> {
              if (left.contains(name)) {
                nodes.querySender(owner).ask(owner, query, Timing.RETRY_MICROS, take);
              }
            });
  }

  public void close() {
    subscribers.values().forEach(AlertSubscriber::close);
  }

  private void change() {
    Schema schema = world.layout().schema();
    String name = draws.pick(NAMES);
    Optional<ModelView> present =
        open.values().stream()
            .map(Open::model)
            .filter(view -> view.name().equals(name))
            .findFirst();
    if (present.isPresent() && !draws.oneIn(3)) {
      return;
    }
    boolean isOld = schema.version() < oldStatements;
    ModelView drawn =
        present
            .filter(any -> !draws.oneIn(4))
            .map(
                old ->
                    draws.oneIn(2)
                        ? generator.withOtherHaving(old)
                        : generator.view(name, old.groups()))
            .orElseGet(() -> generator.view(name));
    boolean mayChangeForm = !isOld && drawn.rangeMicros() == null;
    ModelView view = mayChangeForm ? generator.perhapsPerEvent(drawn) : drawn;
    nodes.views().proposed(view);
    String sql =
        present.isPresent() && !isOld && draws.oneIn(5)
            ? "DROP VIEW IF EXISTS " + name
            : view.sql();
    SqlChange.compile(sql, schema, world.layout().settings(), 0)
        .map(change -> isOld ? OldStatements.of(change) : change)
        .ifPresent(
            change ->
                nodes.call(
                    anyNode(),
                    node ->
                        node.propose(
                            change,
                            outcome ->
                                LOG.info("{}: {}", outcome.getClass().getSimpleName(), sql))));
  }

  private void read() {
    follow(world.layout().schema());
    if (open.isEmpty()) {
      return;
    }
    Open one = draws.pick(!ended.isEmpty() && draws.oneIn(8) ? ended : List.copyOf(open.values()));
    ViewOutline view = one.view();
    Optional<List<Object>> values = one.model().keyOf(events.earlier());
    long end =
        Math.max(
            view.firstEndMicros(),
            view.endFrom(
                world.nowMicros()
                    + Micros.SECOND
                    - draws.roughly(Micros.MILLI * 300, 30 * Micros.SECOND)));
    if (view.perEvent() == null && freshDraws.oneIn(2)) {
      int[] partitions = view.partitions(world.layout().partitions());
      listRaised(
          view,
          nodes.reads(freshDraws.pick(world.layout().members()), false),
          new Query.Raised(
              partitions[freshDraws.below(partitions.length)],
              view.id(),
              AlertPosition.before(end),
              freshDraws.pick(3, 20, 1_000)));
    }
    if (values.isPresent() && view.perEvent() == null) {
      ViewKey key = ViewKey.of(values.get());
      Query query =
          new Query.KeyOfView(
              view.partitionOf(key, world.layout().partitions()),
              view.id(),
              key,
              draws.oneIn(4) ? Query.KeyOfView.NEWEST : end);
      anyReads().ask(query, draws.pick(0, 2) * Micros.SECOND, answer -> {});
    }
  }

  /** It pages through that window, and often goes on with the next, as a poller would. */
  private void listRaised(ViewOutline view, HedgedReads reads, Query.Raised query) {
    reads.ask(
        query,
        2 * Micros.SECOND,
        answer -> {
          if (answer instanceof Answer.ViewResults page
              && (page.next().after() != null || !freshDraws.oneIn(4))) {
            AlertPosition next =
                new AlertPosition(view.endFrom(page.next().endMicros()), page.next().after());
            listRaised(
                view,
                reads,
                new Query.Raised(query.partition(), query.view(), next, query.limit()));
          }
        });
  }

  /** Reads all views for one event, as a scorer does. */
  private void score() {
    Optional<Event> recent = events.recent(freshDraws);
    if (recent.isEmpty()) {
      return;
    }
    Event event = recent.get();
    long now = world.nowMicros();
    Event stamped = event.withStamp(new Stamp(now, now));
    List<FreshRead.Wanted> keys = new ArrayList<>();
    for (Open one : open.values()) {
      one.model()
          .keyOf(stamped)
          .filter(any -> one.model().exists() == null && one.view().perEvent() == null)
          .ifPresent(key -> keys.add(new FreshRead.Wanted(one.view(), ViewKey.of(key))));
    }
    long widest = world.layout().settings().maxUncertaintyMicros();
    long earliest = now - freshDraws.between(0, 2 * widest);
    Event inHand =
        switch (freshDraws.below(4)) {
          case 0 -> null;
          case 1 -> event.withStamp(new Stamp(earliest, earliest + freshDraws.between(0, widest)));
          default -> event;
        };
    // An accepted loss may have taken a field away.
    if (!keys.isEmpty()
        && (inHand == null || FreshKey.eventFault(inHand, world.layout()) == null)) {
      new FreshReader(nodes.reads(freshDraws.pick(world.layout().members()), freshDraws.oneIn(4)))
          .start(new FreshRead(world.layout(), keys, inHand), () -> {});
    }
  }

  private void follow(Schema schema) {
    Map<Long, Open> gone = new TreeMap<>(open);
    for (Schema.SavedView saved : schema.views()) {
      ViewOutline view = ViewOutline.of(schema, saved);
      gone.remove(view.id());
      open.put(view.id(), new Open(nodes.views().opened(view, saved.newest().view().sql()), view));
      subscribers.computeIfAbsent(
          view.name(), name -> new AlertSubscriber(nodes, view, 0, anyReads()));
    }
    ended.addAll(gone.values());
    open.keySet().removeAll(gone.keySet());
  }

  private HedgedReads anyReads() {
    return nodes.reads(anyNode(), draws.oneIn(4));
  }

  private int anyNode() {
    return draws.pick(world.layout().members());
  }
}
