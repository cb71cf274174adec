package io.tidemark.simulator.client;

import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Kind;
import io.tidemark.simulator.check.ModelView;
import io.tidemark.simulator.check.ModelView.Total;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Invents views whose alerts come and go under the {@link EventGenerator}'s events. */
public final class ViewGenerator {
  private static final ModelView.Column KEY = new ModelView.Column("key", Event::key);
  private static final ModelView.Column ID = new ModelView.Column("id", Event::id);
  private static final ModelView.Column DEVICE = new ModelView.Column("device", Event::device);
  private static final ModelView.Column KIND =
      new ModelView.Column("kind", event -> Settings.DEFAULTS.nameOf(event.kind()));
  private static final ModelView.Column AMOUNT =
      new ModelView.Column(
          "amount", event -> isSignal(event) ? null : Long.valueOf(event.amount()));
  private static final ModelView.Column DIGIT =
      new ModelView.Column(
          "SUBSTRING(device, 2, 1)",
          event ->
              event.device() == null
                  ? null
                  : event
                      .device()
                      .codePoints()
                      .skip(1)
                      .limit(1)
                      .mapToObj(Character::toString)
                      .collect(Collectors.joining()));
  private static final ModelView.Column RISK =
      new ModelView.Column(
          "CASE WHEN kind = 'signal' THEN -500 ELSE 3 * amount - 7000 END",
          event -> isSignal(event) ? -500 : 3 * event.amount() - 7000);

  /** One sum can't take it. */
  private static final ModelView.Column CUBE =
      new ModelView.Column(
          "amount * amount * -amount",
          event -> isSignal(event) ? null : BigInteger.valueOf(-event.amount()).pow(3));

  private static final ModelView.Column SECONDS =
      new ModelView.Column(
          "TIMESTAMPDIFF(SECOND, TO_TIMESTAMP_LTZ(0, 0), event_time)",
          event -> event.savedStamp().midpoint() / Micros.SECOND);

  private final World world;
  private final RandomDraws draws;

  public ViewGenerator(World world, RandomDraws draws) {
    this.world = world;
    this.draws = draws;
  }

  public ModelView view(String name) {
    return view(
        name,
        draws.oneIn(3)
            ? List.of(KEY)
            : draws.shuffled(columns()).subList(0, draws.pick(1, 1, 1, 2, 4)));
  }

  public ModelView view(String name, List<ModelView.Column> groups) {
    long window = world.layout().settings().windowMicros();
    long step = window * draws.pick(1, 1, 1, 2, 3, 5);
    List<ModelView.Sum> aggregates =
        Stream.generate(this::aggregate).limit(draws.between(1, 3)).toList();
    ModelView view =
        new ModelView(
            name,
            step,
            step * draws.pick(1, 1, 2, 3, 7, 70),
            window * draws.pick(0, 0, 1, 2, 4),
            draws.oneIn(2) ? filters().get(0) : draws.pick(filters()),
            groups,
            aggregates,
            List.of());
    return withOtherHaving(perhapsWithSubquery(view));
  }

  /** It draws from the view's text, so that all other draws of a seed stay as they are. */
  private ModelView perhapsWithSubquery(ModelView view) {
    var own = new RandomDraws(new SplittableRandom(view.sql().hashCode()));
    if (!own.oneIn(3)) {
      return view;
    }
    long within = world.layout().settings().withinMicros();
    ModelView.Column column = own.pick(own.oneIn(2) ? List.of(KEY, DEVICE) : columns());
    String onBoth = column.sql().replaceFirst("\\bdevice|^\\w+$", "%s.$0");
    boolean isEqual = own.oneIn(2);
    return view.with(
        new ModelView.Exists(
            own.oneIn(2),
            own.pick(List.of(-within, -within, 0L)),
            own.pick(List.of(within, within, within / 2)),
            onBoth.formatted("s") + (isEqual ? " = " : " <> ") + onBoth.formatted("a"),
            (a, s) -> {
              Object one = column.value().apply(a);
              Object other = column.value().apply(s);
              return one != null && other != null && one.equals(other) == isEqual;
            }));
  }

