package io.tidemark.views.expr;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code EXISTS} over the signals near an authorization. Other events decide it, so the row brings
 * the answer, as an {@link Answers} in one of its columns.
 *
 * @param fromMicros the signal's time less the authorization's is at least this
 * @param toMicros and at most this
 * @param filter the conditions that are about the signal alone
 * @param equalities how many of the two sides' values must be equal. One more may follow, which
 *     must differ. None may be null
 */
public record Subquery(
    int column,
    long fromMicros,
    long toMicros,
    Expression filter,
    int equalities,
    List<Expression> ofAuthorization,
    List<Expression> ofSignal)
    implements Expression {
  public interface Answers {
    boolean holds(Subquery subquery);
  }

  public Subquery {
    ofAuthorization = List.copyOf(ofAuthorization);
    ofSignal = List.copyOf(ofSignal);
    int differences = ofSignal.size() - equalities;
    if (fromMicros > toMicros
        || equalities < 1
        || (differences != 0 && differences != 1)
        || ofAuthorization.size() != ofSignal.size()) {
      throw new IllegalArgumentException("A subquery's times or its two sides don't fit together.");
    }
  }

  @Override
  public Object of(@Nullable Object[] row) {
    if (row[column] instanceof Answers answers) {
      return answers.holds(this);
    }
    throw new IllegalStateException("This event's signals have not been searched.");
  }

  @Override
  public BitSet columns(BitSet found) {
    found.set(column);
    return found;
  }

  public boolean hasDifference() {
    return ofSignal.size() > equalities;
  }
}
