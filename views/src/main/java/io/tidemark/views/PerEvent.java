package io.tidemark.views;

import io.tidemark.cluster.EventShape;
import io.tidemark.views.expr.Expression;
import java.util.List;

/**
 * What a view has that gives a result for each event.
 *
 * @param texts for each of the shape's names, what gives that string
 */
public record PerEvent(EventShape shape, List<Expression> texts) {
  public PerEvent {
    if (shape.rangeMicros() < 0 || texts.size() != shape.textNames().size()) {
      throw new IllegalArgumentException("A view's range or its strings are impossible.");
    }
  }
}
