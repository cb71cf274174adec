package io.tidemark.views.sql;

import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import io.tidemark.views.ReadPlan;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.parser.impl.Token;

/** Compiles a script for a cluster into one change, so that all of it takes effect, or none. */
public final class SqlChange {
  private static final long MAX_SIZE_MICROS = 24 * 3_600 * Micros.SECOND;

  private SqlChange() {}

  /**
   * It may take a second, so it is not for a node's loop.
   *
   * @param clockMicros the present, or 0
   * @return empty if the script changes nothing
   * @throws SqlFault at the first statement that is wrong
   */
  public static Optional<MemberChange.Define> compile(
      String text, Schema schema, Settings settings, long clockMicros) {
    return compile(text, schema, settings, clockMicros, () -> {});
  }

  /** The same, and it runs {@code afterEachView}, which may throw to end a long script. */
  public static Optional<MemberChange.Define> compile(
      String text, Schema schema, Settings settings, long clockMicros, Runnable afterEachView) {
    List<View> old =
        schema.views().stream().map(one -> ReadPlan.of(one.newest().view()).view()).toList();
    Set<String> everDropped = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    ViewCatalog after =
        SqlScript.apply(
            text,
            new ViewCatalog(schema.fields(), old),
            new ViewLimits(settings, MAX_SIZE_MICROS),
            new SqlScript.Listener() {
              @Override
              public void created(View view, Token statement) {
                PlanCheck.require(view, statement);
                afterEachView.run();
              }

              @Override
              public void dropped(String name) {
                everDropped.add(name);
              }
            });
    List<Field> added = after.fields().subList(schema.fields().size(), after.fields().size());
    List<String> dropped = new ArrayList<>();
    List<String> recounted = new ArrayList<>();
    for (View view : old) {
      Optional<View> sameCounts =
          after.views().stream()
              .filter(next -> !everDropped.contains(view.name()) && keepsState(view, next))
              .findFirst();
      if (sameCounts.isEmpty()) {
        dropped.add(view.name());
      } else if (needsOwnState(view, sameCounts.get())) {
        dropped.add(view.name());
        recounted.add(view.name());
      }
    }
    // An earlier release may have made something else of the same text.
    List<CompiledView> saved = old.stream().map(ViewCodec::encode).toList();
    List<CompiledView> views =
        after.views().stream()
            .map(ViewCodec::encode)
            .filter(view -> everDropped.contains(view.name()) || !saved.contains(view))
            .toList();
    if (added.isEmpty() && dropped.isEmpty() && views.isEmpty()) {
      return Optional.empty();
    }
    var change =
        new MemberChange.Define(
            schema.version(),
            0,
            clockMicros,
            added,
            dropped,
            views,
            recounted,
            MemberChange.Define.Rules.VERSIONS);
    // Its proposer looks for it among the accepted ones, so it must equal what is read back.
    return Optional.of(
        (MemberChange.Define)
            MemberChange.read(new WireReader(change.writeTo(new WireWriter()).toBytes())));
  }

  /** A state that waits for signals can't be read fresh, so it must end with the last EXISTS. */
  private static boolean needsOwnState(View old, View next) {
    return !old.aggregates().containsAll(next.aggregates())
        || (next.subqueries().isEmpty() && !old.subqueries().isEmpty());
  }

  private static boolean keepsState(View old, View next) {
    return old.name().equalsIgnoreCase(next.name()) && old.differsOnlyInHaving(next);
  }
}
