package io.tidemark.views;

import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.ViewShape;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.wire.MalformedException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a saved plan decodes to. Statements are never taken back, so one whose plan can't be decoded
 * must keep no node from starting, and no later statement from running.
 *
 * @param view if there is a defect, one of the same shape that takes no event and gives no alert
 * @param defect why the plan can't be decoded, or null
 */
public record ReadPlan(View view, @Nullable String defect) {
  public static ReadPlan of(CompiledView saved) {
    try {
      return new ReadPlan(ViewCodec.decode(saved), null);
    } catch (MalformedException unreadable) {
      return new ReadPlan(emptyLike(saved), String.valueOf(unreadable.getMessage()));
    }
  }

  /** No schema takes a view without reading its shape. */
  private static View emptyLike(CompiledView saved) {
    ViewShape shape = ViewShape.read(saved.plan());
    Expression never = new Literal(false);
    EventShape perEvent = shape.perEvent();
    return new View(
        saved.name(),
        saved.sql(),
        new Hop(shape.stepMicros(), shape.sizeMicros(), shape.offsetMicros()),
        never,
        shape.keyColumns(),
        Collections.nCopies(shape.keyColumns().size(), new Expression.Column(ViewCatalog.KEY)),
        List.of(Aggregate.count(never)),
        IntStream.range(0, shape.valueNames().size())
            .mapToObj(
                i ->
                    new Selected(
                        shape.valueNames().get(i), shape.valueTypes().get(i), Formula.of(0)))
            .toList(),
        AlertRule.never(),
        Set.of(),
        false,
        perEvent == null
            ? null
            : new PerEvent(
                perEvent, Collections.nCopies(perEvent.textNames().size(), Literal.NULL)));
  }
}
