package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isCall;

import io.tidemark.time.Micros;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Operator;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.jspecify.annotations.Nullable;

/** Turns parsed expressions into typed ones. Its scope says what their names stand for. */
final class ExpressionBinder {
  interface Scope {
    Typed name(SqlIdentifier name);

    /** A call that is none of the operators and functions here. */
    Typed other(SqlCall call);

    /** Whether its expressions are about one event. Only those have strings and lists. */
    boolean isRow();

    /** Null where no expression is an event's {@code kind}. */
    default @Nullable KindCheck kinds() {
      return null;
    }

    /** Null unless it binds that whole expression itself. */
    default @Nullable Typed whole(SqlNode node) {
      return null;
    }
  }

  static final Map<SqlKind, Operator> COMPARISONS =
      Map.of(
          SqlKind.EQUALS, Operator.EQUAL,
          SqlKind.NOT_EQUALS, Operator.NOT_EQUAL,
          SqlKind.LESS_THAN, Operator.LESS,
          SqlKind.LESS_THAN_OR_EQUAL, Operator.LESS_OR_EQUAL,
          SqlKind.GREATER_THAN, Operator.GREATER,
          SqlKind.GREATER_THAN_OR_EQUAL, Operator.GREATER_OR_EQUAL);

  private static final Map<String, String> UNITS =
      Map.of("second", "1s", "minute", "1m", "hour", "1h", "day", "1d");

  /** BETWEEN, CASE and names repeat their operands, so a short text can have many parts. */
  private static final int MAX_SIZE = 10_000;

  private static final int MAX_DEPTH = 1_010;

  /** These bound what one operation costs. The second also keeps a result within a double. */
  private static final int MAX_ROW_DIGITS = 60;

  private static final int MAX_WINDOW_DIGITS = 300;

  private final Scope scope;
  private final int maxDigits;
  private final BigInteger tooLarge;

  ExpressionBinder(Scope scope) {
    this.scope = scope;
    maxDigits = scope.isRow() ? MAX_ROW_DIGITS : MAX_WINDOW_DIGITS;
    tooLarge = BigInteger.TEN.pow(maxDigits);
  }

  Typed condition(SqlNode node) {
    return require(node, bind(node), SqlType.BOOLEAN);
  }

  /** A key or an aggregate's operand, which one event must decide. */
  Typed value(SqlNode node) {
    Typed value = bind(node);
    if (value.hasSubquery()) {
      throw new SqlFault(node, SqlForms.EXISTS);
    }
    return value;
  }

  /** It recurses once for each level, so the rest is in other methods. */
  Typed bind(SqlNode node) {
    Typed whole = scope.whole(node);
    if (whole != null) {
      return whole;
    } else if (node instanceof SqlIdentifier name) {
      return scope.name(name);
    } else if (!(node instanceof SqlCall call)) {
      return literal(node);
    } else if (call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR) {
      Typed left = require(call.operand(0), bind(call.operand(0)), SqlType.BOOLEAN);
      Operator junction = call.getKind() == SqlKind.AND ? Operator.AND : Operator.OR;
      return test(call, junction, left, condition(call.operand(1)));
    } else if (call.getKind() == SqlKind.NOT) {
      return not(call, require(call.operand(0), bind(call.operand(0)), SqlType.BOOLEAN));
    } else {
      return operation(call);
    }
  }

  private Typed literal(SqlNode node) {
    Typed literal = Literals.read(node, scope.isRow() ? SqlForms.EXPRESSION : SqlForms.FORMULA);
    if (literal.type() == SqlType.STRING && !scope.isRow()) {
      throw new SqlFault(node, SqlForms.FORMULA);
    }
    return literal;
  }