  /** Makes one in three a view of single events. It too draws from the view's text. */
  public ModelView perhapsPerEvent(ModelView view) {
    var own = new RandomDraws(new SplittableRandom(~view.sql().hashCode()));
    if (!own.oneIn(3)) {
      return view;
    }
    Settings settings = world.layout().settings();
    long step = settings.windowMicros();
    if (own.oneIn(4)) {
      return new ModelView(
          view.name(),
          step,
          step,
          0,
          view.where(),
          List.of(KEY),
          List.of(),
          List.of(),
          view.exists(),
          0L);
    }
    long widest = settings.maxUncertaintyMicros();
    long range = 2 * widest + own.pick(List.of(0L, 1L, step, 3 * step, 7 * step, 70 * step));
    long size = step + Math.floorDiv(range + 2 * widest + step - 1, step) * step;
    return new ModelView(
        view.name(),
        step,
        size,
        0,
        view.where(),
        view.groups(),
        view.aggregates(),
        view.having(),
        view.exists(),
        range);
  }

  public ModelView withOtherHaving(ModelView view) {
    if (view.aggregates().isEmpty()) {
      return view;
    }
    return view.with(
        Stream.generate(() -> comparisons(view)).limit(draws.pick(0, 1, 1, 1, 1, 2, 2)).toList());
  }

  /** The first is false for an empty window. */
  private List<ModelView.Limit> comparisons(ModelView view) {
    ModelView.Sum first = draws.oneIn(4) ? aggregate() : draws.pick(view.aggregates());
    ModelView.Limit decisive =
        first.isCount() || !draws.oneIn(3)
            ? new ModelView.Limit(first, true, limitFor(first))
            : new ModelView.Limit(first, false, draws.pick(1, -1) * limitFor(first) / 8);
    ModelView.Sum second = draws.pick(view.aggregates());
    return draws.oneIn(2)
        ? List.of(decisive)
        : List.of(decisive, new ModelView.Limit(second, draws.oneIn(2), limitFor(second)));
  }

  private long limitFor(ModelView.Sum aggregate) {
    return draws.roughly(1, aggregate.isCount() ? 12 : 60_000) - 1;
  }

  private ModelView.Sum aggregate() {
    ModelView.Filter filter = draws.oneIn(3) ? draws.pick(filters()) : null;
    return switch (draws.below(4)) {
      case 0 -> new ModelView.Sum(null, false, filter);
      case 1 -> new ModelView.Sum(draws.pick(columns()), true, filter);
      default ->
          new ModelView.Sum(
              draws.pick(
                  Stream.concat(
                          Stream.of(AMOUNT, AMOUNT, RISK, CUBE, SECONDS), fields(Field.Type.BIGINT))
                      .toList()),
              draws.oneIn(3)
                  ? Total.SUM
                  : draws.pick(List.of(Total.AVG, Total.MIN, Total.MAX, Total.STDDEV_SAMP)),
              filter);
    };
  }

  private List<ModelView.Filter> filters() {
    List<ModelView.Filter> all = new ArrayList<>();
    for (ModelView.Column column : columns()) {
      all.add(
          new ModelView.Filter(
              column.sql() + " IS NOT NULL", event -> column.value().apply(event) != null));
    }
    all.add(new ModelView.Filter("kind = 'authorization'", event -> !isSignal(event)));
    all.add(
        new ModelView.Filter(
            "NOT amount > 9000", event -> !isSignal(event) && event.amount() <= 9000));
    all.add(new ModelView.Filter("device IN ('d1')", event -> "d1".equals(event.device())));
    all.add(new ModelView.Filter("id NOT LIKE '%1_'", event -> !event.id().matches(".*1.")));
    fields(Field.Type.BOOLEAN)
        .forEach(
            flag ->
                all.add(
                    new ModelView.Filter(
                        "NOT " + flag.sql(), event -> "false".equals(flag.value().apply(event)))));
    return all;
  }

  private List<ModelView.Column> columns() {
    return Stream.concat(
            Stream.of(KEY, ID, DEVICE, KIND, AMOUNT, DIGIT),
            Stream.of(Field.Type.values()).flatMap(this::fields))
        .toList();
  }

  private Stream<ModelView.Column> fields(Field.Type type) {
    List<Field> fields = world.layout().schema().fields();
    return IntStream.range(0, fields.size())
        .filter(i -> fields.get(i).type() == type)
        .mapToObj(
            i ->
                new ModelView.Column(
                    fields.get(i).name(),
                    event -> asKey(event.get(new AddedField(i, fields.get(i))))));
  }

  private static @Nullable Object asKey(@Nullable Object value) {
    return value instanceof Boolean truth ? truth.toString() : value;
  }

  private static boolean isSignal(Event event) {
    return event.kind() == Kind.SIGNAL;
  }
}
