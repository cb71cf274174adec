package io.tidemark.views.sql;

import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The integer that an event adds to a sum, if it passes the filter.
 *
 * @param presence holds if it passes the filter, and the operand is not null
 * @param most no such integer is larger in size
 * @param hash is kept, since its expressions may be large, and each operator of a formula looks it
 *     up
 */
record Addend(
    Expression operand, Expression filter, Expression presence, BigInteger most, int hash) {
  Addend(Expression operand, Expression filter, Expression presence, BigInteger most) {
    this(operand, filter, presence, most, Objects.hash(operand, filter, presence, most));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Addend addend
        && hash == addend.hash
        && most.equals(addend.most)
        && operand.equals(addend.operand)
        && filter.equals(addend.filter)
        && presence.equals(addend.presence);
  }

  /** What counts the events for which that holds. */
  static Addend one(Expression condition) {
    return new Addend(Literal.ONE, condition, condition, BigInteger.ONE);
  }
}