  private Typed operation(SqlCall call) {
    Operator comparison = COMPARISONS.get(call.getKind());
    if (comparison != null) {
      return compare(call.operand(0), comparison, call.operand(1));
    }
    return switch (call.getKind()) {
      case IS_NULL -> test(call, Operator.IS_NULL, bind(call.operand(0)));
      case IS_NOT_NULL -> not(call, test(call, Operator.IS_NULL, bind(call.operand(0))));
      case IS_TRUE -> isTrue(call, condition(call.operand(0)));
      case IS_NOT_TRUE -> not(call, isTrue(call, condition(call.operand(0))));
      case IS_FALSE -> isTrue(call, not(call, condition(call.operand(0))));
      case IS_NOT_FALSE -> not(call, isTrue(call, not(call, condition(call.operand(0)))));
      case IN -> in(call);
      case NOT_IN -> not(call, in(call));
      case BETWEEN -> between(call);
      case LIKE -> like(call);
      case CASE -> choice((SqlCase) call);
      case PLUS -> arithmetic(call, Operator.ADD, number(call, 0), number(call, 1));
      case MINUS -> arithmetic(call, Operator.SUBTRACT, number(call, 0), number(call, 1));
      case TIMES -> arithmetic(call, Operator.MULTIPLY, number(call, 0), number(call, 1));
      case DIVIDE -> arithmetic(call, Operator.DIVIDE, number(call, 0), number(call, 1));
      case MINUS_PREFIX -> arithmetic(call, Operator.SUBTRACT, integer(0), number(call, 0));
      case PLUS_PREFIX -> number(call, 0);
      default -> call.getFunctionQuantifier() == null ? function(call) : scope.other(call);
    };
  }

  private Typed function(SqlCall call) {
    if (scope.isRow() && (isCall(call, "SUBSTRING", 2) || isCall(call, "SUBSTRING", 3))) {
      return substring(call);
    } else if (isCall(call, "TIMESTAMPDIFF", 3)) {
      return timeBetween(call);
    } else if (isCall(call, "TO_TIMESTAMP_LTZ", 2)) {
      return time(call);
    } else if (call.operandCount() > 0 && isCall(call, "COALESCE", call.operandCount())) {
      List<Typed> operands = new ArrayList<>();
      SqlType type = SqlType.NULL;
      for (SqlNode operand : call.getOperandList()) {
        type = addResult(operand, type, operands);
      }
      return make(call, Operator.COALESCE, type, operands);
    }
    return scope.other(call);
  }

  private Typed compare(SqlNode left, Operator comparison, SqlNode right) {
    Typed first = bind(left);
    Typed second = bind(right);
    requireComparable(first, second, right);
    requireComparable(second, first, left);
    if (comparison == Operator.EQUAL || comparison == Operator.NOT_EQUAL) {
      requireKind(first, Operator.EQUAL, second, right);
      requireKind(second, Operator.EQUAL, first, left);
    }
    return test(left, comparison, first, second);
  }

  private void requireKind(Typed column, Operator test, Typed literal, SqlNode at) {
    KindCheck kinds = scope.kinds();
    if (kinds != null) {
      kinds.require(column, test, literal, at);
    }
  }

  private static void requireComparable(Typed other, Typed one, SqlNode at) {
    if (other.type().with(one.type()) == null) {
      throw new SqlFault(
          at,
          "A %s is compared with a %s. Strings go in single quotes, and integers in none."
              .formatted(other.type(), one.type()));
    } else if (other.type() == SqlType.BIGINT
        && one.type() == SqlType.DECIMAL
        && at instanceof SqlLiteral) {
      throw new SqlFault(at, "An integer is compared with a decimal. Amounts are in whole cents.");
    }
  }

