package io.tidemark.views.sql;

import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.LikePattern;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUtil;

/** Reads the constants of a statement. */
final class Literals {
  private static final int MAX_PLACES = 18;
  private static final int NO_ESCAPE = -1;

  private Literals() {}

  static Typed read(SqlNode node, String allowed) {
    if (node instanceof SqlCharStringLiteral text) {
      return Typed.literal(text.getValueAs(String.class), SqlType.STRING);
    } else if (node instanceof SqlNumericLiteral number) {
      return number(number);
    } else if (node instanceof SqlLiteral literal && literal.getValue() instanceof Boolean truth) {
      return Typed.literal(truth, SqlType.BOOLEAN);
    } else if (SqlUtil.isNullLiteral(node, false)) {
      return Typed.literal(null, SqlType.NULL);
    }
    throw new SqlFault(node, allowed);
  }

  private static Typed number(SqlNumericLiteral literal) {
    BigDecimal number = literal.getValueAs(BigDecimal.class);
    if (!literal.isExact()
        || number.scale() < 0
        || number.scale() > MAX_PLACES
        || number.toBigInteger().bitLength() >= Long.SIZE) {
      throw new SqlFault(
          literal,
          "A number has 64 bits, up to " + MAX_PLACES + " decimal places, and no exponent.");
    }
    return Typed.literal(
        Exact.of(number.unscaledValue(), BigInteger.TEN.pow(number.scale())),
        number.scale() == 0 ? SqlType.BIGINT : SqlType.DECIMAL);
  }

  static LikePattern pattern(SqlCall like) {
    int escape = NO_ESCAPE;
    if (like.operandCount() > 2) {
      int[] given = text(like.operand(2)).codePoints().toArray();
      if (given.length != 1) {
        throw new SqlFault(like.<SqlNode>operand(2), "ESCAPE takes one character.");
      }
      escape = given[0];
    }
    IntStream.Builder parts = IntStream.builder();
    for (PrimitiveIterator.OfInt in = text(like.operand(1)).codePoints().iterator();
        in.hasNext(); ) {
      int next = in.nextInt();
      if (next != escape) {
        parts.add(next == '%' ? LikePattern.ANY_RUN : next == '_' ? LikePattern.ANY_ONE : next);
        continue;
      }
      int escaped = in.hasNext() ? in.nextInt() : NO_ESCAPE;
      if (escaped != '%' && escaped != '_' && escaped != escape) {
        throw new SqlFault(
            like.<SqlNode>operand(1), "The escape character comes only before %, _ or itself.");
      }
      parts.add(escaped);
    }
    return new LikePattern(parts.build().toArray());
  }

  private static String text(SqlNode node) {
    if (node instanceof SqlCharStringLiteral text) {
      return text.getValueAs(String.class);
    }
    throw new SqlFault(node, "Write LIKE 'pattern', with an optional ESCAPE 'character'.");
  }
}
