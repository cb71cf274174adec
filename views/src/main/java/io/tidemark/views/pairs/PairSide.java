package io.tidemark.views.pairs;

import io.tidemark.views.Partial;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Subquery;
import io.tidemark.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spells what a subquery compares of an event, so that equal values have equal bytes: first its
 * <em>group</em>, which a pair shares, and then any <em>value</em> in which a pair differs.
 */
public final class PairSide {
  private final Expression filter;
  private final List<Expression> parts;
  private final int equalities;
  private final WireWriter out = new WireWriter();
  private int groupLength;

  private PairSide(Expression filter, List<Expression> parts, int equalities) {
    this.filter = filter;
    this.parts = parts;
    this.equalities = equalities;
  }

  public static PairSide ofAuthorizations(Subquery subquery) {
    return new PairSide(Expression.Literal.TRUE, subquery.ofAuthorization(), subquery.equalities());
  }

  public static PairSide ofSignals(Subquery subquery) {
    return new PairSide(subquery.filter(), subquery.ofSignal(), subquery.equalities());
  }

  /** The columns that a row needs. Any others are copied from its {@link Partial.Values}. */
  public int[] computedColumns() {
    BitSet computed = filter.columns(new BitSet());
    parts.stream()
        .filter(part -> Partial.plainColumn(part) < 0)
        .forEach(part -> part.columns(computed));
    return computed.stream().toArray();
  }

  /** Returns false if the event can be in no pair. */
  public boolean spell(@Nullable Object[] row, Partial.Values values) {
    if (!filter.accepts(row)) {
      return false;
    }
    out.clear();
    for (int i = 0; i < parts.size(); i++) {
      if (!Partial.writeValue(parts.get(i), row, values, out)) {
        return false;
      }
      groupLength = i < equalities ? out.size() : groupLength;
    }
    return true;
  }

  /** The group, and then the value. No group is the beginning of another. */
  public byte[] bytes() {
    return out.array();
  }

  public int groupLength() {
    return groupLength;
  }

  /** 0 if the subquery has no {@code <>}. */
  public int valueLength() {
    return out.size() - groupLength;
  }
}