  private Typed between(SqlCall call) {
    SqlBetweenOperator operator = (SqlBetweenOperator) call.getOperator();
    if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      throw new SqlFault(call, "Write BETWEEN low AND high, without SYMMETRIC.");
    }
    Typed within =
        test(
            call,
            Operator.AND,
            compare(call.operand(0), Operator.GREATER_OR_EQUAL, call.operand(1)),
            compare(call.operand(0), Operator.LESS_OR_EQUAL, call.operand(2)));
    return operator.isNegated() ? not(call, within) : within;
  }

  private Typed in(SqlCall call) {
    String allowed = "IN takes a list of 'strings' or of numbers.";
    if (!scope.isRow()) {
      throw new SqlFault(call, SqlForms.FORMULA);
    }
    Typed sought = bind(call.operand(0));
    SqlNode right = call.operand(1);
    if (!(right instanceof SqlNodeList list)) {
      throw new SqlFault(right, allowed);
    }
    Set<Object> values = new HashSet<>();
    boolean hasNull = false;
    for (SqlNode item : list) {
      Typed literal = Literals.read(item, allowed);
      requireComparable(sought, literal, item);
      requireKind(sought, Operator.EQUAL, literal, item);
      Object value = literal.constant();
      if (value == null) {
        hasNull = true;
      } else {
        values.add(value);
      }
    }
    Typed set = Typed.literal(Collections.unmodifiableSet(values), sought.type());
    Typed among = test(call, Operator.IN, sought, set);
    return hasNull ? test(call, Operator.OR, among, Typed.literal(null, SqlType.NULL)) : among;
  }

  private Typed like(SqlCall call) {
    if (!scope.isRow()
        || !(call.getOperator() instanceof SqlLikeOperator like)
        || !like.isCaseSensitive()) {
      return scope.other(call);
    }
    Typed pattern = Typed.literal(Literals.pattern(call), SqlType.STRING);
    Typed text = operand(call, 0, SqlType.STRING);
    requireKind(text, Operator.LIKE, pattern, call.operand(1));
    Typed matches = test(call, Operator.LIKE, text, pattern);
    return like.isNegated() ? not(call, matches) : matches;
  }

  private Typed choice(SqlCase call) {
    List<Typed> operands = new ArrayList<>();
    SqlType type = SqlType.NULL;
    for (int i = 0; i < call.getWhenOperands().size(); i++) {
      operands.add(condition(call.getWhenOperands().get(i)));
      type = addResult(call.getThenOperands().get(i), type, operands);
    }
    SqlNode otherwise = call.getElseOperand();
    if (otherwise == null) {
      operands.add(Typed.literal(null, SqlType.NULL));
    } else {
      type = addResult(otherwise, type, operands);
    }
    return make(call, Operator.CASE, type, operands);
  }

  /** Returns the type of all results so far. */
  private SqlType addResult(SqlNode node, SqlType others, List<Typed> operands) {
    Typed result = bind(node);
    SqlType type = others.with(result.type());
    if (type == null) {
      throw new SqlFault(
          node, "This is a %s, but an earlier result is a %s.".formatted(result.type(), others));
    }
    operands.add(result);
    requireSmall(node, operands.stream().mapToInt(Typed::size).sum(), 0);
    return type;
  }

  private Typed substring(SqlCall call) {
    Typed text = operand(call, 0, SqlType.STRING);
    Typed from = operand(call, 1, SqlType.BIGINT);
    Typed length = call.operandCount() == 2 ? null : operand(call, 2, SqlType.BIGINT);
    if ((from.constant() instanceof Long first && first < 1)
        || (length != null && length.constant() instanceof Long count && count < 0)) {
      throw new SqlFault(call, "SUBSTRING counts from 1, and its length is not negative.");
    }
    Typed until =
        length == null ? integer(Long.MAX_VALUE) : arithmetic(call, Operator.ADD, from, length);
    return make(call, Operator.SUBSTRING, SqlType.STRING, List.of(text, from, until));
  }

  private Typed timeBetween(SqlCall call) {
    SqlNode given = call.operand(0);
    String unit = null;
    if (given instanceof SqlIntervalQualifier named) {
      String name = named.timeFrameName != null ? named.timeFrameName : named.timeUnitRange.name();
      unit = UNITS.get(SqlTokens.fold(name));
    }
    if (unit == null) {
      throw new SqlFault(call, "TIMESTAMPDIFF counts in SECOND, MINUTE, HOUR or DAY.");
    }
    Typed from = operand(call, 1, SqlType.TIMESTAMP).as(SqlType.BIGINT);
    Typed until = operand(call, 2, SqlType.TIMESTAMP).as(SqlType.BIGINT);
    Typed micros = arithmetic(call, Operator.SUBTRACT, until, from);
    Typed units = arithmetic(call, Operator.DIVIDE, micros, integer(Micros.parse(unit)));
    return make(call, Operator.TRUNCATE, SqlType.BIGINT, List.of(units));
  }

  private Typed time(SqlCall call) {
    Typed count = operand(call, 0, SqlType.BIGINT);
    if (!(bind(call.operand(1)).constant() instanceof Long places)
        || (places != 0 && places != 3)) {
      throw new SqlFault(
          call.<SqlNode>operand(1), "Give 0 for seconds since 1970, or 3 for milliseconds.");
    }
    Typed unit = integer(places == 0 ? Micros.SECOND : Micros.MILLI);
    return arithmetic(call, Operator.MULTIPLY, count, unit).as(SqlType.TIMESTAMP);
  }

  private Typed arithmetic(SqlNode at, Operator operator, Typed a, Typed b) {
    boolean divides = operator == Operator.DIVIDE;
    Object by = b.constant();
    if (divides && by != null && Exact.signum(by) == 0) {
      throw new SqlFault(at, "This divides by zero.");
    }
    boolean isWhole = !divides && a.type() != SqlType.DECIMAL && b.type() != SqlType.DECIMAL;
    Typed result =
        make(
            at,
            divides && b.type() == SqlType.BIGINT ? Operator.DIVIDE_BY_INTEGER : operator,
            isWhole ? SqlType.BIGINT : SqlType.DECIMAL,
            List.of(a, b));
    return a.constant() != null && by != null
        ? Typed.literal(result.expression().of(new Object[0]), result.type())
        : result;
  }

  private Typed number(SqlCall call, int place) {
    Typed operand = bind(call.operand(place));
    return operand.type().isNumber()
        ? operand
        : require(call.operand(place), operand, SqlType.BIGINT);
  }

  private Typed operand(SqlCall call, int place, SqlType type) {
    return require(call.operand(place), bind(call.operand(place)), type);
  }

  private static Typed require(SqlNode at, Typed bound, SqlType type) {
    if (bound.type() == type || bound.type() == SqlType.NULL) {
      return bound;
    }
    String hint =
        type == SqlType.TIMESTAMP || bound.type() == SqlType.TIMESTAMP ? SqlForms.TIME : "";
    throw new SqlFault(
        at, "This is a %s, where a %s belongs. %s".formatted(bound.type(), type, hint).strip());
  }

  private static Typed integer(long value) {
    return Typed.literal(value, SqlType.BIGINT);
  }

  private Typed isTrue(SqlNode at, Typed condition) {
    return test(at, Operator.COALESCE, condition, Typed.literal(false, SqlType.BOOLEAN));
  }

  private Typed not(SqlNode at, Typed condition) {
    return test(at, Operator.NOT, condition);
  }

  private Typed test(SqlNode at, Operator operator, Typed... operands) {
    return make(at, operator, SqlType.BOOLEAN, List.of(operands));
  }

  private Typed make(SqlNode at, Operator operator, SqlType type, List<Typed> operands) {
    Typed made = Typed.call(operator, type, operands);
    requireSmall(at, made.size(), made.depth());
    if (made.most().max(made.denominator()).compareTo(tooLarge) >= 0) {
      throw new SqlFault(
          at,
          "This could need over %d digits. Multiply or divide less often.".formatted(maxDigits));
    }
    return made;
  }

  static void requireSmall(SqlNode at, int size, int depth) {
    if (size > MAX_SIZE || depth > MAX_DEPTH) {
      throw new SqlFault(
          at,
          "This has too many parts, once names, BETWEEN and CASE are written out. Simplify it.");
    }
  }
}
