package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isCall;

import io.tidemark.time.Micros;
import io.tidemark.views.Hop;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.avatica.util.TimeUnitRange;
import org.apache.calcite.sql.SqlCall;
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

  private static final Pattern NUMBER = Pattern.compile("([-+]?)(\\d+(\\.\\d{1,6})?)");

  private WindowBinder() {}

  static Hop bind(SqlNode from, ViewLimits limits) {
    SqlNode function = soleOperand(from, SqlKind.COLLECTION_TABLE);
    if (!(function instanceof SqlCall call) || call.getFunctionQuantifier() != null) {
      throw new SqlFault(function, SqlForms.FROM);
    }
    boolean hasOffset = isCall(call, "TUMBLE", 4) || isCall(call, "HOP", 5);
    if (!(hasOffset || isCall(call, "TUMBLE", 3) || isCall(call, "HOP", 4))) {
      throw new SqlFault(function, SqlForms.FROM);
    }
    List<SqlNode> operands = call.getOperandList();
    requireName(soleOperand(operands.get(0), SqlKind.EXPLICIT_TABLE), "events");
    if (!(operands.get(1) instanceof SqlCall time) || !isCall(time, "DESCRIPTOR", 1)) {
      throw new SqlFault(operands.get(1), SqlForms.FROM);
    }
    requireName(time.operand(0), "event_time");
    SqlNode step = operands.get(2);
    SqlNode size = operands.get(operands.size() - (hasOffset ? 2 : 1));
    long stepMicros = length(step, limits);
    long sizeMicros = length(size, limits);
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
    long offsetMicros = hasOffset ? offset(operands.get(operands.size() - 1), limits) : 0;
    return new Hop(stepMicros, sizeMicros, Math.floorMod(offsetMicros, stepMicros));
  }

  static long length(SqlNode node, ViewLimits limits) {
    long micros = micros(node, SqlForms.INTERVAL);
    if (micros <= 0) {
      throw new SqlFault(node, SqlForms.INTERVAL);
    } else if (micros > limits.maxSizeMicros()) {
      throw new SqlFault(
          node, "A window may be at most " + Micros.format(limits.maxSizeMicros()) + " long.");
    }
    return micros;
  }

  private static long offset(SqlNode node, ViewLimits limits) {
    long micros = micros(node, SqlForms.OFFSET);
    if (Math.abs(micros) > limits.maxSizeMicros() || micros % limits.windowMicros() != 0) {
      throw new SqlFault(
          node,
          "The offset must be a multiple of the setting 'window', which is %s, and at most %s either way."
              .formatted(
                  Micros.format(limits.windowMicros()), Micros.format(limits.maxSizeMicros())));
    }
    return micros;
  }

  /** One that is too long for a long gives the longest of its sign. */
  static long micros(SqlNode node, String allowed) {
    if (!(node instanceof SqlIntervalLiteral literal)) {
      throw new SqlFault(node, allowed);
    }
    var interval = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
    String unit = UNITS.get(interval.getIntervalQualifier().timeUnitRange);
    Matcher number = NUMBER.matcher(interval.getIntervalLiteral());
    if (unit == null || !number.matches()) {
      throw new SqlFault(node, allowed);
    }
    int sign = number.group(1).equals("-") ? -interval.getSign() : interval.getSign();
    try {
      return sign * Micros.parse(number.group(2) + unit);
    } catch (IllegalArgumentException tooLong) {
      return sign * Long.MAX_VALUE;
    }
  }

  private static SqlNode soleOperand(SqlNode node, SqlKind kind) {
    if (node instanceof SqlCall call && call.getKind() == kind && call.operandCount() == 1) {
      return call.operand(0);
    }
    throw new SqlFault(node, SqlForms.FROM);
  }

  private static void requireName(SqlNode node, String name) {
    if (!SqlNodes.isNamed(node, name)) {
      throw new SqlFault(node, "Only " + name + " is allowed here. " + SqlForms.FROM);
    }
  }
}
