package io.tidemark.views.sql;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Questions about what the parser has made. */
final class SqlNodes {
  private SqlNodes() {}

  static boolean isNamed(SqlNode node, String name) {
    return node instanceof SqlIdentifier identifier
        && identifier.isSimple()
        && identifier.getSimple().equalsIgnoreCase(name);
  }

  static boolean isCall(SqlCall call, String function, int operands) {
    return call.getOperator() instanceof SqlFunction called
        && isNamed(called.getNameAsId(), function)
        && call.operandCount() == operands;
  }
}
