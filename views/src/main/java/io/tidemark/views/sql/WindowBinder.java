package io.tidemark.views.sql;

import io.tidemark.time.Micros;
import io.tidemark.views.Hop;
import java.util.List;
import java.util.Map;
import org.apache.calcite.avatica.util.TimeUnitRange;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Reads a view's windows from its FROM. */
final class WindowBinder {
  private static final Map<TimeUnitRange, String> UNITS =
      Map.of(
          TimeUnitRange.SECOND, "s",
          TimeUnitRange.MINUTE, "m",
          TimeUnitRange.HOUR, "h",
          TimeUnitRange.DAY, "d");

  private WindowBinder() {}

  static Hop bind(SqlNode from, ViewLimits limits) {
    SqlNode function = soleOperand(from, SqlKind.COLLECTION_TABLE);
    if (!(function instanceof SqlCall call)
        || call.getFunctionQuantifier() != null
        || !(isCall(call, "TUMBLE", 3) || isCall(call, "HOP", 4))) {
      throw new SqlFault(function, SqlForms.FROM);
    }
    List<SqlNode> operands = call.getOperandList();
    requireName(soleOperand(operands.get(0), SqlKind.EXPLICIT_TABLE), "events");
    if (!(operands.get(1) instanceof SqlCall time) || !isCall(time, "DESCRIPTOR", 1)) {
      throw new SqlFault(operands.get(1), SqlForms.FROM);
    }
    requireName(time.operand(0), "event_time");
    SqlNode step = operands.get(2);
    SqlNode size = operands.get(operands.size() - 1);
    long stepMicros = micros(step, limits);
    long sizeMicros = micros(size, limits);
    if (stepMicros % limits.windowMicros() != 0) {
      throw new SqlFault(
          step,
          "The step must be a multiple of the setting 'window', which is %s."
              .formatted(Micros.format(limits.windowMicros())));
    } else if (sizeMicros % stepMicros != 0) {
      throw new SqlFault(
          size,
          "The size must be a multiple of the step, which comes first and is %s."
              .formatted(Micros.format(stepMicros)));
    }
    return new Hop(stepMicros, sizeMicros);
  }

  static boolean isCall(SqlCall call, String function, int operands) {
    return call.getOperator() instanceof SqlFunction called
        && ConditionBinder.isNamed(called.getNameAsId(), function)
        && call.operandCount() == operands;
  }

  private static long micros(SqlNode node, ViewLimits limits) {
    if (!(node instanceof SqlIntervalLiteral literal)) {
      throw new SqlFault(node, SqlForms.INTERVAL);
    }
    var interval = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
    String unit = UNITS.get(interval.getIntervalQualifier().timeUnitRange);
    String number = interval.getIntervalLiteral();
    if (unit == null
        || interval.getSign() < 0
        || !number.matches("(?=.*[1-9])\\d+(\\.\\d{1,6})?")) {
      throw new SqlFault(node, SqlForms.INTERVAL);
    }
    long micros;
    try {
      micros = Micros.parse(number + unit);
    } catch (IllegalArgumentException tooLong) {
      micros = Long.MAX_VALUE;
    }
    if (micros > limits.maxSizeMicros()) {
      throw new SqlFault(
          node, "A window may be at most " + Micros.format(limits.maxSizeMicros()) + " long.");
    }
    return micros;
  }

  private static SqlNode soleOperand(SqlNode node, SqlKind kind) {
    if (node instanceof SqlCall call && call.getKind() == kind && call.operandCount() == 1) {
      return call.operand(0);
    }
    throw new SqlFault(node, SqlForms.FROM);
  }

  private static void requireName(SqlNode node, String name) {
    if (!ConditionBinder.isNamed(node, name)) {
      throw new SqlFault(node, "Only " + name + " is allowed here. " + SqlForms.FROM);
    }
  }
}
